package channel_test

import (
	"fmt"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// paysAtMost checks the fee of both ends' commitments.
func paysAtMost(w *rig.World, end *rig.End, limit ln.Sat) {
	w.T.Helper()
	for _, e := range []*rig.End{end, end.Far} {
		fee, outputs := feeOf(e)
		w.Must(fee <= limit, "the commitment keeps to the limit on fees", e.Name, fee, outputs)
	}
}

// The peer's estimate is its own, so it holds nothing back.
func TestABurstFromAPeerThatTakesNoAllowanceIsNeverRefused(t *testing.T) {
	for name, features := range map[string]lnwire.Features{"released": lnwire.Offered().Without(lnwire.Allowances), "standard": rig.Standard()} {
		for _, satPerVByte := range []float64{50, 200, 500} {
			for _, peerOpens := range []bool{true, false} {
				t.Run(fmt.Sprint(name, satPerVByte, peerOpens), func(t *testing.T) {
					t.Parallel()
					w, hub, peer := reserved(t, ln.SatPerVByte(5))
					peer.Features = features
					peer.SetFeeRate(ln.SatPerVByte(5))
					var theirs *rig.End
					if peerOpens {
						theirs = w.Open(peer, 5_000_000, 0, hub)[0]
					} else {
						theirs = w.Open(hub, 1_000_000, 600_000_000, peer)[0].Far
					}
					rig.Equal(w, "large payments", len(holdMany(w, theirs, 1, 250_000)), 1)
					moveMarket(w, satPerVByte)
					holdMany(w, theirs, 120, 3000)
					w.Advance(2 * time.Second)
					theirs.Wire.Civil()
					w.Must(theirs.View().Online, "the channel is online", theirs.View())
				})
			}
		}
	}
}

func TestPaymentsThatPileUpOnAnOldChannelAreFailedBeforeOneIsRefused(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, ln.SatPerVByte(5))
	phone.Features, hub.Roomy = lnwire.Offered().Without(lnwire.Allowances), true
	theirs := w.Open(hub, 3_000_000, 2_000_000_000, phone)[0].Far
	phone.SetFeeRate(ln.MinFeeRate)
	moveMarket(w, 50)
	held := 0
	for range 30 {
		held += len(holdMany(w, theirs, 4, 29_000))
	}
	theirs.Wire.Civil()
	w.Must(held >= 20, "payments are taken", held)
	paysAtMost(w, theirs, 450_000)
}

func TestBothSidesOutputsShareTheLimitOnFees(t *testing.T) {
	for name, features := range map[string]lnwire.Features{"current": lnwire.Offered(), "released": lnwire.Offered().Without(lnwire.Allowances)} {
		for _, riseFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(name, riseFirst), func(t *testing.T) {
				t.Parallel()
				w, hub, phone := reserved(t, 500)
				phone.Features = features
				var accepted uint16
				rig.Edit(w.Connect(hub, phone).From(hub), func(m *lnwire.OpenChannel) { accepted = m.MaxAcceptedHTLCs })
				ours := w.Open(hub, 1_000_000, 300_000_000, phone)[0]
				claim := func() {
					ours.Far.Out.Inject(&lnwire.FeeEstimate{On: ours.On, Estimate: ln.SatPerVByte(100)})
					w.Advance(2 * time.Second)
				}
				if riseFirst {
					claim()
				}
				w.Must(len(holdMany(w, ours, 25, 1200)) >= 10, "the hub's payments are taken")
				claim()
				w.Must(ours.View().CommitFeeRate > ln.SatPerVByte(50), "the rate has risen", ours.View())
				allowed := int(accepted)
				if name == "current" {
					allowed = int(rig.Last[*lnwire.Allowance](ours.Out).Outputs)
				}
				fee, _ := feeOf(ours)
				fee += ours.View().CommitFeeRate.Fee(172) * ln.Sat(allowed)
				w.Must(fee <= 150_000, "the peer's allowance fits beside the hub's outputs", fee, allowed)
			})
		}
	}
}

