// Package node assembles a Lightning node from its groups and connections, and is its typed front.
//
// Any machine of a node can answer any request: a method checks it, sends it to the group that owns
// it, and merges the answers if that is every shard. Methods are safe for concurrent use and leave
// their arguments unchanged. An error is an *op.Error or the context's. After the context's, the
// request may still take effect; repeating it under the same idempotency key finds out.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"

	"harborlane.example/spliced/internal/app/auditlog"
	"harborlane.example/spliced/internal/app/webhook"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards/archive"
	"harborlane.example/spliced/internal/groupkit/quarantine"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/groups/control"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/groups/shard/admission"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/money/treasury"
	"harborlane.example/spliced/internal/network/graph"
	"harborlane.example/spliced/internal/network/lnurl"
	"harborlane.example/spliced/internal/network/messenger"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/settlement"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Config describes one node on one machine. Every machine of a node must agree on all but Host,
// Listener and the functions.
type Config struct {
	Ring   *keys.Ring
	Params *chaincfg.Params
	// Glances has balances and lists answered while the node is still reading the chain.
	Glances bool
	// Host and Chain stay the caller's to close, and may be shared by many nodes.
	Host  *replica.Host
	Chain chain.Source
	// ChainIndex looks up public channels. If it is nil, they are found by reading Chain's blocks.
	ChainIndex chain.Index
	// GossipFile, if set, keeps the public graph across restarts.
	GossipFile string
	// AuditFolder, if set, keeps the audit records that the control group does not have yet.
	AuditFolder string
	// Tenant tells apart the nodes that share a Host.
	Tenant uint32
	// Shards is how many the node was founded with, and 1 if zero. It can never change.
	Shards int
	// NoAutoSplit leaves it to the operator of a cluster to add more.
	NoAutoSplit bool

	// Coordinator makes the node a hub, which gathers its peers' splices into settlements.
	Coordinator bool
	// AlwaysOn says that the node is a server, and so starts as if in the foreground. A hub always does.
	AlwaysOn bool
	// NoForwards is as for a shard.
	NoForwards bool
	// SettleEvery is the period of the settlement timer. Zero means only on command.
	SettleEvery time.Duration
	// SettleWait is how long a settlement waits for a member that has to be woken. Zero means
	// DefaultHold, and a negative time that none is.
	SettleWait time.Duration
	// MaxMembers is the most channels in one settlement. Zero means the default.
	MaxMembers int
	// Fees is what a hub spends on settlements, and Accept which of its peers' requests the node takes.
	Fees   settlement.Fees
	Accept channel.Acceptance
	// Strangers bounds what peers with no claim window can cost a node that forwards.
	Strangers risk.Strangers
	// RenewAfter is as in shard.Config.
	RenewAfter uint64
	// Tower is nil unless the node is a phone that may have one.
	Tower *Tower
	// Named has the peers that the settings name.
	Named named.Peers
	// Announce goes to the network if some of them are routing peers. Its DNS names go to every phone.
	Announce Announce
	// StandardOnly has the node speak none of our extensions, as if it were another implementation.
	StandardOnly bool
	// Sell, if set, has a hub sell channels and inbound capacity.
	Sell *lsps.Terms
	// ReadPrices, if set, reads the fees from the settings again.
	ReadPrices func() (*op.Prices, error)
	// AllowedScripts, if there are any, are the only ones that a caller may have the node pay on chain.
	AllowedScripts op.AllowedScripts
	// Sweep is a hub's rule for a surplus in its wallet.
	Sweep treasury.Sweep
	// Treasury has a hub's rules for its own money.
	Treasury treasury.Rules
	// Forwards, if set, has the shards record their forwards. The Host's Tap must feed it, and it stays the caller's to close.
	Forwards *archive.Archive
	// Policy is what the node charges to forward. A zero ExpiryDelta means risk.DefaultExpiryDelta.
	Policy ln.Policy
	// FormerDelta and StrictDelta are as for the htlcswitch.
	FormerDelta uint16
	StrictDelta bool
	// Trampoline is a hub's price for paying any invoice for a peer, or zero if it does not.
	Trampoline ln.Policy
	// HoldFor is how long a payment waits for a peer that is offline. Zero means DefaultHold
	// on a hub, and a negative time that it is refused at once.
	HoldFor time.Duration
	// Onions is AutoOnions if empty.
	Onions Onions
	// Birth is for a node restored from its seed: a height from before its first coin or channel. It
	// finds its coins from there, and its money in the commitments of each peer that it connects to.
	Birth int32
	// UnreadBelow, if set, says that the seed may own money in the blocks before it.
	UnreadBelow int32
	// FirstHeight, if set, is where any other node's groups begin to read the chain. Otherwise they begin at its tip.
	FirstHeight int32
	// MayBeCopy is as in shard.Config.
	MayBeCopy bool
	// AnchorReserve is how much of the wallet only the fees of closes may use.
	AnchorReserve ln.Sat
	// WalletGap, if set, replaces the default for how many unused addresses the wallet hands out, and watches after a restart.
	WalletGap uint32
	// NoHistory saves the writes behind SubscribeEvents and the paged lists of payments, invoices and
	// splices, which then fail as unsupported.
	NoHistory bool

	// Vault, if set, has a phone of one machine and one shard keep its state there.
	Vault *Vault

	// Listener, if set, accepts peers. The node closes it.
	Listener net.Listener
	// PeerAddrs holds the address at which peers reach each machine. Those added later may be left out.
	PeerAddrs []string
	// Dial reaches a peer. It is plain TCP if nil.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// PrivateLNURLHosts is as in lnurl.NewClient.
	PrivateLNURLHosts []string
	// RequireHistory has the API refuse an idempotency key that comes with no history.
	RequireHistory bool
	// Tap, if set, wraps the decrypted messages of each connection.
	Tap func(ln.NodeID, peer.Stream) peer.Stream
	// TapGroup, if set, wraps each state machine, and TapTimer may hold up the timers of links. With
	// both, a test can suspend one node among the many of a process.
	TapGroup func(group.Start) group.Start
	TapTimer func()
	Observer op.Observer
	Log      *slog.Logger
}

