package settlement_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// wait is how long a hub waits for a sleeper unless it is told otherwise.
const wait = 20 * time.Second

// sleepy is queued for a hub that waits for sleepers.
func sleepy(t *testing.T, phones int, every time.Duration) *harbor {
	t.Helper()
	h := newHarbor(t, phones, rig.Options{Shards: 2, SettleWait: wait, SettleEvery: every})
	h.request(h.phones...)
	return h
}

func (h *harbor) wakes(p *rig.End, reason op.WakeReason) (wakes []*op.Wake) {
	for _, w := range rig.Events[op.Wake](h.hub) {
		if w.Peer == p.ID && w.Reason == reason {
			wakes = append(wakes, w)
		}
	}
	return wakes
}

// push lets d pass. Each phone that the hub wakes meanwhile comes back after delay.
func (h *harbor) push(d, delay time.Duration, phones ...*rig.End) {
	for end := h.Now().Add(d); h.Now().Before(end); h.Advance(250 * time.Millisecond) {
		h.deliverWakes(func() time.Duration { return delay }, phones)
	}
}

// deliverWakes reads the hub's new wakes, and brings back the phones whose time has come.
func (h *harbor) deliverWakes(delay func() time.Duration, phones []*rig.End) {
	for ; h.pushed < len(h.hub.Events); h.pushed++ {
		if w, ok := h.hub.Events[h.pushed].(*op.Wake); ok && h.due[w.Peer].IsZero() {
			h.due[w.Peer] = h.Now().Add(delay())
		}
	}
	for _, p := range phones {
		if at := h.due[p.ID]; !at.IsZero() && !h.Now().Before(at) {
			delete(h.due, p.ID)
			p.Out.Release()
			p.Far.Out.Release()
			p.Wire.Connect()
		}
	}
}

func putAway(phones ...*rig.End) {
	for _, p := range phones {
		p.Wire.Cut()
	}
}

// settleAmongSleepers orders a settlement for which a phone that was put away comes at once.
func (h *harbor) settleAmongSleepers(sleeper *rig.End) {
	h.settle(brief / 2)
	sleeper.Wire.Connect()
	h.Advance(brief)
}

func TestSleepersAreWokenForTheSettlementItsBumpAndItsLock(t *testing.T) {
	h := sleepy(t, 4, 0)
	sleepers := h.phones[1:]
	putAway(sleepers...)
	h.Advance(time.Minute)
	h.hub.Crash()
	h.phones[0].Wire.Connect()
	h.Advance(time.Minute)
	rig.Equal(h.World, "waiting", h.list().Waiting, 4)
	held := sleepers[0].Far.View().PeerSplice
	h.Must(held != nil && held.Amount == out && held.Status == op.SpliceQueued, "the hub lists the request", held)

	h.settle(0)
	h.push(17*time.Second, 15*time.Second, sleepers...)
	h.released(4)
	putAway(sleepers...)
	h.bump(2*market, 0)
	h.push(17*time.Second, 15*time.Second, sleepers...)
	h.released(4, 4)
	putAway(sleepers...)
	h.Mine(3)
	h.push(17*time.Second, 15*time.Second, sleepers...)
	h.locked(h.phones...)
	h.Must(sleepers[0].Far.View().PeerSplice == nil, "the hub has forgotten the request")
	rig.Equal(h.World, "wakes of the phone that stayed", len(h.wakes(h.phones[0], op.WakeSettlement))+len(h.wakes(h.phones[0], op.WakeSplice)), 0)
	rig.Equal(h.World, "its pauses", len(rig.Events[op.Pause](h.phones[0].Node)), 2)
	h.civil()
}

func TestNothingWaitsWhenEveryoneIsAwake(t *testing.T) {
	h := sleepy(t, 3, 0)
	h.settle(brief)
	h.bump(2*market, brief)
	h.released(3, 3)
	h.Mine(3)
	h.Advance(time.Hour)
	h.locked(h.phones...)
	rig.Equal(h.World, "wakes", len(rig.Events[op.Wake](h.hub)), 0)
}

