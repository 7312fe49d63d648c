package tokens

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

const (
	// Window is how long a charge counts. It slides, since a limit that began again at midnight could be spent twice in a minute.
	Window = 24 * time.Hour
	// maxOpenCalls bounds the calls that a charge lists, and maxExpired the charges that one call clears away.
	maxOpenCalls = 16
	maxExpired   = 1024
)

// charge is what one payment, withdrawal, opening or splice counts toward a limit, however often its call is repeated.
// Amount is the most that it may have cost, and falls only when the outcome is certain.
type charge struct {
	Token  string    `cbor:"1,keyasint"`
	At     time.Time `cbor:"2,keyasint"`
	Amount ln.Msat   `cbor:"3,keyasint"`
	// Open has the IDs of the calls that have not ended. Unsure says that some other call may have taken effect.
	Open   []uint64 `cbor:"4,keyasint,omitzero"`
	Unsure bool     `cbor:"5,keyasint,omitzero"`
	// Done says that it has taken effect, so that a repeat costs nothing.
	Done bool `cbor:"6,keyasint,omitzero"`
}

func chargeKey(id []byte) []byte { return append([]byte(keyspace.Charges), id...) }

func chargeTimeKey(at time.Time, id []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(keyspace.ChargeTimes), uint64(max(at.UnixNano(), 0))), id...)
}

// reserve raises a charge to the most that a call could cost. It dates the charge anew, since this may be the call that spends.
func (r *Registry) reserve(t *op.Token, c *charge, call *op.AuditRecord, most ln.Msat) *op.Error {
	if c.Done || slices.Contains(c.Open, call.ID) {
		return nil
	}
	more, left := max(most-c.Amount, 0), max(t.DailyLimit-t.Spent, 0)
	if t.Unlimited { // It is counted all the same, since a rotation may give it a limit.
		more = min(more, max(ln.MaxMoney.Msat()-t.Spent, 0)/2) // No number of calls can overflow the sum.
		left = more
	}
	if more > left && r.expiring {
		return op.Errorf(op.Busy, "the charges that have lapsed are still being cleared")
	}
	if more > left {
		return op.Errorf(op.LimitExceeded, "the call could cost %d msat with its fee limit, and the %s token has %d msat left of its %d for 24 hours",
			most, t.Name, left+c.Amount, t.DailyLimit)
	}
	t.Spent += more
	r.save(t)

	c.Amount, c.Open = c.Amount+more, append(c.Open, call.ID)
	if len(c.Open) > maxOpenCalls {
		c.Open, c.Unsure = c.Open[1:], true
	}
	r.date(call.Charge, c, r.env.Now())
	return nil
}

// date stores a charge, which counts for a Window from that time.
func (r *Registry) date(id []byte, c *charge, at time.Time) {
	if !c.At.IsZero() {
		r.env.Delete(chargeTimeKey(c.At, id))
	}
	c.At = at
	dated := chargeTimeKey(at, id)
	r.env.Put(dated, []byte{1})
	r.env.Put(chargeKey(id), codec.Marshal(c))
	if bytes.Compare(dated, r.oldestCharge) < 0 {
		r.oldestCharge = dated
	}
}

// settle corrects a charge when one of its calls has ended. A failure frees it only if no other call can have spent it, or still can.
func (r *Registry) settle(call *op.AuditRecord) {
	if call.Charge == nil || call.Outcome == "" {
		return
	}
	c := load[charge](r.env, chargeKey(call.Charge))
	if c == nil || !slices.Contains(c.Open, call.ID) {
		return
	}
	c.Open = slices.DeleteFunc(c.Open, func(id uint64) bool { return id == call.ID })
	switch {
	case call.Outcome == op.Succeeded:
		r.addSpent(c.Token, call.Cost-c.Amount)
		*c = charge{Token: c.Token, At: c.At, Amount: call.Cost, Done: true}
		r.attribute(call)
		if o := r.outflow(call.Charge); o != nil && o.Channel == "" { // A payment's call succeeds only when it has.
			r.env.Delete(outflowKey(call.Charge))
			r.date(call.Charge, c, r.env.Now())
		}
	case !movedNothing(call.Outcome):
		c.Unsure = true
	case len(c.Open) == 0 && !c.Unsure:
		r.dropCharge(call.Charge, c)
		return
	}
	r.env.Put(chargeKey(call.Charge), codec.Marshal(c))
}

// movedNothing lists the failures that are certain, so that a new kind counts as spending until it is added here.
func movedNothing(failure op.Code) bool {
	return failure.Retryable() || slices.Contains([]op.Code{
		op.Invalid, op.NotFound, op.Conflict, op.Unsupported, op.InsufficientFunds, op.NoRoute, op.Rejected, op.Forbidden, op.Unauthenticated, op.LimitExceeded,
	}, failure)
}

func (r *Registry) addSpent(name string, amount ln.Msat) {
	t := r.token(name)
	t.Spent += amount
	r.save(t)
}

func (r *Registry) dropCharge(id []byte, c *charge) {
	r.addSpent(c.Token, -c.Amount)
	r.env.Delete(chargeKey(id))
	if r.outflow(id) != nil {
		r.env.Delete(outflowKey(id))
	}
	r.env.Delete(chargeTimeKey(c.At, id))
}

// expireCharges drops those of all tokens that have left the Window.
func (r *Registry) expireCharges() {
	end := chargeTimeKey(r.env.Now().Add(-Window), nil)
	var expired [][]byte
	from := r.oldestCharge
	r.oldestCharge = chargeTimeKey(r.env.Now(), nil)
	r.env.Scan([]byte(keyspace.ChargeTimes), from, func(key, _ []byte) bool {
		if bytes.Compare(key, end) >= 0 || len(expired) == maxExpired {
			r.oldestCharge = bytes.Clone(key)
			return false
		}
		expired = append(expired, bytes.Clone(key[len(end):]))
		return true
	})
	for _, id := range expired {
		if c := load[charge](r.env, chargeKey(id)); r.outflow(id) == nil {
			r.dropCharge(id, c)
		} else {
			r.env.Delete(chargeTimeKey(c.At, id))
		}
	}
	r.expiring = len(expired) == maxExpired
	r.redateCharges()
}

// redateCharges gives the present date to those that a fast clock has dated, which would count until then.
func (r *Registry) redateCharges() {
	now := r.env.Now()
	if now.Sub(r.redated).Abs() < time.Hour {
		return
	}
	from := chargeTimeKey(now.Add(Window), nil)
	var ahead [][]byte
	r.env.Scan([]byte(keyspace.ChargeTimes), from, func(key, _ []byte) bool {
		ahead = append(ahead, bytes.Clone(key[len(from):]))
		return len(ahead) < maxExpired
	})
	for _, id := range ahead {
		r.date(id, load[charge](r.env, chargeKey(id)), now)
	}
	if len(ahead) < maxExpired {
		r.redated = now
	}
}

// Tick clears lapsed charges a batch at a time, and returns when it next should.
func (r *Registry) Tick() (wake time.Time) {
	now := r.env.Now()
	if r.expiring || now.Sub(r.expired).Abs() >= time.Hour {
		r.expired = now
		r.expireCharges()
	}
	if r.expiring {
		return now
	}
	return wake
}