// DefaultHold gives a phone time to be woken and to connect.
const DefaultHold = 20 * time.Second

// Node is a running node, as seen from one of its machines.
type Node struct {
	routes routes
	// prices is nil until they are reloaded.
	prices atomic.Pointer[op.Prices]
	// lastBackup is an op.UnixTime.
	lastBackup atomic.Uint32
	added      addedGroups

	cfg   Config
	ring  *keys.Ring
	host  caller
	peers *peer.Manager
	graph *graph.Graph // nil without routing peers
	audit *auditlog.Spool
	tower atomic.Pointer[tower.Client] // nil without a tower
	guard breachGuard
	stop  context.CancelFunc
	// meters has one for each shard of a hub.
	meters     *meter.Set
	admission  admission.Controller
	quarantine *quarantine.Registry
	heirs      heirs
	handOvers  handOvers
	refusals   refusal.Front
	arrivals   arrivals
	lnurl      lnurlClient
	issuers    requester
	messenger  *messenger.Messenger
	webhooks   *webhook.Dispatcher
	vault      *vaulted // nil without a vault
	// clustered says that the node has several machines, and groupsHeard when every group last answered a stream.
	clustered   bool
	groupsHeard atomic.Pointer[time.Time]
}

// Start adds the node's groups to the Host and begins to accept peers. It does not wait for the
// groups to have leaders; Ready does.
func Start(cfg Config) (*Node, error) {
	cfg.Shards = cmp.Or(cfg.Shards, 1)
	switch {
	case cfg.Ring == nil || cfg.Params == nil || cfg.Host == nil || cfg.Chain == nil:
		return nil, errors.New("a node needs Ring, Params, Host and Chain")
	case cfg.Shards < 1 || cfg.Shards > ln.MaxShards:
		return nil, fmt.Errorf("a node has 1 to %d shards, not %d", ln.MaxShards, cfg.Shards)
	}
	cfg.Policy.ExpiryDelta = cmp.Or(cfg.Policy.ExpiryDelta, risk.DefaultExpiryDelta)
	if cfg.Coordinator {
		cfg.HoldFor = cmp.Or(cfg.HoldFor, DefaultHold)
	}
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if cfg.Observer == nil {
		cfg.Observer = func(any) {}
	}

	splice.Prepare()
	n := &Node{cfg: cfg, ring: cfg.Ring, host: tabbed{cfg.Host}, clustered: cfg.Host.Machines() > 1}
	if cfg.Coordinator {
		n.meters = new(meter.Set)
	}
	n.lnurl, n.webhooks = lnurl.NewClient(cfg.PrivateLNURLHosts), webhook.NewDispatcher(cfg.Log)
	n.admission.NetworkWait = cfg.Host.NetworkWait
	n.quarantine = quarantine.NewRegistry(cfg.Log)
	n.startGraph()
	n.startMessenger()
	n.vault = newVaulted(&cfg)
	n.peers = peer.NewManager(peer.Config{
		Key: n.ring.NodeKey(), Chain: *cfg.Params.GenesisHash, Coordinator: cfg.Coordinator, StandardOnly: cfg.StandardOnly, Trampoline: cfg.Trampoline,
		Locate: n.locate, Moved: n.moved, Heirs: n.heirsOf, Siblings: n.siblings(), Congested: n.congested(), Gossiper: n.gossiper(), Messenger: n.messenger, Announced: n.announcedAddrs,
		Route: n.route, Metered: chain.IsLight(cfg.Chain), FullReserve: cfg.AlwaysOn && !cfg.Coordinator, AwaitDial: n.vault.awaitDial, Dial: cfg.Dial, Tap: cfg.Tap, TapTimer: cfg.TapTimer, Panicked: cfg.Host.Panicked(), Log: cfg.Log,
	})
	n.admission.Door, n.admission.Restarted = n.peers, n.peers.Restarted
	pool, gap := 0, uint32(wallet.PhoneGap)
	if cfg.Coordinator {
		pool = control.HubPool
	}
	if chain.IsLight(cfg.Chain) {
		gap = wallet.LightGap
	} else if cfg.Coordinator || cfg.Birth != 0 {
		gap = wallet.HubGap
	}
	running, stop := context.WithCancel(context.Background())
	n.stop = stop
	upgrades := &upgrader{node: n}
	halted := func() { upgrades.finalizeStale(running) }
	n.added.node = n
	moves := n.added.config()
	n.add(group.Control, control.Start(control.Config{
		Ring: n.ring, Shards: cfg.Shards, Moves: moves, Halted: halted, Chain: cfg.Chain, Coordinator: cfg.Coordinator,
		SettleEvery: cfg.SettleEvery, SettleWait: max(0, cmp.Or(cfg.SettleWait, DefaultHold)),
		CompleteUpgrade: func(final format.Number) { go upgrades.complete(running, final) },
		AssignWebhooks:  n.webhooks.Assign,
		MaxMembers:      cfg.MaxMembers, Fees: cfg.Fees, Birth: cmp.Or(cfg.Birth, cfg.FirstHeight), FromSeed: cfg.Birth != 0, AnchorReserve: cfg.AnchorReserve, Allowed: cfg.AllowedScripts,
		Disk: cfg.Host.Disk(), Pool: pool, Gap: cmp.Or(cfg.WalletGap, gap), Describe: n.describe, Strangers: cfg.Strangers, NamedPeers: len(cfg.Named), Clock: time.Now, Glances: cfg.Glances, Observer: cfg.Observer, Log: cfg.Log,
	}))
	startShard := n.expectingPeers(shard.Start(n.withTower(n.withGraph(shard.Config{
		Ring: n.ring, Params: cfg.Params, Shards: cfg.Shards, Moves: moves, Halted: halted, Chain: cfg.Chain, Dialer: n.peers, Prefer: n.peers.Prefer, Learn: n.peers.Learn,
		Recall: n.peers.Recall, Strangers: cfg.Strangers, RenewAfter: cfg.RenewAfter, Named: cfg.Named, Sell: cfg.Sell, NewPrices: &n.prices, Admission: &n.admission, Quarantine: n.quarantine, Clock: time.Now, AlwaysOn: cfg.AlwaysOn, NoForwards: cfg.NoForwards,
		Coordinator: cfg.Coordinator, Policy: cfg.Policy, FormerDelta: cfg.FormerDelta, StrictDelta: cfg.StrictDelta, Trampoline: cfg.Trampoline, HoldFor: cfg.HoldFor, Birth: cfg.Birth, FirstHeight: cfg.FirstHeight, MayBeCopy: cfg.MayBeCopy,
		Disk: n.shardsDisk(), PhoneClaim: shard.PhoneDeadlines.Claim, Treasury: cfg.Treasury, RecordsForwards: cfg.Forwards != nil,
		Deadlines: n.deadlines(), AskHeights: cfg.Chain.Lookout() != nil, ShortOfSpace: cfg.Host.ShortOfSpace, ShortOfCPU: cfg.Host.ShortOfCPU, DateUnknown: cfg.Host.GroupsUndated, Glances: cfg.Glances,
		SettleEvery: cfg.SettleEvery, KeepsReserve: cfg.AnchorReserve > 0, Allowed: cfg.AllowedScripts, Accept: cfg.Accept, NoHistory: cfg.NoHistory, Observer: n.observe, Log: cfg.Log, Meters: n.meters,
		Vault: n.vault.news(), Descent: n.vault.descent(),
	}))))
	for i := range cfg.Shards {
		n.add(group.Shard(i), startShard)
	}
	n.added.begin(running, startShard)
	if cfg.Coordinator {
		n.guard.start(running, n)
	}
	if len(cfg.Sweep.Script) > 0 {
		go n.keepSweeping(running)
	}
	if n.clustered && cfg.Coordinator {
		go n.keepSplitting(running)
	}
	if n.clustered {
		cfg.Host.Attach(door{n})
		n.serveBackups(running)
		n.serveForwards(running)
		go n.compareViews(running)
		if cfg.Host.Displaces() {
			go n.acceptOnceRecovered(running)
		}
		go door{n}.knock(running)
		go n.arrivals.watch(running)
	}
	if names := n.dnsNames(); !n.clustered && len(names) > 0 {
		n.peers.Advertise(names)
	}
	n.audit = auditlog.Open(running, cfg.AuditFolder, n.recordCalls, cfg.Log)
	if cfg.Listener != nil {
		go n.serve()
	}
	return n, nil
}

