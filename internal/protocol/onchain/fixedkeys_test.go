package onchain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
	"harborlane.example/spliced/internal/crypto/hashes"
)

func TestARevokedCommitmentIsPunishedOnEitherSideOfTheCutover(t *testing.T) {
	for _, first := range []uint64{0, 4, 5, 100} {
		for on := range 2 {
			t.Run(fmt.Sprint("fixed from ", first, " on funding ", on), func(t *testing.T) {
				w := newWorld(t)
				w.cutover = bolt3.CutoverAt(first)
				live := cheat(w)
				w.splice(2_000_000, -500_000, 5000, 0)
				w.alice.watch(w.alice.latest())
				f := w.fundings[on]
				if f.tx != nil {
					w.force(f.tx)
				}
				w.force(w.bob.commitment(4, f))
				w.settle()
				w.alice.expectGain(f.capacity - w.cost(4))
				w.alice.expectFailed(live)
			})
		}
	}
}

func TestAPayersChoiceOfRevocationHashSpoilsNoClaim(t *testing.T) {
	for name, hash := range map[string]func(*payment) [20]byte{
		"zero":                     func(*payment) [20]byte { return [20]byte{} },
		"that of the empty string": func(*payment) [20]byte { return hashes.Hash160(nil) },
		"that of the preimage":     func(p *payment) [20]byte { return hashes.Hash160(p.preimage[:]) },
		"that of the payee's key":  func(p *payment) [20]byte { return hashes.Hash160(p.from.peer().party.Revocation[:]) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.cutover = bolt3.CutoverAt(0)
			lapsed, paid := w.alice.offer(50_000, 10), w.bob.offer(60_000, 40).reveal()
			w.bob.falsePoints = map[int]curve.Point{w.number(): bolt3.HashAsPoint(hash(paid))}
			w.alice.watch(w.alice.latest())
			w.force(w.bob.commitment(w.number(), w.fundings[0]))
			w.settle()
			w.alice.expectGain(aliceStart + paid.amount - w.cost(2))
			w.alice.expectFailed(lapsed)
		})
	}
}

// A payee can make its invoice's preimage the secret of a commitment that it then revokes and publishes.
func TestThePenaltysSecretIsNotTakenForAPreimage(t *testing.T) {
	w := newWorld(t)
	w.cutover = bolt3.CutoverAt(0)
	live := cheat(w)
	live.preimage = ln.Preimage(bolt3.CommitmentSecret(w.bob.secrets.Seed, 4))
	w.alice.watch(w.alice.latest())
	w.force(w.bob.commitment(4, w.fundings[0]))
	w.settle()
	w.alice.expectGain(aliceStart + bobStart - w.cost(4))
	w.alice.expectFailed(live)
}

// movedAndLost has bob offer an amount and close, after a move to fixed keys. It returns his snapshot from before both.
func movedAndLost(w *world, amount ln.Sat) (stale *Snapshot, offer *payment) {
	w.cutover = bolt3.CutoverAt(2)
	stale = w.bob.latest()
	w.advance()
	offer = w.bob.offer(amount, 10)
	return stale, offer
}

func TestADiskFromBeforeTheCutoverSweepsItsOwnLaterCommitment(t *testing.T) {
	for name, amount := range map[string]ln.Sat{"with a balance": 100_000, "with only an HTLC": bobStart} {
		for on := range 2 {
			t.Run(fmt.Sprint(name, " on funding ", on), func(t *testing.T) {
				w := newWorld(t)
				stale, offer := movedAndLost(w, amount)
				if on > 0 { // a splice that is lost too
					w.force(w.splice(1_000_000, 0, 5000, 0).tx)
				}
				w.bob.watch(stale)
				f := w.fundings[on]
				sigs, commitment := w.bob.signed(w.number(), f)
				w.force(commitment)
				w.mineTo(int32(offer.expiry))
				w.force(w.bob.timeOut(offer, commitment, sigs.HTLCs[0]))
				w.mine(int(w.bob.party.Delay) + 3)
				w.bob.expectGain(bobStart)
			})
		}
	}
}

func TestADiskFromBeforeTheCutoverTakesThePeersSignaturesForItsHTLCs(t *testing.T) {
	w := newWorld(t)
	stale, _ := movedAndLost(w, bobStart)
	w.bob.watch(stale)
	w.alice.watch(w.alice.latest())
	w.force(w.bob.commitment(w.number(), w.fundings[0]))
	w.mine(1)
	w.bob.closer.TakeCosigned(w.alice.closer.Cosign())
	require.Len(t, w.bob.closer.state.Cosigned, 1)
}

// The peer plants the hash of a payment that our stale disk holds in the scripts of another, of the same amount.
func TestARevocationHashDoesNotNameAnHTLC(t *testing.T) {
	w := newWorld(t)
	w.cutover = bolt3.CutoverAt(0)
	known := w.bob.offer(60_000, 40)
	stale := w.alice.latest()
	known.fulfil()
	w.advance()
	other := w.bob.offer(known.amount, 5)
	w.bob.falsePoints = map[int]curve.Point{w.number(): bolt3.HashAsPoint(hashes.Hash160(known.preimage[:]))}
	w.alice.watch(stale)
	sigs, commitment := w.bob.signed(w.number(), w.fundings[0])
	w.force(commitment)
	w.mineTo(int32(other.expiry))
	w.force(w.bob.timeOut(other, commitment, sigs.HTLCs[0]))
	w.mine(1)
	outputs := w.alice.closer.state.Outputs
	o := outputs[slices.IndexFunc(outputs, func(o output) bool { return o.Amount == other.amount })]
	require.NotZero(t, o.SpentAt)
	require.Equal(t, noHTLC, o.HTLC)
}

// timeOut returns the node's HTLC-timeout transaction on its latest commitment, which has fixed keys. It pays no fee.
func (n *node) timeOut(p *payment, commitment *wire.MsgTx, theirs curve.Signature) *wire.MsgTx {
	keys := bolt3.DeriveKeys(n.curve, &n.party.Basepoints, &n.peer().party.Basepoints, n.point(n.number()))
	h := bolt3.HTLC{Offered: true, Amount: p.amount.Msat(), Hash: p.preimage.Hash(), Expiry: p.expiry}
	script := keys.HTLCScript(h)
	tx := keys.HTLCTx(h, wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(paying(commitment, script))}, n.party.Delay)
	ours := curvetest.Sign(n.secrets.HTLC, bolt3.NewHasher(tx).SigHash(0, script, p.amount))
	tx.TxIn[0].Witness = bolt3.HTLCWitness(script, theirs, ours, nil)
	return tx
}
