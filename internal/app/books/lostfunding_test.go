package books_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// loseFirstPayment restores a hub to before a newcomer's first payment, whose funding may have reached no mempool.
func loseFirstPayment(t *testing.T, published bool) (*arrival, *rig.Node) {
	a := newArrival(t, waking, rig.Options{})
	n, _ := a.newcomer()
	a.setPolicy(n, paysTheFee)
	backup := a.hub.Backup()
	a.hub.Mute = !published
	a.payByPolicy(n, firstAmount)
	a.Advance(time.Minute)
	a.hub.Stop()
	a.hub.Mute = false
	a.restoreHub(backup)
	a.hub.Crash()
	a.Mine(150)
	a.restoreConnections()
	a.Mine(150)
	return a, n
}

func (a *arrival) restoreConnections() {
	a.hub.Crash()
	a.Heal()
	a.Advance(time.Minute)
}

func TestARestoredHubReportsAFirstPaymentWhoseFundingItHasLost(t *testing.T) {
	for published, reports := range map[bool]int{false: 1, true: 0} {
		a, n := loseFirstPayment(t, published)
		log := a.hub.Log.String()
		require.Equal(t, reports, strings.Count(log, "a lost channel has not closed"))
		if reports > 0 {
			require.Contains(t, log, "the peer is owed its balance\" peer="+n.ID.String())
			require.Contains(t, log, "hash="+a.pay.Hash.String())
		}
	}
}

func TestOpenBugARestoredHubKeepsAFirstPaymentWhoseFundingItHasLost(t *testing.T) {
	a, n := loseFirstPayment(t, false)
	wallet := n.Wallet()
	repaid := len(n.Channels()) > 1 || wallet.Spendable+wallet.Pending > 0
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	openbugs.Expect(t, "seeds-27012016", repaid, "a payment that the hub has collected reaches its payee")
}
