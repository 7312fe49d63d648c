package op

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// Connect makes the peer's shard keep a connection to it, across restarts too. It answers Done at
// once; Wait makes it answer only when the connection is up.
type Connect struct {
	Peer  ln.NodeID `cbor:"1,keyasint"`
	Addrs []string  `cbor:"2,keyasint"`
	Wait  bool      `cbor:"3,keyasint"`
	// Scoped says that the caller may not have the node dial any number of peers.
	Scoped bool `cbor:"4,keyasint,omitzero"`
}

// Disconnect closes the connection and stops dialling. It answers Done.
type Disconnect struct {
	Peer ln.NodeID `cbor:"1,keyasint"`
}

// ListPeers asks one shard for its Peers.
type ListPeers struct{}

// Peers answers ListPeers.
type Peers struct {
	Peers []Peer `cbor:"1,keyasint"`
}

// Peer is a node that we are connected to, dial, or share a channel with.
type Peer struct {
	ID        ln.NodeID `cbor:"1,keyasint"`
	Addrs     []string  `cbor:"2,keyasint"`
	Connected bool      `cbor:"3,keyasint"`
	Channels  int       `cbor:"4,keyasint"`
	// Routing and Risk are from the settings.
	Routing bool   `cbor:"10,keyasint,omitzero"`
	Risk    ln.Sat `cbor:"11,keyasint,omitzero"`
}

// Open asks the control group to open channels to connected peers with one transaction. It answers
// Opened once that is signed and stored. Either all the channels open or none does.
type Open struct {
	Key      string       `cbor:"1,keyasint"`
	Channels []NewChannel `cbor:"2,keyasint"`
	// FeeRate is the market's if zero.
	FeeRate ln.FeeRate `cbor:"3,keyasint"`
	// All gives its only channel all that the wallet can spare, in place of a Capacity.
	All bool `cbor:"8,keyasint,omitzero"`
	// FeeLimit is as in Withdraw.
	FeeLimit ln.Sat `cbor:"15,keyasint,omitzero"`
}

// NewChannel is one channel of an Open.
type NewChannel struct {
	Peer     ln.NodeID `cbor:"1,keyasint"`
	Capacity ln.Sat    `cbor:"2,keyasint"`
	Push     ln.Msat   `cbor:"3,keyasint"`
	// ZeroConf proposes a channel for an order, which is used before it confirms.
	ZeroConf bool `cbor:"4,keyasint,omitzero"`
	// Repays names the lost channel whose debt the push is.
	Repays ln.ShortID `cbor:"5,keyasint,omitzero"`
}

// Opened lists the channels in the order of the request.
type Opened struct {
	TxID     chainhash.Hash `cbor:"1,keyasint"`
	Fee      ln.Sat         `cbor:"2,keyasint"`
	Channels []ln.ShortID   `cbor:"3,keyasint"`
	// Capacity is that of all the channels together. Formats before 7 did not keep it.
	Capacity ln.Sat `cbor:"4,keyasint,omitzero"`
}

// Close starts to close a channel and answers with the Channel.
type Close struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	// Force publishes our commitment instead of negotiating.
	Force bool `cbor:"2,keyasint"`
	// AcceptRisk has Force publish at once a commitment that the peer has not confirmed, and that may be revoked.
	AcceptRisk bool `cbor:"3,keyasint,omitzero"`
	// Script, if set, is what a cooperative close pays in place of the wallet.
	Script []byte `cbor:"30,keyasint,omitempty"`
}

// ListChannels asks one shard for its Channels, in order of alias. Zero fields match all.
type ListChannels struct {
	Alias ln.ShortID   `cbor:"1,keyasint"`
	ID    ln.ChannelID `cbor:"2,keyasint"`
	Peer  ln.NodeID    `cbor:"3,keyasint"`
	After ln.ShortID   `cbor:"4,keyasint"`
	Limit int          `cbor:"5,keyasint"`
	// Live leaves out the archive of closed channels.
	Live bool `cbor:"6,keyasint"`
	// Requesting leaves out all but the open channels that have a PeerSplice.
	Requesting bool `cbor:"7,keyasint,omitzero"`
	// Online leaves out all but those that are, so that nothing is read from disk.
	Online bool `cbor:"20,keyasint,omitzero"`
	// IdleSince leaves out all but the open channels that have not been used after that time.
	IdleSince UnixTime `cbor:"25,keyasint,omitzero"`
	// MinLocal leaves out all but the open channels in which we have that much.
	MinLocal ln.Msat `cbor:"26,keyasint,omitzero"`
	// Alarmed leaves out all but the live channels that have an alarm.
	Alarmed bool `cbor:"27,keyasint,omitzero"`
	// Current has a phone that has just started wait until its channels show what has become of their money meanwhile.
	Current bool `cbor:"45,keyasint,omitzero"`
}

