// Package liquidity sells and buys just-in-time channels, as in bLIP 52 (LSPS2).
//
// A Buyer orders a channel from its hub, and puts the order's id in an invoice. The hub's Seller holds the payment that names
// that id, opens a zero-conf channel, and forwards the payment less the opening fee. If the buyer has a channel already, the
// Seller splices the payment into that one instead. Both are services of a shard.
//
// A standing order lasts, and has no price: the two agree on one when a payment finds no room. It also lets the hub fetch invoices.
package liquidity

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/letters"
)

// Peers is a shard's connections.
type Peers interface {
	// Conn returns nil for a peer that is not connected.
	Conn(ln.NodeID) *channel.Conn
	// Flush sends what is queued for a connected peer.
	Flush(ln.NodeID)
	// Complain logs something that a connected peer can cause at will.
	Complain(peer ln.NodeID, text string, args ...any)
	// ChannelsOf returns a peer's channels to read.
	ChannelsOf(ln.NodeID) []*channel.Channel
	// Probe pings a peer if it may have been suspended.
	Probe(ln.NodeID) Presence
	// Awake is when our own last suspension ended, if that is known.
	Awake() time.Time
}

// send queues a message for a connected peer.
func send(peers Peers, to ln.NodeID, m lnwire.Message) {
	conn := peers.Conn(to)
	conn.Out = append(conn.Out, m)
}

// Shard is all that a Seller can do to its shard.
type Shard interface {
	Peers
	// Get returns a channel to read, and Use one to change. Both return nil if there is none.
	Get(alias ln.ShortID) *channel.Channel
	Use(alias ln.ShortID) *channel.Channel
	// Owes reports whether we have collected a payment for a peer, and have yet to deliver it.
	Owes(peer ln.NodeID, hash ln.Hash) bool
	// TakeDebtNote takes a note for which channel.HasForgottenPush holds. That proves the disk old.
	TakeDebtNote(ln.ShortID, ln.Hash, *lnwire.DebtNote)
	// TakeLateNote enters the debt of a note whose channel is archived, and reports whether that was news.
	TakeLateNote(ln.NodeID, ln.Hash, *lnwire.DebtNote) bool
	// CollectPush has a restored hub seek the payer of a push. Any other ignores it.
	CollectPush(payee ln.NodeID, receipt *lnwire.ArrivalAnswer)
	// CountPaidOut adds a settled offer to a channel's activity.
	CountPaidOut(alias ln.ShortID, origin []byte)
	// Parks reports whether a payment is parked for a channel.
	Parks(alias ln.ShortID) bool
	// JudgeForward says whether the limit on strangers has room for a forward to a peer with no claim window.
	JudgeForward(peer ln.NodeID, amount ln.Msat) risk.Verdict
	// Reserve keeps that room until free is called. It returns nil for a peer that has no limit.
	Reserve(peer ln.NodeID, amount ln.Msat) (free func())
	// Tell mails the control group.
	Tell(letters.ToControl)
	// Wake asks the operator to start a peer's app.
	Wake(*op.Wake)
	// Shortfall tells the operator that an order could not be given a channel.
	Shortfall(peer ln.NodeID, order ln.ShortID, amount ln.Msat, reason string)
}

// Presence is what is known of whether a peer is running.
type Presence uint8

// A peer is Absent if it is not connected, or has left a ping unanswered.
const (
	Absent Presence = iota
	Pinged
	Running
)

// Chain is a shard's view of the chain.
type Chain interface {
	Tip() int32
	// ChainUnsynced says why the tip may not be the chain's, or nothing.
	ChainUnsynced() string
	FeeRate() ln.FeeRate
}
