package bolt3

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

func readVectors(t *testing.T, name string, into any) {
	require.NoError(t, json.Unmarshal(sharedtest.Read(t, "vectors/"+name), into))
}

func serialize(t *testing.T, tx *wire.MsgTx) hexBytes {
	var buf bytes.Buffer
	require.NoError(t, tx.Serialize(&buf))
	return buf.Bytes()
}

func TestFundingVector(t *testing.T) {
	var v struct {
		Local  hexBytes `json:"local_funding_pubkey"`
		Remote hexBytes `json:"remote_funding_pubkey"`
		Script hexBytes `json:"funding_witness_script"`
		Tx     hexBytes `json:"funding_tx"`
		Index  int      `json:"funding_output_index"`
	}
	readVectors(t, "bolt3-funding.json", &v)
	var tx wire.MsgTx
	require.NoError(t, tx.Deserialize(bytes.NewReader(v.Tx)))
	local, remote := curve.Point(v.Local), curve.Point(v.Remote)
	require.EqualValues(t, v.Script, FundingScript(local, remote))
	require.Equal(t, tx.TxOut[v.Index].PkScript, FundingOutput(remote, local))
}

func TestKeyDerivationVector(t *testing.T) {
	var v map[string]hexBytes
	readVectors(t, "bolt3-key-derivation.json", &v)
	baseSecret, base := curve.Scalar(v["base_secret"]), curve.Point(v["base_point"])
	pointSecret, point := curve.Scalar(v["per_commitment_secret"]), curve.Point(v["per_commitment_point"])
	b := curve.NewBatch()
	all := (&Secrets{Revocation: baseSecret, Payment: baseSecret, Delayed: baseSecret, HTLC: baseSecret}).Basepoints(b)
	local := curve.Point(v["localpubkey"])
	require.Equal(t, Keys{Revocation: curve.Point(v["revocationpubkey"]), Delayed: local, OwnerHTLC: local, OtherHTLC: local}, DeriveKeys(b, &all, &all, point))
	require.Equal(t, curve.Scalar(v["localprivkey"]), DeriveSecret(baseSecret, base, point))
	require.Equal(t, curve.Scalar(v["revocationprivkey"]), RevocationSecret(baseSecret, base, pointSecret, point))
}

func TestPerCommitmentSecretVectors(t *testing.T) {
	type step struct {
		Seed, Secret hexBytes
		Index        uint64
		OK           bool
	}
	var v struct {
		Generation []step
		Storage    []struct {
			Name  string
			Steps []step
		}
	}
	readVectors(t, "bolt3-per-commitment-secrets.json", &v)
	require.Len(t, v.Generation, 5)
	require.Len(t, v.Storage, 9)
	for _, g := range v.Generation {
		require.Equal(t, curve.Scalar(g.Secret), CommitmentSecret([32]byte(g.Seed), MaxNumber-g.Index))
	}
	for _, c := range v.Storage {
		var r Revocations
		for _, s := range c.Steps {
			_, err := r.Add(MaxNumber-s.Index, curve.Scalar(s.Secret))
			require.Equal(t, s.OK, err == nil, c.Name)
		}
	}
}

type signedVector struct {
	Signature hexBytes `json:"remote_signature"`
	Tx        hexBytes
}

