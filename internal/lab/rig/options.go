package rig

import (
	"cmp"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/groups/shard/admission"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/money/treasury"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/settlement"
)

// Options describe a node. The zero value is a phone.
type Options struct {
	Shards int
	// Hub makes it coordinate settlements.
	Hub         bool
	SettleEvery time.Duration
	SettleWait  time.Duration
	MaxMembers  int
	HoldFor     time.Duration
	Fees        settlement.Fees
	Accept      channel.Acceptance
	Sell        *lsps.Terms
	Strangers   risk.Strangers
	Named       named.Peers
	// Trampoline is a hub's price for a relay.
	Trampoline ln.Policy
	// Alone makes it a node of one machine, which doubts its disk after a restart.
	Alone         bool
	AnchorReserve ln.Sat
	Pool          int
	// Light gives it blocks with only the transactions that it asks for.
	Light bool
	// Watchful has it judge its chain server, and ask its peers where the chain is.
	Watchful  bool
	Deadlines shard.Deadlines
	// PhoneClaim, AlwaysOn and NoForwards are as in shard.Config.
	PhoneClaim uint32
	AlwaysOn   bool
	NoForwards bool
	// RenewAfter and CloseAfter are as in shard.Config.
	RenewAfter, CloseAfter uint64
	// Treasury is as in shard.Config.
	Treasury treasury.Rules
	// EvictAfter is as in shard.Config, except that the default is shard.EvictAtOnce unless EvictsAsShipped.
	EvictAfter      time.Duration
	EvictsAsShipped bool
	// Crowded has it act as a machine with very many payments.
	Crowded bool
	// InFlight, if set, has it act as an overloaded machine with that limit on payments in flight.
	InFlight int
	// Admission is for any other state of overload.
	Admission *admission.Controller
	// InApp is as in recovery.Disk.
	InApp bool
	// KeysByPeer gives its channels the payment keys of format 4.
	KeysByPeer bool
	// OldIDs gives its channels and orders the ids of format 6, until Upgrade.
	OldIDs bool
	// Roomy has it open channels as an earlier release did, which let a peer that takes no allowance have 483 HTLCs.
	Roomy bool
	// Tower is its watchtower, if it has one.
	Tower *Tower
	// Features is what its peers see in init. The default is all that the node offers.
	Features lnwire.Features
}

// Standard returns the features of a node that splices, but lacks our extension.
func Standard() lnwire.Features {
	return lnwire.Features(nil).Offer(lnwire.DataLossProtect, lnwire.VarOnion, lnwire.StaticRemoteKey, lnwire.PaymentSecret,
		lnwire.ChannelType, lnwire.LargeChannels, lnwire.Anchors, lnwire.AnySegwit, lnwire.Quiesce, lnwire.ScidAlias, lnwire.Splice)
}

// Released returns the features of a node from before prepaid transactions.
func Released() lnwire.Features {
	return Standard().Offer(lnwire.BasicMPP, lnwire.Keysend, lnwire.Settlements)
}

// Plain returns the features of a node that lacks only the claim window.
func Plain() lnwire.Features { return lnwire.Offered().Without(lnwire.ClaimWindow) }

func (o Options) evictAfter() time.Duration {
	if o.EvictsAsShipped {
		return 0
	}
	return cmp.Or(o.EvictAfter, shard.EvictAtOnce)
}
