package rig

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/control"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/groups/shard/admission"
	"harborlane.example/spliced/internal/lab/owngossip"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel"
)

// Policy is what every node charges to forward.
var Policy = ln.Policy{BaseFee: 1000, FeePPM: 100, ExpiryDelta: 80}

// Node is a control group and its shards.
type Node struct {
	Options
	Name string
	ID   ln.NodeID
	Ring *keys.Ring
	// Groups is indexed by group.Index. Mail is where a test drops the messages between them.
	Groups []*grouptest.Group
	Mail   *grouptest.Node
	// Gossip holds what its shards have given its graph.
	Gossip owngossip.Log
	// Events holds what its Observer has heard.
	Events []any
	Log    bytes.Buffer
	// ShownUnmined is added to all that its server finds in the mempool.
	ShownUnmined []*wire.MsgTx
	// Broadcast lists what it has published. While Mute is set, that does not reach the chain.
	Broadcast []*wire.MsgTx
	Mute      bool
	// NoMempool leaves its looks into the mempool unanswered.
	NoMempool bool
	// EmptyMempool has those looks find nothing.
	EmptyMempool bool
	// Stranger gives it a server that never saw a losing branch, so that it guesses the fork as a chain.Client does.
	Stranger bool
	// Hidden, if set, picks the transactions that a Light node's servers hide. Replays counts the blocks that it had to read again, and
	// Hints holds the scripts that its hub has given it.
	Hidden  func(*chain.Tx) bool
	Replays int
	Hints   [][]byte
	// Flooded has the outputs whose scripts have histories too long for those servers.
	Flooded map[wire.OutPoint]bool
	// Unlisted, if set, picks the transactions that those servers give only when they are asked for by txid.
	Unlisted func(*chain.Tx) bool
	// Skipped counts the times that an idle channel has not been given a block.
	Skipped int
	// Preferred holds the peers that its shards say are mid-splice.
	Preferred map[ln.NodeID]bool
	// Learned holds where its shards last said that each hub is.
	Learned map[ln.NodeID][]string
	// Recalled is the machine that they last said had served it.
	Recalled string
	// OnSave, if set, is shown each live channel that has been saved.
	OnSave func(*channel.Channel)
	// Lookups, if set, is given the chain's answer to each look-up, to pass on late or changed.
	Lookups func(outputs []chain.Output, done func([]chain.Output))

	world    *World
	estimate ln.FeeRate
	view     *view
	shard    shard.Config
	wires    map[ln.NodeID]*Wire
	routing  routing

	walletView, shardView *groupView
}

