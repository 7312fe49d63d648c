package shard_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// idle returns a payer, and a payee that is connected but has said nothing for a while.
func idle(t *testing.T) (w *rig.World, hub *rig.Node, a, b *rig.End) {
	w, hub, a, b = apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor})
	b.Wire.Quiet = true
	w.Advance(15 * time.Second)
	return w, hub, a, b
}

func wakes(hub *rig.Node, of *rig.End, reason op.WakeReason) int {
	return len(slices.DeleteFunc(rig.Events[op.Wake](hub), func(w *op.Wake) bool { return w.Peer != of.ID || w.Reason != reason }))
}

func adds(to *rig.End) int { return len(rig.Sent[*lnwire.UpdateAddHTLC](to.Far.Out)) }

func TestAPaymentIsNotSignedToASuspendedPhone(t *testing.T) {
	for name, payer := range map[string]func(a, b *rig.End) *rig.End{
		"forwarded":     func(a, _ *rig.End) *rig.End { return a },
		"the hub's own": func(_, b *rig.End) *rig.End { return b.Far },
	} {
		t.Run(name, func(t *testing.T) {
			w, hub, a, b := idle(t)
			b.Wire.Suspend()
			p := payer(a, b).Pay(b, some)
			w.Advance(time.Second)
			rig.Equal(w, "wakes", wakes(hub, b, op.WakePayment), 1)
			w.Advance(holdFor - time.Millisecond)
			w.Must(p.Answer == nil, "it is held", p.Answer)
			w.Advance(time.Minute)
			p.Fails(op.PeerOffline)
			rig.Equal(w, "HTLCs sent to the phone", adds(b), 0)
			w.Mine(300)
			b.Wire.Resume()
			w.Run()
			b.Agree(0)
			a.Owns(half)
		})
	}
}

func TestInputThatWaitedForTheChainDoesNotVouchForAPhone(t *testing.T) {
	w, hub, a, b := idle(t)
	hub.Lose(rig.Pruned)
	w.Mine(chain.FinalDepth)
	b.Pay(a, some)
	w.Run()
	b.Wire.Suspend()
	w.Advance(2 * time.Second)
	hub.See()
	w.Run()
	p := a.Pay(b, some)
	w.Advance(time.Second)
	w.Must(p.Answer == nil, "it is held", p.Answer)
	rig.Equal(w, "wakes", wakes(hub, b, op.WakePayment), 1)
	rig.Equal(w, "HTLCs sent to the phone", adds(b), 0)
}

func TestAPhoneThatThawsIsPaid(t *testing.T) {
	for name, thaw := range map[string]func(*rig.Wire){"on its old link": (*rig.Wire).Resume, "on a new link": (*rig.Wire).Reconnect} {
		t.Run(name, func(t *testing.T) {
			w, _, a, b := idle(t)
			b.Wire.Suspend()
			p := a.Pay(b, some)
			w.Advance(16 * time.Second)
			thaw(b.Wire)
			p.Succeeds()
			b.Owns(half + some)
		})
	}
}

func TestOnlyAQuietPeerIsProbed(t *testing.T) {
	w, hub, a, b := idle(t)
	b.Wire.Delay = 100 * time.Millisecond
	var payments []*rig.Payment
	for range 200 {
		payments = append(payments, a.Pay(b, some/40))
	}
	for range 30 {
		w.Advance(time.Second)
		payments = append(payments, a.Pay(b, some/40))
	}
	w.Advance(time.Minute)
	for _, p := range payments {
		p.Succeeds()
	}
	rig.Equal(w, "probes", b.Wire.Probes, 1)
	rig.Equal(w, "wakes", len(rig.Events[op.Wake](hub)), 0)

	b.Pay(a, some)
	w.Advance(time.Minute)
	rig.Equal(w, "probes after the phone has paid", b.Wire.Probes, 1)
}

func TestASlowAnswerIsAwaitedByANodeThatHoldsNothing(t *testing.T) {
	w, _, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: -1})
	b.Wire.Quiet, b.Wire.Delay = true, time.Second
	w.Advance(15 * time.Second)
	p := a.Pay(b, some)
	w.Advance(time.Minute)
	p.Succeeds()
}

