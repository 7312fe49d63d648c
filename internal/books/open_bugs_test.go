package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAPeriodThatIsExportedWithNoChainServerGainsARow(t *testing.T) {
	h := newHarbor(t, 1)
	phone := h.phones[0]
	h.hub.Call(&op.Close{Channel: phone.Far.Alias})
	h.Advance(time.Minute)
	catchUp := phone.LagWallet()
	h.Mine(8)
	phone.Stop()
	phone.Lag(h.Chain.Tip().Height)
	catchUp()
	phone.Restart()
	h.Advance(time.Second)
	until := h.Now()
	period, err := h.rowsBefore(phone.Node, until)
	require.NoError(t, err)
	phone.See()
	h.Mine(1)
	again, err := h.rowsBefore(phone.Node, until)
	require.NoError(t, err)
	openbugs.Expect(t, "feints-2", len(again) == len(period), "a period that is over keeps its rows", len(period), len(again))
}
