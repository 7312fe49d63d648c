package onion

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

// tree is a part of a vector's JSON.
type tree struct{ value any }

func readTree(t *testing.T, name string) (v tree) {
	require.NoError(t, json.Unmarshal(sharedtest.Read(t, "vectors/network/"+name), &v.value))
	return v
}

func (v tree) at(names ...string) tree {
	for _, name := range names {
		v.value = v.value.(map[string]any)[name]
	}
	return v
}

func (v tree) list(names ...string) (items []tree) {
	for _, item := range v.at(names...).value.([]any) {
		items = append(items, tree{item})
	}
	return items
}

func (v tree) bytes(names ...string) []byte {
	data, err := hex.DecodeString(strings.ReplaceAll(v.at(names...).value.(string), " ", ""))
	if err != nil {
		panic(err)
	}
	return data
}

// payload is bytes without their length.
func (v tree) payload(names ...string) []byte {
	_, size, _ := lnwire.ReadBigSize(v.bytes(names...))
	return v.bytes(names...)[size:]
}

func (v tree) point(names ...string) curve.Point   { return curve.Point(v.bytes(names...)) }
func (v tree) scalar(names ...string) curve.Scalar { return curve.Scalar(v.bytes(names...)) }

func (v tree) path(dataField string) ln.BlindedPath {
	path := ln.BlindedPath{Introduction: ln.Waypoint{Node: v.point("first_node_id")}, Key: v.point("first_path_key")}
	for _, hop := range v.list("hops") {
		path.Hops = append(path.Hops, ln.BlindedHop{Node: hop.point("blinded_node_id"), Data: hop.bytes(dataField)})
	}
	return path
}

func TestRouteBlindingVector(t *testing.T) {
	v, b := readTree(t, "bolt04/route-blinding-test.json"), curve.NewBatch()
	made, want := v.list("generate", "hops"), v.at("route").path("encrypted_data")
	for first := 0; first < len(made); first += 2 { // It joins two paths of two hops.
		var hops []Hop
		for _, hop := range made[first : first+2] {
			hops = append(hops, Hop{Node: hop.point("node_id"), Payload: hop.bytes("encoded_tlvs")})
		}
		path, err := Blind(b, made[first].scalar("session_key"), hops)
		require.NoError(t, err)
		require.Equal(t, want.Hops[first:first+2], path.Hops)
		require.Equal(t, made[first].point("path_key"), path.Key)
	}

	key := want.Key
	for i, hop := range v.list("unblind", "hops") {
		require.Equal(t, hop.point("path_key"), key)
		u, err := Unblind(b, hop.scalar("node_privkey"), key)
		require.NoError(t, err)
		require.Equal(t, hop.scalar("blinded_privkey"), u.Key)
		data, err := u.Open(want.Hops[i].Data)
		if i == len(want.Hops)-1 {
			require.ErrorContains(t, err, "unknown feature", "the last hop allows feature 113")
			break
		}
		require.NoError(t, err)
		if i == 0 {
			require.Equal(t, &ln.Policy{BaseFee: 10000, FeePPM: 150, ExpiryDelta: 36}, data.Relay)
			require.Equal(t, &Constraints{MaxExpiry: 748005, MinHTLC: 1500}, data.Constraints)
			require.EqualValues(t, 1729, *data.Channel)
		}
		require.True(t, bytes.HasPrefix(hop.bytes("decrypted_data"), data.Encode()))
		key = u.NextKey(b, data)
	}
}

func TestBlindedPaymentVector(t *testing.T) {
	v := readTree(t, "bolt04/blinded-payment-onion-test.json").at("generate")
	path, alice := v.at("blinded_route").path("encrypted_data"), v.list("full_route", "hops")[0]
	hops := append([]Hop{{Node: alice.point("pubkey"), Payload: alice.payload("payload")}}, PaymentHops(&path, 100_000, 150_000, 749_000)...)
	packet, _, err := Build(curve.NewBatch(), PaymentSize, v.scalar("session_key"), hops, v.bytes("associated_data"))
	require.NoError(t, err)
	require.Equal(t, v.bytes("onion"), packet)
}

