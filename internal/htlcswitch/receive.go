package htlcswitch

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

const (
	// setTimeout is how long the first part of a payment waits for the rest.
	setTimeout = 60 * time.Second
	maxParts   = 128
)

// part is an HTLC whose last hop we are. It goes to the shard of its hash.
type part struct {
	_    struct{} `cbor:",toarray"`
	From upstream
	Hash ln.Hash
	// Amount is what the HTLC carries. Stated is what the payer meant it to, which counts toward Total.
	Amount, Stated, Total ln.Msat
	Expiry                uint32
	Secret                *[32]byte
	Keysend               *ln.Preimage
	// Height is ours when the part was judged.
	Height uint32
}

// partTerms are what format 8 adds to a part on its way to the invoice.
type partTerms struct {
	// Seller is as in htlc.Incoming. Only an invoice with that seller may take the part.
	Seller *ln.NodeID   `cbor:"1,keyasint,omitzero"`
	Set    onion.SetTag `cbor:"2,keyasint,omitzero"`
}

// termedPart is the letter for a part that has terms.
type termedPart struct {
	Part  *part     `cbor:"1,keyasint"`
	Terms partTerms `cbor:"2,keyasint"`
}

func (*termedPart) betweenSwitches() {}

func (p *part) letter(terms partTerms) Letter {
	if terms == (partTerms{}) || format.Active() < 8 {
		return p
	}
	return &termedPart{Part: p, Terms: terms}
}

// rejection is the same whatever was wrong, so that nobody can probe for our invoices.
func (p *part) rejection() onion.Failure {
	return onion.Failure{Code: onion.IncorrectDetails, Amount: uint64(p.Amount), Height: p.Height}
}

func (*part) timeout() onion.Failure { return onion.Failure{Code: onion.MPPTimeout} }

// set is the parts of one payment that have not been answered. They are all claimed or all given
// back, in one record. A set that is complete belongs to an invoice that is held.
type set struct {
	_        struct{} `cbor:",toarray"`
	Parts    []*part
	Deadline time.Time
}

func (s *set) hash() ln.Hash { return s.Parts[0].Hash }

func (s *set) sum() (stated, received ln.Msat) {
	for _, p := range s.Parts {
		stated, received = stated+p.Stated, received+p.Amount
	}
	return stated, received
}

// kept is what the last hop has taken from the parts.
func (s *set) kept() (fee ln.Msat) {
	for _, p := range s.Parts {
		fee += max(0, p.Stated-p.Amount)
	}
	return fee
}

func (s *set) complete() bool {
	stated, _ := s.sum()
	return stated >= s.Parts[0].Total
}

// due reports whether a part is too near its expiry to be claimed safely.
func (s *set) due(height int32) bool {
	return slices.ContainsFunc(s.Parts, func(p *part) bool { return int64(p.Expiry)-int64(height) <= HoldMargin })
}

func (sw *Switch) loadSets() {
	sw.env.Scan([]byte(keyspace.InvoiceParts), nil, func(_, value []byte) bool {
		s := codec.Stored[set](value)
		// The last leader's clock may have been far ahead of ours.
		s.Deadline = group.Sooner(s.Deadline, sw.env.Now().Add(setTimeout))
		sw.sets[s.hash()] = s
		sw.incomplete = append(sw.incomplete, s)
		return true
	})
	slices.SortStableFunc(sw.incomplete, func(a, b *set) int { return a.Deadline.Compare(b.Deadline) })
}