func TestCommitmentVectors(t *testing.T) {
	var v struct {
		Parameters struct {
			TxID     string `json:"funding_txid"`
			Index    uint32 `json:"funding_output_index"`
			Capacity ln.Sat `json:"funding_amount_satoshi"`
			Number   uint64 `json:"commitment_number"`
			Delay    uint16 `json:"local_delay"`
			Keys     map[string]hexBytes
			HTLCs    []struct {
				Direction string
				Amount    ln.Msat `json:"amount_msat"`
				Expiry    uint32  `json:"cltv_expiry"`
				Preimage  hexBytes
			}
		}
		Cases []struct {
			Name      string
			ToLocal   ln.Msat        `json:"to_local_msat"`
			ToRemote  ln.Msat        `json:"to_remote_msat"`
			DustLimit ln.Sat         `json:"dust_limit_sat"`
			FeeRate   ln.FeeRate     `json:"feerate_per_kw"`
			HTLCs     []int          `json:"htlc_ids"`
			Tx        hexBytes       `json:"commitment_tx"`
			Signature hexBytes       `json:"remote_signature"`
			HTLCTxs   []signedVector `json:"htlc_txs"`
		}
	}
	readVectors(t, "bolt3-commitments-anchors.json", &v)
	require.Len(t, v.Cases, 9)
	// The specification's nonces have no entropy.
	p, b := &v.Parameters, curve.NewBatchFrom(bytes.NewReader(make([]byte, 1<<16)))
	point := func(name string) curve.Point { return curve.Point(p.Keys[name]) }
	secret := func(name string) curve.Scalar { return curve.Scalar(p.Keys[name]) }
	txid, err := chainhash.NewHashFromStr(p.TxID)
	require.NoError(t, err)

	for _, c := range v.Cases {
		t.Run(c.Name, func(t *testing.T) {
			spec := Spec{
				Owner: &Party{DustLimit: c.DustLimit, Delay: p.Delay, Basepoints: Basepoints{
					Payment: point("local_payment_basepoint"), Delayed: point("local_delayed_payment_basepoint"), HTLC: point("local_htlc_basepoint")}},
				Other: &Party{Basepoints: Basepoints{
					Payment: point("remote_payment_basepoint"), Revocation: point("remote_revocation_basepoint"), HTLC: point("remote_htlc_basepoint")}},
				OwnerOpened: true, Number: p.Number, Point: point("local_per_commitment_point"), FeeRate: c.FeeRate,
			}
			for _, id := range c.HTLCs {
				h := p.HTLCs[id]
				spec.HTLCs = append(spec.HTLCs, HTLC{Offered: h.Direction == "offered", Amount: h.Amount, Hash: ln.Preimage(h.Preimage).Hash(), Expiry: h.Expiry})
			}
			f := Funding{wire.OutPoint{Hash: *txid, Index: p.Index}, p.Capacity, point("local_funding_pubkey"), point("remote_funding_pubkey"), c.ToLocal, c.ToRemote, nil}

			asRemote := spec
			asRemote.RevocationSecret = new(secret("remote_revocation_basepoint_secret"))
			sigs := NewTemplate(b, asRemote).Sign(b, []Funding{f}, []curve.Scalar{secret("remote_funding_privkey")}, secret("remote_payment_basepoint_secret"))
			require.EqualValues(t, c.Signature, sigs[0].Commit.DER())

			asLocal := spec
			asLocal.PointSecret = new(secret("local_per_commitment_secret"))
			require.NoError(t, NewTemplate(b, asLocal).Verify(b, []Funding{f}, sigs))

			template := NewTemplate(b, spec)
			tx, _ := template.Signed(b, f, secret("local_funding_privkey"), sigs[0].Commit)
			require.Equal(t, c.Tx, serialize(t, tx))
			number, ok := Number(tx, spec.Other, spec.Owner, false)
			require.True(t, ok)
			require.Equal(t, p.Number, number)

			keys := DeriveKeys(b, &spec.Owner.Basepoints, &spec.Other.Basepoints, spec.Point)
			_, outputs := template.Unsigned(f)
			require.Len(t, outputs, len(c.HTLCTxs))
			for i, out := range outputs {
				require.EqualValues(t, c.HTLCTxs[i].Signature, sigs[0].HTLCs[i].DER())
				h := spec.HTLCs[out.HTLC]
				var preimage []byte
				if !h.Offered {
					preimage = p.HTLCs[c.HTLCs[out.HTLC]].Preimage
				}
				second := keys.HTLCTx(h, wire.OutPoint{Hash: tx.TxHash(), Index: out.Output}, p.Delay)
				ours := curvetest.Sign(secret("local_privkey"), NewHasher(second).SigHash(0, keys.HTLCScript(h), h.Amount.Sat()))
				second.TxIn[0].Witness = HTLCWitness(keys.HTLCScript(h), sigs[0].HTLCs[i], ours, preimage)
				require.Equal(t, c.HTLCTxs[i].Tx, serialize(t, second))
			}
		})
	}
}
