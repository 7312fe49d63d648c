package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bip21"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
	"harborlane.example/spliced/internal/protocol/payments"
)

// PayInvoice asks to pay a BOLT 11 invoice. Its other fields mean what they do in op.Pay.
type PayInvoice struct {
	Key     string
	Invoice string
	// Amount is for an invoice that leaves it to the payer.
	Amount   ln.Msat
	FeeLimit ln.Msat
	NoFee    bool
	Channel  ln.ShortID
	// TrustHub lets a hub find the route for an invoice with no amount, although it could then deliver less.
	TrustHub bool
}

// DecodeInvoice reads an invoice of any network's.
func DecodeInvoice(text string) (*invoice.Invoice, error) {
	inv, err := decodeInvoice(text)
	if err != nil {
		return nil, err
	}
	return inv, nil
}

// decodeInvoice returns the invoice even with an error, if it can be read.
func decodeInvoice(text string) (*invoice.Invoice, error) {
	if text == "" {
		return nil, op.BadField("invoice", "is required")
	}
	return invoiceIn(destination.Classify(text))
}

func invoiceIn(code destination.Code) (*invoice.Invoice, error) {
	switch err := code.Unsupported("invoice"); {
	case err != nil:
		return nil, err
	case code.Kind == destination.URI:
		return invoiceInURI(code.Text)
	case code.Kind == destination.LNURL, code.Kind == destination.Offer:
		return nil, &op.Error{Code: op.Unsupported, Field: "invoice", Message: "is " + string(code.Kind) + ", and only BOLT 11 invoices are taken here"}
	}
	inv, err := invoice.Decode(code.Text)
	if err == nil {
		return inv, nil
	}
	if unpayable, ok := errors.AsType[*invoice.UnpayableError](err); ok {
		inv = unpayable.Invoice
	}
	return inv, op.BadField("invoice", "%v", err)
}

// invoiceInURI lets the invoice ask for less than the URI, whose amount may include a surcharge for paying on chain.
func invoiceInURI(text string) (*invoice.Invoice, error) {
	uri, err := bip21.Parse(text)
	switch {
	case err != nil:
		return nil, destination.URIError("invoice", err)
	case uri.Lightning == "" && uri.Address == "":
		return invoiceIn(destination.Code{Kind: destination.Offer})
	case uri.Lightning == "":
		return nil, op.BadField("invoice", "the URI has no BOLT 11 invoice; pay its address with a withdrawal or a splice")
	}
	inv, err := invoiceIn(destination.InLightning(uri.Lightning))
	if inv != nil && uri.Amount != 0 && inv.Amount >= (uri.Amount+1).Msat() {
		return nil, op.BadField("invoice", "the URI asks for %d sat, but its invoice for %d msat", uri.Amount, inv.Amount)
	}
	return inv, err
}

// invoiceText takes a readable invoice out of its URI.
func invoiceText(text string) string {
	code := destination.Classify(text)
	if uri, err := bip21.Parse(code.Text); err == nil {
		code = destination.InLightning(uri.Lightning)
	}
	return strings.ToLower(code.Text)
}

// amountInURI is zero for a bare invoice. It never stands in for a request's amount, which a daily limit has been charged.
func amountInURI(text string) ln.Msat {
	uri, _ := bip21.Parse(destination.Classify(text).Text)
	return uri.Amount.Msat()
}

// PayInvoice pays an invoice, as Pay does.
func (n *Node) PayInvoice(ctx context.Context, r *PayInvoice) (*op.Payment, error) {
	arrived := n.arrival(ctx)
	pay, err := n.payFor(ctx, r)
	if pay == nil {
		return nil, err
	}
	return n.pay(ctx, arrived, *pay, err)
}

// QuotePayment says what a payment would cost, and changes nothing.
func (n *Node) QuotePayment(ctx context.Context, r *PayInvoice) (*op.PaymentQuote, error) {
	pay, err := n.payToQuote(ctx, r)
	if err != nil {
		return nil, err
	}
	return n.quotePay(ctx, pay)
}

func (n *Node) payToQuote(ctx context.Context, r *PayInvoice) (*op.Pay, error) {
	if n.vault != nil {
		n.vault.shipper.Expect()
	}
	pay, err := n.payFor(ctx, r)
	if err != nil {
		return nil, err
	}
	return pay, n.checkPay(pay)
}

