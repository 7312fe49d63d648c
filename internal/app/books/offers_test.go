package books_test

import (
	"crypto/rand"
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

func (a *arrival) ask(n *rig.Node, request any) any {
	call := n.Groups[1].Call(request)
	a.Run()
	return call.Answer
}

func (a *arrival) createOffer(n *rig.Node, r op.CreateOffer) (*op.Offer, *bolt12.Offer) {
	row := a.ask(n, &r).(*op.Offer)
	offer, err := bolt12.ParseOffer(row.Text)
	require.NoError(a.T, err)
	return row, offer
}

// toWallet takes a request along an offer's path as far as the wallet's shard, and returns what the hub is told on the way.
func (a *arrival) toWallet(n *rig.Node, offer *bolt12.Offer, amount ln.Msat, note string) (*op.PostMessage, *op.AnswerOffer) {
	b := curve.NewBatch()
	request, err := offer.Request(bolt12.RequestTerms{Metadata: []byte(rand.Text()), Chain: offer.Chains[0], Amount: amount, Note: note}, curve.Scalar{1})
	require.NoError(a.T, err)
	message, err := onion.BuildMessage(b, curve.Scalar{2}, &offer.Paths[0], onion.Content{Type: onion.InvoiceRequest, Body: request.Encode()})
	require.NoError(a.T, err)
	atHub, err := onion.PeelMessage(b, a.hub.Ring.NodeKey(), message)
	require.NoError(a.T, err)
	atWallet, err := onion.PeelMessage(b, n.Ring.NodeKey(), atHub.Next)
	require.NoError(a.T, err)
	return &op.PostMessage{Peer: *atHub.Data.Next, Order: *atHub.Data.Channel, PathKey: atHub.Next.PathKey, Packet: atHub.Next.Packet},
		&op.AnswerOffer{Request: atWallet.Content.Body, PathID: atWallet.Data.PathID}
}

func (a *arrival) answerOf(n *rig.Node, offer *bolt12.Offer, amount ln.Msat, note string) any {
	_, request := a.toWallet(n, offer, amount, note)
	return a.ask(n, request)
}

func (a *arrival) fetch(n *rig.Node, offer *bolt12.Offer, amount ln.Msat, note string) *bolt12.Invoice {
	inv, err := bolt12.DecodeInvoice(a.answerOf(n, offer, amount, note).(*op.OfferAnswer).Invoice)
	require.NoError(a.T, err)
	require.Equal(a.T, offer.IssuerID, inv.Payee)
	require.NotEqual(a.T, n.ID, inv.Payee)
	return inv
}

func (a *arrival) payOffered(from *rig.Node, inv *bolt12.Invoice) op.PaymentStatus {
	call := from.ShardOf(inv.Hash[:]).Call(&op.Pay{Key: a.Key(), Hash: inv.Hash, Amount: inv.Amount, Paths: inv.Paths, MultiPart: true})
	a.Advance(10 * time.Second)
	a.Mine(6)
	if p, ok := call.Answer.(*op.Payment); ok {
		return p.Status
	}
	return op.PaymentFailed
}

func TestAnOfferBuysAChannelThenUsesItAndThenGrowsIt(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, _ := a.newcomer()
	a.setPolicy(n, paysTheFee)
	row, offer := a.createOffer(n, op.CreateOffer{Key: "tips", Description: "tips"})
	for _, step := range []struct {
		amount     ln.Msat
		note, says string
		buys       bool
	}{{firstAmount, "for\nlunch", "for lunch", true}, {1_000_000, "", "tips", false}, {largeAmount, strings.Repeat("é", 500), strings.Repeat("é", 70), true}} {
		inv := a.fetch(n, offer, step.amount, step.note)
		require.Equal(t, op.PaymentSucceeded, a.payOffered(a.payer.Node, inv))
		paid := a.ask(n, &op.GetInvoice{Hash: inv.Hash}).(*op.Invoice)
		require.Equal(t, []any{step.says, hex.EncodeToString(row.ID[:]), step.buys}, []any{paid.Description, paid.ExternalID, paid.FeeKept > 0})
		require.Equal(t, step.amount, paid.Received+paid.FeeKept)
	}
	require.Len(t, n.Channels(), 1)
}

func TestAnOffersInvoiceHasNoRowUntilItIsPaidAndIsPaidOnce(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n := a.payer.Node
	a.setPolicy(n, paysTheFee)
	other, _ := a.newcomer()
	a.setPolicy(other, paysTheFee)
	_, theirs := a.createOffer(other, op.CreateOffer{Key: "k"})
	require.Equal(t, op.PaymentSucceeded, a.payOffered(n, a.fetch(other, theirs, firstAmount, "")))
	_, offer := a.createOffer(n, op.CreateOffer{Key: "k", Amount: 1_000_000, Description: "tea"})
	inv, rows := a.fetch(n, offer, 0, ""), len(n.Groups[1].Keys(""))
	late, invoices := inv, len(n.Groups[1].Keys(keyspace.Invoices))
	for range 50 {
		late = a.fetch(n, offer, 0, "")
	}
	require.Len(t, n.Groups[1].Keys(""), rows)

	require.Equal(t, op.PaymentSucceeded, a.payOffered(a.phone.Node, inv))
	require.Equal(t, op.PaymentFailed, a.payOffered(other, inv))
	require.Equal(t, op.PaymentSucceeded, a.payOffered(other, a.fetch(n, offer, 0, "")))
	a.Advance(time.Hour)
	require.Equal(t, op.PaymentFailed, a.payOffered(other, late))
	require.Len(t, n.Groups[1].Keys(keyspace.Invoices), invoices+2)
}

func TestOnlyTheOfferAsIssuedIsAnsweredAndOnlyOnItsOwnPath(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n := a.phone.Node
	require.Equal(t, op.Conflict, a.ask(n, &op.CreateOffer{Key: "k"}).(*op.Error).Code, "it has no policy")
	a.setPolicy(n, paysTheFee)
	terms := op.CreateOffer{Key: "k", Amount: 1_000_000, Description: "tea"}
	row, offer := a.createOffer(n, terms)
	again, _ := a.createOffer(n, terms)
	require.Equal(t, row.Text, again.Text)
	require.Equal(t, op.Conflict, a.ask(n, &op.CreateOffer{Key: "k"}).(*op.Error).Code)

	altered := offer.OfferTerms
	altered.Amount = 1
	cheaper, err := bolt12.NewOffer(altered)
	require.NoError(t, err)
	require.Equal(t, op.NotFound, a.answerOf(n, cheaper, 0, "").(*op.Error).Code)
	require.Equal(t, op.NotFound, a.ask(n, &op.WithdrawOffer{Text: cheaper.String()}).(*op.Error).Code)

	_, other := a.createOffer(n, op.CreateOffer{Key: "other", Expires: a.Now().Add(time.Minute).Truncate(time.Second)})
	_, request := a.toWallet(n, offer, 0, "")
	_, alongOther := a.toWallet(n, other, 1000, "")
	request.PathID = alongOther.PathID
	require.Equal(t, op.NotFound, a.ask(n, request).(*op.Error).Code)

	a.Advance(2 * time.Minute)
	require.Contains(t, a.answerOf(n, other, 1000, "").(*op.OfferAnswer).Refusal, "expired")
	require.True(t, a.ask(n, &op.WithdrawOffer{ID: row.ID}).(*op.Offer).Withdrawn)
	require.Contains(t, a.answerOf(n, offer, 0, "").(*op.OfferAnswer).Refusal, "withdrawn")
	require.Len(t, a.ask(n, &op.ListOffers{}).(*op.Offers).Offers, 2)
}

func TestAnOfferOutlastsARestoreFromTheSeed(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, wire := a.newcomer()
	a.setPolicy(n, paysTheFee)
	row, offer := a.createOffer(n, op.CreateOffer{Key: "k"})
	n.RestoreSeed(1)
	wire.Reconnect()
	a.Advance(time.Second)
	a.setPolicy(n, paysTheFee)
	require.Equal(t, op.PaymentSucceeded, a.payOffered(a.payer.Node, a.fetch(n, offer, firstAmount, "")))
	require.Equal(t, row.ID, a.ask(n, &op.WithdrawOffer{Text: row.Text}).(*op.Offer).ID)
	require.Contains(t, a.answerOf(n, offer, firstAmount, "").(*op.OfferAnswer).Refusal, "withdrawn")
}

func TestAnOffersInvoiceIsNotPaidAgainAfterARestore(t *testing.T) {
	for _, from := range []string{"the seed", "a backup"} {
		t.Run(from, func(t *testing.T) {
			a := newArrival(t, waking, rig.Options{})
			n, wire := a.newcomer()
			a.setPolicy(n, paysTheFee)
			_, offer := a.createOffer(n, op.CreateOffer{Key: "k"})
			require.Equal(t, op.PaymentSucceeded, a.payOffered(a.payer.Node, a.fetch(n, offer, firstAmount, "")))
			old, inv := n.Backup(), a.fetch(n, offer, 1_000_000, "")
			require.Equal(t, op.PaymentSucceeded, a.payOffered(a.payer.Node, inv))
			if from == "the seed" {
				n.RestoreSeed(1)
			} else {
				n.RollBack(old)
				n.Recover()
			}
			wire.Reconnect()
			a.Advance(time.Second)
			a.Mine(6)
			a.setPolicy(n, paysTheFee)
			require.Equal(t, op.PaymentSucceeded, a.payOffered(a.payer.Node, a.fetch(n, offer, firstAmount, "")))
			require.Equal(t, op.PaymentSucceeded, a.payOffered(a.phone.Node, a.fetch(n, offer, 1_000_000, "")))
			require.Equal(t, op.PaymentFailed, a.payOffered(a.phone.Node, inv))
		})
	}
}

func TestAMessageWakesAWalletOnlyAlongThePathOfAnOffer(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, wire := a.newcomer()
	a.setPolicy(n, paysTheFee)
	_, offer := a.createOffer(n, op.CreateOffer{Key: "k"})
	wire.Cut()
	message, _ := a.toWallet(n, offer, 1000, "")
	guessed := *message
	guessed.Order ^= 1 << 20
	for wakes, m := range []*op.PostMessage{&guessed, message} {
		a.hub.ShardOf(n.ID[:]).Call(m)
		a.Advance(5 * time.Second)
		require.Equal(t, wakes, a.requestWakes())
	}
}

func TestTheHubPaysAnOfferWhosePathBeginsWithItself(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	a.setPolicy(a.phone.Node, paysTheFee)
	_, offer := a.createOffer(a.phone.Node, op.CreateOffer{Key: "k"})
	require.Equal(t, op.PaymentSucceeded, a.payOffered(a.hub, a.fetch(a.phone.Node, offer, 1_000_000, "")))
}

func TestWithdrawingAnOfferByItsTextLeavesAnotherWithItsKey(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, wire := a.newcomer()
	a.setPolicy(n, paysTheFee)
	old, _ := a.createOffer(n, op.CreateOffer{Key: "k", Description: "old"})
	n.RestoreSeed(1)
	wire.Reconnect()
	a.Advance(time.Second)
	a.setPolicy(n, paysTheFee)
	_, live := a.createOffer(n, op.CreateOffer{Key: "k", Description: "new"})
	require.IsType(t, &op.Error{}, a.ask(n, &op.WithdrawOffer{Text: old.Text}))
	a.fetch(n, live, firstAmount, "")
}

func TestAnOfferCannotExpireLaterThanItsEncodingReaches(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, _ := a.newcomer()
	a.setPolicy(n, paysTheFee)
	refusal := a.ask(n, &op.CreateOffer{Key: "k", Expires: time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)})
	require.Equal(t, "expires_at", refusal.(*op.Error).Field)
}

func TestOneRequestForAnOfferIsPaidOnce(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n := a.payer.Node
	a.setPolicy(n, paysTheFee)
	other, _ := a.newcomer()
	a.setPolicy(other, paysTheFee)
	_, offer := a.createOffer(other, op.CreateOffer{Key: "k"})
	for _, amount := range []ln.Msat{firstAmount, 1_000_000, largeAmount} { // by a new channel, over it, and by a splice
		_, request := a.toWallet(other, offer, amount, "")
		fetch := func() *bolt12.Invoice {
			a.Advance(time.Second)
			inv, err := bolt12.DecodeInvoice(a.ask(other, request).(*op.OfferAnswer).Invoice)
			require.NoError(t, err)
			return inv
		}
		unpaid, inv := fetch(), fetch()
		require.NotEqual(t, unpaid.Hash, inv.Hash)
		require.Equal(t, op.PaymentSucceeded, a.payOffered(n, inv))
		require.Equal(t, &op.OfferAnswer{Refusal: op.RequestPaid}, a.ask(other, request))
		require.Equal(t, op.PaymentFailed, a.payOffered(a.phone.Node, unpaid))
	}
}