func TestAmongSleepersAMemberThatFallsAsleepKeepsItsPlace(t *testing.T) {
	atEachStep(t, func(t *testing.T, step lnwire.Type) {
		for _, c := range []struct{ bump, cut bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			if c.bump && step == lnwire.TypeRollAnswer {
				continue
			}
			h := sleepy(t, 3, 0)
			p, other, want := h.phones[0], h.phones[1], []int{3}
			putAway(h.phones[2])
			if c.bump {
				h.settleAmongSleepers(h.phones[2])
				p.Out.HoldAt(step)
				h.bump(2*market, brief)
				want = []int{3, 3}
			} else {
				p.Out.HoldAt(step)
				h.settleAmongSleepers(h.phones[2])
			}
			if p.Far.Out.Hold(); c.cut {
				p.Crash()
			}
			h.push(wait, 15*time.Second, p)
			h.released(want...)
			pauses := rig.Events[op.Pause](other.Node)
			// Only a member that has lost its coins with its connection needs another transaction.
			h.Must(len(pauses) == len(want) || c.cut && !c.bump, "the others pause once for each transaction", c, pauses)
			for _, pause := range pauses {
				h.Must(pause.End.Equal(pause.Start), "no pause waits for the sleeper", c, pause)
			}
			h.Mine(3)
			h.locked(h.phones...)
			h.civil()
		}
	})
}

// At no moment are all of them running.
func TestMembersThatSleepInTurnAllGetIn(t *testing.T) {
	h := sleepy(t, 4, 0)
	for i, step := range []lnwire.Type{lnwire.TypeRollAnswer, lnwire.TypeDraftAck, lnwire.TypeAttemptQuiet, lnwire.TypeTxSignatures} {
		h.phones[i].Out.HoldAt(step)
	}
	putAway(h.phones[0])
	h.settle(0)
	h.push(45*time.Second, 8*time.Second, h.phones...)
	h.released(4)
	rig.Equal(h.World, "drafts sent to the first", len(rig.Sent[*lnwire.Draft](h.phones[0].Far.Out)), 1)
}

func TestTheWaitForASleeperIsBounded(t *testing.T) {
	h := sleepy(t, 2, 0)
	gone, other := h.phones[0], h.phones[1]
	putAway(gone)
	for round := range 4 {
		h.settle(brief)
		if round < 3 {
			wakes := h.wakes(gone, op.WakeSettlement)
			rig.Equal(h.World, "wakes", len(wakes), round+1)
			h.Advance(wakes[round].Until.Sub(h.Now()) - time.Millisecond)
			h.released()
			h.Must(wakes[round].Until.Sub(h.last().Created) < wait+3*time.Second, "the wait is the setting's")
			h.Advance(brief)
		}
		h.released(1)
		h.Mine(3)
		other.Request(in, op.SpliceAuto)
	}
	held := gone.Far.View().PeerSplice
	h.Must(held.Missed == 3 && held.LeftOut != "" && held.Status == op.SpliceQueued, "the hub says why it still waits", held)

	gone.Wire.Connect()
	h.Run()
	putAway(gone)
	h.settle(0)
	h.push(5*time.Second, 2*time.Second, gone)
	h.released(2)
}

func TestAMemberThatSleepsThroughABumpIsTold(t *testing.T) {
	h := sleepy(t, 2, 0)
	p := h.phones[0]
	h.settle(brief)
	putAway(p)
	h.bump(2*market, long)
	h.released(2, 1)
	h.Must(len(h.wakes(p, op.WakeSettlement)) == 1 && p.Far.View().PeerSplice.LeftOut != "", "it was woken, and the hub lists why it is out")
	h.bump(3*market, brief)
	h.released(2, 1, 1) // nobody waits for it twice

	p.Wire.Connect()
	h.Run()
	h.Must(strings.Contains(p.Splice().Reason, "went on without it"), "the phone is told", p.Splice())
	putAway(p)
	h.Mine(3)
	h.pushed = len(h.hub.Events)
	rig.Equal(h.World, "wakes to bury its candidate", len(h.wakes(p, op.WakeSplice)), 1)
	h.push(time.Minute, 2*time.Second, p) // the first push was lost
	h.waiting(p)
	putAway(p)
	h.settle(0)
	h.push(5*time.Second, 2*time.Second, p)
	h.Mine(3)
	h.locked(h.phones...)
}

