package sim

import (
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
)

// channel is what an onlooker knows of one channel.
type channel struct {
	*world
	id   ln.ChannelID
	ends [2]*end // the opener's first
	// proposal gives the terms, which both ends share since they run the same code.
	proposal *lnwire.OpenChannel
	// reserves has what each side must keep.
	reserves [2]ln.Sat
	first    *funding
	// since is the height that the side which did not open knew of, when the first funding was named.
	since    int32
	fundings map[chainhash.Hash]*funding
	// added has the coins that the latest standard negotiation has named.
	added []wire.OutPoint
	// unclosed says that a restored hub has logged that it never closed.
	unclosed bool
	// funded says that its first funding has been broadcast.
	funded bool
	// closing and forcing say that an operator has asked for that kind of close.
	closing, forcing bool
	// flooded says that it has had as many payments at once as its opener could pay the fee for.
	flooded bool
	// wanted has the inbound capacities that its phone has offered the right price for.
	wanted []ln.Sat
	// called has the push of the hub's last roll call, pushes the one in each settlement's transaction, and pushedParts its payments.
	called      *lnwire.RollCall
	pushedParts map[chainhash.Hash][]lnwire.Push
	pushes      map[chainhash.Hash]lnwire.Push
	// censored has the blocks that its fundings' spends were kept out of, and censoredUntil is the last that will be.
	censored      map[int32]bool
	censoredUntil int32
}

// funding is an output that a channel's commitments spend.
type funding struct {
	// mostBonded is the largest sum of bonded HTLCs that each side has offered in one commitment.
	mostBonded [2]ln.Msat
	at         wire.OutPoint
	parent     *funding
	// balances are what the sides would own if no payment had ever been made.
	balances [2]ln.Msat
	dead     bool
	// coins are those that a standard splice spends. A node does not broadcast one that it knows to be beaten.
	coins []wire.OutPoint
}

// end is one side of a channel.
type end struct {
	*channel
	node  *node
	side  int
	alias ln.ShortID
	// stored is what a restart would find, or nil.
	stored   *op.Commitments
	contents map[uint64]content
	// offered has the last HTLC that it has sent with each hash.
	offered map[ln.Hash]update
	// expensiveFor counts the last blocks at which its close was too expensive.
	expensiveFor int
	// unclaimedFor counts those at which it should have closed early for plain HTLCs.
	unclaimedFor int
	// fulfilled has the hashes whose preimages it has sent.
	fulfilled map[ln.Hash]bool
	// secrets is the most revocations that can have reached it.
	secrets uint64
	// remoteInBackup is the number of its peer's commitment in the hub's full backup.
	remoteInBackup uint64
	// revoked counts the revocations that it has sent, and numbers gives each commitment that it has held.
	revoked uint64
	numbers map[chainhash.Hash]uint64
	// latest is the number of the last commitment that it has stored.
	latest uint64
	// revealed has each secret that it has sent, by the number of the commitment that took the revoked one's place.
	revealed map[uint64]curve.Scalar
	points   announcements
	// stale says that the node has been on a disk that it knows to be stale since the channel began, and frozenBefore
	// that it had force-closed the channel by then.
	stale, frozenBefore bool
	// forgotten says that the node has been restored from its seed, or from a backup that lacks the channel.
	forgotten bool
	// loot is set if it is a thief's end of a channel that is being robbed.
	loot *loot
	// old holds those commitments to cheat with, and revokedTx is the one that it has used.
	old       []*wire.MsgTx
	revokedTx *wire.MsgTx
	// forgotClose says that it lost its disk after its own commitment was mined.
	forgotClose bool
	// ordered says that its own operator has told it to force-close.
	ordered bool
	// held has the fundings on which it has ever stored a commitment, and owed those on which it must.
	held map[*funding]bool
	owed []*funding
	// signedFor has those for which a signature has left it.
	signedFor []*funding
	// safeFrom is the first commitment that no device can have revoked, after a restore from an open head.
	safeFrom uint64
	// letOut is the number of the commitment that a device with a vault has handed to its chain client, if any.
	letOut *uint64
	// paidOffers has the ids of its offers for which it has received an update_fulfill_htlc, signed or not.
	paidOffers []uint64
	// splicedOut has the amounts that it has asked to splice out to its own wallet.
	splicedOut []ln.Sat
	// heard has the locks that the peer has announced to it.
	heard  map[chainhash.Hash]bool
	onions sentOnions
	// blindedAdds has its offers of blinded payments, by id.
	blindedAdds map[uint64]blindedAdd
}

func (c *channel) String() string { return "channel " + short(c.id) }