func (n *Node) add(index group.Index, start group.Start) {
	if n.vault != nil {
		start = n.vault.shipper.Wrap(start)
	}
	if n.cfg.TapGroup != nil {
		start = n.cfg.TapGroup(start)
	}
	n.cfg.Host.Add(n.groupID(index), n.quarantine.Guard(start))
}

func (n *Node) serve() {
	if err := n.peers.Serve(n.cfg.Listener); err != nil && !errors.Is(err, net.ErrClosed) {
		n.cfg.Log.Error("no longer accepting peers", "err", err)
	}
}

// Close hands the groups that lead here to other machines, ends the node's connections and stops its
// groups on this machine. Their records stay.
func (n *Node) Close() {
	n.audit.Close()
	n.vault.close(n.cfg.Host.Done())
	groups := []replica.GroupID{n.groupID(group.Control)}
	for _, shard := range n.shards() {
		groups = append(groups, n.groupID(shard))
	}
	n.cfg.Host.AnnounceStop(groups)
	n.stop()
	n.guard.running.Wait()
	if n.cfg.Listener != nil {
		n.cfg.Listener.Close()
	}
	n.cfg.Host.HandOver(groups)
	n.peers.Close()
	n.messenger.Close()
	n.flushTower()
	for _, id := range append(groups, n.added.end()...) {
		n.cfg.Host.Remove(id)
	}
	if n.graph != nil {
		n.graph.Close()
	}
	if client := n.tower.Load(); client != nil {
		client.Close()
	}
}

