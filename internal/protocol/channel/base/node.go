package base

import (
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/quiesce"
	"harborlane.example/spliced/internal/protocol/splice"
)

// Node is what the parts of a channel know of the node that it belongs to. The shard keeps the time, the heights
// and the feerate current.
type Node struct {
	Store  group.Store
	Curve  *curve.Batch
	Rand   *rand.ChaCha8
	Ring   *keys.Ring
	Txs    *TxWatcher
	Accept Acceptance
	// Sell is nil unless we sell inbound capacity.
	Sell *lsps.Terms
	// Coordinator says that this node runs settlements.
	Coordinator bool
	// Schedule says when it does.
	Schedule splice.Schedule
	Policy   ln.Policy
	// KeepsReserve says that the wallet keeps coins for the fees of closes.
	KeepsReserve bool
	// Allowed bounds where splice-outs and closes go.
	Allowed op.AllowedScripts
	// Forwards says that it passes other nodes' payments on.
	Forwards bool
	// Trust says whether the Store may be stale.
	Trust *recovery.Trust

	Now time.Time
	// DateFloor, if set, is the shard's. See Date.
	DateFloor func() time.Time
	// Began is when the node last started or woke.
	Began time.Time
	// Stays says that the node will not stop without notice.
	Stays bool
	// Crowded says that the machine has so many payments that its packets hold each other up.
	Crowded bool
	// Late is how long a Step has recently had to wait past its time.
	Late time.Duration
	// Height is the last block that the channels were given, and Tip the best one known.
	Height, Tip int32
	// Announced is as in chain.Sight.
	Announced int32
	FeeRate   ln.FeeRate
	// Climbing says that FeeRate has been rising step after step, so that it is likely to rise further.
	Climbing bool
	// Guessing says that no chain server vouches for FeeRate.
	Guessing bool
	// Unpriced says that it may be long out of date. What has no deadline waits for a server's answer.
	Unpriced bool
	// Dearest and Caveats are as in chain.Sight.
	Dearest ln.FeeRate
	Caveats chain.Caveats
	// ChainUnsynced says that what the peers say cannot be checked against the chain just now.
	ChainUnsynced bool
	// WalletEmpty says that the wallet could not pay to time out a forward.
	WalletEmpty bool
	// Detached and VaultFull are as in recovery.VaultNews.
	Detached, VaultFull bool
	Grace               GracePeriod
	// Watched counts the blocks that have been found while these channels were running, and Missed is
	// how far the last block has raised Height without being one of them.
	Watched, Missed int32
}

// Market is the feerate estimate, and at least the lowest that relays.
func (n *Node) Market() ln.FeeRate { return max(n.FeeRate, ln.MinFeeRate) }

// Seconded is the estimate for a close, whose fees no request limits.
func (n *Node) Seconded() ln.FeeRate {
	if n.Caveats.Unseconded {
		return min(n.FeeRate, chain.UnsecondedRate)
	}
	return n.FeeRate
}

// Surely is what the market is known to cost: an old estimate may be far too high.
func (n *Node) Surely() ln.FeeRate {
	if n.Unpriced {
		return ln.MinFeeRate
	}
	return n.Market()
}

// NoEstimate reports whether the rate is unknown although the servers answer, which may last.
func (n *Node) NoEstimate() bool { return n.Unpriced && n.Guessing && !n.ChainUnsynced }

// QuoteWait is longer than a silent server is waited for, so it ends only the wait for one that trickles.
const QuoteWait = 20 * time.Second

// AwaitsQuote reports whether a server's estimate is still worth waiting for.
func (n *Node) AwaitsQuote() bool { return n.Caveats.Unquoted && n.Now.Sub(n.Began).Abs() < QuoteWait }

// Final reports whether something mined at that height is past any reorg that we allow for.
func (n *Node) Final(height int32) bool { return chain.Depth(height, n.Height) >= chain.FinalDepth }

// Date is Now for a record that users will read. It is never long before the newest block, however slow the clock is.
func (n *Node) Date() time.Time {
	if n.DateFloor == nil {
		return n.Now
	}
	return group.Later(n.Now, n.DateFloor())
}

// Clock is the time as a Quiescer takes it.
func (n *Node) Clock() quiesce.Clock { return quiesce.Clock{Now: n.Now, Late: n.Late} }

// Public runs one curve operation, as do Sign and Verify. Other channels run while it waits for the batch.
func (n *Node) Public(secret curve.Scalar) (p curve.Point) {
	n.Curve.Public(secret, &p)
	n.Curve.Wait()
	return p
}

func (n *Node) Sign(secret curve.Scalar, hash [32]byte) (sig curve.Signature) {
	n.Curve.Sign(secret, hash, &sig)
	n.Curve.Wait()
	return sig
}

func (n *Node) Verify(key curve.Point, hash [32]byte, sig curve.Signature) (ok bool) {
	n.Curve.Verify(key, hash, sig, &ok)
	n.Curve.Wait()
	return ok
}

// PriceRetry is how often what waits for the market's rate looks again.
const PriceRetry = time.Second

// StuckBlocks is how long a signed splice or close may stay out of the chain before the operator hears of it.
const StuckBlocks = 144

// Unreserved reports whether we may have no coin when a channel closes.
func (n *Node) Unreserved() bool { return !n.Coordinator && !n.KeepsReserve }

// Lasted reports whether so many blocks have come since a height, unless that is zero.
func (n *Node) Lasted(since, blocks int32) bool { return since != 0 && n.Height >= since+blocks }

// BlocksLeft counts the blocks until an HTLC expires.
func (n *Node) BlocksLeft(h *commitments.HTLC) int64 { return int64(h.Expiry) - int64(n.Height) }

// PeekEvery is the time between looks into the mempool, while a spend there would matter.
const PeekEvery = 15 * time.Second
