package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"unicode/utf8"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/network/destination"
	"harborlane.example/spliced/internal/network/messenger"
)

// maxNote keeps a request within an onion message of the usual size, for most offers.
const maxNote = 256

// requester is a *messenger.Messenger.
type requester interface {
	Request(ctx context.Context, paths []ln.BlindedPath, content onion.Content) (*messenger.Reply, error)
}

// PayOffer asks to pay a BOLT 12 offer. Its other fields mean what they do in op.Pay.
type PayOffer struct {
	Key   string
	Offer string
	// Amount is for the whole Quantity. It is required if the offer has none, and may be more than the offer's.
	Amount ln.Msat
	// MaxAmount, if set, is the most that the invoice may ask. An offer in another currency needs that or an Amount.
	MaxAmount ln.Msat
	// Quantity is read as one if it is zero.
	Quantity uint64
	Note     string
	FeeLimit ln.Msat
	NoFee    bool
	Channel  ln.ShortID
}

// DecodeOffer reads an offer of any network's.
func DecodeOffer(text string) (*bolt12.Offer, error) {
	switch code := destination.Classify(text); {
	case code.Text == "":
		return nil, op.BadField("offer", "is required")
	case code.Kind != destination.Offer:
		return nil, op.BadField("offer", "is not a BOLT 12 offer: those begin with \"lno1\"")
	default:
		offer, err := bolt12.ParseOffer(code.Text)
		if err != nil {
			return nil, op.BadField("offer", "%v", err)
		}
		return offer, nil
	}
}

// Check reads the offer, and returns the most that the payee can get.
func (r *PayOffer) Check() (_ *bolt12.Offer, most ln.Msat, _ error) {
	offer, err := DecodeOffer(r.Offer)
	if err = cmp.Or(err, checkAmount("amount_msat", r.Amount, 0), checkAmount("max_amount_msat", r.MaxAmount, 0)); err != nil {
		return nil, 0, err
	}
	price, priced := offer.Price(r.Quantity)
	most = cmp.Or(r.Amount, price, r.MaxAmount)
	switch {
	case len(r.Note) > maxNote || !utf8.ValidString(r.Note):
		err = op.BadField("note", "must be at most %d bytes of UTF-8", maxNote)
	case offer.MaxQuantity == nil && r.Quantity > 1:
		err = op.BadField("quantity", "the offer is for one item")
	case offer.MaxQuantity != nil && *offer.MaxQuantity != 0 && r.Quantity > *offer.MaxQuantity:
		err = op.BadField("quantity", "the offer is for at most %d items", *offer.MaxQuantity)
	case offer.Amount == 0 && r.Amount == 0:
		err = op.BadField("amount_msat", "is required, because the offer has no amount")
	case offer.Currency != "" && most == 0:
		err = op.BadField("max_amount_msat", "is required, because the offer is priced in %s and its issuer sets the rate", destination.SafeText(offer.Currency))
	case offer.Currency == "" && offer.Amount != 0 && !priced:
		err = op.BadField("offer", "its price is beyond all the money there is")
	case most < price:
		err = op.BadField("amount_msat", "is less than the offer's %d msat", price)
	case r.MaxAmount != 0 && most > r.MaxAmount:
		err = op.BadField("max_amount_msat", "is less than the %d msat to be paid", most)
	}
	return offer, most, err
}

// PayOffer gets an invoice from the offer's issuer and pays it, as PayAddress does. It also returns that invoice, which is the
// proof of the payment together with its preimage.
func (n *Node) PayOffer(ctx context.Context, r *PayOffer) (_ *op.Payment, invoice string, _ error) {
	arrived, key := n.arrival(ctx), cmp.Or(r.Key, NewKey())
	offer, most, err := r.Check()
	if err = cmp.Or(err, checkKey(key), checkAmount("fee_limit_msat", r.FeeLimit, 0)); err != nil {
		return nil, "", err
	}
	if !offer.Accepts(*n.cfg.Params.GenesisHash) {
		return nil, "", op.BadField("offer", "is for another network than %s", n.cfg.Params.Name)
	}
	fetching, paying := splitAttempt(ctx)
	digest := sha256.Sum256(fmt.Appendf(nil, "offer %x %d %d %q", offer.ID(), most, max(r.Quantity, 1), r.Note))
	invoice, err = n.fetchOnce(fetching, arrived, key, r.Key != "", digest, func() ([]byte, error) {
		return n.requestInvoice(fetching, r, offer, most, append(digest[:], key...))
	})
	if err != nil {
		return nil, "", markBeforeInvoice(err)
	}
	inv, err := bolt12.ParseInvoice(invoice)
	if err != nil {
		return nil, "", fmt.Errorf("reading the key's stored invoice: %w", err)
	}
	pay, obstacle := n.payForOffer(ctx, inv)
	pay.Key, pay.FeeLimit, pay.NoFee, pay.Channel = key, r.FeeLimit, r.NoFee, r.Channel
	if err := n.checkPay(pay); err != nil {
		return nil, "", err
	}
	payment, err := callKeyed[op.Payment](paying, n, arrived, n.shardOf(pay.Hash[:]), pay, obstacle)
	return payment, invoice, err
}

