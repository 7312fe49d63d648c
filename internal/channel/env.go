package channel

import (
	"math/rand/v2"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/lsps"
	"harborlane.example/spliced/internal/recovery"
	"harborlane.example/spliced/internal/risk"
	"harborlane.example/spliced/internal/splice"
)

// Env is what a shard's channels share. The shard keeps Now, Height, Tip and FeeRate current.
type Env struct {
	Store  group.Store
	Curve  *curve.Batch
	Rand   *rand.ChaCha8
	Ring   *keys.Ring
	Txs    *TxWatcher
	Pruner *Pruner
	Chain  chainhash.Hash
	Policy ln.Policy
	// LeastExpiryDelta is Policy's, or that of a former one which is still honoured.
	LeastExpiryDelta func() uint16
	Accept           Acceptance
	// Strangers is nil if the node has no limit on them.
	Strangers Strangers
	// Sell is nil unless we sell inbound capacity.
	Sell *lsps.Terms
	// Coordinator says that this node runs settlements.
	Coordinator bool
	// KeepsReserve says that the wallet keeps coins for the fees of closes.
	KeepsReserve bool
	// Schedule says when.
	Schedule splice.Schedule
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

	Now time.Time
	// Stays says that the node will not stop without notice.
	Stays bool
	// Crowded says that the machine has so many payments that its packets hold each other up.
	Crowded bool
	// Late is how long a Step has recently had to wait past its time.
	Late time.Duration
	// Height is the last block that the channels were given, and Tip the best one known.
	Height, Tip int32
	FeeRate     ln.FeeRate
	// Guessing says that no chain server vouches for FeeRate.
	Guessing bool
	// Unpriced says that it may be long out of date. What has no deadline waits for a server's answer.
	Unpriced bool
	Hearing  Hearing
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

// Conn is one connection to a peer, shared by all its channels.
type Conn struct {
	// Init has only the peer's features and Coordinator, and other connections may share it.
	Init *lnwire.Init
	// Link is asked how slow the connection is.
	Link interface{ RoundTrip() time.Duration }
	// Out holds the messages to send, in order.
	Out []lnwire.Message
	// HangUp, once set, says why the connection must end after Out is sent.
	HangUp string
	// room is what Out usually points to.
	// riding counts the preimages in Out that wait for a revocation.
	riding int
	room   [8]lnwire.Message
}

func (c *Conn) ended() bool { return c != nil && c.HangUp != "" }

// Sent empties Out.
func (c *Conn) Sent() {
	clear(c.room[:])
	c.Out, c.riding = c.room[:0], 0
}

// Urgent reports whether Out holds anything but new HTLCs and riding preimages. The HTLCs are of no use to the
// peer until the signature that follows them, so they can share its socket write.
func (c *Conn) Urgent() bool {
	others := 0
	for _, m := range c.Out {
		if t := m.Type(); t != lnwire.TypeUpdateAddHTLC && t != lnwire.TypeUpdateAddShort {
			others++
		}
		if others > c.riding {
			return true
		}
	}
	return false
}