// arrive runs on the shard of the HTLC's channel.
func (sw *Switch) arrive(from upstream, in *htlc.Incoming, payload *onion.Payload) *onion.Failure {
	switch {
	case in.Amount+in.ExtraFee < payload.Amount:
		return &onion.Failure{Code: onion.FinalIncorrectAmount, Amount: uint64(in.Amount)}
	case in.Expiry < payload.Expiry:
		return &onion.Failure{Code: onion.FinalIncorrectExpiry, Height: in.Expiry}
	}
	p := &part{
		From: from, Hash: in.Hash, Amount: in.Amount, Stated: payload.Amount, Total: payload.Amount,
		Expiry: in.Expiry, Keysend: payload.Keysend,
	}
	if data := payload.Payment; data != nil {
		p.Secret, p.Total = &data.Secret, data.Total
	}
	terms := partTerms{Seller: in.Seller, Set: payload.Set}
	to, letter := sw.shardOf(in.Hash[:]), p.letter(terms)
	if sw.isTaggedKeysend(p, terms) {
		tagged := &taggedKeysend{p}
		to, letter = sw.shardOf(tagged.tag()), tagged
	}
	if in.Refuse || sw.congested(to) {
		return &onion.Failure{Code: onion.TemporaryNodeFailure, Cause: refusalCause(in)}
	}
	sw.deliver(to, letter)
	return nil
}