func TestAPaymentOutlivesAFailoverDuringItsProbe(t *testing.T) {
	w, hub, a, b := idle(t)
	b.Wire.Suspend()
	p := a.Pay(b, some)
	w.Advance(time.Second / 2)
	hub.Failover(b.Far.Shard())
	w.Advance(time.Second)
	rig.Equal(w, "wakes", wakes(hub, b, op.WakePayment), 1)
	b.Wire.Reconnect()
	p.Succeeds()
	rig.Equal(w, "parked payments", len(b.Far.Shard().Keys("W")), 0)
}

// A phone that runs only when the hub says so must still finish a payment that it was stopped in.
func TestAPhoneStoppedAnywhereInAPaymentIsWoken(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*rig.Wire){"suspended": (*rig.Wire).Suspend, "offline": (*rig.Wire).Cut} {
		for _, role := range []string{"payer", "payee"} {
			t.Run(name+" "+role, func(t *testing.T) {
				rig.Sweep(t, 15, func(t *testing.T, n int) bool {
					w, hub, a, b := idle(t)
					phone := map[string]*rig.End{"payer": a, "payee": b}[role]
					phone.Wire.Quiet = true
					a.Pay(b, some)
					struck := w.AtMessage(n, func() { stop(phone.Wire) })
					w.Advance(map[string]time.Duration{"payer": 5 * time.Second, "payee": 2500 * time.Millisecond}[role])
					if w.BeforeMessage = nil; phone.Far.View().HTLCs > 0 {
						w.Advance(2 * time.Second * time.Duration(len(rig.Sent[*lnwire.UpdateFulfillHTLC](phone.Out))))
						w.Must(wakes(hub, phone, op.WakeHTLC) == 1, "the hub asks once for the phone", rig.Events[op.Wake](hub))
					}
					phone.Wire.Reconnect()
					w.Advance(time.Minute)
					a.Agree(0)
					b.Agree(0)
					return *struck
				})
			})
		}
	}
}

func TestAPhoneStoppedInTheForegroundIsWoken(t *testing.T) {
	for name, stop := range map[string]func(*rig.Wire){"suspended": (*rig.Wire).Suspend, "offline": (*rig.Wire).Cut} {
		for _, role := range []string{"payer", "payee"} {
			t.Run(name+" "+role, func(t *testing.T) {
				w, hub, a, b := idle(t)
				phone := map[string]*rig.End{"payer": a, "payee": b}[role]
				rig.Ask[op.Done](phone.Node, &op.SetForeground{Foreground: true})
				a.Pay(b, some).Succeeds()
				phone.Wire.Quiet, phone.Wire.Probes = true, 0
				w.Advance(8 * time.Second)
				rig.Equal(w, "HTLCs, probes and wakes", []int{phone.Far.View().HTLCs, phone.Wire.Probes, wakes(hub, phone, op.WakeHTLC)}, []int{1, 0, 0})
				stop(phone.Wire)
				w.Advance(map[string]time.Duration{"offline": 2 * time.Second, "suspended": 6 * time.Second}[name])
				rig.Equal(w, "wakes", wakes(hub, phone, op.WakeHTLC), 1)
				phone.Wire.Reconnect()
				w.Run()
				phone.Agree(0)
			})
		}
	}
}

