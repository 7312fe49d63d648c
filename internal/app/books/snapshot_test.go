package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// busyHub lets the world move on before each read of a group, so that no two shards are read at the same moment.
type busyHub struct {
	*harbor
	before func(request any)
	// gaps counts the links whose receiver was read too early, and too late.
	gaps map[bool]int
}

func (s busyHub) Ask(to group.Index, request op.Request) (any, error) {
	s.Advance(time.Millisecond)
	s.before(request)
	call := s.hub.Groups[to].Call(request)
	for s.Run(); call.Answer == nil; {
		s.Advance(100 * time.Millisecond)
	}
	return call.Answer, nil
}

func (s busyHub) AskShards(request op.Request) (answers []any, _ error) {
	if r, ok := request.(*op.GetTransit); ok {
		for _, gap := range r.Gaps {
			s.gaps[gap.Received > gap.Sent]++
		}
	}
	for i := range s.hub.Shards {
		answer, _ := s.Ask(group.Shard(i), request)
		answers = append(answers, answer)
	}
	return answers, nil
}

func (s busyHub) export() (*books.Summary, map[ledger.Kind]int, error) {
	counts := map[ledger.Kind]int{}
	summary, err := books.Export(s, func(e *ledger.Entry) error {
		counts[e.Kind]++
		return nil
	})
	return summary, counts, err
}

func TestAnExportReconcilesUnderPayments(t *testing.T) {
	h := newHarbor(t, 8)
	random := h.Sim.Rand
	h.BeforeTurn = func() { h.Sim.Skip(time.Nanosecond) } // On a real clock no two Steps begin together.
	h.phones[7].Pay(h.phones[0], 1_234_567).Succeeds()
	h.Advance(time.Minute)
	h.phones[7].Wire.Cut() // and so is evicted
	h.hub.Mail.Drop = func(_, _ group.Index, _ any) bool { return random.IntN(4) == 0 }
	s := busyHub{harbor: h, gaps: map[bool]int{}, before: func(any) {
		from, amount := random.IntN(7), ln.Msat(1000+random.IntN(100_000))
		switch phone := h.phones[from]; random.IntN(3) {
		case 0:
			phone.Pay(h.phones[(from+1+random.IntN(6))%7], amount)
		case 1:
			phone.Pay(phone.Far, amount)
		default:
			phone.Far.Pay(phone, amount)
		}
	}}
	for range 12 {
		summary, counts, err := s.export()
		require.NoError(t, err)
		require.True(t, summary.Reconciled(), "%+v", summary)
		require.Equal(t, 8, counts[ledger.Open])
	}
	require.Positive(t, s.gaps[true])
	require.Positive(t, s.gaps[false])
}

func TestAnExportLeavesOutWhatFollowsItsSnapshot(t *testing.T) {
	h := newHarbor(t, 3)
	h.phones[0].Pay(h.phones[1], 1_000_000).Succeeds()
	changed := false
	s := busyHub{harbor: h, gaps: map[bool]int{}, before: func(request any) {
		if _, ok := request.(*op.ListWithdrawals); !ok {
			return
		}
		changed = true
		h.Advance(time.Hour)
		h.phones[0].Pay(h.phones[1], 1_000_000).Succeeds()
		h.Open(h.hub, rig.Coin, 1000, h.phones[0].Node)
		h.phones[1].Far.Request(-100_000, op.SpliceNow)
		rig.Ask[op.Channel](h.hub, &op.Close{Channel: h.phones[2].Far.Alias})
		h.Advance(time.Minute)
		h.Mine(120)
	}}
	summary, counts, err := s.export()
	require.NoError(t, err)
	require.True(t, changed && summary.Reconciled(), "%+v", summary)
	require.Equal(t, []int{3, 1, 0, 0}, []int{counts[ledger.Open], counts[ledger.Forwarding], counts[ledger.Splice], counts[ledger.Close]})
	require.Contains(t, h.export(h.hub).by, ledger.Close)
}

func TestAnExportStartsAgainIfANewLeaderHasNotNotedItsMessages(t *testing.T) {
	h := newHarbor(t, 6)
	s := busyHub{harbor: h, gaps: map[bool]int{}, before: func(request any) {
		switch request.(type) {
		case *op.GetBooks:
			for _, phone := range h.phones[1:] {
				h.phones[0].Pay(phone, 1000).Succeeds()
			}
		case *op.GetTransit:
			h.hub.Crash()
		}
	}}
	_, counts, err := s.export()
	require.ErrorIs(t, err, books.ErrApart)
	require.Empty(t, counts)
}

func TestAnExportKeepsTheRowsOfALeaderWhoseClockWasAhead(t *testing.T) {
	for name, book := range map[string]func(*harbor){
		"payment": func(h *harbor) { h.phones[0].Far.Pay(h.phones[0], 1000).Succeeds() },
		"forward": func(h *harbor) { h.phones[0].Pay(h.phones[1], 1000).Succeeds() },
		"opening": func(h *harbor) { h.Open(h.hub, rig.Coin, 0, h.phones[0].Node) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarbor(t, 2)
			h.Advance(3 * time.Hour)
			book(h)
			for range 2 { // The second leader's events hide the first's.
				h.Sim.Skip(-time.Hour)
				h.hub.Crash()
				h.Heal()
				h.export(h.hub)
				for range 10 {
					h.phones[1].Pay(h.phones[1].Far, 1000).Succeeds()
					h.phones[0].Pay(h.phones[1], 1000).Succeeds()
				}
			}
		})
	}
}

func TestAnExportCountsNoPaymentTwiceThatIsPrunedUnderIt(t *testing.T) {
	h := newHarbor(t, 1)
	h.phones[0].Far.Pay(h.phones[0], 1000).Succeeds()
	s := busyHub{harbor: h, gaps: map[bool]int{}, before: func(request any) {
		if r, ok := request.(*op.ListRows); ok && r.Table == op.InvoiceTable {
			for i := range h.hub.Shards {
				h.hub.Groups[group.Shard(i)].Ask(&op.Prune{Before: h.Now(), Table: op.PaymentTable})
			}
		}
	}}
	_, _, err := s.export()
	require.ErrorContains(t, err, "pruned during the export")
	summary, counts, err := s.export()
	require.NoError(t, err)
	require.True(t, summary.Reconciled())
	require.Equal(t, []int{0, 1}, []int{counts[ledger.Payment], counts[ledger.PrunedPayments]})
}

func TestAnExportCountsNoLaterPaymentWhileTheClockIsBehind(t *testing.T) {
	h := newHarbor(t, 1)
	pay := func() {
		for range 10 { // so that each shard has one
			h.phones[0].Far.Pay(h.phones[0], 1000).Succeeds()
			h.phones[0].Pay(h.phones[0].Far, 3000).Succeeds()
		}
	}
	h.Advance(3 * time.Hour)
	pay()
	h.Sim.Skip(-time.Hour)
	h.hub.Crash()
	h.Heal()
	s := busyHub{harbor: h, gaps: map[bool]int{}, before: func(request any) {
		if _, ok := request.(*op.ListWithdrawals); ok {
			pay()
		}
	}}
	summary, _, err := s.export()
	require.NoError(t, err)
	h.export(h.hub)
	require.True(t, summary.Reconciled(), "%+v", *summary)
}