func TestMembersThatKeepFallingAsleepHoldUpTheRestForAMinute(t *testing.T) {
	h := sleepy(t, 5, 0)
	for i, step := range []lnwire.Type{lnwire.TypeRollAnswer, lnwire.TypeDraftAck, lnwire.TypeAttemptQuiet, lnwire.TypeTxSignatures} {
		h.phones[i].Out.HoldAt(step)
	}
	putAway(h.phones[4])
	h.settleAmongSleepers(h.phones[4])
	h.Advance(75 * time.Second)
	h.released(1)
	for _, p := range h.phones[:4] {
		h.Must(len(h.wakes(p, op.WakeSettlement)) > 0, "none is left out without a wake", p.Name)
	}
}

func TestEachBumpGoesOutThoughMembersVanish(t *testing.T) {
	h := sleepy(t, 3, 0)
	h.settle(2 * brief)
	h.phones[0].Out.HoldAt(lnwire.TypeDraftAck)
	h.bump(2*market, 15*time.Second)
	h.released(3)
	h.bump(3*market, 2*brief)
	h.released(3, 2, 2)
	rig.Equal(h.World, "the first bump's rate", h.last().Released[1].FeeRate, 2*market)
}

func TestMembersThatAreAwakeDoNotWaitForOneThatFallsSilent(t *testing.T) {
	for _, step := range steps[1:] {
		h := sleepy(t, 3, 0)
		h.phones[0].Out.HoldAt(step)
		h.settle(8 * time.Second)
		h.released(2)
	}
}

func TestAMemberThatIsOnlyBusyKeepsItsPlace(t *testing.T) {
	h := sleepy(t, 2, 0)
	busy := h.phones[0]
	late := 0
	rig.Replace(busy.Out, func(m *lnwire.AttemptSigned) []lnwire.Message {
		if late++; late < 4 {
			return nil
		}
		return []lnwire.Message{m}
	})
	h.settle(15 * time.Second)
	h.released(2)
}

func TestAMemberThatWasKeptWaitingIsWaitedFor(t *testing.T) {
	h := sleepy(t, 6, 0)
	putAway(h.phones[0])
	h.phones[1].Out.HoldAt(lnwire.TypeDraftAck)
	h.settle(0)
	h.push(30*time.Second, 12*time.Second, h.phones[:2]...)
	h.released(6)
}

// Each round of a large settlement would lose another of them, and so need another round.
func TestOnceAFewMembersHaveDozedOffTheNextIsWaitedFor(t *testing.T) {
	h := sleepy(t, 20, 0)
	first, dozers, next := h.phones[0], h.phones[1:4], h.phones[4]
	putAway(first)
	for _, p := range dozers {
		p.Out.HoldAt(lnwire.TypeDraftAck)
	}
	next.Out.HoldAt(lnwire.TypeAttemptQuiet)
	h.settle(0)
	h.push(9*time.Second, 8*time.Second, first)
	h.Advance(3 * time.Second)
	for _, p := range dozers {
		p.Out.Release()
	}
	h.push(30*time.Second, 12*time.Second, next)
	h.released(20)
}

func TestAMemberThatFallsSilentInABumpIsTakenUpAgain(t *testing.T) {
	for _, step := range steps[2:] {
		for _, cut := range []bool{false, true} {
			h := sleepy(t, 3, 0)
			p := h.phones[0]
			h.settle(2 * brief)
			p.Out.HoldAt(step)
			h.bump(2*market, brief)
			if cut {
				p.Crash()
			}
			h.Advance(7 * time.Second)
			h.released(3, 2)
			h.hub.Failover(h.hub.Control())
			h.push(wait, 10*time.Second, p)
			ids := h.released(3, 2, 3)
			rig.Equal(h.World, "the mempool", h.Chain.Mempool(), ids[2:])
			h.Mine(3)
			h.locked(h.phones...)
			h.civil()
		}
	}
}

