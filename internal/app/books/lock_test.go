package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestASpliceCountsOnlyOnceBothEndsHaveLockedIt(t *testing.T) {
	for name, request := range map[string]func(phone *rig.End) *op.RequestSplice{
		"in":                func(*rig.End) *op.RequestSplice { return &op.RequestSplice{Amount: 300_000} },
		"out to the wallet": func(*rig.End) *op.RequestSplice { return &op.RequestSplice{Amount: -100_000} },
		"out to another":    func(*rig.End) *op.RequestSplice { return &op.RequestSplice{Amount: -100_000, Script: outside} },
		"out to an address of ours": func(phone *rig.End) *op.RequestSplice {
			return &op.RequestSplice{Amount: -100_000, Script: rig.Ask[op.Address](phone.Node, &op.NewAddress{}).Script}
		},
	} {
		for _, mode := range []op.SpliceMode{op.SpliceAuto, op.SpliceNow} {
			t.Run(name+" "+string(mode), func(t *testing.T) {
				h := newHarbor(t, 1)
				phone := h.phones[0]
				before, r := h.export(phone.Node), request(phone)
				r.Key, r.Channel, r.Mode = h.Key(), phone.Alias, mode
				h.order(phone.Node, r)
				h.order(h.hub, &op.Settle{Key: h.Key()})
				phone.Wire.Cut()
				for range 6 {
					h.mine(1)
					now := h.export(phone.Node)
					require.Equal(t, before.entries, now.entries)
					require.Equal(t, []ln.Msat{before.Wallet, before.Channels}, []ln.Msat{now.Wallet, now.Channels})
				}
				h.Advance(time.Minute)
				boundary := h.Now()
				h.Heal()
				after := h.export(phone.Node)
				require.Contains(t, after.by, ledger.Splice)
				var earlier []ledger.Entry
				for _, e := range after.entries {
					if e.At.Before(boundary) {
						earlier = append(earlier, e)
					}
				}
				require.ElementsMatch(t, before.entries, earlier, "the closed period")
				h.audit(0)
			})
		}
	}
}

// asFormat5 answers with the splices' rows as that format stored them.
type asFormat5 struct{ source }

func (s asFormat5) AskShards(request op.Request) ([]any, error) {
	answers, err := s.source.AskShards(request)
	if r, ok := request.(*op.ListRows); ok && r.Table == op.ResizeTable {
		rows := answers[0].(*op.Rows).Rows
		for i := range rows {
			splice := codec.Stored[op.Resized](rows[i].Value)
			splice.BookedAtLock = false
			rows[i].Value = codec.Marshal(splice)
		}
	}
	return answers, err
}

func TestASpliceOfAnEarlierReleaseKeepsItsDate(t *testing.T) {
	h := newHarbor(t, 1)
	phone := h.phones[0]
	phone.Request(300_000, op.SpliceNow)
	h.Advance(3 * time.Second)
	h.Mine(1)
	h.Advance(time.Minute)
	boundary := h.Now()
	h.Mine(2)
	var at time.Time
	summary, err := books.Export(asFormat5{source{phone.Node, h.World}}, func(e *ledger.Entry) error {
		if e.Kind == ledger.Splice {
			at = e.At
		}
		return nil
	})
	require.NoError(t, err)
	require.True(t, summary.Reconciled())
	require.True(t, !at.IsZero() && at.Before(boundary))
}

// crowd is a node of many shards, each with a long list of payments.
type crowd struct{ shards, held int }

func (c *crowd) Ask(_ group.Index, request op.Request) (any, error) {
	switch request.(type) {
	case *op.GetBooks:
		return &op.WalletBooks{}, nil
	case *op.ListSettlements:
		return &op.Settlements{}, nil
	}
	return &op.Rows{}, nil
}

func (c *crowd) AskShards(request op.Request) (answers []any, _ error) {
	for range c.shards {
		var answer any = &op.Done{}
		switch r := request.(type) {
		case *op.GetBooks:
			answer = &op.ShardBooks{}
		case *op.GetTransit:
			answer = &op.Transit{}
		case *op.ListRows:
			answer, c.held = &op.Rows{}, max(c.held, c.shards*r.Limit)
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

func TestAnExportThatIsNotReadHoldsFewRows(t *testing.T) {
	for _, shards := range []int{1, 48, ln.MaxShards} {
		c := &crowd{shards: shards}
		_, err := books.Export(c, func(*ledger.Entry) error { return nil })
		require.NoError(t, err)
		require.GreaterOrEqual(t, c.held, shards)
		require.Less(t, c.held, 10_000)
	}
}
