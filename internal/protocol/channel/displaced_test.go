package channel_test

import (
	"strings"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/splice"
)

func TestTheNextSpliceInTakesThePlaceOfAReplacementThatHasBroughtACoin(t *testing.T) {
	t.Parallel()
	const amount = 500_000
	for then, want := range map[string]struct {
		own, next op.SpliceStatus
		balance   ln.Sat
	}{
		"it is mined":                 {op.SpliceCancelled, op.SpliceLocked, amount},
		"the cheap one wins":          {op.SpliceLocked, op.SpliceLocked, amount + splice.MinOutput},
		"the cheap one is mined soon": {op.SpliceLocked, op.SpliceLocked, amount + splice.MinOutput},
		"it is cancelled":             {op.SpliceLocked, op.SpliceCancelled, splice.MinOutput},
	} {
		t.Run(then, func(t *testing.T) {
			w, e := failedAtItsQuote(t, market)
			w.Chain.SetFeeRate(10 * market)
			reunite(w)
			e.Agree(2)
			cheap := e.Broadcast[len(e.Broadcast)-1]
			e.Wire.Cut()
			rig.Ask[op.Splice](e.Node, &op.RequestSplice{Key: "next", Channel: e.Alias, Amount: amount, Mode: op.SpliceNow, FeeLimit: 20_000})
			e.Crash()
			switch then {
			case "the cheap one wins":
				w.Heal()
				w.Advance(rest)
				e.Agree(3)
			case "it is cancelled":
				rig.Ask[op.Splice](e.Node, &op.CancelSplice{Channel: e.Alias})
			}
			if want.own == op.SpliceLocked {
				w.Must(w.Chain.Force(cheap) == nil, "the cheap replacement is mined")
			}
			reunite(w)
			reunite(w)
			e.Agree(0)
			var own, next op.Splice
			for _, s := range rig.Events[op.Splice](e.Node) {
				if strings.HasPrefix(s.Key, "replace ") {
					own = *s
				} else if s.Key == "next" {
					next = *s
				}
			}
			rig.Equal(w, "the node's own request", own.Status, want.own)
			rig.Equal(w, "the next request", next.Status, want.next)
			rig.Equal(w, "balance", e.View().Local.Sat(), want.balance)
			rig.Equal(w, "wallet", e.Wallet().Spendable, 1_800_000-want.balance-own.Fee-next.Fee)
		})
	}
}
