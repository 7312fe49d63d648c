package op

import "harborlane.example/spliced/internal/base/ln"

// Payout is a splice-out that shared a splice with an earlier request. An empty Script is our own wallet's.
type Payout struct {
	Key    string `cbor:"1,keyasint"`
	Script []byte `cbor:"2,keyasint"`
	Amount ln.Sat `cbor:"3,keyasint"`
	Fee    ln.Sat `cbor:"4,keyasint"`
}

// ByRequest divides a splice into one for each of our requests. The first has the peer's change.
func (r *Resized) ByRequest() []Resized {
	list := []Resized{*r}
	list[0].Payouts = nil
	for _, p := range r.Payouts {
		one := list[0]
		one.Key, one.Script, one.Fee, one.LocalDelta, one.RemoteDelta, one.Sent = p.Key, p.Script, p.Fee, -p.Amount-p.Fee, 0, 0
		one.Pushed = 0
		if len(p.Script) > 0 {
			one.Sent = p.Amount
		}
		list[0].LocalDelta -= one.LocalDelta
		list[0].Fee -= one.Fee
		list = append(list, one)
	}
	return list
}
