package onchain_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

// blocksToOutlast has a payee hold many forwards, and take one HTLC out of each of the hub's timeouts in every block.
// It returns how long after their expiry the last was decided, and how long the payer waits.
func blocksToOutlast(t *testing.T, reserve ln.Sat, coins ...ln.Sat) (took, delta int32) {
	const count, least = 120, 20_000
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, AnchorReserve: reserve})
	payer, payee := w.Node("payer", rig.Options{}), w.Node("payee", rig.Options{})
	w.Fund([]*rig.Node{payer, payee}, 20_000_000)
	w.Fund([]*rig.Node{hub}, coins...)
	from, to := w.Open(payer, 16_000_000, 0, hub)[0], w.Open(payee, 16_000_000, 15_000_000_000, hub)[0]
	byAmount := map[int64]*rig.Payment{}
	for i := range int64(count) {
		if i == count*3/4 { // The rest get a later expiry, and so a timeout of their own.
			w.Run()
			w.Mine(6)
		}
		byAmount[least+i] = from.Hold(to, ln.Sat(least+i).Msat())
	}
	w.Run()
	require.Equal(t, count, to.View().HTLCs)
	expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](to.Far.Out).Expiry)
	delta = int32(rig.Last[*lnwire.UpdateAddHTLC](from.Out).Expiry) - expiry
	to.Wire.Cut()
	payee.Mute = true
	for _, p := range byAmount {
		p.Settle()
	}
	w.Run()
	payee.Stop()
	w.Mine(int(expiry-w.Chain.Tip().Height) + 3)
	payee.Broadcast = nil
	payee.Restart()
	w.Run()
	claims := singleClaims(t, w, to)
	payee.Stop()
	w.Mine(125) // No timeout is valid until the claim window has ended.

	htlcOf := func(in *wire.TxIn) *rig.Payment {
		if at := in.PreviousOutPoint; at.Hash == to.Far.View().ClosingTx {
			return byAmount[int64(w.Chain.Output(at).Amount)]
		}
		return nil
	}
	open := func() (n int) {
		closing, _ := w.Chain.Lookup(to.Far.View().ClosingTx)
		if closing.Height == 0 {
			return count
		}
		for i := range closing.Tx.TxOut {
			if htlcOf(&wire.TxIn{PreviousOutPoint: wire.OutPoint{Hash: closing.ID, Index: uint32(i)}}) != nil {
				n++
			}
		}
		return n
	}
	for open() > 0 && w.Chain.Tip().Height < expiry+2*delta {
		for _, id := range w.Chain.Mempool() {
			r, _ := w.Chain.Lookup(id)
			if i := slices.IndexFunc(r.Tx.TxIn, func(in *wire.TxIn) bool { return htlcOf(in) != nil }); i >= 0 {
				require.NoError(t, w.Chain.Force(claims[r.Tx.TxIn[i].PreviousOutPoint]))
			}
		}
		w.Mine(1)
	}
	return w.Chain.Tip().Height - expiry, delta
}

func TestAHubWithOneCoinOutlastsAPayeeThatVoidsItsTimeouts(t *testing.T) {
	t.Parallel()
	took, delta := blocksToOutlast(t, 100_000, 400_000)
	require.Less(t, took, delta)
}

// Nor can a wallet whose one coin is too small to cut.
func TestOpenBugAHubWithNoReserveCutsNoCoinForItsTimeouts(t *testing.T) {
	t.Parallel()
	took, delta := blocksToOutlast(t, 0, 400_000)
	openbugs.Expect(t, "batch-1", took < delta, "every forward is decided before its payer runs out", took, delta)
}

// singleClaims takes the payee's claims apart, into one transaction for each HTLC.
func singleClaims(t *testing.T, w *rig.World, payee *rig.End) map[wire.OutPoint]*wire.MsgTx {
	var base curve.Scalar
	payee.Tamper(func(c *channel.Channel) { base = payee.Ring.Channel(c.Peer, c.Salt, c.PaymentKey).HTLC })
	claims := map[wire.OutPoint]*wire.MsgTx{}
	for _, batch := range payee.Broadcast {
		for _, in := range batch.TxIn {
			if in.PreviousOutPoint.Hash != payee.Far.View().ClosingTx {
				continue
			}
			script, amount := in.Witness[len(in.Witness)-1], w.Chain.Output(in.PreviousOutPoint).Amount
			for _, m := range rig.Sent[*lnwire.RevokeAndAck](payee.Far.Out) {
				key := bolt3.DeriveSecret(base, curve.Public(base), m.NextPoint)
				if public := curve.Public(key); !bytes.Contains(script, public[:]) {
					continue
				}
				tx := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{new(*in)}, TxOut: []*wire.TxOut{wire.NewTxOut(int64(amount)-2000, batch.TxOut[0].PkScript)}}
				secret, _ := btcec.PrivKeyFromBytes(key[:])
				hashes := txscript.NewTxSigHashes(tx, txscript.NewCannedPrevOutputFetcher(bolt3.ScriptOutput(script), int64(amount)))
				sig, err := txscript.RawTxInWitnessSignature(tx, hashes, 0, int64(amount), script, txscript.SigHashAll, secret)
				require.NoError(t, err)
				tx.TxIn[0].Witness = slices.Concat(wire.TxWitness{sig}, in.Witness[1:])
				claims[in.PreviousOutPoint] = tx
			}
		}
	}
	return claims
}
