package settlement_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestHazard19AnyCandidateOfASettlementCanWin(t *testing.T) {
	for winner := range 3 {
		h := queued(t, 3)
		a, b := h.phones[0], h.phones[1]
		h.settle(brief)
		quoted := a.Splice().Fee
		h.bump(2*market, brief)
		h.bump(2*market, brief) // a repeat
		h.bump(4*market, brief)
		ids := h.released(3, 3, 3)
		rig.Equal(h.World, "the mempool", h.Chain.Mempool(), ids[2:])
		a.Pay(b, some).Succeeds()
		b.Agree(3)

		h.force(ids[winner])
		h.Mine(1)
		_ = rig.Ask[op.Error](h.hub, &op.BumpSettlement{ID: 1, FeeRate: 8 * market})
		h.Mine(2)
		h.locked(h.phones...)
		h.Must(a.Splice().TxID == ids[winner] && h.last().Confirmed == ids[winner] && a.Splice().Fee == quoted, "it locked at the quoted fee", a.Splice())
		rig.Equal(h.World, "reserved on the hub", h.hub.Wallet().Reserved, 0)
	}
}

func TestABumpMustOutbid(t *testing.T) {
	h := queued(t, 1)
	h.settle(brief)
	for _, rate := range []ln.FeeRate{market - 1, market + 100} {
		h.Must(rig.Ask[op.Error](h.hub, &op.BumpSettlement{ID: 1, FeeRate: rate}).Field != "", "the error names the field")
	}
	rig.Equal(h.World, "code", rig.Ask[op.Error](h.hub, &op.BumpSettlement{ID: 2, FeeRate: 2 * market}).Code, op.NotFound)
	h.bump(10_000_000_000, long)
	h.Must(len(h.last().Released) == 1 && h.last().Reason != "", "a bump that the hub cannot pay leaves the first standing", h.last())
	h.bump(2*market, brief)
	rig.Equal(h.World, "the mempool", h.Chain.Mempool(), h.released(1, 1)[1:])
}

func TestAMemberThatIsOfflineForABump(t *testing.T) {
	for winner := range 2 {
		h := queued(t, 4)
		away, rest := h.phones[:3], h.phones[3:]
		h.settle(brief)
		for _, p := range away {
			p.Wire.Cut()
		}
		h.bump(market+300, brief)
		ids := h.released(4, 1)
		rig.Equal(h.World, "the mempool, though the replacement is smaller", h.Chain.Mempool(), ids[1:])

		away[0].Wire.Connect()
		h.settle(brief)
		rig.Equal(h.World, "settlements while its candidate can confirm", len(h.list().Settlements), 1)
		h.force(ids[winner])
		h.Mine(3)
		h.Heal()
		if h.locked(rest...); winner == 0 {
			h.locked(away...)
		} else {
			h.waiting(away...)
		}
		h.finish()
		h.civil()
	}
}

func TestAMemberThatComesBackJoinsTheNextBump(t *testing.T) {
	h := queued(t, 2)
	h.settle(brief)
	h.phones[0].Crash()
	h.bump(2*market, brief)
	h.Heal()
	h.bump(3*market, brief)
	h.released(2, 1, 2)
	h.Mine(3)
	h.locked(h.phones...)
}

func TestHazard18AnEarlierCandidateConfirmsDuringABump(t *testing.T) {
	t.Parallel()
	rig.Sweep(t, 12, func(t *testing.T, n int) bool {
		h := queued(t, 2)
		h.settle(2 * brief)
		first := h.released(2)[0]
		struck := h.AtMessage(n, func() {
			h.force(first)
			for range 3 {
				h.Chain.Mine(h.Now())
			}
		})
		h.bump(2*market, long)
		during := *struck
		h.BeforeMessage = nil
		h.Mine(3)
		h.locked(h.phones...)
		h.Must(!during || h.phones[0].Splice().TxID == first, "the first has locked")
		h.Must(h.last().Status == op.SettlementLocked && h.hub.Wallet().Reserved == 0, "the hub is done", h.last(), h.hub.Wallet())
		h.civil()
		return during
	})
}

func TestHazard20OpenCandidatesAreCapped(t *testing.T) {
	h := queued(t, 1)
	h.settle(brief)
	for i := range ln.FeeRate(22) {
		h.bump(market+300*(i+1), brief)
	}
	const open = 16
	rig.Equal(h.World, "released transactions", len(h.last().Released), open)
	h.phones[0].Pay(h.phones[0].Far, some).Succeeds()
	h.phones[0].Agree(open)
	h.Mine(3)
	h.locked(h.phones...)
}

