package invoices

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/recovery/restore"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// An app may hold a payment while fees rise, and its invoice must not become paid once the payer could take the money
// back. Only a part's channel can judge that, so SettleInvoice first asks the shard of each part.

// settleCheckWait is how long those shards have to answer. It also bounds how old an answer can be.
const settleCheckWait = 5 * time.Second

type (
	// settleCheck goes to the shard of an incoming HTLC.
	settleCheck struct {
		Ticket uint64               `cbor:"1,keyasint"`
		Hash   ln.Hash              `cbor:"2,keyasint"`
		HTLC   switchkit.IncomingID `cbor:"3,keyasint"`
	}
	// settleVerdict answers it.
	settleVerdict struct {
		Ticket  uint64    `cbor:"1,keyasint"`
		Hash    ln.Hash   `cbor:"2,keyasint"`
		Refusal *op.Error `cbor:"3,keyasint,omitzero"`
	}
)

func (*settleCheck) toInvoices()   {}
func (*settleVerdict) toInvoices() {}

func init() { codec.Register(codec.Messages{360: &settleCheck{}, 361: &settleVerdict{}}) }

// settling is the SettleInvoice calls of one invoice that wait for verdicts. It is not stored, since a caller repeats
// its call to a new leader.
type settling struct {
	ticket     uint64
	hash       ln.Hash
	preimage   ln.Preimage
	calls      []*group.Call
	unanswered int
	refusal    *op.Error
	deadline   time.Time
}

// settlings finds them by hash, and lists them in order of deadline. One that has ended leaves the list at its head.
type settlings struct {
	byHash map[ln.Hash]*settling
	queue  []*settling
}

func (reg *Registry) settle(call *group.Call, preimage ln.Preimage) {
	hash := preimage.Hash()
	if s := reg.settlings.byHash[hash]; s != nil {
		s.calls = append(s.calls, call)
		return
	}
	answer := reg.withInvoice(hash, func(inv *invoice) *op.Error { return reg.checkHeld(inv, preimage) })
	if inv, ok := answer.(*op.Invoice); !ok || inv.Status != op.InvoiceHeld {
		call.Reply(answer)
		return
	}
	parts := reg.sets[hash].Parts
	s := &settling{
		ticket: reg.env.Rand().Uint64(), hash: hash, preimage: preimage, calls: []*group.Call{call},
		unanswered: len(parts), deadline: reg.env.Now().Add(settleCheckWait),
	}
	reg.settlings.byHash[hash], reg.settlings.queue = s, append(reg.settlings.queue, s)
	// Every part is asked about, so that all their channels have a coin for the next try.
	for _, p := range parts {
		to, _ := reg.shard.ShardOfAlias(p.From.HTLC.Channel)
		if reg.shard.Congested(to) {
			reg.takeVerdict(&settleVerdict{Ticket: s.ticket, Hash: hash, Refusal: errUnchecked})
		} else {
			reg.shard.Deliver(to, &settleCheck{Ticket: s.ticket, Hash: hash, HTLC: p.From.HTLC})
		}
	}
}

var errUnchecked = op.Errorf(op.Unavailable, "the shard of the payment's channel has not said whether it could be enforced")

// checkHeld passes an invoice that is paid, or that holds a payment with time left to claim it. One whose status
// was lost with a disk takes the preimage at once.
func (reg *Registry) checkHeld(inv *invoice, preimage ln.Preimage) *op.Error {
	if inv.Status == op.InvoiceHeld && reg.undecided(inv) {
		return restore.ErrUnconfirmed
	}
	if err := reg.shard.Unsynced(); err != nil && inv.Status == op.InvoiceHeld {
		return err // the payer may have taken the money back already
	}
	// A node that has just woken knows the tip before Block is told of it.
	if inv.Status == op.InvoiceHeld && reg.sets[inv.Hash].due(reg.shard.Height()) {
		reg.withdraw(inv, op.InvoiceCancelled)
	}
	if inv.Status == op.InvoiceUnknown {
		return reg.settleUnknown(inv, preimage)
	}
	if inv.Status != op.InvoicePaid && inv.Status != op.InvoiceHeld {
		return op.Errorf(op.Conflict, "the invoice holds no payment: it is %s", inv.Status)
	}
	return nil
}

func (reg *Registry) giveVerdict(l *settleCheck) {
	refusal := cmp.Or(reg.shard.Unsynced(), reg.channels.CheckSettle(l.HTLC.Channel, l.HTLC.ID))
	reg.shard.Deliver(reg.shard.ShardOf(l.Hash[:]), &settleVerdict{Ticket: l.Ticket, Hash: l.Hash, Refusal: refusal})
}

func (reg *Registry) takeVerdict(l *settleVerdict) {
	s := reg.settlings.byHash[l.Hash]
	if s == nil || s.ticket != l.Ticket {
		return
	}
	s.refusal = cmp.Or(s.refusal, l.Refusal)
	s.unanswered--
	if s.unanswered == 0 && !s.overdue(reg.env.Now()) {
		reg.endSettling(s, s.refusal)
	}
}

func (s *settling) overdue(now time.Time) bool {
	return !now.Before(s.deadline) || s.deadline.Sub(now) > settleCheckWait
}

// endSettling looks at the invoice again, since it may have been cancelled meanwhile.
func (reg *Registry) endSettling(s *settling, refusal *op.Error) {
	delete(reg.settlings.byHash, s.hash)
	settle := func(inv *invoice) *op.Error {
		err := reg.checkHeld(inv, s.preimage)
		if err != nil || inv.Status != op.InvoiceHeld {
			return err
		}
		if refusal == nil {
			inv.Preimage = &s.preimage
			reg.env.Fence() // Only this record has the preimage, so it must not leave ahead of a vault.
			reg.claim(inv, reg.sets[s.hash])
		}
		return refusal
	}
	for _, call := range s.calls {
		call.Reply(reg.withInvoice(s.hash, settle))
	}
}

// timeOutSettlings returns the next deadline.
func (reg *Registry) timeOutSettlings() (wake time.Time) {
	for q := &reg.settlings; len(q.queue) > 0; q.queue = q.queue[1:] {
		switch s := q.queue[0]; {
		case q.byHash[s.hash] != s:
		case s.overdue(reg.env.Now()):
			reg.endSettling(s, errUnchecked)
		default:
			return s.deadline
		}
		q.queue[0] = nil
	}
	return wake
}