// Node starts a node whose seed follows from its name.
func (w *World) Node(name string, o Options) *Node {
	o.Shards, o.Light = cmp.Or(o.Shards, 1), o.Light || allLight && !o.Hub
	if o.Features == nil {
		o.Features = lnwire.Offered()
	}
	ring := keys.NewRing(sha256.Sum256([]byte(name)))
	n := &Node{Options: o, Name: name, ID: ring.NodeID(), Ring: ring, Mail: w.Sim.NewNode(), world: w, wires: map[ln.NodeID]*Wire{}}
	n.Preferred, n.Learned = map[ln.NodeID]bool{}, map[ln.NodeID][]string{}
	n.view = &view{Source: w.Chain.Source(), node: n}
	n.walletView, n.shardView = &groupView{view: n.view}, &groupView{view: n.view}
	if o.Watchful {
		n.view.lookout = &chain.Lookout{Quorum: map[bool]int{true: 2}[o.Hub], Floating: true}
	}
	log := slog.New(slog.NewTextHandler(&n.Log, nil))
	n.shard = shard.Config{
		Ring: ring, Params: &chaincfg.RegressionNetParams, Shards: o.Shards, Chain: n.shardView.source(), Dialer: noDialer{}, Prefer: n.prefer,
		Coordinator: o.Hub, Policy: Policy, HoldFor: o.HoldFor, Accept: o.Accept, Disk: recovery.Disk{Alone: o.Alone, InApp: o.InApp}, Observer: n.observe, Log: log,
		SettleEvery: o.SettleEvery, Sell: o.Sell, Strangers: o.Strangers, Named: o.Named, Announce: n.announce, PhoneClaim: o.PhoneClaim, AlwaysOn: o.AlwaysOn, NoForwards: o.NoForwards,
		Recall: func(_ ln.NodeID, _ []string, served string) { n.Recalled = served },
		Learn:  func(id ln.NodeID, addrs []string) { n.Learned[id] = addrs }, Saved: n.checkSaved, Skipped: n.checkSkipped, KeepsReserve: o.AnchorReserve > 0,
		AskHeights: o.Watchful, KeysByPeer: o.KeysByPeer, OldIDs: o.OldIDs, Crowded: o.Crowded, RenewAfter: o.RenewAfter, CloseAfter: o.CloseAfter, Treasury: o.Treasury, RecordsForwards: o.Hub, EvictAfter: o.evictAfter(), Deadlines: o.Deadlines, Trampoline: o.Trampoline,
	}
	n.shard.Moves = n.followMoves()
	n.shard.NewPrices = new(atomic.Pointer[op.Prices])
	n.SetTower(o.Tower)
	n.shard.Admission = o.Admission
	if o.InFlight > 0 {
		n.shard.Admission = admission.Fixed(o.InFlight)
	}
	n.Groups = append(n.Groups, n.Mail.Add(group.Control, func(env group.Env) group.App {
		return control.Start(control.Config{
			Ring: ring, Shards: o.Shards, Moves: n.shard.Moves, Chain: n.walletView.source(), Coordinator: o.Hub, SettleEvery: o.SettleEvery, SettleWait: o.SettleWait,
			Strangers: o.Strangers, NamedPeers: len(o.Named), MaxMembers: o.MaxMembers, Fees: o.Fees, Birth: cmp.Or(n.shard.Birth, n.shard.FirstHeight), FromSeed: n.shard.Birth != 0, Disk: n.shard.Disk, Allowed: n.shard.Allowed, AnchorReserve: o.AnchorReserve, Pool: o.Pool, Describe: n.describe, Observer: n.observe, Log: log,
		})(env)
	}))
	for range o.Shards {
		n.addShard()
	}
	for _, g := range n.Groups {
		g.Commit()
	}
	w.nodes = append(w.nodes, n)
	return n
}

type noDialer struct{}

func (noDialer) Keep(ln.NodeID, []string) {}
func (noDialer) Forget(ln.NodeID)         {}

func (n *Node) prefer(id ln.NodeID, preferred bool) {
	n.Preferred[id] = preferred
	if !preferred {
		delete(n.Preferred, id)
	}
}

func (n *Node) init() *lnwire.Init {
	return &lnwire.Init{Features: n.Features, Coordinator: n.Hub, Trampoline: n.Trampoline, Version: lnwire.OurVersion}
}

func (n *Node) observe(event any) {
	n.Events = append(n.Events, event)
	if p, ok := event.(*op.Pause); ok && p.End.Sub(p.Start) > 2*time.Second+n.world.starved {
		n.world.T.Errorf("%s paused a channel for %v", n.Name, p.End.Sub(p.Start))
	}
}

// Events lists the events of one type that a node has raised.
func Events[E any](n *Node) (events []*E) {
	for _, event := range n.Events {
		if e, ok := event.(*E); ok {
			events = append(events, e)
		}
	}
	return events
}

// Allow sets wallet.allowed_addresses, from the next start on.
func (n *Node) Allow(scripts ...[]byte) { n.shard.Allowed = scripts }

// Control returns the control group.
func (n *Node) Control() *grouptest.Group { return n.Groups[group.Control] }

// ShardOf returns the shard of a peer's id, a payment hash or a key.
func (n *Node) ShardOf(key []byte) *grouptest.Group {
	return n.Groups[n.Slots().OwnerOfKey(key)]
}