func TestAReorgSwapsTheConfirmedCandidate(t *testing.T) {
	h := queued(t, 2)
	h.settle(brief)
	h.bump(2*market, brief)
	ids := h.released(2, 2)
	h.Mine(2)
	first, _ := h.Chain.Lookup(ids[0])
	h.Must(h.Chain.Reorg(h.Now(), 2, first.Tx) == nil, "the reorg works")
	h.Mine(1)
	h.phones[0].Agree(2)
	h.Mine(1)
	h.locked(h.phones...)
	rig.Equal(h.World, "confirmed", h.last().Confirmed, ids[0])
}

// No death is announced between the two channel_reestablish messages.
func TestACandidateShowsAsDeadOnceItIsNoLongerPending(t *testing.T) {
	h := queued(t, 2)
	p := h.phones[0]
	h.settle(brief)
	p.Wire.Cut()
	h.bump(2*market, brief)
	p.Out.HoldAt(lnwire.TypeChannelReestablish)
	p.Far.Out.HoldAt(lnwire.TypeChannelReestablish)
	p.Wire.Connect()
	for depth := 1; depth <= chain.FinalDepth; depth++ {
		h.Mine(1)
		for _, v := range []op.Channel{p.View(), p.Far.View()} {
			h.Must(len(v.Candidates) == 1 && v.Candidates[0].Dead == (depth == chain.FinalDepth), "it is dead when its rival is final", depth, v)
		}
		rig.Equal(h.World, "pending", p.View().Pending != 0, depth < chain.FinalDepth)
	}
}

// Each side announces a death from its own chain, and signs for the candidate until both have.
func TestADeadCandidateGoesWhenBothHaveSaidSo(t *testing.T) {
	for _, hubIsLate := range []bool{false, true} {
		for _, reconnect := range []bool{false, true} {
			h := queued(t, 2)
			p := h.phones[0]
			h.settle(brief)
			p.Wire.Cut()
			h.bump(2*market, brief)
			h.Heal()
			late := p
			if hubIsLate {
				late = p.Far
			}
			late.Unsync()
			h.Mine(3)
			if reconnect {
				p.Wire.Reconnect()
				h.Run()
			}
			p.Pay(p.Far, some).Succeeds()
			h.Must(len(late.Commitments()) == 2 && late.Far.View().Candidates[0].Dead, "the late side still gets signatures")
			p.Out.Hold()
			p.Far.Out.Hold()
			there, back := p.Pay(p.Far, some), p.Far.Pay(p, some)
			h.Run()
			late.See()
			h.Run()
			if reconnect {
				p.Wire.Reconnect()
			}
			h.Heal()
			there.Succeeds()
			back.Succeeds()
			h.Advance(time.Minute)
			h.waiting(p)
			h.civil()
		}
	}
}

func TestAnAbortMatchesByAttemptAndNeverRemovesWhatIsSigned(t *testing.T) {
	h := queued(t, 1)
	p := h.phones[0]
	h.settle(brief)
	first := rig.Last[*lnwire.AttemptStart](p.Far.Out)
	p.Far.Out.HoldAt(lnwire.TypeAttemptSigned)
	h.bump(2*market, brief/2)
	stale := &lnwire.AttemptAbort{On: p.On, Attempt: first.Attempt}
	held := p.Far.Out.Take()
	p.Far.Out.Inject(stale)
	p.Out.Inject(stale)
	h.Run()
	h.Must(p.View().Paused, "the running attempt goes on")
	p.Far.Out.Inject(held...)
	h.Heal()
	p.Agree(2)

	// Nor does it take an attempt on a transaction that it still holds.
	again := rig.Last[*lnwire.AttemptStart](p.Far.Out)
	p.Far.Out.Inject(&lnwire.AttemptStart{On: p.On, Attempt: 9, Spends: again.Spends, TxID: again.TxID})
	h.Run()
	rig.Equal(h.World, "refused attempt", rig.Last[*lnwire.AttemptAbort](p.Out).Attempt, 9)
	p.Agree(2)
}

func TestAClosingChannelKeepsWhatItSignedAndSitsOutBumps(t *testing.T) {
	for _, byHub := range []bool{false, true} {
		for winner := range 2 {
			h := queued(t, 2)
			h.settle(brief)
			closing := h.phones[0]
			if byHub {
				closing = closing.Far
			}
			closing.Call(&op.Close{Channel: closing.Alias})
			h.bump(2*market, brief)
			h.force(h.released(2, 1)[winner])
			rig.Equal(h.World, "the other's pauses", len(rig.Events[op.Pause](h.phones[1].Node)), 2)
			h.Mine(7)
			h.locked(h.phones[1])
			rig.Equal(h.World, "status", closing.View().Status, op.ChannelClosed)
			rig.Equal(h.World, "its request", h.phones[0].Splice().Status, []op.SpliceStatus{op.SpliceLocked, op.SpliceFailed}[winner])
		}
	}
}
