package invoices

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

const (
	// SetTimeout is how long the first part of a payment waits for the rest.
	SetTimeout = 60 * time.Second
	maxParts   = 128
)

// part is an HTLC whose last hop we are. It goes to the shard of its hash.
type part struct {
	_    struct{} `cbor:",toarray"`
	From switchkit.Upstream
	Hash ln.Hash
	// Amount is what the HTLC carries. Stated is what the payer meant it to, which counts toward Total.
	Amount, Stated, Total ln.Msat
	Expiry                uint32
	Secret                *[32]byte
	Keysend               *ln.Preimage
	// Height is ours when the part was judged.
	Height uint32
	// mayBeClaimed says that a lost state may have shown its preimage. To give it back would then leave its money with the peer,
	// so it is judged as that state judged it, whatever the height and the fees are now. It is neither stored nor mailed.
	mayBeClaimed bool
}

// partTerms are what format 8 adds to a part on its way to the invoice.
type partTerms struct {
	// Seller is as in htlc.Incoming. Only an invoice with that seller may take the part.
	Seller *ln.NodeID   `cbor:"1,keyasint,omitzero"`
	Set    onion.SetTag `cbor:"2,keyasint,omitzero"`
	// Refunds names the payment of ours for which a keysend is a refund.
	Refunds *ln.Hash `cbor:"9,keyasint,omitzero"`
}

// termedPart is the letter for a part that has terms.
type termedPart struct {
	Part  *part     `cbor:"1,keyasint"`
	Terms partTerms `cbor:"2,keyasint"`
}

func (*termedPart) toInvoices() {}

func (p *part) letter(terms partTerms) Letter {
	if terms == (partTerms{}) {
		return p
	}
	return &termedPart{Part: p, Terms: terms}
}

// rejection is the same whatever was wrong, so that nobody can probe for our invoices.
func (p *part) rejection() onion.Failure {
	return onion.Failure{Code: onion.IncorrectDetails, Amount: uint64(p.Amount), Height: p.Height}
}

func (*part) timeout() onion.Failure { return onion.Failure{Code: onion.MPPTimeout} }

func (*part) recall() onion.Failure {
	return onion.Failure{Code: onion.MPPTimeout, Cause: onion.CauseRecalled}
}

// set is the parts of one payment that have not been answered. They are all claimed or all given
// back, in one record. A set that is complete belongs to an invoice that is held.
type set struct {
	_        struct{} `cbor:",toarray"`
	Parts    []*part
	Deadline time.Time
	// fresh says that it was begun in this run, by a part that no lost state has had. It is not stored.
	fresh bool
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
	return slices.ContainsFunc(s.Parts, func(p *part) bool { return int64(p.Expiry)-int64(height) <= switchkit.HoldMargin })
}

func (reg *Registry) loadSets() {
	reg.env.Scan([]byte(keyspace.InvoiceParts), nil, func(_, value []byte) bool {
		s := codec.Stored[set](value)
		// The last leader's clock may have been far ahead of ours.
		s.Deadline = group.Sooner(s.Deadline, reg.env.Now().Add(SetTimeout))
		reg.sets[s.hash()] = s
		reg.incomplete = append(reg.incomplete, s)
		return true
	})
	slices.SortStableFunc(reg.incomplete, func(a, b *set) int { return a.Deadline.Compare(b.Deadline) })
}

// Arrive takes an HTLC whose onion ends here, or returns why not. It runs on the shard of the HTLC's channel.
func (reg *Registry) Arrive(from switchkit.Upstream, in *htlc.Incoming, payload *onion.Payload) *onion.Failure {
	switch {
	case in.Amount+in.ExtraFee < payload.Amount:
		return &onion.Failure{Code: onion.FinalIncorrectAmount, Amount: uint64(in.Amount)}
	case in.Expiry < payload.Expiry:
		return &onion.Failure{Code: onion.FinalIncorrectExpiry, Height: in.Expiry}
	}
	p := &part{
		From: from, Hash: in.Hash, Amount: in.Amount, Stated: payload.Amount, Total: payload.Amount,
		Expiry: in.Expiry, Keysend: payload.Keysend, mayBeClaimed: reg.MayBeClaimed(in),
	}
	if data := payload.Payment; data != nil {
		p.Secret, p.Total = &data.Secret, data.Total
	}
	terms := partTerms{Seller: in.Seller, Set: payload.Set, Refunds: reg.refundedBy(payload)}
	to, letter := reg.shard.ShardOf(in.Hash[:]), p.letter(terms)
	if reg.isTaggedKeysend(p, terms) {
		tagged := &taggedKeysend{p}
		to, letter = reg.shard.ShardOf(tagged.tag()), tagged
	}
	if in.Refuse && !p.mayBeClaimed || reg.shard.Congested(to) {
		return &onion.Failure{Code: onion.TemporaryNodeFailure, Cause: switchkit.RefusalCause(in)}
	}
	if reg.vaultFull() && !p.mayBeClaimed && reg.invoice(in.Hash) == nil { // Any stranger can send a keysend, or pay an offer.
		return new(switchkit.UnsyncedFailure)
	}
	reg.adopt(in.Hash, payload, p.mayBeClaimed)
	reg.shard.Deliver(to, letter)
	return nil
}