func (n *Node) quotePay(ctx context.Context, pay *op.Pay) (*op.PaymentQuote, error) {
	quoter := payments.Quoter{
		Self: n.ID(), Hub: n.cfg.Coordinator,
		Channels: func(q *op.ListChannels) ([]op.Channel, error) { return n.ListChannels(ctx, q) },
		Detour: func(q *op.QuotePay) (*op.PaymentQuote, error) {
			return call[op.PaymentQuote](ctx, n, n.shardOf(pay.Hash[:]), q)
		},
	}
	quote, err := quoter.Quote(pay)
	if hasCode(err, op.InsufficientFunds) && !n.cfg.Coordinator {
		if _, err := n.currentChannels(ctx, pay.Channel); err != nil {
			return nil, err
		}
		return quoter.Quote(pay)
	}
	return quote, err
}

// outlets lists the channels of a node whose payments' shards cannot see them all. A hub needs at most those to the payee.
func (n *Node) outlets(ctx context.Context, pay *op.Pay) (outlets []op.Outlet, err error) {
	list := &op.ListChannels{Live: true}
	if n.cfg.Coordinator && payments.MayStraddle(n.ID(), pay) {
		list.Peer = pay.Payee
	} else if n.cfg.Coordinator || n.cfg.Shards == 1 {
		return nil, nil
	}
	channels, err := n.ListChannels(ctx, list)
	for _, c := range channels {
		if c.IsOutlet() {
			outlets = append(outlets, c.Outlet())
		}
	}
	return outlets, err
}

// payFor returns the payment even with an error, unless the request is malformed. A late retry must hear the truth, and
// not that the invoice has expired, or its caller would pay again another way.
func (n *Node) payFor(ctx context.Context, r *PayInvoice) (*op.Pay, error) {
	inv, err := decodeInvoice(r.Invoice)
	switch {
	case inv == nil:
		return nil, err
	case inv.Network != invoice.Network(n.cfg.Params):
		return nil, op.BadField("invoice", "is for another network than %s", n.cfg.Params.Name)
	case inv.Amount == 0 && !slices.Contains([]ln.Msat{0, r.Amount}, amountInURI(r.Invoice)):
		return nil, op.BadField("amount_msat", "must be the %d msat that the URI asks for", amountInURI(r.Invoice))
	case inv.Amount == 0 && r.Amount == 0:
		return nil, op.BadField("amount_msat", "is required, because the invoice has no amount")
	case inv.Amount != 0 && r.Amount != 0 && r.Amount != inv.Amount:
		return nil, op.BadField("amount_msat", "differs from the invoice's %d msat", inv.Amount)
	}
	pay := &op.Pay{
		Key: r.Key, Payee: inv.Payee, Hash: inv.Hash, Amount: cmp.Or(inv.Amount, r.Amount), Secret: inv.Secret,
		Metadata: inv.Metadata, FinalDelta: inv.FinalDelta, Hints: inv.Hints, FeeLimit: r.FeeLimit, NoFee: r.NoFee, Channel: r.Channel,
		Issued: inv.Created.Unix(), MultiPart: inv.TakesParts(), NeedsTrust: inv.Amount == 0 && !r.TrustHub,
	}
	if n.keepsHistory() {
		pay.Note = &op.Note{Description: destination.SafeText(inv.Description), Invoice: invoiceText(r.Invoice)}
	}
	if err != nil {
		return pay, err
	}
	if err := n.checkExpiry("invoice", inv.Expires()); err != nil {
		return pay, err
	}
	if len(inv.Paths) > 0 {
		return pay, n.addPaths(ctx, pay, inv.Paths, inv.Expires())
	}
	short, err := n.usesShortOnions(ctx)
	pay.ShortOnion, pay.LocalRelay = short && inv.TakesShortOnions(), short
	pay.LocalOnion = pay.ShortOnion && inv.TakesLocalOnions()
	if err == nil {
		pay.Outlets, err = n.outlets(ctx, pay)
	}
	return pay, err
}

func (n *Node) checkExpiry(field string, expires time.Time) error {
	switch now, unsure := n.date(); {
	case !now.After(expires):
		return nil
	case unsure != nil:
		return unsure
	}
	return op.BadField(field, "expired at %s", expires.UTC().Format(time.RFC3339))
}
