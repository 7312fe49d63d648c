package payer

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// withSpare is what a trampoline asks for its routes' fees, so that the next try has a choice of routes.
func withSpare(fees ln.Msat) ln.Msat { return fees + fees/4 }

// Surcharge is what a trampoline may add to its price for the cheapest of a payee's hints and blinded paths.
func Surcharge(pay *op.Pay) ln.Msat {
	hints := slices.Clone(pay.Hints)
	for _, path := range pay.Paths {
		hints = append(hints, []ln.Hop{{Policy: path.Policy}})
	}
	var fees []ln.Msat
	for _, hops := range hints {
		if sent, _, err := (Route{Hops: hops}).Cost(pay.Amount); err == nil {
			fees = append(fees, sent-pay.Amount)
		}
	}
	if len(fees) == 0 {
		return 0
	}
	return withSpare(slices.Min(fees))
}