func TestAMemberCannotMakeTheHubReplaceForEver(t *testing.T) {
	h := sleepy(t, 2, 0)
	p := h.phones[0]
	h.settle(2 * brief)
	p.Out.HoldAt(lnwire.TypeAttemptQuiet)
	h.bump(2*market, long)
	for range 5 {
		p.Wire.Reconnect()
		p.Out.HoldAt(lnwire.TypeAttemptQuiet)
		h.Advance(long)
	}
	h.released(2, 1, 1, 1)
}

func TestASecondBumpLeavesSleepersTimeToCome(t *testing.T) {
	h := sleepy(t, 2, 0)
	h.settle(brief)
	putAway(h.phones[0])
	h.bump(2*market, brief)
	h.bump(3*market, 0)
	h.push(wait, 12*time.Second, h.phones[0])
	h.released(2, 2, 2)
}

func TestSleepersAreWokenForAReplacementThatNobodyOrdered(t *testing.T) {
	h := sleepy(t, 3, 0)
	h.settle(brief)
	putAway(h.phones[1:]...)
	h.doubleSpend(h.phones[0])
	h.Mine(1)
	h.push(wait, 10*time.Second, h.phones[1:]...)
	h.released(3, 2)
	h.Mine(3)
	h.locked(h.phones[1:]...)
}

func TestSleepersAreWokenAheadOfTheTimer(t *testing.T) {
	h := sleepy(t, 2, time.Hour)
	p := h.phones[0]
	putAway(p)
	h.Advance(time.Minute)
	next := h.Now().Truncate(time.Hour).Add(time.Hour)
	h.Must(p.View().NextSettlement.Equal(next) && h.list().Next.Equal(next), "both ends know when the next one is", p.View(), h.list())
	h.Advance(next.Sub(h.Now()) - wait - time.Second)
	rig.Equal(h.World, "early wakes", len(h.wakes(p, op.WakeSettlement)), 0)
	h.push(wait, 15*time.Second, p)
	h.Must(p.View().Needed, "the phone knows to stay", p.View())
	h.Advance(2 * brief)
	h.released(2)
	h.Must(!p.View().Needed && p.View().NextSettlement.Equal(next.Add(time.Hour)), "the phone may go", p.View())
}

func TestAWokenPhoneKnowsHowLongItIsNeeded(t *testing.T) {
	h := sleepy(t, 2, 0)
	early, late := h.phones[0], h.phones[1]
	h.Must(!early.View().Needed, "a queued request keeps no phone awake")
	for _, order := range []func(){func() { h.settle(0) }, func() { h.bump(2*market, 0) }} {
		putAway(early, late)
		order()
		h.push(15*time.Second, time.Second, early)
		h.Must(early.View().Needed, "it is needed while the other is awaited")
		late.Wire.Connect()
		h.Advance(brief)
		h.Must(!early.View().Needed, "it is free once the transaction is out")
	}
	h.released(2, 2)
}

func TestAPhoneIsNeededUntilTheHubHasStoredItsRequest(t *testing.T) {
	h, unanswered := requestUnanswered(t)
	h.Advance(time.Minute)
	h.Must(unanswered.View().Needed, "no wait stands in for the hub's answer")
}

func requestUnanswered(t *testing.T) (*harbor, *rig.End) {
	h := newHarbor(t, 2, rig.Options{SettleWait: wait})
	p, unanswered := h.phones[0], h.phones[1]
	unanswered.Far.Out.Hold()
	h.request(unanswered)
	p.Far.Shard().Stalled = true
	h.request(p)
	h.Must(p.View().Needed, "it is needed while the hub's disk is slow")
	p.Far.Shard().Stalled = false
	h.Run()
	h.Must(!p.View().Needed && unanswered.View().Needed, "it is free once the hub has answered")
	return h, unanswered
}