// ErrUnlocked refuses to size a request for everything, which would leave a splice's money behind.
var ErrUnlocked = Errorf(Unavailable, "a splice has confirmed, and its money can be spent once the peer has locked it too; try again then")

// OnlyOpen reports whether IdleSince or MinLocal is set.
func (r *ListChannels) OnlyOpen() bool { return r.IdleSince != 0 || r.MinLocal != 0 }

// Admits applies those two to an open channel.
func (r *ListChannels) Admits(lastUsed UnixTime, local ln.Msat) bool {
	return local >= r.MinLocal && (r.IdleSince == 0 || lastUsed != 0 && lastUsed <= r.IdleSince)
}

// Wants applies them and Alarmed.
func (r *ListChannels) Wants(c *Channel) bool {
	return (!r.Alarmed || c.Alarm != "") && (!r.OnlyOpen() || c.Status == ChannelOpen && r.Admits(c.Activity.LastUsed, c.Local))
}

// Channels answers ListChannels.
type Channels struct {
	Channels []Channel `cbor:"1,keyasint"`
}

// ChannelStatus is where a channel is in its life.
type ChannelStatus string

// The statuses, in order.
const (
	ChannelOpening      ChannelStatus = "opening"
	ChannelOpen         ChannelStatus = "open"
	ChannelClosing      ChannelStatus = "closing"
	ChannelForceClosing ChannelStatus = "force_closing"
	ChannelClosed       ChannelStatus = "closed"
)

// Channel is one channel as its local end sees it.
type Channel struct {
	// Alias is our handle for the channel. It never changes.
	Alias  ln.ShortID    `cbor:"1,keyasint"`
	ID     ln.ChannelID  `cbor:"2,keyasint"`
	Peer   ln.NodeID     `cbor:"3,keyasint"`
	Status ChannelStatus `cbor:"4,keyasint"`
	Opener bool          `cbor:"5,keyasint"`
	// Online means connected and reestablished. Synced means that, in addition, every commitment
	// signed before this connection has been acknowledged.
	Online bool `cbor:"6,keyasint"`
	Synced bool `cbor:"7,keyasint"`
	Paused bool `cbor:"8,keyasint"`
	// Unconfirmed says that it may be used before its funding is 3 blocks deep, and that is not so yet.
	Unconfirmed bool `cbor:"9,keyasint,omitzero"`
	// Owed is the opening fee that the peer has yet to pay.
	Owed ln.Msat `cbor:"10,keyasint,omitzero"`

	Funding  wire.OutPoint `cbor:"11,keyasint"`
	Capacity ln.Sat        `cbor:"12,keyasint"`
	// Local, Remote and InFlight add up to Capacity, until a close is mined. The opener's share includes the commitment fee.
	Local    ln.Msat `cbor:"13,keyasint"`
	Remote   ln.Msat `cbor:"14,keyasint"`
	InFlight ln.Msat `cbor:"15,keyasint"`
	// Spendable and Receivable allow for reserves, fees and every candidate.
	Spendable  ln.Msat `cbor:"16,keyasint"`
	Receivable ln.Msat `cbor:"17,keyasint"`
	// Pending is what the newest candidate will add to Local when it locks; negative for a splice-out.
	Pending ln.Sat `cbor:"18,keyasint"`
	// Unshown is set while the wallet does not count its side of Pending.
	Unshown *Unshown `cbor:"85,keyasint,omitzero"`
	// PendingPush is the part of that which the hub pushes to us.
	PendingPush ln.Sat `cbor:"84,keyasint,omitzero"`
	// Queued is the same for our requests that have no candidate, and QueuedIn for a splice-in among them.
	Queued   ln.Sat `cbor:"19,keyasint,omitzero"`
	QueuedIn ln.Sat `cbor:"58,keyasint,omitzero"`
	HTLCs    int    `cbor:"20,keyasint"`
	// Settled means that both commitments hold every update and no revocation is awaited.
	Settled       bool        `cbor:"21,keyasint"`
	LocalNumber   uint64      `cbor:"22,keyasint"`
	RemoteNumber  uint64      `cbor:"23,keyasint"`
	CommitFeeRate ln.FeeRate  `cbor:"24,keyasint"`
	Candidates    []Candidate `cbor:"25,keyasint"`
	// Hint is how a payer reaches us over this channel. Its Channel is zero until the peer has told us.
	Hint ln.Hop `cbor:"26,keyasint"`

	// NextSettlement is when the hub's timer next fires, if it has one.
	NextSettlement time.Time `cbor:"27,keyasint,omitzero"`
	// Needed says that a splice would have to wait for this node if it stopped now, or that a settled payment may have to be claimed on chain. A hub never sets it.
	Needed bool `cbor:"28,keyasint,omitzero"`
	// PeerSplice is the member's request, on a hub.
	PeerSplice *PeerSplice `cbor:"29,keyasint,omitzero"`

	ClosingTx   chainhash.Hash `cbor:"30,keyasint"`
	CloseReason string         `cbor:"31,keyasint"`
	// Recovering is what a closing channel has yet to bring to the wallet, before fees.
	Recovering ln.Sat `cbor:"32,keyasint"`
	// Alarm, if not empty, says what needs the operator's attention.
	Alarm string `cbor:"33,keyasint"`
	// Arriving is what Spendable will gain once the payments that we have settled are signed for.
	Arriving ln.Msat `cbor:"34,keyasint,omitzero"`
	// Unproven says that the peer opened it and its funding is not mined, so that its amounts are only the peer's word.
	Unproven bool `cbor:"35,keyasint,omitzero"`
	// Trampoline is the peer's price for paying any invoice. It is zero if the peer does not, or is offline.
	Trampoline ln.Policy `cbor:"50,keyasint,omitzero"`
	// BlindedRelays says that the price holds for blinded paths too.
	BlindedRelays bool `cbor:"150,keyasint,omitzero"`
	// HintDue says that a first payment has just paid for it, and the peer has yet to send what its Hint needs.
	HintDue bool `cbor:"36,keyasint,omitzero"`
	// ReceivableOnTrust is what an unconfirmed channel can receive for an invoice that trusts its peer. Receivable is then zero.
	ReceivableOnTrust ln.Msat `cbor:"120,keyasint,omitzero"`
	// FeeUpdateDue says that the commitment's feerate is too far from the estimate, and this end will soon see to that.
	FeeUpdateDue bool `cbor:"37,keyasint,omitzero"`
	// Routing is nil for a private channel that has always had the node's policy.
	Routing  *Routing `cbor:"45,keyasint,omitzero"`
	Activity Activity `cbor:"56,keyasint,omitzero"`
	// Guard is set only on a node that has a watchtower, and so never in a cluster.
	Guard GuardStatus `cbor:"205,keyasint,omitzero"`
	// Reserve is our channel reserve. A hub does not set it.
	Reserve ln.Sat `cbor:"230,keyasint,omitzero"`
}

