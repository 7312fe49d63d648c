package channel

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// Env is what a shard's channels share. The shard keeps Now, Height, Tip and FeeRate current.
type Env struct {
	base.Node
	Pruner *Pruner
	Chain  chainhash.Hash
	// Policies has the node's Policy, and the former ones that are still honoured.
	Policies *htlc.Policies
	// Named has the peers that the settings name.
	Named named.Peers
	// IsPublic reports whether an alias or a place in the chain is that of a public channel, on any shard.
	IsPublic func(ln.ShortID) bool
	// NodeAnnouncement is ours, or nil.
	NodeAnnouncement *lnwire.NodeAnnouncement
	// DateUnknown, if set, says whether the clock may be far off.
	DateUnknown func() bool
	// Strangers is nil if the node has no limit on them.
	Strangers Strangers
	// LostForwards, Timeouts and Collections are for onchain.Config.
	LostForwards func() []onchain.LostForward
	Timeouts     func() []onchain.Timeout
	Collections  onchain.Collections
	// Sharers adds up the Share of every other channel. Only a node with no reserve has it.
	Sharers func(*Channel) onchain.Sharers
	// MayHaveInvoice reports whether the node could be paid for a hash.
	MayHaveInvoice func(ln.Hash) bool
	// MayHaveReceipt reports whether an invoice may count a payment with that hash as received.
	MayHaveReceipt func(ln.Hash) bool
	// HasTower says that the node has a watchtower.
	HasTower bool
	// Light says that it reads only the transactions that its servers show it.
	Light bool
	// FromSeed says that the node was restored from its seed.
	FromSeed bool
	// PaymentKeys are those that new channels draw from.
	PaymentKeys PaymentKeys
	// Delay is the blocks that a new channel leaves us to punish the peer. Zero means ServerDelay.
	Delay uint16

	// Signing is what this Step has signed on heavy channels. The shard empties it.
	Signing Strain
	// Ending counts the HTLCs that have asked in this Step to go on chain, or to fail there. The shard empties it.
	Ending Strain
	// Matching is for onchain.Config. The shard renews it.
	Matching onchain.Matching

	key      [32]byte
	past     pastRow
	receipts receiptList
	record   codec.Walker
	writer   commitments.Writer
	digester codec.Digester
	walker   codec.Walker
	slabs    slabs
	tags     tagger
	position risk.Position
}

// The types of package base that a caller needs to set up a channel.
type (
	Conn       = base.Conn
	Acceptance = base.Acceptance
)
