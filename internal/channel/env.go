package channel

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/recovery"
	"harborlane.example/spliced/internal/risk"
)

// Env is what a shard's channels share. The shard keeps Now, Height, Tip and FeeRate current.
type Env struct {
	base.Node
	Pruner *Pruner
	Chain  chainhash.Hash
	Policy ln.Policy
	// LeastExpiryDelta is Policy's, or that of a former one which is still honoured.
	LeastExpiryDelta func() uint16
	// Strangers is nil if the node has no limit on them.
	Strangers Strangers
	// KeepsReserve says that the wallet keeps coins for the fees of closes.
	KeepsReserve bool
	// Trust says whether the Store may be stale.
	Trust *recovery.Trust
	// LostForwards is for onchain.Config.
	LostForwards func() []ln.Preimage
	// FromSeed says that the node was restored from its seed.
	FromSeed bool
	// PaymentKeys are those that new channels draw from.
	PaymentKeys PaymentKeys
	// Delay is the blocks that a new channel leaves us to punish the peer. Zero means ServerDelay.
	Delay uint16

	Hearing Hearing
	// Signing is what this Step has signed on heavy channels. The shard empties it.
	Signing Strain
	// watched counts the blocks that have been found while these channels were running, and missed is
	// how far the last block has raised Height without being one of them.
	watched, missed int32

	key      [32]byte
	past     pastRow
	record   codec.Walker
	writer   commitments.Writer
	digester codec.Digester
	slabs    slabs
	position risk.Position
}

// The types of package base that a caller needs to set up a channel.
type (
	Conn       = base.Conn
	Acceptance = base.Acceptance
)
