package op

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
)

// Connect makes the peer's shard keep a connection to it, across restarts too. It answers Done at
// once; Wait makes it answer only when the connection is up.
type Connect struct {
	Peer  ln.NodeID
	Addrs []string
	Wait  bool
	// Scoped says that the caller may not have the node dial any number of peers.
	Scoped bool `cbor:",omitzero"`
}

// Disconnect closes the connection and stops dialling. It answers Done.
type Disconnect struct{ Peer ln.NodeID }

// ListPeers asks one shard for its Peers.
type ListPeers struct{}

// Peers answers ListPeers.
type Peers struct{ Peers []Peer }

// Peer is a node that we are connected to, dial, or share a channel with.
type Peer struct {
	ID        ln.NodeID
	Addrs     []string
	Connected bool
	Channels  int
}

// Open asks the control group to open channels to connected peers with one transaction. It answers
// Opened once that is signed and stored. Either all the channels open or none does.
type Open struct {
	Key      string
	Channels []NewChannel
	// FeeRate is the market's if zero.
	FeeRate ln.FeeRate
}

// NewChannel is one channel of an Open.
type NewChannel struct {
	Peer     ln.NodeID
	Capacity ln.Sat
	Push     ln.Msat
	// ZeroConf proposes a channel for an order, which is used before it confirms.
	ZeroConf bool `cbor:",omitzero"`
	// Repays names the lost channel whose debt the push is.
	Repays ln.ShortID `cbor:",omitzero"`
}

// Opened lists the channels in the order of the request.
type Opened struct {
	TxID     chainhash.Hash
	Fee      ln.Sat
	Channels []ln.ShortID
}

// Close starts to close a channel and answers with the Channel.
type Close struct {
	Channel ln.ShortID
	// Force publishes our commitment instead of negotiating.
	Force bool
}

// ListChannels asks one shard for its Channels, in order of alias. Zero fields match all.
type ListChannels struct {
	Alias ln.ShortID
	ID    ln.ChannelID
	Peer  ln.NodeID
	After ln.ShortID
	Limit int
	// Live leaves out the archive of closed channels, whose scan walks every recent write of the shard.
	Live bool
	// Requesting leaves out all but the open channels that have a PeerSplice.
	Requesting bool `cbor:",omitzero"`
}

// Channels answers ListChannels.
type Channels struct{ Channels []Channel }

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
	Alias  ln.ShortID
	ID     ln.ChannelID
	Peer   ln.NodeID
	Status ChannelStatus
	Opener bool
	// Online means connected and reestablished. Synced means that, in addition, every commitment
	// signed before this connection has been acknowledged.
	Online, Synced, Paused bool
	// Unconfirmed says that it may be used before its funding is 3 blocks deep, and that is not so yet.
	Unconfirmed bool `cbor:",omitzero"`
	// Owed is the opening fee that the peer has yet to pay.
	Owed ln.Msat `cbor:",omitzero"`

	Funding  wire.OutPoint
	Capacity ln.Sat
	// Local, Remote and InFlight add up to Capacity. The opener's share includes the commitment fee.
	Local, Remote, InFlight ln.Msat
	// Spendable and Receivable allow for reserves, fees and every candidate.
	Spendable, Receivable ln.Msat
	// Pending is what the newest candidate will add to Local when it locks; negative for a splice-out.
	Pending ln.Sat
	// Queued is the same for our request while it has no candidate.
	Queued ln.Sat `cbor:",omitzero"`
	HTLCs  int
	// Settled means that both commitments hold every update and no revocation is awaited.
	Settled                   bool
	LocalNumber, RemoteNumber uint64
	CommitFeeRate             ln.FeeRate
	Candidates                []Candidate
	// Hint is how a payer reaches us over this channel. Its Channel is zero until the peer has told us.
	Hint ln.Hop

	// NextSettlement is when the hub's timer next fires, if it has one.
	NextSettlement time.Time `cbor:",omitzero"`
	// Needed says that a splice would have to wait for this node if it stopped now. A hub never sets it.
	Needed bool `cbor:",omitzero"`
	// PeerSplice is the member's request, on a hub.
	PeerSplice *PeerSplice `cbor:",omitzero"`

	ClosingTx   chainhash.Hash
	CloseReason string
	// Recovering is what a closing channel has yet to bring to the wallet, before fees.
	Recovering ln.Sat
	// Alarm, if not empty, says what needs the operator's attention.
	Alarm string
	// Arriving is what Spendable will gain once the payments that we have settled are signed for.
	Arriving ln.Msat `cbor:",omitzero"`
	// Unproven says that the peer opened it and its funding is not mined, so that its amounts are only the peer's word.
	Unproven bool `cbor:",omitzero"`
	// HintDue says that a first payment has just paid for it, and the peer has yet to send what its Hint needs.
	HintDue bool `cbor:",omitzero"`
}

// Candidate is a funding output that may replace the current one.
type Candidate struct {
	Funding                 wire.OutPoint
	Capacity                ln.Sat
	LocalDelta, RemoteDelta ln.Sat
	// Settlement is zero for a standard splice.
	Settlement uint64
	// Signed means that input signatures are recorded, so that only a lock or death removes it.
	Signed                 bool
	Confirmations          int
	LockSent, LockReceived bool
	Dead                   bool
}

// ReadCommitments rebuilds a channel from its stored records and answers with Commitments. It is for
// audits in the same process. The API never offers it, because publishing one later forfeits the channel.
type ReadCommitments struct{ Channel ln.ShortID }

// Commitments holds our commitment on the current funding, then on each candidate.
type Commitments struct {
	Channel     Channel
	Commitments []Commitment
}

// Commitment is fully signed.
type Commitment struct {
	Funding       wire.OutPoint
	FundingOutput wire.TxOut
	Tx            *wire.MsgTx
	// ToLocal is the value of our own output.
	ToLocal ln.Sat
}

// SetForeground says whether the node is sure to be told before it stops. While it is, settled payments
// may stay in its channels until the next one. It goes to every shard, and is answered with Done.
type SetForeground struct{ Foreground bool }

// EndHolds is for a node of one machine that is about to stop. It refuses the payments that wait for their payees, which
// the next start could not do before each payee was back. It goes to every shard, and is answered with Done.
type EndHolds struct{}

func init() {
	codec.Register(110, &Connect{}, &Disconnect{}, &ListPeers{}, &Peers{}, &Open{}, &Opened{}, &Close{},
		&ListChannels{}, &Channels{}, &Channel{}, &ReadCommitments{}, &Commitments{}, &SetForeground{}, &EndHolds{})
}
