package channel

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/splice"
)

// What we ask of a peer when a channel opens, and what we accept from it.
const (
	// MinCapacity leaves room for reserves and the commitment fee.
	MinCapacity ln.Sat = 50_000

	dustLimit    = onchain.DustLimit
	maxDustLimit = splice.MinOutput
	// The reserve is 1% of the capacity, up to maxReserve. Past that, a cheat already has enough to
	// lose, and 1% of a lopsided channel could be more than the smaller side owns.
	maxReserve ln.Sat = 100_000
	// MinReserve is the least that we ask, since a reserve must not be under the peer's dust limit.
	MinReserve = maxDustLimit
	// A sold channel is mostly our spare room, so its buyer's reserve is also at most this share of its first payment.
	firstPaymentShare = 10

	// ServerDelay and PhoneDelay are the blocks that we have to punish a revoked commitment. A phone may
	// well be off for two weeks, and that is the most that other nodes accept.
	ServerDelay  = 720
	PhoneDelay   = maxSelfDelay
	maxSelfDelay = 2016
	maxDepth     = 144
	// forgetAfter blocks without its funding, a channel that the peer opened is dropped.
	forgetAfter = 2016
)

func smallReserve(peer *lnwire.Init) bool {
	return peer.Has(lnwire.SmallReserve) && peer.Has(lnwire.FixedKeys)
}

// BuyersReserve is the most that a hub asks its buyer to keep of a new channel, whose first payment brings it that much.
// It takes the other end's init. See journal/a-standing-policy.md.
func BuyersReserve(peer *lnwire.Init, first ln.Sat) ln.Sat {
	if smallReserve(peer) {
		return dustLimit
	}
	return max(first/firstPaymentShare, MinReserve)
}

// keepRetired is how many blocks a replaced funding is remembered for, in case of a deep reorg.
const keepRetired = 100
