package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// heldForward returns a held payment between two phones on different shards of a hub. The payer has been paying steadily.
func heldForward(t *testing.T, o rig.Options) (w *rig.World, hub *rig.Node, payer, payee *rig.End, held *rig.Payment) {
	o.Shards = 4
	w, hub, phones := rig.Star(t, 1, 4, o)
	payer = phones[0]
	for _, e := range phones {
		if e.Far.Shard() != payer.Far.Shard() {
			payee = e
		}
	}
	w.Must(payee != nil, "two phones are on different shards")
	for range 9 {
		payer.Pay(payee, some).Succeeds()
		w.Advance(time.Second)
	}
	held = payer.Hold(payee, some)
	w.Run()
	return w, hub, payer, payee, held
}

func notices(to *rig.End) int { return len(rig.Sent[*lnwire.PreimageNotice](to.Far.Out)) }

func TestAPayerHasItsProofBeforeItsOwnShardCommits(t *testing.T) {
	w, _, payer, payee, held := heldForward(t, rig.Options{})
	payer.Far.Shard().Stalled = true
	held.Settle()
	held.Succeeds()
	rig.Equal(w, "the proof", rig.Answer[op.Payment](w, held.Call).Preimage, held.Preimage)
	payer.Far.Shard().Stalled = false
	w.Advance(15 * time.Second)
	payer.Agree(0)
	payee.Agree(0)
}

func TestNoPayerHearsOfAPreimageThatTheHubCouldStillLose(t *testing.T) {
	for _, shards := range []int{1, 4} {
		w, _, phones := rig.Star(t, 1, 4, rig.Options{Shards: shards})
		payer := phones[0]
		for _, payee := range phones[1:] {
			held := payer.Hold(payee, some)
			w.Run()
			payee.Far.Shard().Stalled = true
			held.Settle()
			w.Run()
			w.Must(held.Answer == nil, "the payment is pending while the payee's shard has not committed")
			payee.Far.Shard().Stalled = false
			held.Succeeds()
		}
	}
}

func TestTheFulfilAfterANoticeWaitsForTheNextWrite(t *testing.T) {
	w, _, payer, _, held := heldForward(t, rig.Options{})
	fulfils := func() int { return len(rig.Sent[*lnwire.UpdateFulfillHTLC](payer.Far.Out)) }
	before := fulfils()
	held.Settle()
	held.Succeeds()
	rig.Equal(w, "fulfils before the signature", fulfils(), before)
	w.Advance(15 * time.Second)
	rig.Equal(w, "fulfils", fulfils(), before+1)
}

func TestANoticeFromADeposedLeaderIsMadeGood(t *testing.T) {
	w, hub, payer, payee, held := heldForward(t, rig.Options{})
	in := payer.Far.Shard()
	in.Stalled = true
	held.Settle()
	held.Succeeds()
	in.Stalled = false
	hub.Crash()
	w.Heal()
	w.Advance(15 * time.Second)
	fee := rig.Policy.BaseFee + some*ln.Msat(rig.Policy.FeePPM)/1_000_000
	payer.Owns(rig.Half.Msat() - 10*(some+fee))
	payee.Owns(rig.Half.Msat() + 10*some)
}

func TestAPreimageThatACrashLosesReachesThePayerOnlyWhenThePayeeRepeatsIt(t *testing.T) {
	w, hub, payer, payee, held := heldForward(t, rig.Options{})
	in, out := payer.Far.Shard(), payee.Far.Shard()
	in.Stalled, out.Stalled = true, true
	held.Settle()
	w.Run()
	in.Stalled, out.Stalled = false, false
	hub.Crash()
	payer.Wire.Connect()
	w.Advance(15 * time.Second)
	w.Must(held.Answer == nil, "the payment is pending while the hub lacks its preimage", held.Answer)
	w.Heal()
	held.Succeeds()
	w.Advance(15 * time.Second)
	payer.Owns(rig.Half.Msat() - 10*(some+rig.Policy.Fee(some)))
	payee.Owns(rig.Half.Msat() + 10*some)
}

func TestAHubOfOneMachineSendsNoNotice(t *testing.T) {
	w, _, payer, _, held := heldForward(t, rig.Options{Alone: true})
	held.Settle()
	held.Succeeds()
	rig.Equal(w, "notices", notices(payer), 0)
}

func TestAPeerWithoutTheFeatureGetsItsFulfilAtOnce(t *testing.T) {
	w, _, payer, payee, held := heldForward(t, rig.Options{})
	held.Settle()
	held.Succeeds()
	payer.Features = lnwire.Offered().Without(lnwire.PreimageNotices)
	payer.Wire.Reconnect()
	w.Run()
	before := notices(payer)
	for range 9 {
		payer.Pay(payee, some).Succeeds()
		w.Advance(time.Second)
	}
	rig.Equal(w, "notices", notices(payer), before)
}

func TestAFalseNoticeIsIgnored(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{})
	held := alice.Hold(bob, some)
	w.Run()
	add := rig.Last[*lnwire.CommitmentSigned](alice.Out)
	bob.Out.Inject(&lnwire.PreimageNotice{On: add.On, Preimage: ln.Preimage{1}}, &lnwire.PreimageNotice{On: add.On, HTLC: 7, Preimage: held.Preimage})
	w.Run()
	w.Must(held.Answer == nil, "the payment is pending")
	alice.Wire.Civil()
	held.Cancel()
	w.Must(held.Failure() != nil, "the payment has failed")
}
