package sweep_test

import (
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/sweep"
)

const (
	amount = ln.Sat(100_000)
	delay  = 144
)

var preimage = ln.Preimage{7}

// commitment has the keys of one commitment, and both ends' secrets for them.
type commitment struct {
	keys                          bolt3.Keys
	delayed, ownerHTLC, otherHTLC curve.Scalar
	revoked                       claim.Revoked
}

func eachScheme(t *testing.T, test func(*testing.T, *curve.Batch, *commitment)) {
	for name, scheme := range map[string]bolt3.Scheme{"standard keys": 0, "fixed keys": bolt3.FixedKeys} {
		t.Run(name, func(t *testing.T) {
			b, revealed := curve.NewBatch(), curve.Scalar{9}
			secrets := func(n byte) *bolt3.Secrets {
				return &bolt3.Secrets{Revocation: curve.Scalar{n, 1}, Payment: curve.Scalar{n, 2}, Delayed: curve.Scalar{n, 3}, HTLC: curve.Scalar{n, 4}}
			}
			owner, other, point := secrets(1), secrets(2), scheme.Point(revealed)
			owners, others := owner.Basepoints(b), other.Basepoints(b)
			c := &commitment{
				keys:      bolt3.DeriveKeys(b, &owners, &others, point),
				delayed:   bolt3.DeriveSecret(owner.Delayed, owners.Delayed, point),
				ownerHTLC: bolt3.DeriveSecret(owner.HTLC, owners.HTLC, point),
				otherHTLC: bolt3.DeriveSecret(other.HTLC, others.HTLC, point),
			}
			c.revoked = claim.Revoked{Keys: &c.keys, Secret: bolt3.RevocationSecret(other.Revocation, others.Revocation, revealed, point), Revealed: revealed}
			test(t, b, c)
		})
	}
}

func run(tx *wire.MsgTx, input int, script []byte) error {
	spent := bolt3.ScriptOutput(script)
	fetcher := txscript.NewCannedPrevOutputFetcher(spent, int64(amount))
	engine, err := txscript.NewEngine(spent, tx, input, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(tx, fetcher), int64(amount), fetcher)
	if err != nil {
		return err
	}
	return engine.Execute()
}

func weigh(tx *wire.MsgTx) ln.Weight {
	return ln.Weight(3*tx.SerializeSizeStripped() + tx.SerializeSize())
}

func TestEachClaimSpendsItsScriptAtItsWeight(t *testing.T) {
	eachScheme(t, func(t *testing.T, b *curve.Batch, c *commitment) {
		k, key := &c.keys, curve.Scalar{5}
		offered := bolt3.HTLC{Offered: true, Hash: preimage.Hash(), Expiry: 500}
		received := bolt3.HTLC{Hash: preimage.Hash(), Expiry: 500, Windowed: true}
		toRemote, anchor := bolt3.RemoteScript(curve.Public(key)), bolt3.AnchorScript(curve.Public(key))
		for name, want := range map[string]struct {
			path   claim.Path
			script []byte
		}{
			"to_remote":                  {claim.ToRemote(key, toRemote), toRemote},
			"anchor":                     {claim.Anchor(key, anchor), anchor},
			"to_local":                   {claim.Delayed(c.delayed, k.DelayedScript(delay), delay), k.DelayedScript(delay)},
			"success":                    {claim.HTLCSuccess(c.otherHTLC, k.HTLCScript(offered), preimage, 0), k.HTLCScript(offered)},
			"timeout":                    {claim.HTLCTimeout(c.otherHTLC, k, received, 0), k.HTLCScript(received)},
			"penalty on to_local":        {c.revoked.Delayed(delay, 0), k.DelayedScript(delay)},
			"penalty on an offered HTLC": {c.revoked.HTLC(offered, 0), k.HTLCScript(offered)},
			"penalty on a received HTLC": {c.revoked.HTLC(received, 0), k.HTLCScript(received)},
		} {
			to := bolt3.KeyOutput(curve.Public(key))
			tx := sweep.Alone(b, claim.Claim{Amount: amount, Path: &want.path}, to, 700)
			require.NoError(t, run(tx, 0, want.script), name)
			require.Equal(t, []*wire.TxOut{wire.NewTxOut(int64(amount-700), to)}, tx.TxOut, name)
			require.GreaterOrEqual(t, want.path.WeightAlone(to), weigh(tx), name)
			require.Less(t, want.path.WeightAlone(to), weigh(tx)+4, name)
		}
	})
}

// success returns the owner's claim of a received HTLC, with no signature of the peer's.
func (c *commitment) success(index uint32) sweep.HTLC {
	terms := bolt3.HTLC{Amount: amount.Msat(), Hash: preimage.Hash(), Expiry: 500 + index, Fee: 900}
	path := claim.HTLCSuccess(c.ownerHTLC, c.keys.HTLCScript(terms), preimage, 0)
	path.Presigned = true
	return sweep.HTLC{Claim: claim.Claim{OutPoint: wire.OutPoint{Index: index}, Amount: amount, Path: &path}, Terms: terms}
}

func TestABatchKeepsThePeersSignaturesValid(t *testing.T) {
	eachScheme(t, func(t *testing.T, b *curve.Batch, c *commitment) {
		htlcs := []sweep.HTLC{c.success(0), c.success(1)}
		for i, h := range htlcs {
			b.Sign(c.otherHTLC, c.keys.HTLCDigest(h.Terms, h.OutPoint, delay), &htlcs[i].PeersSignature)
		}
		b.Wait()
		tx := sweep.SecondStage{Keys: &c.keys, Delay: delay}.Batch(htlcs...)
		sweep.AddInput(tx, wire.OutPoint{Index: 9})
		sweep.SignBatch(b, tx, bolt3.NewHasher(tx), htlcs...)
		for i, h := range htlcs {
			require.NoError(t, run(tx, i, h.Script()))
		}
		require.InDelta(t, int64(bolt3.TxBaseWeight+bolt3.InputWeight+2*htlcs[0].Weight()), int64(weigh(tx)), 12)
	})
}

func TestAPrepaidClaimTakesItsFeeFromTheHTLC(t *testing.T) {
	eachScheme(t, func(t *testing.T, b *curve.Batch, c *commitment) {
		h := c.success(0)
		b.Sign(c.otherHTLC, bolt3.NewHasher(c.keys.PrepaidTx(h.Terms, h.OutPoint, delay)).SigHash(0, h.Script(), amount), &h.PeersSignature)
		b.Wait()
		tx := sweep.SecondStage{Keys: &c.keys, Delay: delay}.Prepaid(b, h)
		require.NoError(t, run(tx, 0, h.Script()))
		require.EqualValues(t, amount-h.Terms.Fee, tx.TxOut[0].Value)
	})
}