func TestAnHTLCRaisesWakesUntilItIsFinished(t *testing.T) {
	w, hub, a, b := idle(t)
	p := a.Hold(b, some)
	w.Advance(10 * time.Minute)
	w.Must(len(rig.Events[op.Wake](hub)) == 0 && b.Wire.Probes < 10, "a phone that answers is seldom asked, and never woken", b.Wire.Probes)

	b.Wire.Cut()
	w.Advance(2 * time.Second)
	rig.Equal(w, "wakes once it has left", wakes(hub, b, op.WakeHTLC), 1)
	w.Advance(5 * time.Minute)
	rig.Equal(w, "wakes in five minutes", wakes(hub, b, op.WakeHTLC), 5)

	hub.Failover(b.Far.Shard())
	w.Advance(9 * time.Second)
	rig.Equal(w, "wakes while peers look for the new leader", wakes(hub, b, op.WakeHTLC), 5)
	w.Advance(2 * time.Second)
	rig.Equal(w, "wakes after that", wakes(hub, b, op.WakeHTLC), 6)

	// No time passes, and about 200 blocks are left.
	w.Mine(180)
	rig.Equal(w, "wakes as the blocks run out", wakes(hub, b, op.WakeHTLC), 9)
	last := rig.Events[op.Wake](hub)[8]
	w.Must(last.Hash == p.Preimage.Hash() && last.Amount == some && last.Expiry > 0, "the wake names the HTLC", last)

	b.Wire.Connect()
	p.Cancel()
	p.Fails(op.Rejected)
	w.Advance(2 * time.Hour)
	w.Mine(50)
	rig.Equal(w, "wakes once it is finished", wakes(hub, b, op.WakeHTLC), 9)
	b.Agree(0)
}

func TestAPhoneIsWokenAtEachBlockWhileItsCloseWaitsForIt(t *testing.T) {
	w, hub, a, b := idle(t)
	p := a.Hold(b, some)
	w.Run()
	expiry := rig.Last[*lnwire.UpdateAddHTLC](b.Far.Out).Expiry
	hub.Stop()
	w.Mine(int(int32(expiry)-w.Chain.Tip().Height) + 4)
	hub.Restart()
	a.Wire.Connect()
	w.Advance(15 * time.Second)
	before := wakes(hub, b, op.WakeHTLC)
	w.Mine(1)
	rig.Equal(w, "the channel", b.Far.View().Status, op.ChannelOpen)
	rig.Equal(w, "wakes after a block", wakes(hub, b, op.WakeHTLC), before+1)

	b.Wire.Connect()
	p.Cancel()
	p.Fails(op.Rejected)
	b.Agree(0)
}

func TestWakesGoOnPastAnHTLCsExpiry(t *testing.T) {
	w, hub, a, b := idle(t)
	a.Hold(b, some)
	w.Run()
	b.Wire.Cut()
	w.Advance(2 * time.Second)
	w.Mine(int(int32(rig.Last[*lnwire.UpdateAddHTLC](b.Far.Out).Expiry)-w.Chain.Tip().Height) - 1)
	before := wakes(hub, b, op.WakeHTLC)
	w.Mine(1)
	rig.Equal(w, "the channel", b.Far.View().Status, op.ChannelOpen)
	rig.Equal(w, "wakes at the expiry", wakes(hub, b, op.WakeHTLC), before+1)
}

func TestASleepingPayerIsWokenAgainForTheOutcome(t *testing.T) {
	w, hub, a, b := idle(t)
	p := a.Hold(b, some)
	w.Run()
	a.Wire.Suspend()
	w.Advance(15 * time.Second)
	rig.Equal(w, "wakes", wakes(hub, a, op.WakeHTLC), 1)
	p.Settle()
	w.Advance(2 * time.Second)
	rig.Equal(w, "wakes", wakes(hub, a, op.WakeHTLC), 2)
	a.Wire.Resume()
	p.Succeeds()
}

func TestAChannelThatIsOpeningWakesNobodyForAnother(t *testing.T) {
	for want, amount := range map[op.Code]ln.Msat{op.Paused: some, op.PeerOffline: rig.Capacity.Msat()} {
		t.Run(string(want), func(t *testing.T) {
			w, hub, _, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor})
			hub.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: b.ID, Capacity: 1_000_000}}})
			w.Run()
			if want == op.Paused {
				b.Far.Out.HoldAt(lnwire.TypeSpliceAck)
				b.Request(300_000, op.SpliceNow)
				w.Run()
			}
			// It names no channel, so both are asked.
			var preimage ln.Preimage
			call := hub.Call(&op.Pay{Key: w.Key(), Payee: b.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: amount, FinalDelta: 200})
			w.Run()
			rig.Equal(w, "wakes", wakes(hub, b, op.WakePayment), 0)
			rig.Equal(w, "refusal", rig.Answer[op.Payment](w, call).Failure.Code, want)
		})
	}
}
