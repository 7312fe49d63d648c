package htlcswitch

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// An app may hold a payment while fees rise, and its invoice must not become paid once the payer could take the money
// back. Only a part's channel can judge that, so SettleInvoice first asks the shard of each part.

// settleCheckWait is how long those shards have to answer. It also bounds how old an answer can be.
const settleCheckWait = 5 * time.Second

type (
	// settleCheck goes to the shard of an incoming HTLC.
	settleCheck struct {
		Ticket uint64  `cbor:"1,keyasint"`
		Hash   ln.Hash `cbor:"2,keyasint"`
		HTLC   htlcID  `cbor:"3,keyasint"`
	}
	// settleVerdict answers it.
	settleVerdict struct {
		Ticket  uint64    `cbor:"1,keyasint"`
		Hash    ln.Hash   `cbor:"2,keyasint"`
		Refusal *op.Error `cbor:"3,keyasint,omitzero"`
	}
)

func (*settleCheck) betweenSwitches()   {}
func (*settleVerdict) betweenSwitches() {}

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

func (sw *Switch) settle(call *group.Call, preimage ln.Preimage) {
	hash := preimage.Hash()
	if s := sw.settlings.byHash[hash]; s != nil {
		s.calls = append(s.calls, call)
		return
	}
	answer := sw.withInvoice(hash, func(inv *invoice) *op.Error { return sw.checkHeld(inv, preimage) })
	if inv, ok := answer.(*op.Invoice); !ok || inv.Status != op.InvoiceHeld {
		call.Reply(answer)
		return
	}
	parts := sw.sets[hash].Parts
	s := &settling{
		ticket: sw.env.Rand().Uint64(), hash: hash, preimage: preimage, calls: []*group.Call{call},
		unanswered: len(parts), deadline: sw.env.Now().Add(settleCheckWait),
	}
	sw.settlings.byHash[hash], sw.settlings.queue = s, append(sw.settlings.queue, s)
	// Every part is asked about, so that all their channels have a coin for the next try.
	for _, p := range parts {
		to, _ := sw.shardOfAlias(p.From.HTLC.Channel)
		if sw.congested(to) {
			sw.takeVerdict(&settleVerdict{Ticket: s.ticket, Hash: hash, Refusal: errUnchecked})
		} else {
			sw.deliver(to, &settleCheck{Ticket: s.ticket, Hash: hash, HTLC: p.From.HTLC})
		}
	}
}

var errUnchecked = op.Errorf(op.Unavailable, "the shard of the payment's channel has not said whether it could be enforced")

// checkHeld passes an invoice that is paid, or that holds a payment with time left to claim it. One whose status
// was lost with a disk takes the preimage at once.
func (sw *Switch) checkHeld(inv *invoice, preimage ln.Preimage) *op.Error {
	if err := sw.blind(); err != nil && inv.Status == op.InvoiceHeld {
		return err // the payer may have taken the money back already
	}
	// A node that has just woken knows the tip before Block is told of it.
	if inv.Status == op.InvoiceHeld && sw.sets[inv.Hash].due(sw.channels.Height()) {
		sw.withdraw(inv, op.InvoiceCancelled)
	}
	if inv.Status == op.InvoiceUnknown {
		return sw.settleUnknown(inv, preimage)
	}
	if inv.Status != op.InvoicePaid && inv.Status != op.InvoiceHeld {
		return op.Errorf(op.Conflict, "the invoice holds no payment: it is %s", inv.Status)
	}
	return nil
}

func (sw *Switch) giveVerdict(l *settleCheck) {
	refusal := cmp.Or(sw.blind(), sw.channels.CheckSettle(l.HTLC.Channel, l.HTLC.ID))
	sw.deliver(sw.shardOf(l.Hash[:]), &settleVerdict{Ticket: l.Ticket, Hash: l.Hash, Refusal: refusal})
}

func (sw *Switch) takeVerdict(l *settleVerdict) {
	s := sw.settlings.byHash[l.Hash]
	if s == nil || s.ticket != l.Ticket {
		return
	}
	s.refusal = cmp.Or(s.refusal, l.Refusal)
	s.unanswered--
	if s.unanswered == 0 && !s.overdue(sw.env.Now()) {
		sw.endSettling(s, s.refusal)
	}
}

func (s *settling) overdue(now time.Time) bool {
	return !now.Before(s.deadline) || s.deadline.Sub(now) > settleCheckWait
}

// endSettling looks at the invoice again, since it may have been cancelled meanwhile.
func (sw *Switch) endSettling(s *settling, refusal *op.Error) {
	delete(sw.settlings.byHash, s.hash)
	settle := func(inv *invoice) *op.Error {
		err := sw.checkHeld(inv, s.preimage)
		if err != nil || inv.Status != op.InvoiceHeld {
			return err
		}
		if refusal == nil {
			inv.Preimage = &s.preimage
			sw.claim(inv, sw.sets[s.hash])
		}
		return refusal
	}
	for _, call := range s.calls {
		call.Reply(sw.withInvoice(s.hash, settle))
	}
}

// timeOutSettlings returns the next deadline.
func (sw *Switch) timeOutSettlings() (wake time.Time) {
	for q := &sw.settlings; len(q.queue) > 0; q.queue = q.queue[1:] {
		switch s := q.queue[0]; {
		case q.byHash[s.hash] != s:
		case s.overdue(sw.env.Now()):
			sw.endSettling(s, errUnchecked)
		default:
			return s.deadline
		}
		q.queue[0] = nil
	}
	return wake
}
