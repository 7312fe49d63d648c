package books_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// scopedHub asks the owners on a map, as a node's front does.
type scopedHub struct {
	busyHub
	owners *slot.Map
}

var errUnsteady = errors.New("a shard is in a switch")

func (s scopedHub) AskShards(request op.Request) (answers []any, _ error) {
	for _, g := range s.owners.Owners() {
		answer, _ := s.Ask(g, &op.Scoped{Request: request, Slots: s.owners.Slots(g), Version: s.owners.Version, Steady: true})
		if _, wrong := answer.(*slot.WrongGroup); wrong {
			return nil, errUnsteady
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func TestAnExportWaitsWhileASwitchHoldsLetters(t *testing.T) {
	h := newHarbor(t, 8)
	h.BeforeTurn = func() { h.Sim.Skip(time.Nanosecond) }
	shardOf := func(n *rig.Node) group.Index { return h.hub.Slots().Owner(h.hub.SlotsOf(n)[0].First) }
	payer, payee := h.apart()
	source, bystander, slots := shardOf(payee.Node), shardOf(payer.Node), h.hub.SlotsOf(payee.Node)
	s := scopedHub{busyHub{h, func(any) {}, map[bool]int{}}, h.hub.Slots().Move(slots, group.Shard(h.hub.Shards))}
	held := payer.Hold(payee, 5_000_000)
	h.Advance(2 * time.Second)

	h.hub.Mail.Drop = func(from, to group.Index, _ any) bool { return from == source && to == bystander }
	id := h.hub.BeginMove(slots)
	h.Advance(5 * time.Second)
	require.Equal(t, move.Switching, h.hub.MovePhase(id))
	payee.Wire.Connect()
	held.Settle()
	h.Advance(time.Second)
	summary, err := books.Export(s, func(*ledger.Entry) error { return nil })
	require.ErrorIs(t, err, errUnsteady, "%+v", summary)

	h.hub.Mail.Drop = nil
	require.Equal(t, move.Done, h.hub.AwaitMove(id))
	summary, err = books.Export(s, func(*ledger.Entry) error { return nil })
	require.NoError(t, err)
	require.True(t, summary.Reconciled(), "%+v", summary)
}

// mergedHub asks an emptied shard only for its sums.
type mergedHub struct{ source }

func (s mergedHub) AskShards(request op.Request) ([]any, error) {
	answers := make([]any, max(s.Shards, int(slices.Max(s.Slots().Owners()))))
	for i := range answers {
		if len(s.Slots().Slots(group.Shard(i))) > 0 || feed.ReadsSums(request) {
			answers[i], _ = s.Ask(group.Shard(i), request)
		}
	}
	return answers, nil
}

func TestTheFeesThatAnEmptiedShardLosesInAnOverrideAreExported(t *testing.T) {
	h := newHarbor(t, 2)
	export := func() *books.Summary {
		h.Heal()
		h.Advance(time.Minute)
		summary, err := books.Export(mergedHub{source{h.hub, h.World}}, func(*ledger.Entry) error { return nil })
		require.NoError(t, err)
		return summary
	}
	emptied := h.hub.Slots().Owner(h.hub.SlotsOf(h.phones[1].Node)[0].First) // The shard of the payee counts a forward.
	beforeForward := h.hub.Backup()
	h.phones[0].Pay(h.phones[1], 1_000_000).Succeeds()
	h.Advance(time.Minute)
	afterForward := h.hub.Backup()
	h.hub.Merge(emptied, group.Shard(int(emptied)%h.hub.Shards))

	h.hub.OverrideOne(h.hub.Groups[emptied], afterForward)
	whole := export()
	require.Empty(t, unknownRows(t, h))

	h.hub.OverrideOne(h.hub.Groups[emptied], beforeForward)
	summary := export()
	require.Equal(t, whole.Channels, summary.Channels, "no money is lost")
	rows := unknownRows(t, h)
	require.Len(t, rows, 1)
	require.Equal(t, rig.Policy.Fee(1_000_000), rows[0].Channels)
}

// unknownRows exports the hub, which must reconcile.
func unknownRows(t *testing.T, h *harbor) (rows []ledger.Entry) {
	h.Heal()
	h.Advance(time.Minute)
	summary, err := books.Export(mergedHub{source{h.hub, h.World}}, func(e *ledger.Entry) error {
		if e.Kind == ledger.Unknown {
			rows = append(rows, *e)
		}
		return nil
	})
	require.NoError(t, err)
	require.True(t, summary.Reconciled(), "%+v", summary)
	return rows
}

func TestASourceThatGoesBackToBeforeASplitExportsOnlyTheFeeThatItHasLost(t *testing.T) {
	h := newHarbor(t, 8)
	payer, payee := h.apart()
	source, old := payee.Far.Shard(), h.hub.Backup()
	paid := payer.Pay(payee, 1_000_000)
	paid.Succeeds()
	h.Advance(time.Minute)
	require.Equal(t, move.Done, h.hub.AwaitMove(h.hub.BeginMove(h.hub.SlotsOf(payee.Node))))
	h.hub.OverrideOne(source, old)
	rows := unknownRows(t, h)
	require.Len(t, rows, 1)
	require.Equal(t, paid.Answer.(*op.Payment).Fee, rows[0].Channels)
}

func TestEachOverrideHasItsOwnRow(t *testing.T) {
	h := newHarbor(t, 8)
	payer, payee := h.apart()
	payer.Pay(payee, 1_000_000).Succeeds()
	h.hub.OverrideOne(payee.Far.Shard(), h.hub.Backup())
	require.Empty(t, unknownRows(t, h), "it has lost nothing")

	h.Sim.Skip(2 * time.Hour)
	old := h.hub.Backup()
	paid := payer.Pay(payee, 2_000_000)
	paid.Succeeds()
	h.Advance(time.Minute)
	h.Sim.Skip(2 * time.Hour)
	h.hub.OverrideOne(payer.Far.Shard(), old)
	at := h.Sim.Now().Truncate(time.Hour)
	rows := unknownRows(t, h)
	require.Len(t, rows, 1)
	require.Equal(t, -2_000_000-paid.Answer.(*op.Payment).Fee, rows[0].Channels)
	require.WithinDuration(t, at, rows[0].At, 0)

	h.Sim.Skip(2 * time.Hour)
	h.hub.OverrideOne(payer.Far.Shard(), old)
	require.Equal(t, rows, unknownRows(t, h), "a period that is over does not change")
}

func TestANewLinkOfAnOverriddenShardDatesNoLaterLoss(t *testing.T) {
	h := newHarbor(t, 12)
	payer, payee := h.apart()
	idle := h.phones[slices.IndexFunc(h.phones, func(e *rig.End) bool {
		return e.Far.Shard() != payer.Far.Shard() && e.Far.Shard() != payee.Far.Shard()
	})]
	h.hub.OverrideOne(idle.Far.Shard(), h.hub.Backup())
	require.Empty(t, unknownRows(t, h))
	require.Equal(t, move.Done, h.hub.AwaitMove(h.hub.BeginMove(h.hub.SlotsOf(idle.Node))))
	require.Empty(t, unknownRows(t, h))

	h.Sim.Skip(2 * time.Hour)
	old := h.hub.Backup()
	payer.Pay(payee, 2_000_000).Succeeds()
	h.Advance(time.Minute)
	h.hub.OverrideOne(payer.Far.Shard(), old)
	at := h.Sim.Now().Truncate(time.Hour)
	rows := unknownRows(t, h)
	require.Len(t, rows, 1)
	require.WithinDuration(t, at, rows[0].At, 0)
}

// apart returns two phones on different shards.
func (h *harbor) apart() (one, other *rig.End) {
	i := slices.IndexFunc(h.phones, func(e *rig.End) bool { return e.Far.Shard() != h.phones[0].Far.Shard() })
	return h.phones[i], h.phones[0]
}