// MayBeClaimed reports whether a resumed wallet's lost state may have claimed an HTLC. A wallet's one shard has every hash.
func (reg *Registry) MayBeClaimed(in *htlc.Incoming) bool {
	return in.Inherited && reg.restore.Resumed()
}

// receive runs on the shard of the part's hash.
func (reg *Registry) receive(p *part, terms partTerms) {
	if reg.shard.Channels.ChainUnsynced() != "" && !p.mayBeClaimed {
		reg.shard.Fail(p.From, switchkit.UnsyncedFailure)
		return
	}
	p.Height = uint32(reg.shard.Height())
	inv := reg.invoice(p.Hash)
	if inv == nil {
		inv = reg.keysendInvoice(p)
	}
	if inv == nil || !inv.accepts(p, reg.shard.BlocksLeft(p.Expiry)) {
		reg.shard.Fail(p.From, p.rejection())
		return
	}
	if terms.Seller != nil && !reg.trustsChannel(inv, *terms.Seller, p.Total) { // It may yet be paid another way.
		reg.shard.Fail(p.From, onion.Failure{Code: onion.TemporaryNodeFailure})
		return
	}
	if inv.promised() { // The hub may have dropped its offer of a splice, and sent this instead.
		reg.shard.Fail(p.From, onion.Failure{Code: onion.TemporaryNodeFailure, Cause: onion.CauseBusy})
		return
	}

	s, known := reg.sets[p.Hash]
	if known && p.Stated >= p.Total {
		// A whole payment has no other parts, so those that wait are another payer's.
		reg.giveBack(s, (*part).rejection)
		known = false
	}
	tag, ours := inv.Set.Join(terms.Set)
	if known && !ours { // Its payer may try again once the other's parts have ended.
		reg.shard.Fail(p.From, p.timeout())
		return
	}
	if !known {
		s, tag = &set{Deadline: reg.env.Now().Add(SetTimeout), fresh: !p.mayBeClaimed}, terms.Set
	}
	s.Parts = append(s.Parts, p)
	switch complete := s.complete(); {
	case p.Total != s.Parts[0].Total || len(s.Parts) > maxParts || s.kept() > reg.mayKeep(inv, p.Total):
		reg.giveBack(s, (*part).rejection)
		return
	case complete && inv.Preimage != nil:
		reg.claim(inv, s)
		if inv.Keysend && terms.Refunds != nil {
			reg.cfg.Refunded(*terms.Refunds, inv.Received)
		}
		return
	case complete:
		_, inv.Received = s.sum()
		reg.setStatus(inv, op.InvoiceHeld)
	case !known:
		reg.incomplete = append(reg.incomplete, s)
	}
	if inv.Set != tag && !s.complete() {
		inv.Set = tag
		reg.env.Put(switchkit.HashKey(keyspace.Invoices, inv.Hash), codec.Marshal(inv))
	}
	reg.sets[p.Hash] = s
	reg.env.Put(switchkit.HashKey(keyspace.InvoiceParts, p.Hash), codec.Marshal(s))
}

// keysendInvoice makes up the invoice for a part that brings its own preimage and is the whole
// payment. It is stored only once it is paid.
func (reg *Registry) keysendInvoice(p *part) *invoice {
	if !p.isWholeKeysend() || reg.prunedInvoice(p.Hash) != nil {
		return nil
	}
	return reg.impliedInvoice(p)
}

func (p *part) isWholeKeysend() bool {
	return p.Keysend != nil && p.Keysend.Hash() == p.Hash && p.Stated >= p.Total
}

func (reg *Registry) impliedInvoice(p *part) *invoice {
	return &invoice{
		Hash: p.Hash, Preimage: p.Keysend, Amount: p.Total, FinalDelta: switchkit.MinFinalDelta,
		Status: op.InvoiceOpen, Keysend: true, Created: reg.shard.Date(),
	}
}

