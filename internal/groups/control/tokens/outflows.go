package tokens

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// A held payment or a queued splice may wait for days. Its charge counts until a Window after its money has left, or
// many days' worth could leave at once. Only its shard knows when that is, so the API asks and says.

func outflowKey(charge []byte) []byte { return append([]byte(keyspace.Outflows), charge...) }

func (r *Registry) await(o op.Outflow, call *op.AuditRecord) {
	o.Charge, o.Token, o.Since = call.Charge, call.Token, r.env.Now()
	r.env.Put(outflowKey(o.Charge), codec.Marshal(&o))
}

func (r *Registry) outflow(charge []byte) *op.Outflow {
	return load[op.Outflow](r.env, outflowKey(charge))
}

// divertsOutflow reports whether a call would have its charge wait for another channel's splice, and so lapse too soon.
func (r *Registry) divertsOutflow(q *op.BeginCall) bool {
	if q.Outflow == nil || q.Outflow.Channel == "" {
		return false
	}
	earlier := r.outflow(q.Record.Charge)
	return earlier != nil && earlier.Channel != q.Outflow.Channel
}

// endOutflow passes over a word that a later call has overtaken.
func (r *Registry) endOutflow(ended *op.Outflow) {
	if o := r.outflow(ended.Charge); o == nil || !o.Since.Equal(ended.Since) {
		return
	}
	r.env.Delete(outflowKey(ended.Charge))
	c := load[charge](r.env, chargeKey(ended.Charge))
	at := c.At
	if ended.Left.After(at) {
		at = ended.Left
	}
	r.date(ended.Charge, c, at)
}
