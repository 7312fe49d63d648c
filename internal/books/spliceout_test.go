package books_test

import (
	"testing"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

const splicedOut ln.Sat = 100_000

// spliceOutUnheard gives a splice-out to the wallet six blocks while the peer is away. It returns how much of it is spendable.
func (h *harbor) spliceOutUnheard(end *rig.End, mode op.SpliceMode, script []byte) (spendable func() ln.Sat) {
	h.order(end.Node, &op.RequestSplice{Key: h.Key(), Channel: end.Alias, Amount: -splicedOut, Script: script, Mode: mode})
	h.order(h.hub, &op.Settle{Key: h.Key()})
	end.Wire.Cut()
	h.mine(6)
	return func() ln.Sat { return splicedOut - rig.Ask[op.Wallet](end.Node, &op.GetWallet{}).Pending }
}

func TestOpenBugASpliceOutToTheWalletIsSpendableBeforeItsLock(t *testing.T) {
	h := newHarbor(t, 1)
	spendable := h.spliceOutUnheard(h.phones[0], op.SpliceNow, nil)
	openbugs.ExpectOver(t, "draper-5", spendable(), 0, splicedOut, "a splice's money cannot be spent before its lock")
}