// Stop stops all the node's groups. What they had not committed is lost.
func (n *Node) Stop() {
	for _, g := range n.Groups {
		g.Stop()
	}
}

// Restart starts the groups that are stopped.
func (n *Node) Restart() {
	for _, g := range n.Groups {
		if g.App() == nil {
			g.Restart()
		}
	}
}

// Crash restarts all the node's groups, and cuts its connections.
func (n *Node) Crash() {
	for _, g := range n.Groups {
		n.Failover(g)
	}
}

// Failover restarts one group in the middle of a flush, and cuts the connections that it held.
func (n *Node) Failover(g *grouptest.Group) {
	g.CrashMidFlush()
	for _, x := range n.world.wires {
		if lane := x.From(n); lane.from == n && n.ShardOf(lane.to.ID[:]) == g {
			x.Cut()
		}
	}
}

// Call sends a request to the group that owns it, or to the first shard if they all do. It runs nothing.
func (n *Node) Call(request any) *grouptest.Call { return n.follow(n.call(request)) }

func (n *Node) call(request any) *grouptest.Call {
	var alias ln.ShortID
	switch r := request.(type) {
	case *op.Connect:
		return n.ShardOf(r.Peer[:]).Call(r)
	case *op.Disconnect:
		return n.ShardOf(r.Peer[:]).Call(r)
	case *op.Pay:
		return n.ShardOf(r.Hash[:]).Call(r)
	case *op.AddInvoice:
		return n.ShardOf(r.Hash[:]).Call(r)
	case *op.GetInvoice:
		return n.ShardOf(r.Hash[:]).Call(r)
	case *op.CancelInvoice:
		return n.ShardOf(r.Hash[:]).Call(r)
	case *op.SettleInvoice:
		hash := r.Preimage.Hash()
		return n.ShardOf(hash[:]).Call(r)
	case *op.SetPolicy:
		alias = r.Channel
	case *op.Close:
		alias = r.Channel
	case *op.RequestSplice:
		alias = r.Channel
	case *op.QuoteSplice:
		alias = r.Request.Channel
	case *op.CancelSplice:
		alias = r.Channel
	case *op.BumpSplice:
		alias = r.Channel
	case *op.ListSplices:
		alias = r.Channel
	case *op.ReadCommitments:
		alias = r.Channel
	case *op.ListChannels:
		alias = r.Alias
	case *op.ListPeers, *op.SetForeground:
	default:
		return n.Control().Call(r)
	}
	index, _ := n.Slots().OwnerOfID(alias)
	return n.Groups[index].Call(request)
}

// Ask makes a request that needs no peer and no time, and fails the test unless the answer is an A.
// A may be op.Error.
func Ask[A any](n *Node, request any) *A {
	n.world.T.Helper()
	call := n.Call(request)
	n.world.Sim.Run()
	return Answer[A](n.world, call)
}

// Answer fails the test unless the call has been answered with an A.
func Answer[A any](w *World, call *grouptest.Call) *A {
	w.T.Helper()
	answer, ok := call.Answer.(*A)
	if !ok {
		w.T.Fatalf("%T was answered with %T: %+v", call.Request, call.Answer, call.Answer)
	}
	return answer
}

// Wallet returns the node's coins.
func (n *Node) Wallet() *op.Wallet { return Ask[op.Wallet](n, &op.GetWallet{}) }

// Channels lists the channels of every shard.
func (n *Node) Channels() (channels []op.Channel) {
	for _, owner := range n.Slots().Owners() {
		channels = append(channels, n.Groups[owner].Ask(&op.ListChannels{}).(*op.Channels).Channels...)
	}
	return channels
}

// Duty is why the node's first shard should not stop now, or "".
func (n *Node) Duty() string { return n.Groups[group.Shard(0)].Ask(&op.GetDuty{}).(*op.Duty).Open }
