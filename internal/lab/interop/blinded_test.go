package interop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// blindedInvoice has paths with so many real hops before the payee, and then dummy ones up to a length.
func (l *lnd) blindedInvoice(msat int64, realHops, length int) (invoice string) {
	l.Until("lnd has a path to itself", func() bool {
		var made struct {
			Text string `json:"payment_request"`
		}
		config := object{"min_num_real_hops": realHops, "num_hops": length}
		err := l.try(&made, "POST /v1/invoices", object{"value_msat": msat, "is_blinded": true, "blinded_path_config": config})
		invoice = made.Text
		return err == nil
	})
	return invoice
}

func TestAPhoneAndTheHubPayLNDsBlindedInvoices(t *testing.T) {
	const amount = 20_000_000
	l := newLine(t)
	l.awaitRoute(l.west, amount)
	l.awaitRoute(l.east, amount)
	// The introduction nodes are lnd, Core Lightning, and the payee itself.
	for _, invoice := range []func() string{
		func() string { return l.west.blindedInvoice(amount, 1, 1) },
		func() string { return l.east.blindedInvoice(amount, 1, 3) },
		func() string { return l.west.blindedInvoice(amount, 0, 0) },
	} {
		before, sent := l.balance(), l.sent()
		paid := clitest.Answer[pb.PayInvoiceResponse](l.phone, "pay", invoice()).Payment
		require.Equal(t, before+paid.FeeMsat-(l.sent()-sent-amount), l.balance())
		require.GreaterOrEqual(t, l.balance(), before+l.fee(amount))
		require.False(t, payQuoted(l.hub, invoice()).Trampoline)
	}

	// This path costs over three times the hub's price. lnd's sum of a path's fees overflows if they are much higher.
	l.lnd.call(nil, "POST /v1/chanpolicy", object{"global": true, "base_fee_msat": 1000, "fee_rate_ppm": 3500, "time_lock_delta": 80})
	l.Until("west has lnd's new policy", func() bool { return l.west.edges()[l.west.list()[0].Point].from(idOf(l.lnd)).FeePPM == 3500 })
	before, sent, dear := l.balance(), l.sent(), l.west.blindedInvoice(amount, 1, 1)
	require.Equal(t, "no_route", l.phone.Refusal("pay", dear, "--fee-limit", "30sat").Code)
	require.Equal(t, []int64{before, sent}, []int64{l.balance(), l.sent()})
	require.Greater(t, clitest.Answer[pb.PayInvoiceResponse](l.phone, "pay", dear).Payment.FeeMsat, int64(70_000))
	require.GreaterOrEqual(t, l.balance(), before+l.fee(amount))
	l.reconcileBoth()
}

func TestABlindedPaymentInPartsOutlastsAFailover(t *testing.T) {
	const amount = 2_500_000_000
	l := newLine(t)
	l.openDetour()
	l.Broadcast(clitest.Answer[pb.OpenChannelsResponse](l.hub, "open", l.phone.ID, sat(lineCapacity), "--push", sat(3*lineCapacity/4)).Txid)
	l.mine(7)
	l.awaitRoute(l.east, amount)
	l.Until("east knows both its channels", func() bool {
		channels := l.east.list()
		return len(channels) == 2 && l.east.edges()[channels[0].Point].usable() && l.east.edges()[channels[1].Point].usable()
	})

	before, invoice := l.balance(), l.east.blindedInvoice(amount, 1, 1)
	resume := l.east.pause()
	paying := l.phone.Background("pay", invoice, "--key", "far")
	l.Until("each routing peer has a part", func() bool { return l.hub.Channel(l.toLND).Htlcs > 0 && l.hub.Channel(l.toCLN).Htlcs > 0 })
	restart := l.killLeaderOf(l.phone.ID)
	resume()
	l.awaitPeers()
	paying()
	paid := clitest.Answer[pb.PayInvoiceResponse](l.phone, "pay", invoice, "--key", "far").Payment
	require.Equal(t, before+paid.FeeMsat-(l.sent()-amount), l.balance())
	require.GreaterOrEqual(t, l.balance(), before+l.fee(amount))
	restart()
	l.reconcileBoth()
}
