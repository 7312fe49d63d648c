package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
	"strconv"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// Limits on invoices.
const (
	// DefaultExpiry is how long an invoice lasts unless told.
	DefaultExpiry = time.Hour
	// MaxExpiry is the longest that one can last.
	MaxExpiry = 365 * 24 * time.Hour

	// Each hint makes an invoice's QR code denser and shows the payer one more channel.
	invoiceHints = 3
)

// NewInvoice asks for a BOLT 11 invoice.
type NewInvoice struct {
	// Amount is zero if the payer chooses.
	Amount      ln.Msat
	Description string
	// DescriptionHash, if set, takes the place of Description.
	DescriptionHash *[32]byte
	// Expiry is DefaultExpiry if zero.
	Expiry time.Duration
	// Hold, if set, is the hash of a preimage that the caller keeps. The payment then waits for
	// SettleInvoice or CancelInvoice.
	Hold *ln.Hash
	// Buy may be nil.
	Buy *Purchase
	// Key, if set, has a repeat get the first invoice.
	Key string
	// ExternalID is the caller's own name for it.
	ExternalID string
}

// CreateInvoice stores an invoice and returns it with its text.
func (n *Node) CreateInvoice(ctx context.Context, r *NewInvoice) (*op.Invoice, error) {
	arrived := n.arrival(ctx)
	if expiry := r.expiry(); expiry < time.Second || expiry > MaxExpiry {
		return nil, op.BadField("expiry_seconds", "must be from 1 to %.0f", MaxExpiry.Seconds())
	}
	if r.DescriptionHash != nil && r.Description != "" {
		return nil, op.BadField("description_hash", "cannot be given together with description")
	}
	if err := cmp.Or(checkInvoice(r.Amount, r.Description), r.Buy.check(r.Amount)); err != nil {
		return nil, err
	}
	stored, err := n.bindInvoice(ctx, r)
	var warning string
	for owners := n.slots().Map; stored == nil && err == nil; {
		stored, warning, err = n.makeInvoice(ctx, r, arrived, owners)
		if elsewhere, ok := errors.AsType[*op.InvoiceElsewhere](err); ok {
			owners, err = elsewhere.Map, nil
		}
	}
	if err != nil {
		return nil, err
	}
	if r.Buy != nil && stored.OpeningFee > r.Buy.FeeLimit {
		return nil, &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "was used for an invoice whose opening fee is above this limit"}
	}
	answer := *stored
	answer.Warning = warning
	return &answer, nil
}

func (r *NewInvoice) expiry() time.Duration { return cmp.Or(r.Expiry, DefaultExpiry) }

func (n *Node) makeInvoice(ctx context.Context, r *NewInvoice, arrived time.Time, owners *slot.Map) (stored *op.Invoice, warning string, err error) {
	add := &op.AddInvoice{Amount: r.Amount, Description: r.Description, Key: r.Key, ExternalID: r.ExternalID}
	rand.Read(add.Secret[:])
	if r.Hold != nil {
		add.Hash = *r.Hold
	} else {
		add.Preimage = newPreimage(r.Key, owners)
		add.Hash = add.Preimage.Hash()
	}
	warning, err = n.writeInvoice(ctx, r, add)
	if to := n.shardFor(add); r.Key != "" {
		stored, err = callKeyed[op.Invoice](ctx, n, arrived, to, add, err)
		stored, err = n.followInvoice(ctx, stored, err)
	} else if err == nil {
		stored, err = call[op.Invoice](ctx, n, to, add)
	}
	if err == nil && r.Buy == nil && stored.OpeningFee == 0 && stored.Text != "" && stored.Text != add.Text {
		warning = n.warnAgain(ctx, stored)
	}
	return stored, warning, err
}

// warnAgain is the warning for a repeat, whose invoice names the channels of its own day.
func (n *Node) warnAgain(ctx context.Context, earlier *op.Invoice) string {
	inv, err := invoice.Decode(earlier.Text)
	if err != nil || n.cfg.Coordinator || earlier.Status != op.InvoiceOpen {
		return ""
	}
	if len(inv.Hints) == 0 {
		return unpayable(earlier.Amount, 0, false)
	}
	return n.warnOfHints(ctx, earlier.Amount, inv.Hints)
}