func (inv *invoice) accepts(p *part, blocksLeft int64) bool {
	authorised := inv.Keysend || p.Secret != nil && subtle.ConstantTimeCompare(p.Secret[:], inv.Secret[:]) == 1
	// A payer may add to the amount to hide it, but more than double is a mistake.
	rightAmount := p.Stated > 0 && p.Total > 0 && (inv.Amount == 0 || p.Total >= inv.Amount && p.Total <= 2*inv.Amount)
	payable := inv.Status == op.InvoiceOpen && blocksLeft >= int64(inv.FinalDelta)
	if p.mayBeClaimed && inv.Preimage != nil {
		payable = inv.Status == op.InvoiceOpen || inv.Status == op.InvoiceUnknown && inv.Received == 0
	}
	return payable && authorised && rightAmount && blocksLeft <= switchkit.MaxExpiry
}

func (reg *Registry) claim(inv *invoice, s *set) {
	for _, p := range s.Parts {
		paid := htlc.Outcome{Preimage: inv.Preimage, Invoiced: true, Split: len(s.Parts) > 1}
		reg.shard.SendResolution(switchkit.Resolution{HTLC: p.From.HTLC, Outcome: paid, Voucher: reg.shard.Clearer.Remit(reg.shard.Slots.OfKey(inv.Hash[:]), p.Amount)})
	}
	reg.forget(s)
	_, inv.Received = s.sum()
	inv.Paid, inv.FeeKept, inv.Channel = reg.shard.Date(), s.kept(), s.Parts[0].From.HTLC.Channel
	reg.setStatus(inv, inv.unlessUnknown(op.InvoicePaid))
}

func (reg *Registry) giveBack(s *set, why func(*part) onion.Failure) {
	for _, p := range s.Parts {
		reg.shard.Fail(p.From, why(p))
	}
	reg.forget(s)
}

func (reg *Registry) forget(s *set) {
	if reg.sets[s.hash()] == s {
		delete(reg.sets, s.hash())
		reg.env.Delete(switchkit.HashKey(keyspace.InvoiceParts, s.hash()))
	}
}

// timeOutSets returns the next deadline.
func (reg *Registry) timeOutSets() time.Time {
	for ; len(reg.incomplete) > 0; reg.incomplete = reg.incomplete[1:] {
		s := reg.incomplete[0]
		if reg.sets[s.hash()] == s && !s.complete() {
			if s.Deadline.After(reg.env.Now()) {
				return s.Deadline
			}
			if s.fresh || !reg.restore.Unconfirmed() {
				reg.giveBack(s, (*part).timeout)
			} else { // Its last part may be among the inherited.
				s.Deadline, reg.incomplete = reg.env.Now().Add(SetTimeout), append(reg.incomplete, s)
			}
		}
		reg.incomplete[0] = nil
	}
	return time.Time{}
}

// Block gives back the payments that we hold and soon could not claim.
func (reg *Registry) Block(height int32) {
	var due []*set
	for _, s := range reg.sets {
		// While none of its peers has been heard, to give it back would save no channel.
		if s.due(height) && slices.ContainsFunc(s.Parts, func(p *part) bool { return !reg.isAwaited(p) }) {
			due = append(due, s)
		}
	}
	slices.SortFunc(due, func(a, b *set) int { return bytes.Compare(a.Parts[0].Hash[:], b.Parts[0].Hash[:]) })
	for _, s := range due {
		reg.abandon(s)
	}
}

// Withdraw gives back the payment that such an HTLC is a part of, if we hold one.
func (reg *Registry) Withdraw(h *htlc.Unclaimable) {
	if to := reg.shard.ShardOf(h.Hash[:]); to != reg.env.Self() {
		reg.shard.Box.Send(to, (*unclaimable)(h))
		return
	}
	// The invoice comes first: if its time is up, reading it gives the set back.
	if inv := reg.invoice(h.Hash); reg.holds(h) && (inv == nil || inv.Status != op.InvoiceUnknown) {
		reg.abandon(reg.sets[h.Hash])
	}
}

func (reg *Registry) holds(h *htlc.Unclaimable) bool {
	s, id := reg.sets[h.Hash], switchkit.IncomingID{Channel: h.Channel, ID: h.ID}
	return s != nil && slices.ContainsFunc(s.Parts, func(p *part) bool { return p.From.HTLC == id })
}

// abandon gives back a set that we can no longer claim whole.
func (reg *Registry) abandon(s *set) {
	switch inv := reg.invoice(s.hash()); {
	case reg.sets[s.hash()] != s: // It went back when its invoice expired.
	case inv != nil && s.complete():
		reg.withdraw(inv, inv.unlessUnknown(op.InvoiceCancelled))
	default:
		reg.giveBack(s, (*part).timeout)
	}
}

// refundedBy returns the payment that a part says it refunds, or nil. A hub pays through no trampoline.
func (reg *Registry) refundedBy(payload *onion.Payload) *ln.Hash {
	if reg.shard.Hub || payload.Keysend == nil || len(payload.Metadata) != len(ln.Hash{}) {
		return nil
	}
	return new(ln.Hash(payload.Metadata))
}
