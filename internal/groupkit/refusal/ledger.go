// Package refusal makes a refusal binding: once a key has been refused, no call with it that had already reached a
// machine takes effect. The group that owns a request counts its key's refusals in a Ledger. A Call names the count
// as it stood when the call arrived, which it works out from spans of time, and never by comparing two clocks.
// A caller that sends an attempt token names the count itself, which also covers a call that is still in the network.
package refusal

import (
	"bytes"
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	keepFor = 30 * 24 * time.Hour
	// One refusal in sweepEvery has sweepSize counts looked at, so old ones go faster than new ones come.
	sweepEvery, sweepSize = 32, 128
	// revokedLeap bounds the random leap of a count at a revocation. Such a count is kept for good.
	revokedLeap = 1 << 56
)

// stamp is what a count leaps to at each refusal, so that it tells its age, and so that one which was forgotten never comes back.
func stamp(t time.Time) uint64 { return uint64(max(t.Unix(), 0)) }

func readCount(value []byte) uint64 {
	n, _ := binary.Uvarint(value)
	return n
}

// nameOf names what a request's refusals are counted under. For a payment that is the hash, since its key may be left out.
func nameOf(request any) string {
	switch r := request.(type) {
	case *op.Pay:
		return paymentName(r.Hash)
	case *op.AddInvoice:
		return "i" + r.Key
	case *op.BindKey:
		return "b" + r.Key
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
	added     int
	// cursor is the key from which the next sweep goes on.
	cursor []byte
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
	return readCount(l.env.Get([]byte(keyspace.Refusals + name)))
}

func (l *Ledger) add(name string, err *op.Error) uint64 {
	if l.added%sweepEvery == 0 {
		l.sweep()
	}
	l.added++
	n, e := max(l.count(name)+1, stamp(l.env.Now())), l.leaving(err)
	if err != nil && err.Code == op.Unauthenticated { // A revoked token's call that is on its way must not have guessed the count.
		n += l.env.Rand().Uint64() % revokedLeap
	}
	l.env.Put([]byte(keyspace.Refusals+name), binary.AppendUvarint(nil, n))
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
	refusal := k.Refusal
	if refusal == nil && !k.Until.IsZero() && l.env.Now().After(k.Until) {
		refusal = op.Errorf(op.Busy, "the request was held up for too long after it was checked; repeat it")
	}
	switch count := l.count(name); {
	case refusal == nil && k.Refusals == count, begun(k.Request):
		return inner
	case refusal != nil:
		inner.Reply(refusal)
	case k.Named:
		inner.Reply(l.staleAttempt(name))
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
	if e, ok := l.last.get(name); ok {
		o.Last = e.err
	}
	l.dateLast(name, &o.Age)
	return o
}

// staleAttempt does too. It is counted like any refusal, since its caller may give up on it.
func (l *Ledger) staleAttempt(name string) *op.Error {
	err := &op.Error{
		Code: op.StaleAttempt, Field: "attempt_token",
		Message: "is from before this request's last failure, so the call was not carried out; to try again, send the token of this answer",
	}
	l.dateLast(name, &err.RefusedAgo)
	return err
}

// dateLast has the gate fill in the least age of what is now the last refusal.
func (l *Ledger) dateLast(name string, age *time.Duration) {
	e, ok := l.last.get(name)
	if !ok {
		e = l.forgotten
	}
	l.atGate(func(now time.Time) { *age = now.Sub(e.left) })
}

// WithToken gives a new view of a failed payment the count that its next attempt must name. l may be nil.
func (l *Ledger) WithToken(view *op.Payment) *op.Payment {
	if l == nil || view.Status != op.PaymentFailed {
		return view
	}
	failed := *view
	failed.Failure = counted(view.Failure, l.count(paymentName(view.Hash)))
	return &failed
}

// Failed counts a payment's failure that no call waited for. An event or a look-up still reports it. l may be nil.
func (l *Ledger) Failed(hash ln.Hash, err *op.Error) {
	if l != nil {
		l.add(paymentName(hash), err)
	}
}

// sweep looks at the next few counts, and forgets those that are older than any call can be.
func (l *Ledger) sweep() {
	var old [][]byte
	from, left, before := l.cursor, sweepSize, stamp(l.env.Now().Add(-keepFor))
	l.cursor = nil
	l.env.Scan([]byte(keyspace.Refusals), from, func(key, value []byte) bool {
		if left--; left < 0 {
			l.cursor = bytes.Clone(key)
			return false
		}
		// This leader's own are recent, whatever its clock has done since.
		if _, recent := l.last.get(string(key[len(keyspace.Refusals):])); !recent && readCount(value) < before {
			old = append(old, bytes.Clone(key))
		}
		return true
	})
	for _, key := range old {
		l.env.Delete(key)
	}
}
