package lnwire

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// fill gives every field a value that is not zero, so that one a layout omits shows.
func fill(v reflect.Value, random *rand.Rand) {
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString("some text")
	case reflect.Int64:
		v.SetInt(1 + random.Int64N(1<<31))
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random)
	case reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), random)
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 9, 9)) // enough for a record to need a long length
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), random)
		}
	default:
		v.SetUint(random.Uint64() | 1)
	}
}

// samples returns one message of each type, with unknown records before and after our own.
func samples() (all []Message) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, t := range slices.Sorted(maps.Keys(kinds)) {
		m := kinds[t].make()
		fill(reflect.ValueOf(m).Elem(), random)
		m.extension().Extra = []Record{{Type: 101, Value: []byte("kept")}, {Type: 1<<40 + 1}}
		switch add := m.(type) {
		case *UpdateAddHTLC:
			add.Onion = bytes.Repeat([]byte{7}, OnionSize)
		case *UpdateAddShort:
			add.Onion = bytes.Repeat([]byte{7}, ShortOnionSize)
		case *AskMessageRoutes:
			add.To = ln.Waypoint{Channel: add.To.Channel, Side: 1}
		case *LSPS:
			add.Extra = nil // all of it is JSON
		}
		all = append(all, m)
	}
	return all
}

func TestEveryFieldSurvives(t *testing.T) {
	for _, m := range samples() {
		data := Encode([]byte("prefix"), m)
		got, err := Decode(data[len("prefix"):])
		clear(data) // a connection reuses it
		require.NoError(t, err)
		require.Equal(t, m, got)
	}
}

func checkCanonical(t *testing.T, data []byte) {
	if m, err := Decode(bytes.Clone(data)); err == nil {
		require.Equal(t, data, Encode(nil, m))
	}
}

func TestDamagedMessagesAreRefusedOrKeptExactly(t *testing.T) {
	for _, m := range samples() {
		data := Encode(nil, m)
		for i := range data {
			checkCanonical(t, data[:i])
			data[i] ^= 0xfd
			checkCanonical(t, data)
			data[i] ^= 0xfd
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(Encode(nil, m))
	}
	f.Fuzz(checkCanonical)
}

func FuzzRecords(f *testing.F) {
	f.Add([]byte{1, 1, 5, 11, 2, 1, 0, 0xfd, 0, 0xfe, 2, 2, 0x26})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, namespace := range []string{"n1", "n2"} {
			var fields testRecords
			r, w := NewReader(data), NewWriter(nil)
			fields.layout(r, namespace)
			var err error
			if w.records.unknown, err = r.Finish(); err == nil {
				fields.layout(w, namespace)
				_, err = w.Finish()
				require.NoError(t, err)
				require.True(t, bytes.Equal(data, w.Bytes()))
			}
		}
	})
}

func TestRefusalsNameTheirCause(t *testing.T) {
	tooMuch := ln.MaxMoney + 1
	for want, m := range map[string]Message{
		"open_channel: funding_satoshis":        &OpenChannel{Funding: tooMuch},
		"open_channel: push_msat":               &OpenChannel{Push: -1},
		"splice_init: funding_contribution":     &SpliceInit{Contribution: -tooMuch},
		"tx_ack_rbf: TLV 0: funding_output":     &TxAckRBF{Contribution: &tooMuch},
		"update_add_htlc: too short":            &UpdateAddHTLC{},
		"stfu: TLV 8 is even and unknown":       &Stfu{Extension: Extension{[]Record{{Type: 8}}}},
		"message type 64 is even and unknown":   &Unknown{Kind: 64},
		"commitment_signed: TLV 1: too long":    &CommitmentSigned{Extension: Extension{[]Record{{Type: 1, Value: make([]byte, 33)}}}},
		"commitment_signed: too short":          &Unknown{Kind: TypeCommitmentSigned, Body: append(make([]byte, 96), 0xff, 0xff)},
		"tx_signatures: witness_data: too long": &Unknown{Kind: TypeTxSignatures, Body: append(make([]byte, 64), 0, 1, 0, 2, 0, 0)},
	} {
		_, err := Decode(Encode(nil, m))
		require.ErrorContains(t, err, want)
	}
}

func TestOddTypesAreUnknown(t *testing.T) {
	for _, kind := range []Type{11, 267, 32769} {
		want := &Unknown{Kind: kind, Body: []byte{2, 4}}
		got, err := Decode(Encode(nil, want))
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}

func TestLongestDraftFits(t *testing.T) {
	require.Len(t, Encode(nil, &Draft{Tx: make([]byte, MaxDraftTx)}), MaxSize)
}

func TestChannelUpdateSignsAllButTheSignature(t *testing.T) {
	m := &ChannelUpdate{Signature: curve.Signature{1}, Chain: chainhash.Hash{2}, Extension: Extension{[]Record{{Type: 55555, Value: []byte{3}}}}}
	data := Encode(nil, m)
	once := sha256.Sum256(data[bytes.Index(data, m.Chain[:]):])
	require.Equal(t, sha256.Sum256(once[:]), m.SigHash())
}

func TestFeatures(t *testing.T) {
	anchors := AnchorChannel()
	require.Equal(t, Features{0x40, 0x10, 0}, anchors)
	require.True(t, anchors.Equal(Features{0, 0x40, 0x10, 0}))
	require.False(t, anchors.Equal(anchors.Require(VarOnion)))
	require.False(t, anchors.Has(VarOnion), "Require works on a copy")

	require.True(t, Offered().Bit(int(Settlements)+1))
	require.False(t, Offered().Bit(int(Settlements)))
	_, found := anchors.Offer(100).Unsupported(Offered())
	require.False(t, found)
	bit, found := anchors.Require(100).Unsupported(Offered())
	require.True(t, found)
	require.Equal(t, 100, bit)
}

func BenchmarkMessages(b *testing.B) {
	for _, m := range []Message{
		&UpdateAddHTLC{Onion: make([]byte, OnionSize)},
		&CommitmentSigned{HTLCSignatures: make([]curve.Signature, 4), FundingTxID: new(chainhash.Hash)},
		&RevokeAndAck{},
	} {
		data := Encode(nil, m)
		b.Run("encode/"+m.Type().String(), func(b *testing.B) {
			for b.Loop() {
				Encode(data[:0], m)
			}
		})
		b.Run("decode/"+m.Type().String(), func(b *testing.B) {
			for b.Loop() {
				if _, err := Decode(data); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