// warnOfHints judges an amount by the channels with the hubs that an invoice names.
func (n *Node) warnOfHints(ctx context.Context, amount ln.Msat, hints [][]ln.Hop) string {
	channels, err := n.openChannels(ctx)
	if err != nil {
		return "" // the invoice matters more
	}
	channels = slices.DeleteFunc(channels, func(c op.Channel) bool {
		return !slices.ContainsFunc(hints, func(hops []ln.Hop) bool { return hops[0].Node == c.Hint.Node })
	})
	var together ln.Msat
	for _, c := range channels {
		together += c.Receivable
	}
	switch {
	case len(hints) > 1 && len(channels) > 1 && channels[0].Receivable < amount && amount <= together:
		return inPartsOnly(channels[0].Receivable)
	case len(channels) > 0:
		return unpayable(amount, channels[0].Receivable, true)
	}
	return "no channel is open with a hub that this invoice names, so it cannot be paid through one; make another"
}

// writeInvoice gives add its text and the terms in that.
func (n *Node) writeInvoice(ctx context.Context, r *NewInvoice, add *op.AddInvoice) (warning string, err error) {
	buy, err := n.withPeer(ctx, r.Buy)
	if r.Buy == nil {
		buy, err = n.purchaseByPolicy(ctx, r.Amount)
	}
	if err != nil {
		return "", err
	}
	hints, roomiest, err := n.hints(ctx, buy)
	if err != nil {
		return "", err
	}
	short, err := n.usesShortOnions(ctx)
	if err != nil {
		return "", err
	}
	now, err := n.date()
	if err != nil {
		return "", err
	}
	inv := invoice.Invoice{
		Network: invoice.Network(n.cfg.Params), Payee: n.ID(), Amount: r.Amount, Description: r.Description, DescriptionHash: r.DescriptionHash,
		Hash: add.Hash, Secret: add.Secret, Created: now.Truncate(time.Second), Expiry: r.expiry().Truncate(time.Second),
		FinalDelta: n.deadlines().Claim, Hints: hints, Features: invoice.OwnFeatures(short),
	}
	add.FinalDelta = inv.FinalDelta
	if buy != nil {
		if warning, err = n.buyFor(ctx, &inv, add, buy, roomiest); err != nil {
			return "", err
		}
	} else if !n.cfg.Coordinator {
		warning = unpayable(r.Amount, buy.room(roomiest), len(hints) > 0)
		if warning != "" && len(hints) > 1 {
			warning = n.warnOfHints(ctx, r.Amount, hints)
		}
	}
	if add.Text, err = inv.Encode(n.ring.NodeKey()); err != nil {
		return "", op.Errorf(op.Invalid, "cannot write this invoice: %v", err)
	}
	add.Expires = inv.Expires()
	return warning, nil
}

// bindInvoice ties a key to its request. It returns the invoice that a repeat has made already, if another would buy a channel again.
func (n *Node) bindInvoice(ctx context.Context, r *NewInvoice) (*op.Invoice, error) {
	if len(r.ExternalID) > MaxKeyBytes {
		return nil, op.BadField("external_id", "is longer than %d bytes", MaxKeyBytes)
	}
	if err := checkKey(r.Key); r.Key == "" || err != nil {
		return nil, err
	}
	terms := &op.AddInvoice{Amount: r.Amount, Description: r.Description, ExternalID: r.ExternalID, Expires: time.Unix(int64(r.Expiry/time.Second), 0)}
	get := &op.GetInvoice{Key: r.Key}
	if r.Hold != nil {
		terms.Hash, get = *r.Hold, &op.GetInvoice{Hash: *r.Hold}
	}
	b := binding(InvoiceKeys.bindingName(r.Key), terms)
	if r.DescriptionHash != nil {
		b.Digest = sha256.Sum256(slices.Concat(b.Digest[:], r.DescriptionHash[:]))
	}
	// The key also stands for whether it may buy a channel. A repeat may bring another limit or token.
	b.Former, b.Digest = b.Digest, sha256.Sum256(strconv.AppendBool(b.Digest[:], r.Buy != nil))
	if _, err := n.bindHistory(ctx, b); r.Buy == nil || err != nil {
		return nil, err
	}
	if earlier, err := n.GetInvoice(ctx, get); err == nil && earlier.Key == r.Key {
		return earlier, nil
	}
	return nil, nil
}

// newPreimage draws one whose invoice is on the key's shard, which then stores both in one record. One made
// from the key would come again on a restored node, when the hub has seen it and could keep the payment.
func newPreimage(key string, owners *slot.Map) *ln.Preimage {
	for preimage := new(ln.Preimage); ; {
		rand.Read(preimage[:])
		if hash := preimage.Hash(); key == "" || owners.OwnerOfKey(hash[:]) == owners.OwnerOfKey([]byte(key)) {
			return preimage
		}
	}
}

