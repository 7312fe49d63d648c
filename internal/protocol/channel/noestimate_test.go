package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestACoinlessPhoneRefusesAPaymentWhoseClaimMayNotBeMined(t *testing.T) {
	for name, mislead := range map[string]func(*rig.Node, *chain.Lookout){
		"no server estimates": func(phone *rig.Node, l *chain.Lookout) {
			l.Floating = true
			l.Guess(true)
			phone.Lose(rig.Estimating)
		},
		"one server estimates far more": func(_ *rig.Node, l *chain.Lookout) { l.Dispute(ln.SatPerVByte(200)) },
	} {
		t.Run(name, func(t *testing.T) {
			w := rig.New(t, 1)
			hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Watchful: true})
			w.Fund([]*rig.Node{hub}, 2*rig.Coin)
			ours := w.Open(hub, 5_000_000, 0, phone)[0]
			ours.Pay(ours.Far, 400_000_000).Succeeds()
			mislead(phone, phone.Lookout())
			w.Advance(11 * time.Minute)
			ours.Pay(ours.Far, 400_000_000).Fails(op.Busy)
		})
	}
}

func TestACloseDoesNotWaitForAServerThatHasNoEstimate(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Watchful: true})
	w.Fund([]*rig.Node{hub, phone}, 2*rig.Coin)
	ours := w.Open(phone, 5_000_000, 0, hub)[0]
	phone.Lookout().Floating = true
	phone.Lookout().Guess(true)
	phone.Lose(rig.Estimating)
	w.Advance(11 * time.Minute)
	phone.SetFeeRate(ln.SatPerVByte(300))
	ours.Call(&op.Close{Channel: ours.Alias})
	w.Advance(time.Minute)
	rig.Equal(w, "closes in the mempool", len(w.Chain.Mempool()), 1)
	tx, _ := w.Chain.Lookup(w.Chain.Mempool()[0])
	w.Must(tx.Fee > 1000 && tx.Fee < 2000, "it pays 10 sat/vB", tx.Fee)
}

func TestACoinlessPhoneWithholdsItsCommitmentByTheHighestEstimate(t *testing.T) {
	for _, name := range []string{"the servers agree", "one says far more", "none has an estimate"} {
		t.Run(name, func(t *testing.T) {
			w := rig.New(t, 1)
			hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Watchful: true})
			w.Fund([]*rig.Node{hub}, 2*rig.Coin)
			hubs := w.Open(hub, 5_000_000, 0, phone)[0]
			held := holdMany(w, hubs, 1, 800_000)[0]
			hubs.Far.Out.Hold()
			settling(w, hubs.Far, held)
			switch name {
			case "one says far more":
				phone.Lookout().Dispute(ln.SatPerVByte(150))
			case "none has an estimate":
				phone.Lookout().Floating = true
				phone.Lookout().Guess(true)
				phone.Lose(rig.Estimating)
			}
			w.Advance(11 * time.Minute) // until the last estimate has ended
			asksForClose(w, hubs)
			w.Advance(2 * time.Minute)
			rig.Equal(w, "whether it withholds", len(phone.Broadcast) == 0, name != "the servers agree")
		})
	}
}

func TestACoinlessPhoneTakesLittleWhileAnEstimateIsToCome(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Watchful: true})
	w.Fund([]*rig.Node{hub}, 2*rig.Coin)
	ours := w.Open(hub, 5_000_000, 0, phone)[0]
	phone.Lookout().Qualify(chain.Caveats{Unquoted: true})
	w.Advance(30 * time.Second) // until payments no longer wait for it
	rig.Equal(w, "payments taken", len(holdMany(w, ours, 5, 50_000)), 2)
	phone.Lookout().Qualify(chain.Caveats{})
	ours.Pay(ours.Far, 400_000_000).Succeeds()
}

func TestAPaymentWaitsForAnEstimateThatIsToCome(t *testing.T) {
	for name, c := range map[string]struct {
		amount ln.Msat
		late   ln.FeeRate
	}{"the server is excused": {150_000_000, 0}, "it shows that the first has lied": {90_000_000, ln.SatPerVByte(50)}} {
		t.Run(name, func(t *testing.T) {
			w := rig.New(t, 1)
			hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Watchful: true})
			w.Fund([]*rig.Node{hub}, 2*rig.Coin)
			ours := w.Open(hub, 5_000_000, 0, phone)[0]
			phone.Lookout().Qualify(chain.Caveats{Unquoted: true, Unseconded: true})
			payment := ours.Pay(ours.Far, c.amount)
			w.Advance(3 * time.Second)
			phone.Lookout().Dispute(c.late)
			phone.Lookout().Qualify(chain.Caveats{Unseconded: c.late == 0})
			w.Advance(10 * time.Second)
			if c.late == 0 {
				payment.Succeeds()
			} else {
				failure := payment.Failure()
				w.Must(failure != nil && failure.Code == op.Busy, "it fails as busy", failure)
			}
		})
	}
}

// publishesBeside reports whether a phone with a coin closes for a settled payment, while one of its servers has that estimate.
func publishesBeside(t *testing.T, dearest ln.FeeRate, asked bool) bool {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Watchful: true})
	w.Fund([]*rig.Node{hub}, 2*rig.Coin)
	w.Fund([]*rig.Node{phone}, 300_000)
	hubs := w.Open(hub, 5_000_000, 0, phone)[0]
	held := holdMany(w, hubs, 1, 800_000)[0]
	hubs.Far.Out.Hold()
	settling(w, hubs.Far, held)
	phone.Lookout().Dispute(dearest)
	if asked {
		asksForClose(w, hubs)
	} else {
		pass(w, blocksLeft(w, hubs)-9)
	}
	w.Advance(2 * time.Minute)
	return len(phone.Broadcast) > 0
}

func TestAPhoneWithACoinPublishesThoughItsEstimatesDiffer(t *testing.T) {
	require.True(t, publishesBeside(t, ln.SatPerVByte(150), true), "when its peer asks")
	require.True(t, publishesBeside(t, ln.SatPerVByte(150), false), "when the payment is about to expire")
}

func TestOpenBugAHighLiarKeepsAPhoneFromPublishing(t *testing.T) {
	openbugs.Expect(t, "bidder-2", publishesBeside(t, ln.SatPerVByte(5000), false), "a phone whose coin pays the market closes")
}
