package channel

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// request is our unfinished wish to resize the channel. Every candidate that carries it out spends
// the same funding, so it happens at most once.
type request struct {
	op.Splice
	ID      uint64
	Script  []byte
	FeeRate ln.FeeRate
	// Mode is SpliceAuto only if it waits for a settlement.
	Mode op.SpliceMode
	// Tries counts the pauses that it has begun for a standard splice.
	Tries int
	// FirstFee is what it would have paid when it was made.
	FirstFee ln.Sat `cbor:",omitzero"`
	// Hindered is the height at which it first could not be carried out.
	Hindered int32 `cbor:",omitzero"`

	retry retry
}

// RequestSplice queues a request. Repeating a key returns that request as it is now.
func (c *Channel) RequestSplice(r *op.RequestSplice) (*op.Splice, *op.Error) {
	if c.Request != nil && c.Request.Key == r.Key {
		return c.Splice(), nil
	}
	if data := c.env.Store.Get(c.requestKey(r.Key)); data != nil {
		return codec.Stored[op.Splice](data), nil
	}
	_, fee, err := c.admitWithDefault(r)
	if err != nil {
		return nil, err
	}
	c.returnCoins() // those of a request that ended in this Step were chosen for that one
	c.Request = &request{
		Splice: op.Splice{
			Key: r.Key, Channel: c.Alias, Amount: r.Amount, FeeLimit: cmp.Or(r.FeeLimit, DefaultFeeLimit(r.Amount)), Created: c.env.Now,
		},
		ID: c.serial(), Script: r.Script, FeeRate: r.FeeRate, Mode: r.Mode, FirstFee: fee,
	}
	if r.Mode == op.SpliceAuto && !c.Settles {
		c.Request.Mode = op.SpliceNow
	}
	if r.Amount > 0 {
		c.raise(&Earmark{Amount: c.Request.kept()})
	}
	return c.Splice(), nil
}

// carries reports whether a candidate that matches carries out our request.
func (c *Channel) carries(match func(*candidate) bool) bool {
	return c.Request != nil && slices.ContainsFunc(c.Candidates, func(k *candidate) bool { return k.Request == c.Request.ID && match(k) })
}

func anyCandidate(*candidate) bool { return true }

// Splice describes the unfinished request, or returns nil.
func (c *Channel) Splice() *op.Splice {
	r := c.Request
	if r == nil {
		return nil
	}
	v := r.Splice
	v.Status = op.SpliceQueued
	if c.Part != nil && c.Part.Request == r.ID || c.session != nil && c.session.negotiation != nil && c.session.negotiation.request == r.ID {
		v.Status = op.SpliceNegotiating
	}
	for _, k := range c.Candidates {
		if k.Request == r.ID {
			v.Fee, v.TxID = k.Fee, k.OutPoint.Hash
			if k.Signed {
				v.Status = op.SplicePending
			} else if v.Status == op.SpliceQueued {
				v.Status = op.SpliceNegotiating
			}
		}
	}
	return &v
}

// noteRequest tells observers when the request's status has changed.
func (c *Channel) noteRequest() {
	if v := c.Splice(); v != nil && v.Status != c.Request.Status {
		c.Request.Status = v.Status
		c.changed()
		c.raise((*SpliceChanged)(v))
	}
}

// CancelSplice withdraws the request, unless a transaction that carries it out could still confirm.
// With a key it touches no other request, and repeating it gives the same answer.
func (c *Channel) CancelSplice(key string) (*op.Splice, *op.Error) {
	if c.Request == nil || key != "" && key != c.Request.Key {
		if data := c.env.Store.Get(c.requestKey(key)); data != nil {
			if done := codec.Stored[op.Splice](data); done.Status == op.SpliceCancelled {
				return done, nil
			}
		}
		return nil, op.Errorf(op.NotFound, "channel %v has no unfinished splice to cancel", c.Alias)
	}
	if c.carries(func(k *candidate) bool { return k.Signed || k.Asked || k.Standard != nil }) {
		return nil, op.Errorf(op.Conflict, "the splice of channel %v is signed, and may still confirm", c.Alias)
	}
	if s := c.session; s != nil && s.negotiation != nil && s.negotiation.request == c.Request.ID {
		c.abortNegotiation(requestCancelled)
	}
	if c.Part != nil && c.Part.Request == c.Request.ID {
		c.leave(requestCancelled, true)
	}
	return c.finishRequest(op.SpliceCancelled, ""), nil
}

func (c *Channel) finishRequest(status op.SpliceStatus, reason string) *op.Splice {
	v := c.Request.Splice
	v.Status, v.Reason = status, reason
	c.env.Store.Put(c.requestKey(v.Key), codec.Marshal(&v))
	if v.Amount > 0 {
		c.raise(&Earmark{})
	}
	if c.Request = nil; status == op.SpliceLocked {
		c.Purse.Script = nil
	}
	c.changed()
	c.raise((*SpliceChanged)(&v))
	return &v
}

// requeue records why the request is waiting again.
func (c *Channel) requeue(reason string) {
	if r := c.Request; r != nil && r.Reason != reason && !c.carries(anyCandidate) {
		r.Reason = reason
		c.changed()
	}
}

// settling returns our request if it is one for a settlement.
func (c *Channel) settling() *request {
	if c.Request != nil && c.Request.Mode == op.SpliceAuto {
		return c.Request
	}
	return nil
}

// explain says why the request, though it has a candidate, is not in the hub's newest transaction.
func (c *Channel) explain(reason string) {
	if c.carries(anyCandidate) && c.Request.Reason != reason {
		c.Request.Reason = reason
		c.changed()
	}
}