// receive runs on the shard of the part's hash.
func (sw *Switch) receive(p *part, terms partTerms) {
	p.Height = uint32(sw.channels.Height())
	inv := sw.invoice(p.Hash)
	if inv == nil {
		inv = sw.keysendInvoice(p)
	}
	if inv == nil || !inv.accepts(p, sw.blocksLeft(p.Expiry)) {
		sw.fail(p.From, p.rejection())
		return
	}
	if terms.Seller != nil && !inv.orderedFrom(*terms.Seller) { // It may yet be paid another way.
		sw.fail(p.From, onion.Failure{Code: onion.TemporaryNodeFailure})
		return
	}
	if inv.promised() { // The hub may have dropped its offer of a splice, and sent this instead.
		sw.fail(p.From, onion.Failure{Code: onion.TemporaryNodeFailure, Cause: onion.CauseBusy})
		return
	}

	s, known := sw.sets[p.Hash]
	if known && p.Stated >= p.Total {
		// A whole payment has no other parts, so those that wait are another payer's.
		sw.giveBack(s, (*part).rejection)
		known = false
	}
	tag, ours := inv.Set.Join(terms.Set)
	if known && !ours { // Its payer may try again once the other's parts have ended.
		sw.fail(p.From, p.timeout())
		return
	}
	if !known {
		s, tag = &set{Deadline: sw.env.Now().Add(setTimeout)}, terms.Set
	}
	s.Parts = append(s.Parts, p)
	switch complete := s.complete(); {
	case p.Total != s.Parts[0].Total || len(s.Parts) > maxParts || s.kept() > inv.OpeningFee:
		sw.giveBack(s, (*part).rejection)
		return
	case complete && inv.Preimage != nil:
		sw.claim(inv, s)
		return
	case complete:
		_, inv.Received = s.sum()
		sw.setStatus(inv, op.InvoiceHeld)
	case !known:
		sw.incomplete = append(sw.incomplete, s)
	}
	if inv.Set != tag && !s.complete() {
		inv.Set = tag
		sw.env.Put(hashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
	}
	sw.sets[p.Hash] = s
	sw.env.Put(hashKey(keyspace.InvoiceParts, p.Hash), codec.Marshal(s))
}

// keysendInvoice makes up the invoice for a part that brings its own preimage and is the whole
// payment. It is stored only once it is paid.
func (sw *Switch) keysendInvoice(p *part) *invoice {
	if !p.isWholeKeysend() || sw.prunedInvoice(p.Hash) != nil {
		return nil
	}
	return sw.impliedInvoice(p)
}

func (p *part) isWholeKeysend() bool {
	return p.Keysend != nil && p.Keysend.Hash() == p.Hash && p.Stated >= p.Total
}

func (sw *Switch) impliedInvoice(p *part) *invoice {
	return &invoice{
		Hash: p.Hash, Preimage: p.Keysend, Amount: p.Total, FinalDelta: MinFinalDelta,
		Status: op.InvoiceOpen, Keysend: true, Created: sw.env.Now(),
	}
}

func (inv *invoice) accepts(p *part, blocksLeft int64) bool {
	authorised := inv.Keysend || p.Secret != nil && subtle.ConstantTimeCompare(p.Secret[:], inv.Secret[:]) == 1
	// A payer may add to the amount to hide it, but more than double is a mistake.
	rightAmount := p.Stated > 0 && p.Total > 0 && (inv.Amount == 0 || p.Total >= inv.Amount && p.Total <= 2*inv.Amount)
	return inv.Status == op.InvoiceOpen && authorised && rightAmount &&
		blocksLeft >= int64(inv.FinalDelta) && blocksLeft <= MaxExpiry
}

func (sw *Switch) claim(inv *invoice, s *set) {
	for _, p := range s.Parts {
		paid := htlc.Outcome{Preimage: inv.Preimage, Invoiced: true, Split: len(s.Parts) > 1}
		sw.sendResolution(resolution{HTLC: p.From.HTLC, Outcome: paid, Voucher: sw.clearer.remit(sw.cfg.Slots.OfKey(inv.Hash[:]), p.Amount)})
	}
	sw.forget(s)
	_, inv.Received = s.sum()
	inv.Paid, inv.FeeKept, inv.Channel = sw.env.Now(), s.kept(), s.Parts[0].From.HTLC.Channel
	sw.setStatus(inv, inv.unlessUnknown(op.InvoicePaid))
}

func (sw *Switch) giveBack(s *set, why func(*part) onion.Failure) {
	for _, p := range s.Parts {
		sw.fail(p.From, why(p))
	}
	sw.forget(s)
}

func (sw *Switch) forget(s *set) {
	if sw.sets[s.hash()] == s {
		delete(sw.sets, s.hash())
		sw.env.Delete(hashKey(keyspace.InvoiceParts, s.hash()))
	}
}

// timeOutSets returns the next deadline.
func (sw *Switch) timeOutSets() time.Time {
	for ; len(sw.incomplete) > 0; sw.incomplete = sw.incomplete[1:] {
		s := sw.incomplete[0]
		if sw.sets[s.hash()] == s && !s.complete() {
			if s.Deadline.After(sw.env.Now()) {
				return s.Deadline
			}
			sw.giveBack(s, (*part).timeout)
		}
		sw.incomplete[0] = nil
	}
	return time.Time{}
}

// Block gives back the payments that we hold and soon could not claim.
func (sw *Switch) Block(height int32) {
	var due []*set
	for _, s := range sw.sets {
		if s.due(height) {
			due = append(due, s)
		}
	}
	slices.SortFunc(due, func(a, b *set) int { return bytes.Compare(a.Parts[0].Hash[:], b.Parts[0].Hash[:]) })
	for _, s := range due {
		sw.abandon(s)
	}
	sw.giveUpOrphans(height)
	sw.payer.Block(height)
	sw.lostOffers.block()
	sw.carrier.copyUntold(height)
	sw.carrier.pruning = (len(sw.cfg.Slots.Spans) > 1 || sw.cfg.Slots.Version > 0) && int64(height) > int64(sw.carrier.firstHorizon)
}

// Withdraw gives back the payment that such an HTLC is a part of, if we hold one.
func (sw *Switch) Withdraw(h *htlc.Unclaimable) {
	if to := sw.shardOf(h.Hash[:]); to != sw.env.Self() {
		sw.box.Send(to, (*unclaimable)(h))
		return
	}
	// The invoice comes first: if its time is up, reading it gives the set back.
	if inv := sw.invoice(h.Hash); sw.holds(h) && (inv == nil || inv.Status != op.InvoiceUnknown) {
		sw.abandon(sw.sets[h.Hash])
	}
}

func (sw *Switch) holds(h *htlc.Unclaimable) bool {
	s, id := sw.sets[h.Hash], htlcID{Channel: h.Channel, ID: h.ID}
	return s != nil && slices.ContainsFunc(s.Parts, func(p *part) bool { return p.From.HTLC == id })
}

// abandon gives back a set that we can no longer claim whole.
func (sw *Switch) abandon(s *set) {
	switch inv := sw.invoice(s.hash()); {
	case sw.sets[s.hash()] != s: // It went back when its invoice expired.
	case inv != nil && s.complete():
		sw.withdraw(inv, inv.unlessUnknown(op.InvoiceCancelled))
	default:
		sw.giveBack(s, (*part).timeout)
	}
}
