package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// quiet is a cluster in which nothing happens. One of its groups can be put out of reach.
type quiet struct{ lost atomic.Pointer[group.Index] }

func (q *quiet) Call(ctx context.Context, id replica.GroupID, request any) (any, error) {
	lost := q.lost.Load()
	if _, asksSpan := request.(*op.GetEventSpan); asksSpan && (lost == nil || *lost != id.Index) {
		return &op.EventSpan{}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAStreamEndsAtAMachineThatIsCutOff(t *testing.T) {
	for _, lost := range []group.Index{group.Control, group.Shard(2)} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := scripted(1, 3, nil)
			cluster := &quiet{}
			n.host, n.clustered = cluster, true
			subscribe := func(d time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), d)
				defer cancel()
				return n.SubscribeEvents(ctx, Watch{}, func([]Event, []byte) error { return nil })
			}
			require.ErrorIs(t, subscribe(time.Hour), context.DeadlineExceeded, "a quiet node ends no stream")
			time.AfterFunc(time.Minute, func() { cluster.lost.Store(&lost) })
			require.True(t, hasCode(subscribe(time.Minute+20*time.Second), op.Unavailable))
			require.True(t, hasCode(subscribe(20*time.Second), op.Unavailable), "nor does one wait to begin")

			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			require.True(t, hasCode(errOf(n.ExportBooks(ctx, func(*ledger.Entry) error { return nil })), op.Unavailable))
		})
	}
}

func TestAScopedCallerUsesUpNoKeyOfTheAdmins(t *testing.T) {
	onStage(t, func(s *stage) {
		m, ctx := s.machine(), s.t.Context()
		s.Fund([]*rig.Node{s.hub}, rig.Coin, rig.Coin, rig.Coin, rig.Coin, rig.Coin)
		open := func(key string, capacity ln.Sat) *op.Open {
			return &op.Open{Key: key, Channels: []op.NewChannel{{Peer: s.phone.ID, Capacity: capacity}}}
		}
		opened := func(o *op.Opened, err error) ln.ShortID {
			require.NoError(s.t, err)
			return o.Channels[0]
		}
		opened(m.OpenScoped(ctx, open("payout", 100_000)))
		require.NoError(s.t, errOf(m.Withdraw(ctx, &op.Withdraw{Key: "payout", Script: bolt3.KeyOutput(other.NodeID()), Amount: 5000})))
		require.True(s.t, hasCode(errOf(m.OpenScoped(ctx, open("payout", 100_001))), op.Conflict))

		// That is how an invoice's key is stored.
		opened(m.OpenScoped(ctx, open("\x00order", 100_000)))
		require.NoError(s.t, errOf(m.bindInvoice(ctx, &NewInvoice{Key: "order"})))

		scoped := opened(m.OpenScoped(ctx, open("a", 100_000)))
		require.Equal(s.t, scoped, opened(m.Open(ctx, open("a", 100_000))), "a repeat with the other token")
		require.NotEqual(s.t, scoped, opened(m.Open(ctx, open("a", 200_000))))
		// An earlier release stored both tokens' keys as the admin's.
		require.Equal(s.t, opened(m.Open(ctx, open("b", 100_000))), opened(m.OpenScoped(ctx, open("b", 100_000))))
	})
}

func TestAFullQueueNeverSaysThatNoMoneyMoved(t *testing.T) {
	onStage(t, func(s *stage) {
		m, ctx, alias, rate := s.machine(), s.t.Context(), s.phone.Far.Alias, ln.SatPerVByte(9)
		m.full = true
		for name, err := range map[string]error{
			"settle":          errOf(m.SettleInvoice(ctx, &op.SettleInvoice{})),
			"cancel":          errOf(m.CancelInvoice(ctx, &op.CancelInvoice{})),
			"close":           errOf(m.CloseChannel(ctx, &op.Close{Channel: alias})),
			"cancel splice":   errOf(m.CancelSplice(ctx, &op.CancelSplice{Channel: alias, Key: "k"})),
			"bump splice":     errOf(m.BumpSplice(ctx, &op.BumpSplice{Channel: alias, FeeRate: rate})),
			"bump":            errOf(m.BumpTx(ctx, &op.BumpTx{})),
			"bump settlement": errOf(m.BumpSettlement(ctx, &op.BumpSettlement{ID: 1, FeeRate: rate})),
			"a channel's id":  errOf(m.ChannelByID(ctx, ln.ChannelID{1})),
		} {
			require.True(s.t, hasCode(err, op.NoAnswer), "%s: %v", name, err)
		}
		require.True(s.t, hasCode(errOf(m.GetWallet(ctx, &op.GetWallet{})), op.Busy))
	})
}