// ID returns the node's public key.
func (n *Node) ID() ln.NodeID { return n.ring.NodeID() }

// Params returns the node's network.
func (n *Node) Params() *chaincfg.Params { return n.cfg.Params }

// Ready waits until every group has answered a request.
func (n *Node) Ready(ctx context.Context) error {
	if _, err := call[op.Wallet](ctx, n, group.Control, &op.GetWallet{}); err != nil {
		return err
	}
	_, err := callShards[op.Channels](ctx, n, &op.ListChannels{Limit: 1})
	return err
}

func (n *Node) groupID(index group.Index) replica.GroupID {
	return replica.GroupID{Node: n.cfg.Tenant, Index: index}
}

// locate tells the front door where a peer's shard leads.
func (n *Node) locate(id ln.NodeID) (here bool, addr string) {
	shard := n.groupID(n.shardOf(id[:]))
	machine, ok := n.cfg.Host.Leader(shard)
	successor, _ := n.cfg.Host.Successor(shard, machine)
	switch {
	case ok && machine == n.cfg.Host.Self():
		return true, ""
	case successor == n.cfg.Host.Self(): // The peer waits here for its shard.
	case ok && !n.cfg.Host.Suspect(machine):
		return false, n.peerAddr(machine)
	}
	return false, ""
}

// observe has the links watched closely while an invoice waits to be paid, or a payment for its outcome.
func (n *Node) observe(event any) {
	switch e := event.(type) {
	case *op.Invoice:
		n.peers.Expect(e.Hash, e.Status == op.InvoiceOpen)
	case *op.Payment:
		n.peers.Expect(e.Hash, e.Status == op.PaymentPending)
	}
	n.cfg.Observer(event)
}

func (n *Node) route(id ln.NodeID) func(ln.NodeID, any) {
	host, shard := n.cfg.Host, n.groupID(n.shardOf(id[:]))
	return func(_ ln.NodeID, event any) { host.Submit(shard, event) }
}
