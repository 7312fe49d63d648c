package onchain

import (
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
)

// outlastsWindow lets the market fall. Bob is then off until the last safe block, while Alice does all she can.
func (w *world) outlastsWindow() {
	w.t.Helper()
	require.Equal(w.t, Unspent, w.bob.status.Kind, "the close was not held up")
	if w.alice.closer == nil {
		w.alice.start(w.alice.latest())
	}
	w.alice.hold, w.alice.offline, w.bob.offline, w.bob.censor = true, false, true, nil
	w.chain.SetFeeRate(ln.MinFeeRate)
	w.mine(1)
	require.Equal(w.t, w.height(), w.alice.status.Height)
	w.mine(bolt3.ClaimWindow - 2)
	w.bob.offline = false
	w.sync()
	w.mine(1 + chain.FinalDepth)
}

func TestAPinnedCommitmentDoesNotOutlastAWindow(t *testing.T) {
	w, p := pin(t, true)
	w.mineTo(int32(p.expiry) + 300)
	w.outlastsWindow()
	w.alice.expectPaid(p)
	w.bob.expectGain(bobStart + p.amount)
}

func TestAPinnedSpliceDoesNotOutlastAWindow(t *testing.T) {
	w := newWorld(t)
	w.windowed = true
	p := w.alice.offer(900_000, 18).reveal()
	f := w.splice(100_000, 0, 400, 0)
	require.NoError(t, w.chain.Submit(f.tx))
	w.chain.Hold(w.fundings[0].at)
	w.bob.censor = func(tx *wire.MsgTx) bool { return tx.TxIn[0].PreviousOutPoint == w.fundings[0].at } // it cannot replace the splice
	w.bob.close()
	w.mineTo(int32(p.expiry) + 300)
	w.chain.Release(w.fundings[0].at)
	w.outlastsWindow()
	require.Equal(t, f.at, w.bob.status.Funding)
	w.settle()
	w.alice.expectPaid(p)
	w.bob.expectGain(bobStart + p.amount)
}

// Alice had only her reserve in the revoked commitment, and Bob has no coin. After the expiry she replaces it with her latest.
func TestAParkedCommitmentWithLittleToPunishDoesNotOutlastAWindow(t *testing.T) {
	const reserve ln.Sat = 2000
	w := newWorld(t)
	w.feeRate, w.windowed, w.bob.free = 300, true, nil
	w.chain.SetFeeRate(ln.SatPerVByte(20))
	w.states[0].of = [2]ln.Sat{reserve, aliceStart + bobStart - reserve}
	w.advance().of = [2]ln.Sat{aliceStart, bobStart}
	p := w.alice.offer(900_000, 18).reveal()
	parked := w.alice.commitment(0, w.fundings[0])
	require.NoError(t, w.chain.Submit(parked))
	w.bob.close()
	for w.height() < int32(p.expiry)+20 {
		w.bob.closer.Overhear(parked)
		w.bob.act()
		w.mine(1)
	}
	w.force(w.alice.commitment(w.number(), w.fundings[0]))
	w.outlastsWindow()
	w.alice.expectPaid(p)
	w.bob.expectGain(bobStart + p.amount)
}

func TestOutputsAddedAfterAWindowedPaymentCostAtMostHalfOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		amount ln.Sat
		market ln.FeeRate
	}{"with no jump": {100_000, market}, "after a jump": {400_000, ln.SatPerVByte(50)}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.feeRate, w.windowed = 300, true
			w.states[0].of = [2]ln.Sat{aliceStart + bobStart, 0}
			p := w.alice.offer(c.amount, 18).reveal()
			for range 400 {
				w.alice.offer(600, 500)
			}
			w.chain.SetFeeRate(c.market)
			w.bob.close()
			w.mineTo(int32(p.expiry) + 20)
			w.outlastsWindow()
			w.alice.expectPaid(p)
			require.Equal(t, p.amount, w.bob.status.Pending)
			require.LessOrEqual(t, w.bob.fees(), p.amount/2)
		})
	}
}

func TestATimeoutIsMinedInTheFirstBlockThatAllowsIt(t *testing.T) {
	for _, closer := range []int{0, 1} {
		for _, expiresIn := range []int32{5, 200} {
			t.Run(fmt.Sprint("side ", closer, " closes with ", expiresIn, " blocks left"), func(t *testing.T) {
				w := newWorld(t)
				plain := w.alice.offer(100_000, expiresIn)
				w.windowed = true
				windowed := w.alice.offer(200_000, expiresIn)
				w.force(w.nodes()[closer].commitment(w.number(), w.fundings[0]))
				w.alice.forgetful = true
				w.alice.watch(w.alice.latest())
				w.mine(1)
				for p, first := range []int32{int32(plain.expiry) + 1, max(int32(windowed.expiry)+1, w.height()+bolt3.ClaimWindow)} {
					if w.mineTo(first + chain.FinalDepth - 2); w.height() < first+chain.FinalDepth-1 {
						require.NotContains(t, w.alice.outcomes, uint64(p))
					}
					w.mineTo(first + chain.FinalDepth - 1)
					w.alice.expectFailed(w.payments[p])
				}
			})
		}
	}
}

// On the payer's commitment the two outputs are identical, and only the plain one can time out at once.
func TestAPlainTwinOfAWindowedHTLCIsNotMistakenForIt(t *testing.T) {
	w := newWorld(t)
	w.windowed = true
	p := w.alice.offer(900_000, 5).reveal()
	w.windowed = false
	twin := w.alice.offer(900_000, 5)
	twin.preimage = p.preimage
	w.bob.watch(w.bob.latest())
	w.bob.offline = true
	w.alice.close()
	w.mine(100)
	w.alice.expectFailed(twin)
	w.bob.offline = false
	w.settle()
	w.bob.expectGain(bobStart + p.amount)
}

func TestARevokedCommitmentWithBothKindsOfHTLCIsPunished(t *testing.T) {
	for name, ended := range map[string]bool{"in flight": false, "from the history": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for _, w.windowed = range []bool{false, true} {
				w.alice.offer(100_000, 50)
				w.bob.offer(200_000, 50)
			}
			revoked := w.alice.commitment(w.number(), w.fundings[0])
			w.advance()
			for _, p := range w.payments {
				if ended {
					p.fulfil()
				}
			}
			w.bob.watch(w.bob.latest())
			w.force(revoked)
			w.mine(1 + chain.FinalDepth)
			w.bob.expectGain(aliceStart + bobStart - w.cost(4))
		})
	}
}

func TestAWindowAddsNothingToTheWeightThatAClaimIsPricedAt(t *testing.T) {
	w := newWorld(t)
	w.windowed, w.bob.free = true, nil
	w.alice.offer(900_000, 8_000_000).reveal().prepaid = 5000
	w.bob.close()
	w.mine(2)
	claim := w.bob.mined()[0].Tx.Copy()
	const longestSignature = 72 // with a low S, and its sighash byte
	claim.TxIn[0].Witness[1], claim.TxIn[0].Witness[2] = make([]byte, longestSignature), make([]byte, longestSignature)
	require.LessOrEqual(t, weightOf(claim), w.scheme(uint64(w.number())).SuccessWeight())
}
