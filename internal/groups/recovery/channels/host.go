package channels

import (
	"log/slog"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/groupkit/halt"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/htlcswitch"
	"harborlane.example/spliced/internal/protocol/stray"
)

// Host is all that a Service can reach. The settings are as in the shard's Config.
type Host struct {
	Shard
	Env    group.Env
	Shared *channel.Env
	Gate   *halt.Gate
	Blocks *blockcursor.Reader
	Box    *mail.Box
	Slots  *slot.Directory
	Switch *htlcswitch.Switch
	// Resolved ends a doubted offer.
	Resolved func(*htlc.Outgoing, htlc.Outcome)

	Ring  *keys.Ring
	Chain chain.Source
	Log   *slog.Logger
	Disk  recovery.Disk
	Named named.Peers
	// Vault and Descent are set for a phone that has a vault.
	Vault   func() recovery.VaultNews
	Descent recovery.Descent
	Birth   int32

	Coordinator, Sells, KeysByPeer, MayBeCopy bool
}

// Shard gives a Service the channels and the peers. Each list is the caller's own.
type Shard interface {
	// Active lists, in order of alias, the channels that have anything under way, and Loaded all that are not evicted.
	Active() []*Channel
	Loaded() []*Channel
	// Get returns a channel to read, or nil. Use also touches it.
	Get(ln.ShortID) *Channel
	Use(ln.ShortID) *Channel
	// Touch must go with every change to a channel.
	Touch(*Channel)
	// Choices lists the channels that a forward may use if it names that one.
	Choices(ln.ShortID) []*Channel
	// FundsIdleChannel reports whether an output is the funding of an idle or evicted channel.
	FundsIdleChannel(wire.OutPoint) bool
	// NewAlias returns an unused alias in a slot.
	NewAlias(slot.Slot) ln.ShortID
	// Adopt enters a recovered channel.
	Adopt(*channel.Channel) *Channel
	// Reassign moves one to another peer, and returns that peer.
	Reassign(e *Channel, to ln.NodeID) *Peer

	// Peer returns one that is in memory, or nil. LoadPeer loads it if it is evicted.
	Peer(ln.NodeID) *Peer
	LoadPeer(ln.NodeID) *Peer
	// PeerIDs lists those in memory, in order.
	PeerIDs() []ln.NodeID
	// HolderOf returns the id under which a peer's channels are kept, which is zero for another shard's peer.
	HolderOf(ln.NodeID) ln.NodeID
	// Evicted visits the peer of each evicted channel, with room to keep the script of its keys.ByPeer.
	Evicted(yield func(ln.NodeID, *stray.Script) bool)

	// Flush sends what a peer's Conn holds.
	Flush(*Peer)
	// Post gives a letter to a service of any shard, this one included.
	Post(to group.Index, letter any)
	// Report stores an event for the API's stream.
	Report(event any)
}
