// Package refusal makes a refusal binding: once a key has been refused, no call with it that had already reached a
// machine takes effect. The group that owns a request counts its key's refusals in a Ledger. A Call names the count
// as it stood when the call arrived, which it works out from spans of time, and never by comparing two clocks.
package refusal

import (
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// prefix, and then a name, holds a count.
const prefix = "Rf"

// nameOf names what a request's refusals are counted under. For a payment that is the hash, since its key may be left out.
func nameOf(request any) string {
	switch r := request.(type) {
	case *op.Pay:
		return paymentName(r.Hash)
	case *op.AddInvoice:
		return "i" + r.Key
	case *op.RequestSplice:
		return "k" + r.Key
	case *op.Withdraw:
		return "k" + r.Key
	case *op.Open:
		return "k" + r.Key
	case *op.Settle:
		return "k" + r.Key
	}
	panic("not a keyed request")
}

func paymentName(hash ln.Hash) string { return "p" + string(hash[:]) }

// Ledger belongs to a group's App.
type Ledger struct {
	env   group.Env
	clock func() time.Time
	last  recent[*entry]
	// forgotten left no earlier than any refusal that last lacks.
	forgotten *entry
}

// entry is a refusal of this leadership's. Only effects touch left.
type entry struct {
	err  *op.Error
	left time.Time
}

// Open returns a group's Ledger. Only effects read the clock. With none, they go by the time of their Step.
func Open(env group.Env, clock func() time.Time) *Ledger {
	l := &Ledger{env: env, clock: clock}
	l.forgotten = l.leaving(nil)
	return l
}

func (l *Ledger) atGate(effect func(now time.Time)) {
	now, clock := l.env.Now(), l.clock
	l.env.After(func() {
		if clock != nil {
			now = clock()
		}
		effect(now)
	})
}

func (l *Ledger) leaving(err *op.Error) *entry {
	e := &entry{err: err}
	l.atGate(func(now time.Time) { e.left = now })
	return e
}

func (l *Ledger) count(name string) uint64 {
	n, _ := binary.Uvarint(l.env.Get([]byte(prefix + name)))
	return n
}

func (l *Ledger) add(name string, err *op.Error) uint64 {
	n, e := l.count(name)+1, l.leaving(err)
	l.env.Put([]byte(prefix+name), binary.AppendUvarint(nil, n))
	if dropped, ok := l.last.put(name, e); ok {
		l.forgotten = dropped
	}
	return n
}

// Admit returns the call to carry out, or nil if it has been answered. begun says whether a request's key is at
// work or done, so that carrying it out would begin nothing.
func (l *Ledger) Admit(call *group.Call, begun func(request any) bool) *group.Call {
	k, ok := call.Request.(*op.Keyed)
	if !ok {
		return call
	}
	name := nameOf(k.Request)
	inner := &group.Call{Request: k.Request, Reply: func(answer any) {
		if refused := refusalIn(answer); refused != nil {
			refused.Refusals, answer = l.add(name, refused.Error), refused
		}
		call.Reply(answer)
	}}
	switch count := l.count(name); {
	case k.Refusal == nil && k.Refusals == count, begun(k.Request):
		return inner
	case k.Refusal != nil:
		inner.Reply(k.Refusal)
	default:
		call.Reply(l.overtaken(name, count))
	}
	return nil
}

func refusalIn(answer any) *op.Refused {
	switch a := answer.(type) {
	case *op.Error:
		return &op.Refused{Error: a}
	case *op.Payment:
		if a.Status == op.PaymentFailed {
			return &op.Refused{Error: a.Failure, Payment: a}
		}
	}
	return nil
}

// overtaken returns an answer that is finished at the gate.
func (l *Ledger) overtaken(name string, count uint64) *op.Overtaken {
	o := &op.Overtaken{Refusals: count}
	e, ok := l.last.get(name)
	if ok {
		o.Last = e.err
	} else {
		e = l.forgotten
	}
	l.atGate(func(now time.Time) { o.Age = now.Sub(e.left) })
	return o
}

// Failed counts a payment's failure that no call waited for. An event or a look-up still reports it. l may be nil.
func (l *Ledger) Failed(hash ln.Hash, err *op.Error) {
	if l != nil {
		l.add(paymentName(hash), err)
	}
}

// Prune forgets the refusals of a payment that is long over, unless one is recent. l may be nil.
func (l *Ledger) Prune(hash ln.Hash) {
	if l == nil {
		return
	}
	if _, recent := l.last.get(paymentName(hash)); !recent {
		l.env.Delete([]byte(prefix + paymentName(hash)))
	}
}
