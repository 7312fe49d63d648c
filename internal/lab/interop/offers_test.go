package interop

import (
	"crypto/rand"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func (c *cln) offer(params object) string {
	params["description"] = rand.Text()
	return c.text("bolt12", "offer", params)
}

// paidFor counts the invoices of its offers that have been paid.
func (c *cln) paidFor() (count int, msat int64) {
	var list struct {
		Invoices []struct {
			Bolt12   string
			Received int64 `json:"amount_received_msat"`
		}
	}
	c.call(&list, "listinvoices", object{})
	for _, inv := range list.Invoices {
		if inv.Bolt12 != "" && inv.Received > 0 {
			count, msat = count+1, msat+inv.Received
		}
	}
	return count, msat
}

// addBehindLND has lnd open a channel to another Core Lightning, and waits until that can be reached.
func (l *line) addBehindLND(private bool) *cln {
	far := coreLightning(l.T, "--dev-fast-gossip")(l.World).(*cln)
	l.Until("lnd has opened a channel", func() bool {
		l.lnd.connect(idOf(far), far.addr)
		params := object{"node_pubkey": l.lnd.bytes(idOf(far)), "local_funding_amount": lineCapacity, "private": private}
		return far.height() == l.Height() && l.lnd.try(nil, "POST /v1/channels", params) == nil
	})
	l.Until("the funding is in the mempool", func() bool { return len(l.Mempool()) > 0 })
	l.mine(7)
	l.Until("it has the channel, and knows that lnd forwards onion messages", func() bool {
		var known struct{ Nodes []struct{ Features string } }
		far.call(&known, "listnodes", object{"id": idOf(l.lnd)})
		return far.height() == l.Height() && len(known.Nodes) > 0 && known.Nodes[0].Features != "" && len(l.lnd.list()) == 3
	})
	if !private {
		l.awaitRoute(far, 1_000_000)
	}
	return far
}

// payOffer retries as a user would, with one key.
func (l *line) payOffer(payer *clitest.Machine, args ...string) *pb.PayOfferResponse {
	l.Helper()
	args = slices.Concat([]string{"pay"}, args, []string{"--key", rand.Text()})
	l.Until("the offer is paid", func() bool { return payer.Try(args...).Status == 0 })
	return clitest.Answer[pb.PayOfferResponse](payer, args...)
}

func TestAPhoneAndEachMachineOfTheHubPayCoreLightningsOffers(t *testing.T) {
	const amount = 20_000_000
	l := newLine(t)
	// One is a routing peer, and the other a public node beyond lnd.
	for _, issuer := range []*cln{l.cln, l.addBehindLND(false)} {
		l.payAll(issuer, amount)
	}
	l.reconcileBoth()
}

func (l *line) payAll(issuer *cln, amount int64) {
	offer := issuer.offer(object{"amount": amount})
	decoded := clitest.Answer[pb.DecodeDestinationResponse](l.phone, "decode", "bitcoin:?lno="+offer)
	require.Equal(l, []any{offer, amount}, []any{decoded.Offer, decoded.AmountMsat})
	for _, payer := range append([]*clitest.Machine{l.phone}, l.machines...) {
		paid := l.payOffer(payer, offer)
		require.Equal(l, amount, paid.Payment.AmountMsat)
		require.Equal(l, paid.Payment.PaymentHash, issuer.text("invoice_payment_hash", "decode", object{"string": paid.Invoice}))
	}
	l.payOffer(l.phone, issuer.offer(object{"amount": "any"}), "1000sat", "--note", "thanks")
	l.payOffer(l.phone, issuer.offer(object{"amount": 1_000_000, "quantity_max": 5}), "--quantity", "3")
	count, msat := issuer.paidFor()
	require.Equal(l, 6, count)
	require.Equal(l, 4*amount+4_000_000, msat)

	once := issuer.offer(object{"amount": amount, "single_use": true})
	l.payOffer(l.hub, once)
	require.Equal(l, "rejected", l.phone.Refusal("pay", once).Code)
}

func TestAnOfferOfAPrivateNodeIsPaidThroughItsBlindedPaths(t *testing.T) {
	l := newLine(t)
	l.payAll(l.addBehindLND(true), 20_000_000)
	l.reconcileBoth()
}

// The request goes from the customer through the hub and lnd, and its links may end at different machines of the hub.
func TestACoreLightningCustomerFetchesAnInvoiceThroughTheHub(t *testing.T) {
	l := newLine(t)
	far := l.addBehindLND(false)
	customer := coreLightning(t, "--dev-fast-gossip", "--fetchinvoice-noconnect")(l.World).(*cln)
	l.Until("the customer is connected", func() bool {
		customer.connect(l.hub.ID, l.info.Addresses[0])
		return customer.height() == l.Height() && slices.ContainsFunc(clitest.Answer[pb.ListPeersResponse](l.hub, "peers").Peers, func(p *pb.Peer) bool {
			return p.NodeId == idOf(customer) && p.Connected
		})
	})
	l.open(idOf(customer))
	l.mine(7)
	offer := far.offer(object{"amount": 1_000_000})
	var fetched struct{ Invoice string }
	l.Until("the customer has an invoice", func() bool {
		return customer.try(&fetched, "fetchinvoice", object{"offer": offer, "timeout": 5}) == nil
	})
	require.Equal(t, idOf(far), customer.text("invoice_node_id", "decode", object{"string": fetched.Invoice}))

	// The hub and its phone can ask the customer too.
	l.payOffer(l.hub, customer.offer(object{"amount": 1_000_000}))
	l.payOffer(l.phone, customer.offer(object{"amount": 1_000_000}))
	l.reconcileBoth()
}

func TestAnAppAndALimitedTokenPayAnOfferAcrossAFailover(t *testing.T) {
	const amount = 1_000_000
	l := newLine(t)
	l.awaitRoute(l.cln, amount)
	offer := l.cln.offer(object{"amount": amount})

	settings, err := config.Dir(l.hub.Dir).Config()
	require.NoError(t, err)
	limited := api.NewClient("http://"+settings.API.Listen, l.hub.Text("token", "create", "tips", "--methods", "PayOffer", "--daily-limit", "1500sat", "--expires", "1d"), nil)
	l.Until("the token has paid", func() bool {
		_, err := limited.PayOffer(t.Context(), &pb.PayOfferRequest{IdempotencyKey: "first", Offer: offer})
		return err == nil
	})
	_, err = limited.PayOffer(t.Context(), &pb.PayOfferRequest{IdempotencyKey: "second", Offer: offer})
	require.Equal(t, "limit_exceeded", phone.Failure(err).Code)

	l.phone.Kill()
	app, err := phone.Options{StateDir: filepath.Join(l.StateDir(), "spliced")}.Start(t.Context(), l.phone.Dir)
	require.NoError(t, err)
	defer app.Close()
	restart := l.killLeaderOf(idOf(l.cln))
	request := &pb.PayOfferRequest{IdempotencyKey: "tea", Offer: offer}
	for range 2 {
		l.Until("the app has paid", func() bool {
			_, err := app.PayOffer(t.Context(), request)
			require.True(t, err == nil || phone.Failure(err).Retryable, "%v", err)
			return err == nil
		})
	}
	count, _ := l.cln.paidFor()
	require.Equal(t, 2, count)
	restart()
	l.reconcile()
}
