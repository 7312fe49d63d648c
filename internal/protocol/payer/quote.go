package payer

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// Quote answers a call with the price of the parts that a payment would begin with, now or once its channels are ready.
func (py *Payer) Quote(call *group.Call, o *Order) {
	switch legs, refusal := o.firstLegs(ln.MaxMoney.Msat()); {
	case legs != nil:
		call.Reply(quoteOf(legs))
	case refusal != nil && !py.Searches():
		if o.Failure != nil && o.Failure.Code.Retryable() {
			refusal = o.Failure
		}
		call.Reply(refusal)
	default:
		q := py.query(o.payment())
		unlimited := *q
		unlimited.FeeLimit = ln.MaxMoney.Msat()
		py.run(&Search{call: call, unlimited: &unlimited}, q)
	}
}

// Fee is that of the first parts, or zero if those would take a search.
func (o *Order) Fee() ln.Msat {
	legs, _ := o.firstLegs(o.FeeLimit)
	return quoteOf(legs).Fee
}

func (o *Order) firstLegs(feeLimit ln.Msat) ([]leg, *op.Error) {
	return o.Nearby.plan(o.To.Total, feeLimit, o.payment().maxParts(), nil)
}

func quoteOf(legs []leg) *op.PaymentQuote {
	quote := &op.PaymentQuote{Parts: len(legs)}
	for _, l := range legs {
		sent, _, _ := l.route.Cost(l.amount)
		quote.Amount, quote.Fee, quote.Trampoline = quote.Amount+l.amount, quote.Fee+sent-l.amount, l.route.Trampoline
	}
	return quote
}