func TestANewChannelAllowsFewOutputs(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, ln.SatPerVByte(50))
	phone.SetFeeRate(ln.MinFeeRate)
	x := w.Connect(hub, phone)
	x.From(phone).HoldAt(lnwire.TypeAllowanceAck)
	ours := w.Open(hub, 2_000_000, 170_000_000, phone)[0]
	ours.Far.Out.Take()
	for id := range uint64(400) {
		ours.Far.Out.Slip(&lnwire.UpdateAddHTLC{On: ours.On, HTLC: id, Amount: 354_000, Expiry: 1000, Onion: make([]byte, lnwire.OnionSize)})
	}
	w.Run()
	rig.Equal(w, "refusals", len(rig.Sent[*lnwire.Warning](ours.Out)), 1)
}

// With nothing at stake they would still make the close dear, or a revoked commitment that can be parked.
func TestOutputsPastTheAllowanceAreRefusedWhateverIsAtStake(t *testing.T) {
	for _, dropsFeature := range []bool{false, true} {
		t.Run(fmt.Sprint(dropsFeature), func(t *testing.T) {
			t.Parallel()
			w, cheat := cheapPair(t, lnwire.Offered(), true)
			moveMarket(w, 50)
			cheat.Pay(cheat.Far, 1000).Succeeds() // which has it answer the cut
			if dropsFeature {
				cheat.Features = lnwire.Offered().Without(lnwire.Allowances)
				cheat.Wire.Reconnect()
				w.Run()
			}
			cheat.Far.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
			for range 480 {
				cheat.Hold(cheat.Far, 600_000)
			}
			w.Run()
			w.Must(lackOf(cheat.Far, 50) <= 200_000, "the hub's commitment lacks 200,000 sat at most", lackOf(cheat.Far, 50))
		})
	}
}

// lnd and Core Lightning fill a place as soon as they have our signature for its removal.
func TestAnHTLCMayTakeThePlaceOfOneWhoseRemovalIsUnderWay(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	w.Burst = true
	held := holdMany(w, alice, 31, 3000)
	rig.Equal(w, "payments", len(held), 30)
	next := *rig.Last[*lnwire.UpdateAddHTLC](alice.Out)
	next.HTLC++
	alice.Out.HoldAt(lnwire.TypeCommitmentSigned)
	held[0].Cancel()
	w.Run()
	alice.Out.Slip(&next)
	w.Run()
	rig.Equal(w, "refusals", len(rig.Sent[*lnwire.Warning](bob.Out)), 0)
	rig.Equal(w, "HTLCs", bob.View().HTLCs, 31)
}

func TestHTLCsFromBeforeAnUpgradeAreTakenPastTheFirstAllowance(t *testing.T) {
	t.Parallel()
	w, peer := cheapPair(t, lnwire.Offered().Without(lnwire.Allowances), true)
	moveMarket(w, 50)
	peer.Far.Out.Hold()
	for range 100 {
		peer.Hold(peer.Far, 600_000)
	}
	w.Run()
	peer.Out.Hold() // its signature for all but the first is lost
	peer.Far.Out.Release()
	w.Run()
	peer.Features = lnwire.Offered()
	peer.Wire.Reconnect()
	w.Advance(2 * time.Second)
	w.Must(len(rig.Sent[*lnwire.UpdateAddHTLC](peer.Out)) > 50, "they are repeated")
	peer.Wire.Civil()
	peer.Agree(0)
}

func TestWhatCanBeSentAllowsForACommitmentThatCouldBeParked(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, 500)
	ours := w.Open(hub, 16_000_000, 600_000_000, phone)[0]
	for _, p := range holdMany(w, ours, 140, 2000) {
		p.Cancel()
	}
	moveMarket(w, 60)
	theirs := ours.Far
	most := theirs.View().Spendable
	w.Must(most > 350_000_000, "most of the balance can be sent", most)
	rig.Equal(w, "what the hub can receive", ours.View().Receivable, most)
	theirs.Pay(ours, most+1_000_000).Fails(op.Busy)
	theirs.Pay(ours, most).Succeeds()
}
