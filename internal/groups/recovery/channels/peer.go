package channels

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/stray"
)

// Remote is what the shard knows of a peer.
type Remote interface {
	// Conn is nil while the peer is not connected.
	Conn() *channel.Conn
	// Dialled reports whether we dial the peer.
	Dialled() bool
	// Channels returns a list that is the caller's own.
	Channels() []*Channel
	// Find returns a live channel, or nil.
	Find(ln.ChannelID) *Channel
	// Refuse queues an error for a channel.
	Refuse(id ln.ChannelID, reason string)
}

// Peer is a Remote with the Service's notes on it. The shard keeps one with each peer that is in memory.
type Peer struct {
	Remote
	id ln.NodeID
	// payout is the script of its keys.ByPeer, once that has been needed.
	payout *stray.Script
	// disowned counts the channels of its last connection that we have no record of, and have not found closed.
	disowned int
	// lostUse says that one of them may have carried an HTLC.
	lostUse bool
	custody custody
	blob    blobCopy
	// heightsDue counts the ask_heights of this connection that it has yet to answer.
	// If witnessIn is not zero, that many answers will show that it has our backup.
	heightsDue, witnessIn int
	// quota counts its blobs, and sent ours.
	quota, sent BlobQuota
	// deferredBlob is its latest, while that may not be stored yet.
	deferredBlob []byte
	followUp     *followUp
	// unanswered names the channels that it has resumed while we were halted, and that we do not know.
	unanswered []*lnwire.ChannelReestablish
}

// NewPeer returns a Peer with no notes.
func NewPeer(id ln.NodeID, remote Remote) Peer { return Peer{Remote: remote, id: id} }

// AskHeight queues an ask_height. Its answer names no question, so each one must be counted here.
func (r *Peer) AskHeight() {
	r.heightsDue++
	r.Conn().Out = append(r.Conn().Out, &lnwire.AskHeight{})
}

// LostUse reports whether the peer has named a channel that we have lost, and that may have carried an HTLC.
func (r *Peer) LostUse() bool { return r.lostUse }

// Busy reports whether the notes have something that an eviction must not lose, besides the BlobQuotas.
func (r *Peer) Busy() bool { return r.deferredBlob != nil || r.disowned > 0 || r.witnessIn > 0 }

// BlobQuotas returns what the peer has had us keep, and what we have sent it.
func (r *Peer) BlobQuotas() (kept, sent BlobQuota) { return r.quota, r.sent }

// SetBlobQuotas restores those after an eviction.
func (r *Peer) SetBlobQuotas(kept, sent BlobQuota) { r.quota, r.sent = kept, sent }

// Channel is a channel with the Service's notes on it. The shard keeps one with each channel that is in memory.
type Channel struct {
	*channel.Channel
	peer *Peer
	// isBackedUp says that our backup with the peer has it, as far as this connection has shown.
	isBackedUp bool
}

// NewChannel returns a Channel with no notes.
func NewChannel(c *channel.Channel, peer *Peer) Channel { return Channel{Channel: c, peer: peer} }