// hints names the channels that can receive the most, and returns the roomiest. A hub gives none: its
// payers are its peers, and its channels are its customers.
func (n *Node) hints(ctx context.Context, buy *Purchase) (hints [][]ln.Hop, roomiest *op.Channel, err error) {
	if n.cfg.Coordinator {
		return nil, nil, nil
	}
	channels, err := n.openChannels(ctx)
	if err != nil {
		return nil, nil, err
	}
	current, forsaken, err := n.splitForsaken(ctx, channels, buy)
	if err != nil {
		return nil, nil, err
	}
	for i, c := range slices.Concat(current, forsaken) {
		if c.Hint.Channel == 0 || len(hints) == invoiceHints {
			continue
		}
		hints = append(hints, []ln.Hop{c.Hint})
		if (i < len(current) || buy == nil) && (roomiest == nil || buy.room(&c) > buy.room(roomiest)) {
			roomiest = &c
		}
	}
	if len(hints) == 0 && slices.ContainsFunc(channels, func(c op.Channel) bool { return c.HintDue }) {
		return nil, nil, op.Errorf(op.Unavailable, "the hub has yet to send the fees of the new channel, which the invoice must name")
	}
	return hints, roomiest, nil
}

// splitForsaken sets apart the channels that are offline, and whose peer is not the hub that the wallet now uses.
func (n *Node) splitForsaken(ctx context.Context, channels []op.Channel, buy *Purchase) (current, forsaken []op.Channel, err error) {
	var hubs []ln.NodeID
	switch {
	case buy != nil && buy.Peer != ln.NodeID{}:
		hubs = append(hubs, buy.Peer)
	case buy == nil && len(channels) <= invoiceHints: // All are named.
	case slices.ContainsFunc(channels, func(c op.Channel) bool { return !c.Online }):
		hubs, err = n.dialled(ctx)
	}
	for _, c := range channels {
		if c.Online || len(hubs) == 0 || slices.Contains(hubs, c.Peer) {
			current = append(current, c)
		} else {
			forsaken = append(forsaken, c)
		}
	}
	return current, forsaken, err
}

// openChannels puts first those that can receive the most.
func (n *Node) openChannels(ctx context.Context) ([]op.Channel, error) {
	channels, err := n.ListChannels(ctx, &op.ListChannels{Live: true})
	slices.SortStableFunc(channels, func(a, b op.Channel) int { return cmp.Compare(b.Receivable, a.Receivable) })
	return slices.DeleteFunc(channels, func(c op.Channel) bool { return c.Status != op.ChannelOpen }), err
}

func checkInvoice(amount ln.Msat, description string) error {
	if err := invoice.CheckDescription(description); err != nil {
		return op.BadField("description", "%v", err)
	}
	return checkAmount("amount_msat", amount, 0)
}

// AddInvoice stores an invoice whose hash and secret the caller has chosen.
func (n *Node) AddInvoice(ctx context.Context, r *op.AddInvoice) (*op.Invoice, error) {
	if err := checkInvoice(r.Amount, r.Description); err != nil {
		return nil, err
	}
	if r.Preimage != nil && r.Preimage.Hash() != r.Hash {
		return nil, op.BadField("payment_hash", "is not the hash of the preimage")
	}
	return call[op.Invoice](ctx, n, n.shardFor(r), r)
}

// SettleInvoice accepts a held payment.
func (n *Node) SettleInvoice(ctx context.Context, r *op.SettleInvoice) (*op.Invoice, error) {
	hash := r.Preimage.Hash()
	return call[op.Invoice](ctx, n, n.shardOf(hash[:]), r)
}

// CancelInvoice turns down held and future payments of an invoice.
func (n *Node) CancelInvoice(ctx context.Context, r *op.CancelInvoice) (*op.Invoice, error) {
	return call[op.Invoice](ctx, n, n.shardOf(r.Hash[:]), r)
}

// GetInvoice returns one of our invoices, or the record of a keysend to us.
func (n *Node) GetInvoice(ctx context.Context, r *op.GetInvoice) (*op.Invoice, error) {
	stored, err := call[op.Invoice](ctx, n, n.shardFor(r), r)
	return n.followInvoice(ctx, stored, err)
}

// followInvoice takes the answer of a key's owner, and fetches the invoice if that has only named it.
func (n *Node) followInvoice(ctx context.Context, stored *op.Invoice, err error) (*op.Invoice, error) {
	if elsewhere, ok := errors.AsType[*op.InvoiceElsewhere](err); ok && elsewhere.Hash != (ln.Hash{}) {
		return n.GetInvoice(ctx, &op.GetInvoice{Hash: elsewhere.Hash})
	}
	return stored, err
}
