package htlcswitch

import (
	"maps"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
)

// Release drops from memory the payments and invoices whose slots have moved to another shard. The calls that wait
// for them are repeated there.
func (sw *Switch) Release() {
	moved := func(hash ln.Hash) bool { return !sw.cfg.Slots.OwnsKey(hash[:]) }
	maps.DeleteFunc(sw.sets, func(hash ln.Hash, _ *set) bool { return moved(hash) })
	maps.DeleteFunc(sw.waiting, func(hash ln.Hash, _ []*group.Call) bool { return moved(hash) })
	maps.DeleteFunc(sw.settlings.byHash, func(hash ln.Hash, _ *settling) bool { return moved(hash) })
	clear(sw.offeredAt) // It does not say which channels the forwards went to.
	sw.payer.Keep(func(id htlc.PaymentID) bool { return sw.shardOfPayment(id) == sw.env.Self() })
}