// Candidate is a funding output that may replace the current one.
type Candidate struct {
	Funding     wire.OutPoint `cbor:"1,keyasint"`
	Capacity    ln.Sat        `cbor:"2,keyasint"`
	LocalDelta  ln.Sat        `cbor:"3,keyasint"`
	RemoteDelta ln.Sat        `cbor:"4,keyasint"`
	// Settlement is zero for a standard splice.
	Settlement uint64 `cbor:"5,keyasint"`
	// Signed means that input signatures are recorded, so that only a lock or death removes it.
	Signed        bool `cbor:"6,keyasint"`
	Confirmations int  `cbor:"7,keyasint"`
	LockSent      bool `cbor:"8,keyasint"`
	LockReceived  bool `cbor:"9,keyasint"`
	Dead          bool `cbor:"10,keyasint"`
	// Abandoned says that we will never sign it, or are spending its coins elsewhere.
	Abandoned bool `cbor:"11,keyasint,omitzero"`
}

// ReadCommitments rebuilds a channel from its stored records and answers with Commitments. It is for
// audits in the same process. The API never offers it, because publishing one later forfeits the channel.
type ReadCommitments struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
}

// Commitments holds our commitment on the current funding, then on each candidate.
type Commitments struct {
	Channel     Channel      `cbor:"1,keyasint"`
	Commitments []Commitment `cbor:"2,keyasint"`
}

// Commitment is fully signed.
type Commitment struct {
	Funding       wire.OutPoint `cbor:"1,keyasint"`
	FundingOutput wire.TxOut    `cbor:"2,keyasint"`
	Tx            *wire.MsgTx   `cbor:"3,keyasint"`
	// ToLocal is the value of our own output.
	ToLocal ln.Sat `cbor:"4,keyasint"`
}

// SetForeground says whether the node is sure to be told before it stops. While it is, settled payments
// may stay in its channels until the next one. It goes to every shard, and is answered with Done.
type SetForeground struct {
	Foreground bool `cbor:"1,keyasint"`
}

// EndHolds is for a node of one machine that is about to stop. It refuses the payments that wait for their payees, which
// the next start could not do before each payee was back. It goes to every shard, and is answered with Done.
type EndHolds struct{}

func init() {
	codec.Register(codec.Messages{
		110: &Connect{},
		111: &Disconnect{},
		112: &ListPeers{},
		113: &Peers{},
		114: &Open{},
		115: &Opened{},
		116: &Close{},
		117: &ListChannels{},
		118: &Channels{},
		119: &Channel{},
		120: &ReadCommitments{},
		121: &Commitments{},
		122: &SetForeground{},
		123: &EndHolds{},
	})
}