func TestAnUnusedChannelKeepsItsIDOnceItIsFunded(t *testing.T) {
	for _, status := range []op.ChannelStatus{op.ChannelOpening, op.ChannelClosing, op.ChannelClosed} {
		n, _ := scripted(1, 1, func(group.Index, any) any {
			return &op.Channels{Channels: []op.Channel{{Alias: 1, Status: op.ChannelOpening, Unproven: true}, {Alias: 2, Status: status}}}
		})
		found, err := n.ChannelByID(t.Context(), ln.ChannelID{1})
		require.NoError(t, err)
		require.EqualValues(t, 2, found.Alias)
	}
}

func TestARestoredWalletGivesNoAddressBeforeItHasReadTheChain(t *testing.T) {
	stale := "no chain server answers"
	n, _ := scripted(1, 1, func(_ group.Index, request any) any {
		if _, ok := request.(*op.NewAddress); ok {
			return &op.Address{}
		}
		return &op.Wallet{Stale: stale}
	})
	require.NoError(t, errOf(n.NewAddress(t.Context(), &op.NewAddress{})), "a new wallet needs no network")
	n.cfg.Birth = 1
	require.True(t, hasCode(errOf(n.NewAddress(t.Context(), &op.NewAddress{})), op.Unavailable))
	stale = ""
	require.NoError(t, errOf(n.NewAddress(t.Context(), &op.NewAddress{})))
}

func TestPruningGoesByWhenThingsEnded(t *testing.T) {
	const day = 24 * time.Hour
	onStage(t, func(s *stage) {
		m, ctx := s.machine(), s.t.Context()
		rig.Ask[op.Invoice](s.hub, &op.AddInvoice{Hash: ln.Hash{1}, Expires: s.Now().Add(time.Second)})
		late := rig.Ask[op.Invoice](s.hub, &op.AddInvoice{Hash: ln.Hash{2}, Expires: s.Now().Add(time.Minute)})
		s.Advance(10 * time.Second)
		before := s.Now()
		s.Advance(2 * time.Minute)
		time.Sleep(time.Until(before.Add(31 * day)))

		counts, err := m.PruneHistory(ctx, &before)
		require.NoError(s.t, err)
		require.EqualValues(s.t, 1, counts.Invoices)
		require.NoError(s.t, errOf(m.GetInvoice(ctx, &op.GetInvoice{Hash: late.Hash})))
		span, err := call[op.EventSpan](ctx, m.Node, group.Control, &op.GetEventSpan{})
		require.NoError(s.t, err)
		require.Positive(s.t, span.Next, "deposits")
		require.Equal(s.t, span.Next, span.Oldest)
	})
}

func TestAWithdrawalThatNoServerHasTakenSaysSo(t *testing.T) {
	onStage(t, func(s *stage) {
		m, ctx := s.machine(), s.t.Context()
		s.Fund([]*rig.Node{s.hub}, rig.Coin, rig.Coin, rig.Coin)
		withdraw := func(rate float64) (refusal string, listed op.Relay) {
			w := rig.Ask[op.Withdrawn](s.hub, &op.Withdraw{Key: s.Key(), Script: bolt3.KeyOutput(other.NodeID()), Amount: 5000, FeeRate: ln.SatPerVByte(rate), FeeLimit: 10_000})
			list, err := m.Transactions(ctx, Page{Size: 100})
			require.NoError(s.t, err)
			return m.Refusal(ctx, w.TxID), list.Items[len(list.Items)-1].Relay
		}
		disk := s.hub.Backup()
		refusal, listed := withdraw(50)
		require.Empty(s.t, refusal)
		require.Zero(s.t, listed)

		s.hub.Restore(disk) // The same coin then pays too little to replace the first.
		refusal, listed = withdraw(2)
		require.NotEmpty(s.t, refusal)
		require.Equal(s.t, refusal, listed.Refusal)
	})
}