func TestTrampolineToBlindedPathVector(t *testing.T) {
	v := readTree(t, "trampoline/trampoline-to-blinded-path-payment-onion-test.json").list()[0]
	encoded := v.payload("generate_trampoline_onion", "encoded_tlvs")
	p, err := DecodeTrampolinePayload(encoded)
	require.NoError(t, err)
	require.Equal(t, encoded, p.Encode())
	require.Equal(t, ln.Policy{BaseFee: 500, FeePPM: 1000, ExpiryDelta: 36}, p.Paths[0].Policy)

	relay := v.at("relay_payment_carol")
	hops := PaymentHops(&p.Paths[0].Path, p.Amount, p.Payment.Total, p.Expiry)
	packet, _, err := Build(curve.NewBatch(), PaymentSize, relay.scalar("session_key"), hops, relay.bytes("associated_data"))
	require.NoError(t, err)
	require.Equal(t, relay.bytes("onion"), packet)

	p.Payment.Total *= 2
	part, err := DecodeTrampolinePayload(p.Encode())
	require.NoError(t, err)
	require.Equal(t, p, part)
}

func TestOnionMessageVector(t *testing.T) {
	v, b := readTree(t, "bolt04/blinded-onion-message-onion-test.json"), curve.NewBatch()
	path, made, hops := v.at("route").path("encrypted_recipient_data"), v.list("generate", "hops"), v.list("decrypt", "hops")
	bobs := ln.BlindedPath{Introduction: ln.Waypoint{Node: made[0].point("tlvs", "next_node_id")}, Key: made[1].point("E"), Hops: path.Hops[1:]}
	joined, err := Prepend(b, made[0].scalar("path_key_secret"), []ln.NodeID{path.Introduction.Node}, bobs)
	require.NoError(t, err)
	require.Equal(t, path, joined)

	content := Content{Type: Invoice, Body: make([]byte, 2000), ReplyPath: &bobs}
	ours, err := BuildMessage(b, v.scalar("generate", "session_key"), &path, content)
	require.NoError(t, err)
	require.Len(t, ours.Packet, LargeMessageSize)
	for i, hop := range hops {
		theirs, err := lnwire.Decode(hop.bytes("onion_message"))
		require.NoError(t, err)
		peeled, err := PeelMessage(b, hop.scalar("privkey"), theirs.(*lnwire.OnionMessage))
		require.NoError(t, err)
		own, err := PeelMessage(b, hop.scalar("privkey"), ours)
		require.NoError(t, err)
		if ours = own.Next; i == len(hops)-1 {
			require.Equal(t, made[i].bytes("tlvs", "path_id"), peeled.Data.PathID)
			require.Nil(t, peeled.Next)
			require.Equal(t, content, own.Content)
			break
		}
		require.Equal(t, hop.point("next_node_id"), *peeled.Data.Next)
		require.Equal(t, hops[i+1].bytes("onion_message"), lnwire.Encode(nil, peeled.Next))
	}
}

// FuzzMessageLayer wraps its input properly, since random bytes would never pass the MACs.
func FuzzMessageLayer(f *testing.F) {
	key, session := curve.Scalar{1}, curve.Scalar{2}
	id := curve.Public(key)
	f.Add((&HopData{Next: &id, Relay: &ln.Policy{BaseFee: 1}, Constraints: &Constraints{}}).Encode(), []byte{}, []byte{}, true)
	f.Add((&HopData{PathID: []byte{1}}).Encode(), append(append([]byte{2, 78, 1, 0, 0, 0, 0, 0, 0, 0, 1}, id[:]...), append(append([]byte{1}, id[:]...), 0, 0)...), []byte{64, 1, 0}, false)
	f.Fuzz(func(t *testing.T, data, before, after []byte, forwarded bool) {
		b := curve.NewBatch()
		path, err := Blind(b, session, []Hop{{Node: id, Payload: data}})
		require.NoError(t, err)
		sealed := path.Hops[0].Data
		payload := append(append(lnwire.AppendBigSize(append(bytes.Clone(before), 4), uint64(len(sealed))), sealed...), after...)
		hops := []Hop{{Node: path.Hops[0].Node, Payload: payload}}
		if forwarded {
			hops = append(hops, Hop{Node: id, Payload: []byte{1, 0}})
		}
		packet, _, err := Build(b, SizeFor(hops), session, hops, nil)
		require.NoError(t, err)
		if peeled, err := PeelMessage(b, key, &lnwire.OnionMessage{PathKey: path.Key, Packet: packet}); err == nil {
			require.Equal(t, forwarded, peeled.Next != nil)
			require.True(t, !forwarded || len(before)+len(after) == 0)
		}
	})
}
