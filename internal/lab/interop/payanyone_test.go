package interop

import (
	"crypto/rand"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// stockInvoice is what the node makes when it is given only an amount.
func stockInvoice(n foreign, msat int64) string {
	if c, ok := n.(*cln); ok {
		return c.text("bolt11", "invoice", object{"amount_msat": msat, "label": rand.Text(), "description": "tea"})
	}
	return n.(*lnd).addInvoice(object{"value_msat": msat})
}

func (l *lnd) addInvoice(params object) string {
	var made struct {
		Text string `json:"payment_request"`
	}
	l.call(&made, "POST /v1/invoices", params)
	return made.Text
}

// pause stops the process until resume, so that a payment to it stays in flight.
func (l *lnd) pause() (resume func()) {
	require.NoError(l, syscall.Kill(l.pid, syscall.SIGSTOP))
	return func() { require.NoError(l, syscall.Kill(l.pid, syscall.SIGCONT)) }
}

// awaitRoute waits until each machine of the hub can find one.
func (l *line) awaitRoute(to foreign, msat int64) {
	l.Helper()
	for _, m := range l.machines {
		l.Until("the hub has a route", func() bool { return m.Try("graph", "route", idOf(to), fmt.Sprint(msat, "msat")).Status == 0 })
	}
}

// reconcileBoth checks the export of the hub and of the phone.
func (l *line) reconcileBoth() {
	l.Helper()
	l.balance()
	l.reconcile()
	require.Zero(l, clitest.Answer[pb.ExportBooksResponse](l.phone, "export").Reconciliation.ChannelsDifferenceMsat)
}

// sent returns how much less the hub's channels to its routing peers hold than at their opening.
func (l *line) sent() int64 {
	l.balance()
	return lineCapacity*1000 - l.hub.Channel(l.toLND).LocalMsat - l.hub.Channel(l.toCLN).LocalMsat
}

// payQuoted has a node pay what it has been quoted.
func payQuoted(m *clitest.Machine, invoice string) *pb.QuotePaymentResponse {
	m.Helper()
	quote := clitest.Answer[pb.QuotePaymentResponse](m, "quote", invoice)
	paid := clitest.Answer[pb.PayInvoiceResponse](m, "pay", invoice, "--fee-limit", fmt.Sprint(quote.FeeMsat, "msat")).Payment
	require.Equal(m, quote.FeeMsat, paid.FeeMsat)
	return quote
}

func trampolineFee(msat int64) int64 { return 2000 + msat/1000 }

// clnFee is what Core Lightning charges by default on regtest.
func clnFee(msat int64) int64 { return 1 + msat/100_000 }

func TestAPhoneAndTheHubPayStockInvoices(t *testing.T) {
	const amount = 20_000_000
	l := newLine(t)
	l.awaitRoute(l.west, amount)
	l.awaitRoute(l.east, amount)
	for payee, routeFee := range map[foreign]int64{l.lnd: 0, l.cln: 0, l.west: 1000 + amount/1_000_000, l.east: clnFee(amount)} {
		before, sent := l.balance(), l.sent()
		quote := payQuoted(l.phone, stockInvoice(payee, amount))
		if quote.Trampoline { // Core Lightning may name its channel with the hub
			require.Equal(t, trampolineFee(amount), quote.FeeMsat)
		}
		require.Equal(t, before+quote.FeeMsat-routeFee, l.balance())
		require.Equal(t, routeFee, payQuoted(l.hub, stockInvoice(payee, amount)).FeeMsat)
		require.Equal(t, sent+2*(amount+routeFee), l.sent())
	}

	open := l.east.addInvoice(object{})
	require.Equal(t, "trust_hub", l.phone.Refusal("pay", open, "1000sat").Field)
	l.phone.Text("pay", open, "1000sat", "--trust-hub")
	l.hub.Text("keysend", idOf(l.east), "1000sat")

	used := stockInvoice(l.west, amount)
	l.hub.Text("pay", used)
	require.Equal(t, "rejected", l.phone.Refusal("pay", used).Code)
	l.reconcileBoth()
}

// openDetour gives the hub a second way to east.
func (l *line) openDetour() {
	l.Until("lnd has a channel to east too", func() bool {
		l.lnd.connect(idOf(l.east), l.east.addr)
		return l.lnd.try(nil, "POST /v1/channels", object{"node_pubkey": l.lnd.bytes(idOf(l.east)), "local_funding_amount": lineCapacity}) == nil
	})
}

func TestTheHubGoesRoundADrainedChannelAndSplitsWhatNoChannelCanCarry(t *testing.T) {
	const amount, large = 200_000_000, 2_100_000_000
	l := newLine(t)
	require.NoError(t, l.cln.pay(stockInvoice(l.east, 1_850_000_000)))
	l.openDetour()
	l.mine(7)
	l.awaitRoute(l.east, 2_500_000_000)

	// Core Lightning's channel is the cheaper, and the hub cannot know that it is drained.
	invoice := stockInvoice(l.east, amount)
	l.lnd.call(nil, "POST /v1/chanpolicy", object{"global": true, "base_fee_msat": 1000, "fee_rate_ppm": 400, "time_lock_delta": 80})
	for _, m := range l.machines {
		l.Until("the hub prefers Core Lightning", func() bool {
			return strings.Contains(m.Text("graph", "route", idOf(l.east), fmt.Sprint(amount, "msat"), "--json"), idOf(l.cln))
		})
	}
	require.EqualValues(t, 1000+amount*400/1_000_000, clitest.Answer[pb.PayInvoiceResponse](l.hub, "pay", invoice).Payment.FeeMsat)

	require.NoError(t, l.east.pay(stockInvoice(l.cln, 1_000_000_000)))
	sent := l.sent()
	paid := clitest.Answer[pb.PayInvoiceResponse](l.hub, "pay", stockInvoice(l.east, large)).Payment
	require.Equal(t, sent+large+paid.FeeMsat, l.sent())
	l.reconcileBoth()
}

func TestAPaymentInPartsOutlastsASettlementAFailoverAndItsPhone(t *testing.T) {
	const amount = 2_500_000_000
	l := newLine(t)
	l.openDetour()
	second := clitest.Answer[pb.OpenChannelsResponse](l.hub, "open", l.phone.ID, sat(lineCapacity), "--push", sat(3*lineCapacity/4))
	l.Broadcast(second.Txid)
	l.mine(7)
	l.awaitRoute(l.east, amount)

	before, invoice := l.balance(), stockInvoice(l.east, amount)
	resume := l.east.pause()
	paying := l.phone.Background("pay", invoice, "--key", "far")
	l.Until("each routing peer has a part", func() bool { return l.hub.Channel(l.toLND).Htlcs > 0 && l.hub.Channel(l.toCLN).Htlcs > 0 })

	l.phone.Text("splice", "out", l.hub.Channel(second.Channels[0]).ChannelId, "100000sat")
	l.Until("the settlement is in the mempool", func() bool {
		l.hub.Try("settlement", "run")
		return len(l.Mempool()) == 1
	})
	payQuoted(l.phone, stockInvoice(l.west, 20_000_000))

	l.phone.Kill()
	l.killLeaderOf(l.phone.ID)()
	restart := l.killLeaderOf(idOf(l.cln))
	resume()
	l.awaitPeers()
	clitest.Start(l.phone)
	paying()
	paid := clitest.Answer[pb.PayInvoiceResponse](l.phone, "pay", invoice, "--key", "far").Payment
	require.Equal(t, trampolineFee(amount), paid.FeeMsat)
	routeFees := l.sent() - amount - 20_000_000
	require.Equal(t, before+trampolineFee(amount)+trampolineFee(20_000_000)-routeFees, l.balance())
	require.LessOrEqual(t, routeFees, trampolineFee(amount)-l.fee(amount))
	restart()
	l.mine(3)
	l.phone.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED)
	l.reconcileBoth()
}

func TestLNDJoinsThePartsOfAPhoneWithTwoChannels(t *testing.T) {
	const amount = 2_200_000_000
	l := newLine(t)
	l.Broadcast(clitest.Answer[pb.OpenChannelsResponse](l.hub, "open", l.phone.ID, sat(lineCapacity), "--push", sat(lineCapacity/4)).Txid)
	l.open(idOf(l.lnd))
	l.mine(7)
	l.awaitRoute(l.lnd, amount)

	// Neither of the phone's channels is enough, and lnd joins the two relays.
	invoice := stockInvoice(l.lnd, amount)
	before := l.balance()
	quote := payQuoted(l.phone, invoice)
	require.EqualValues(t, 2, quote.Parts)
	require.Equal(t, before+quote.FeeMsat, l.balance())
	l.reconcileBoth()
}