// HasExpired reports whether an offer is known to have.
func (n *Node) HasExpired(offer *bolt12.Offer) bool {
	return !offer.Expires.IsZero() && hasCode(n.checkExpiry("offer", offer.Expires), op.Invalid)
}

// payForOffer returns the payment even with an error, as payFor does.
func (n *Node) payForOffer(ctx context.Context, inv *bolt12.Invoice) (*op.Pay, error) {
	pay := &op.Pay{Payee: inv.Payee, Hash: inv.Hash, Amount: inv.Amount, Issued: inv.Created.Unix(), MultiPart: inv.Features.Has(lnwire.BasicMPP)}
	if n.keepsHistory() {
		pay.Note = &op.Note{Description: destination.SafeText(inv.Request.Offer.Description), Invoice: inv.String()}
	}
	if err := n.checkExpiry("invoice", inv.Expires()); err != nil {
		return pay, err
	}
	return pay, n.addPaths(ctx, pay, inv.Paths, inv.Expires())
}

// requestInvoice returns the text of an invoice that can be paid. The request depends only on the seed and on name, so an
// issuer that remembers it gives even a restored node the same invoice again.
func (n *Node) requestInvoice(ctx context.Context, r *PayOffer, offer *bolt12.Offer, most ln.Msat, name []byte) ([]byte, error) {
	if !offer.Expires.IsZero() {
		if err := n.checkExpiry("offer", offer.Expires); err != nil {
			return nil, err
		}
	}
	metadata := n.ring.Secret("invoice request metadata", name)
	terms := bolt12.RequestTerms{Metadata: metadata[:], Chain: *n.cfg.Params.GenesisHash, Amount: r.Amount, Note: r.Note}
	if offer.MaxQuantity != nil {
		terms.Quantity = max(r.Quantity, 1)
	}
	request, err := offer.Request(terms, n.ring.Secret("invoice request key", name))
	if err != nil {
		return nil, op.BadField("offer", "%v", err)
	}
	reply, err := n.askIssuer(ctx, request)
	if err != nil {
		return nil, err
	}
	inv, err := invoiceInReply(reply, request, most)
	if err != nil {
		return nil, err
	}
	pay, err := n.payForOffer(ctx, inv)
	if err = cmp.Or(err, n.checkPay(pay)); hasCode(err, op.Invalid) {
		err = op.Errorf(op.Rejected, "the issuer's invoice cannot be paid: %v", err)
	}
	if err != nil {
		return nil, err
	}
	return []byte(inv.String()), nil
}

func (n *Node) askIssuer(ctx context.Context, request *bolt12.Request) (*messenger.Reply, error) {
	paths := request.Offer.Paths
	if len(paths) == 0 {
		path, err := messenger.PathTo(request.Offer.IssuerID)
		if err != nil {
			return nil, op.BadField("offer", "%v", err)
		}
		paths = []ln.BlindedPath{path}
	}
	switch reply, err := n.issuers.Request(ctx, paths, onion.Content{Type: onion.InvoiceRequest, Body: request.Encode()}); {
	case err == nil || errors.Is(err, ctx.Err()):
		return reply, err
	case errors.Is(err, messenger.ErrNoReply), errors.Is(err, messenger.ErrNoRoute), errors.Is(err, messenger.ErrCrowded):
		return nil, op.Errorf(op.Unavailable, "the offer's issuer was not reached: %v", err)
	case errors.Is(err, messenger.ErrOldHub):
		return nil, op.Errorf(op.Unsupported, "the offer's issuer cannot be asked for an invoice: %v; it needs a newer release", err)
	default:
		return nil, op.BadField("offer", "its issuer cannot be asked for an invoice: %v", err)
	}
}

func invoiceInReply(reply *messenger.Reply, request *bolt12.Request, most ln.Msat) (*bolt12.Invoice, error) {
	if reply.Type == onion.InvoiceError {
		refusal, _ := bolt12.DecodeRefusal(reply.Body) // One that cannot be read is a refusal all the same.
		if refusal.Message == op.RequestPaid {
			return nil, op.Errorf(op.OutcomeUnknown, "the offer's issuer says that this key has paid it, in records that the node has lost")
		}
		return nil, op.Errorf(op.Rejected, "the offer's issuer refused: %s", destination.Quote(destination.SafeText(refusal.Message)))
	}
	inv, err := bolt12.DecodeInvoice(reply.Body)
	if err == nil {
		err = inv.Answers(request, reply.Recipient)
	}
	switch {
	case err != nil:
		return nil, op.Errorf(op.Rejected, "the issuer's answer is no invoice for this request: %v", err)
	case inv.Amount > most:
		return nil, op.Errorf(op.Rejected, "the issuer asks for %d msat, and the limit is %d", inv.Amount, most)
	}
	return inv, nil
}