func (e *end) String() string { return fmt.Sprintf("%v on %v", e.node, e.channel) }

func (e *end) other() *end { return e.ends[1-e.side] }

// sound reports whether both ends are honest and remember all that they have stored.
func (c *channel) sound() bool { return c.ends[0].node.sound() && c.ends[1].node.sound() }

// windowed goes by what the ends have agreed, and not by the flags of their HTLCs, which a thief could leave out.
func (c *channel) windowed() bool { return c.ends[0].node.hasWindow() && c.ends[1].node.hasWindow() }

func (c *channel) kind() string {
	if c.windowed() {
		return "windowed"
	}
	return "plain"
}

func (c *channel) endOf(n *node) *end {
	for _, e := range c.ends {
		if e.node == n {
			return e
		}
	}
	return nil
}

func (e *end) status() op.ChannelStatus {
	if e.stored == nil {
		return ""
	}
	return e.stored.Channel.Status
}

func (e *end) shard() group.Index { return e.node.shardOfPeer(e.other().node) }

// view asks the running node, and returns nil if it does not have the channel.
func (e *end) view() *op.Channel {
	list := ask[op.Channels](e.node, e.shard(), &op.ListChannels{ID: e.id})
	if own := where(list.Channels, func(c op.Channel) bool { return !e.isImpostor(c.Peer) }); len(own) > 0 {
		return &own[0]
	}
	return nil
}

// openEnds lists the ends that take payments and requests.
func (w *world) openEnds() (ends []*end) {
	for _, c := range w.channels {
		ends = append(ends, where(c.ends[:], func(e *end) bool { return e.status() == op.ChannelOpen && !e.node.gone })...)
	}
	return ends
}

func (w *world) endsOf(n *node) []*end {
	return where(w.openEnds(), func(e *end) bool { return e.node == n })
}

func (k *link) addChannel(proposal *lnwire.OpenChannel, at wire.OutPoint) *channel {
	first := &funding{at: at, balances: [2]ln.Msat{proposal.Funding.Msat() - proposal.Push, proposal.Push}}
	c := &channel{world: k.world, id: ln.NewChannelID(at), proposal: proposal, first: first, fundings: map[chainhash.Hash]*funding{at.Hash: first}}
	c.reserves = [2]ln.Sat{k.conn.reserves[proposal.ID], proposal.Reserve}
	c.since, c.censored, c.pushes = k.other.knownTip(), map[int32]bool{}, map[chainhash.Hash]lnwire.Push{}
	c.pushedParts = map[chainhash.Hash][]lnwire.Push{}
	for side, n := range []*node{k.node, k.other.node} {
		c.ends[side] = &end{
			channel: c, node: n, side: side, contents: map[uint64]content{0: {}}, numbers: map[chainhash.Hash]uint64{},
			revealed: map[uint64]curve.Scalar{}, offered: map[ln.Hash]update{}, held: map[*funding]bool{}, heard: map[chainhash.Hash]bool{},
		}
	}
	k.channels, k.byID[c.id], k.byFunding[at] = append(k.channels, c), c, c
	return c
}

// depth is that of a transaction in the best chain, or 0.
func (w *world) depth(id chainhash.Hash) int {
	r, _ := w.chain.Lookup(id)
	return chain.Depth(r.Height, w.chain.Tip().Height)
}

// beaten reports whether a rival of the funding's transaction is past any reorg.
func (w *world) beaten(f *funding) bool {
	var inputs []wire.OutPoint
	if f.parent != nil {
		inputs = append(inputs, f.parent.at)
	}
	if tx := w.txs[f.at.Hash]; tx != nil {
		for _, in := range tx.TxIn {
			inputs = append(inputs, in.PreviousOutPoint)
		}
	}
	return w.spentElsewhere(f, inputs)
}

func (w *world) spentElsewhere(f *funding, inputs []wire.OutPoint) bool {
	for _, o := range inputs {
		if tx, depth := w.spender(o); depth >= chain.FinalDepth && tx.TxHash() != f.at.Hash {
			return true
		}
	}
	return false
}

// over reports whether no commitment on the funding can ever be needed again.
func (w *world) over(f *funding) bool {
	_, depth := w.spender(f.at)
	return depth >= chain.FinalDepth || w.beaten(f)
}

// current returns the newest funding that is in the chain, and the transaction that closed it, if any.
func (c *channel) current() (f *funding, closedBy *wire.MsgTx) {
	for f = c.first; ; {
		tx, _ := c.spender(f.at)
		if tx == nil || c.fundings[tx.TxHash()] == nil {
			return f, tx
		}
		f = c.fundings[tx.TxHash()]
	}
}
