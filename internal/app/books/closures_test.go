package books

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestAClosesLastWordCountsThoughTheClockHasSteppedBack(t *testing.T) {
	at := func(minute int64) time.Time { return time.Unix(60*minute, 0) }
	var loss, possible ln.Msat
	c := &onChain{export: &export{write: func(e *ledger.Entry) error {
		if possible += e.PossibleLoss; e.Kind == ledger.Loss || e.Kind == ledger.Gain {
			loss -= e.Amount
		}
		return nil
	}}}
	c.finish(&account{ChannelBooks: op.ChannelBooks{ClosedAt: at(1), Closures: []op.Closure{
		{At: at(1), PossibleLoss: 9000},
		{At: at(9), PossibleLoss: 5000},
		{At: at(3), Taken: 5000, Unrecorded: true},
	}}})
	require.Equal(t, []ln.Msat{5000, 0}, []ln.Msat{loss, possible})
}

func TestARevisionHasTheSameDateBeforeAndAfterItIsStored(t *testing.T) {
	closed := time.Now()
	revised := grouptest.Slept(t, closed.Add(time.Minute), -15*time.Minute)
	dates := func(closed, revised time.Time) (all []int64) {
		c := &onChain{export: &export{write: func(e *ledger.Entry) error {
			all = append(all, e.At.UnixNano())
			return nil
		}}}
		c.finish(&account{ChannelBooks: op.ChannelBooks{ClosedAt: closed, Closures: []op.Closure{
			{At: closed, PossibleLoss: 5000}, {At: revised, Taken: 5000, Unrecorded: true},
		}}})
		require.NotEmpty(t, all)
		return all
	}
	require.Equal(t, dates(closed.Round(0), revised.Round(0)), dates(closed, revised))
}