func TestARequestThatWasCancelledOfflineIsWithdrawn(t *testing.T) {
	// The second phone is one that knows no settlement_notice.
	h := sleepy(t, 3, 0)
	for _, p := range h.phones {
		putAway(p)
		rig.Ask[op.Splice](p.Node, &op.CancelSplice{Channel: p.Alias})
	}
	for _, p := range h.phones[1:] {
		rig.Replace(p.Far.Out, func(*lnwire.SettlementNotice) []lnwire.Message { return nil })
	}
	h.phones[0].Wire.Connect()
	h.Advance(brief)
	rig.Equal(h.World, "waiting", h.list().Waiting, 2)
	// The third has made another meanwhile.
	h.phones[2].Request(out, op.SpliceAuto)
	h.settle(0)
	h.push(5*time.Second, time.Second, h.phones...)
	h.released(1)
	h.Mine(3)
	h.locked(h.phones[2])
	rig.Equal(h.World, "waiting", h.list().Waiting, 0)
}

func TestTheHubsOwnRequestWakesTheMember(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{SettleWait: wait})
	p := h.phones[0]
	putAway(p)
	p.Far.Request(in, op.SpliceAuto)
	h.settle(0)
	h.push(5*time.Second, 2*time.Second, p)
	h.released(1)
}

func TestTheHubsStandardSpliceWakesThePeer(t *testing.T) {
	for _, step := range []lnwire.Type{0, lnwire.TypeStfu, lnwire.TypeTxComplete, lnwire.TypeCommitmentSigned, lnwire.TypeTxSignatures} {
		h := newHarbor(t, 1, rig.Options{SettleWait: wait})
		p := h.phones[0]
		p.Out.HoldAt(step)
		if step == 0 {
			putAway(p)
		}
		p.Far.Request(in, op.SpliceNow)
		h.push(wait, 5*time.Second, p)
		h.Must(p.Far.Splice().Status == op.SplicePending, "the splice is signed", step, p.Far.Splice())
		putAway(p)
		h.Mine(3)
		h.push(wait, 5*time.Second, p)
		h.Must(p.Far.Splice().Status == op.SpliceLocked, "it is locked", step, p.Far.Splice())
	}
}

func TestAMemberCannotAcceptADraftThatLacksItsNewAnswer(t *testing.T) {
	h := sleepy(t, 2, 0)
	liar, slow := h.phones[0], h.phones[1]
	slow.Out.HoldAt(lnwire.TypeAttemptSigned)
	h.settle(brief)
	stale := rig.Last[*lnwire.DraftAck](liar.Out)
	liar.Wire.Reconnect()
	h.Run()
	liar.Out.Inject(stale)
	h.Advance(2 * brief)
	rig.Equal(h.World, "attempts on the old draft", len(rig.Sent[*lnwire.AttemptStart](liar.Far.Out)), 0)
	h.Heal()
	h.Advance(long)
	h.released(2)
}

func TestAMishapAtEveryTurnCostsNoSleeperItsPlace(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(h *harbor){
		"member":  func(h *harbor) { h.phones[0].Crash() },
		"shard":   func(h *harbor) { h.hub.Failover(h.phones[0].Far.Shard()) },
		"control": func(h *harbor) { h.hub.Failover(h.hub.Control()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 60, func(t *testing.T, n int) bool {
				h := sleepy(t, 2, 0)
				putAway(h.phones...)
				h.Run()
				struck := h.AtTurn(2*n, func() { mishap(h) })
				for len(h.list().Settlements) == 0 {
					h.settle(brief)
				}
				h.push(long, 3*time.Second, h.phones...)
				putAway(h.phones...)
				for range 2 {
					h.hub.Call(&op.BumpSettlement{ID: 1, FeeRate: 2 * market})
					h.push(long, 3*time.Second, h.phones...)
				}
				h.released(2, 2)
				h.BeforeTurn = nil
				h.Mine(3)
				h.push(5*time.Second, time.Second, h.phones...)
				h.locked(h.phones...)
				h.civil()
				return *struck
			})
		})
	}
}
