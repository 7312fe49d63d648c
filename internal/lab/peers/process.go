// Package peers is the process that runs phones, merchants and the nodes outside the hub. Each is a whole node with its own
// keys, state and connection. Those of one process share a log and a chain client.
package peers

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/phases"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/sys/workers"
)

// Role names the process.
const Role = "peers"

// Config describes a process.
type Config struct {
	Part workload.Part
	// Payments is a file of those that its peers send or receive, for workload.ReadPayments.
	Payments, Dir string
	Chain         miner.Access
	// TapAll has the messages of every peer followed, and not only those of members.
	TapAll bool
	// FullOnions has them pay with the standard onion.
	FullOnions bool
	// NoForeground has none say that it is in the foreground.
	NoForeground bool
	// IgnoreRetryAfter has them retry sooner than an overloaded hub asks.
	IgnoreRetryAfter bool
	// InTurns has a peer leave once its channels are open, and again once they are audited. A phone that is offline then runs no node.
	InTurns bool
	// Phases has them record a sample of the payments.
	Phases bool
	// RoutingAddrs has the address at which each routing peer listens, by its number.
	RoutingAddrs map[int]string
}

// Identity is how the hub and the faucet reach a peer.
type Identity struct {
	ID ln.NodeID
	// Script is an address of its wallet, if it splices in or is a routing peer.
	Script []byte
}

// Hub says how to reach the hub.
type Hub struct {
	ID    ln.NodeID
	Addrs []string
}

// Progress is how far a process has got.
type Progress struct {
	Paid, Unpaid int64
	Connections  int64
	// Joining counts the new users whose first payment has not ended.
	Joining int64
	// Splicing counts unfinished requests. Waiting counts those of well-behaved members that are in
	// the queue although their wave has been ordered.
	Splicing, Waiting, Locked int64
	// Episodes has the members' stalls and absences.
	Episodes []record.Episode
	// Counters has what its workers have waited, and Checkpoints counts those under way.
	Counters    record.Counters
	Checkpoints int
}

// Add adds another process's progress.
func (p *Progress) Add(o Progress) {
	*p = Progress{
		p.Paid + o.Paid, p.Unpaid + o.Unpaid, p.Connections + o.Connections, p.Joining + o.Joining,
		p.Splicing + o.Splicing, p.Waiting + o.Waiting, p.Locked + o.Locked, append(p.Episodes, o.Episodes...),
		p.Counters.Plus(1, o.Counters), p.Checkpoints + o.Checkpoints,
	}
}

// Since selects the steps of one kind from a time on.
type Since struct {
	Step workload.Step
	At   time.Duration
	// Known is the count that the caller has already.
	Known int
}

// Outage lists phones that have no network until a time. A process skips those that it does not run.
type Outage struct {
	Phones []int
	Until  time.Duration
}

// Report is what a turn's nodes have stored, and all that the process has recorded since the last, but for payments.
type Report struct {
	record.Clients
	record.Watched
	Finals []record.Snapshot
	// Busy has the ends that were not idle when they were read.
	Busy []op.Channel
}

// The process's methods, in the order of a run.
const (
	// Start opens the store, and starts no node yet.
	Start proc.Method[Config, proc.None] = "start"
	// Locate says where the hub is.
	Locate proc.Method[Hub, proc.None] = "locate"
	// Boot starts the nodes of a turn.
	Boot proc.Method[workload.Turn, proc.None] = "boot"
	// Introduce waits until they are connected, and answers with their identities by peer.
	Introduce proc.Method[workload.Turn, map[int]Identity] = "introduce"
	// Confirm waits until their channels can be used, and answers with those.
	Confirm proc.Method[workload.Turn, []record.Channel] = "confirm"
	// OpenRemotes has each routing peer open channels to its remote nodes, and answers with the funding transactions.
	OpenRemotes proc.Method[proc.None, []chainhash.Hash] = "open remotes"
	// ConfirmRemotes waits until those can be used, and answers with each under the number of its public channel.
	ConfirmRemotes proc.Method[proc.None, map[int]record.Channel] = "confirm remotes"
	// Synced waits until the wallet of every running node has seen the given height.
	Synced proc.Method[int32, proc.None] = "synced"
	// ListChannels answers with the channels of every running node.
	ListChannels proc.Method[proc.None, []op.Channel] = "list channels"
	// NotIdle answers with those of them that are offline or have something under way.
	NotIdle proc.Method[proc.None, []op.Channel] = "not idle"
	// Brief hands over the channels that the peers own or pay, by number. It waits until all are connected who will be at time 0.
	Brief proc.Method[map[int]*record.Channel, proc.None] = "brief"
	// Begin starts to follow the schedule.
	Begin proc.Method[record.Clock, proc.None] = "begin"
	// Notify names the peer of each of some wake events of the hub.
	Notify proc.Method[[]ln.NodeID, proc.None] = "notify"
	// Poll answers at once.
	Poll proc.Method[proc.None, Progress] = "poll"
	// Took waits until more members have taken a step than are known to have, and counts them.
	Took proc.Method[Since, int] = "took"
	// Phones answers with the phones that are connected, and Drop takes the network from some.
	Phones proc.Method[proc.None, []int]  = "phones"
	Drop   proc.Method[Outage, proc.None] = "drop"
	// Told answers with what the hub's messages have committed it to so far, by channel.
	Told proc.Method[proc.None, map[ln.ChannelID]record.Position] = "told"
	// Snapshots reads the peers' ends of the channels with the given numbers.
	Snapshots proc.Method[[]int, []record.Snapshot] = "snapshots"
	// Phases answers with what they have seen of the sampled payments.
	Phases proc.Method[proc.None, phases.Trace] = "phases"
	// Finish stops following the schedule. It is given the channels that are to be force-closed.
	Finish proc.Method[[]int, proc.None] = "finish"
	// Reconnect has a turn connect after its second Boot, and waits until its channels are idle.
	Reconnect proc.Method[Visit, proc.None] = "reconnect"
	// Collect reads back what the nodes of a turn have stored.
	Collect proc.Method[Visit, Report] = "collect"
	// TakePage then hands over the records of one page of payments.
	TakePage proc.Method[int, record.Packed] = "take page"
	// ForceClose closes the channel with the given number from the peer's end.
	ForceClose proc.Method[int, *op.Channel] = "force-close"
	// GetWallet reads a peer's wallet.
	GetWallet proc.Method[int, *op.Wallet] = "get wallet"
	// Leave stops the nodes that stayed for a close.
	Leave proc.Method[proc.None, proc.None] = "leave"
)

// Peers that share a Host pool the cache and the log that each would have alone, up to a limit.
const (
	phoneCache, mostCache     = 8 << 20, 512 << 20
	phoneSegment, mostSegment = 16 << 20, 128 << 20
	// Thousands keep more of their rows in memory, since no phone shares its checkpoint with a merchant's payments.
	crowdRows, mostRows = 64 << 10, 512 << 20
	crowdSegmentLife    = 10 * time.Minute
)

// lonePoll is how often a peer with a chain client to itself looks for a block. Thousands may share one chain.
const lonePoll config.Period = "1s"

type process struct {
	host     *replica.Host
	plan     workload.Part
	payments string
	// peers is by their numbers, and owners by those of their channels.
	peers, owners map[int]*peer
	// remotes has the node beyond each public channel, by that channel's number.
	remotes      map[int]*peer
	routingAddrs map[int]string
	// members has the peers that are in a wave.
	members   []*peer
	newcomers []*newcomer
	// pocketed has those that are ever woken by the hub's events.
	pocketed                         map[ln.NodeID]*peer
	watcher                          record.Watcher
	hub                              Hub
	miners                           *simchain.Control
	tapAll, fullOnions, noForeground bool
	configFor                        func(seed [32]byte, tenant int) node.Config
	ignoreRetryAfter, inTurns        bool
	channels                         map[int]*record.Channel
	// phases is nil unless the payments are followed.
	phases *phases.Recorder
	// begun is nil until the run begins.
	begun atomic.Pointer[record.Clock]
	// ctx ends when the run is collected, and tasks counts the goroutines that it ends.
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
	// callers run the payments and invoices, on stacks that have already grown.
	callers *workers.Pool

	paid, unpaid, connections, joining atomic.Int64

	mu  sync.Mutex
	log record.Clients
	// stepped, unless it is nil, is closed when the log gets its next step.
	stepped chan struct{}
	pages   map[int]*record.Packed
}

// Register sets up the process.
func Register(s *proc.Server) {
	p := &process{peers: map[int]*peer{}, owners: map[int]*peer{}, remotes: map[int]*peer{}, pocketed: map[ln.NodeID]*peer{},
		pages: map[int]*record.Packed{}, watcher: record.Watcher{Machine: record.AtPeer}}
	p.log.Drafts = map[chainhash.Hash][]wire.OutPoint{}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.callers = workers.NewPool(p.ctx.Done())
	Start.Handle(s, p.start)
	Locate.Handle(s, p.locate)
	Boot.Handle(s, p.bootTurn)
	Introduce.Handle(s, p.introduce)
	Confirm.Handle(s, p.confirm)
	OpenRemotes.Handle(s, p.openRemotes)
	ConfirmRemotes.Handle(s, p.confirmRemotes)
	Synced.Handle(s, p.synced)
	ListChannels.Handle(s, p.listChannels)
	NotIdle.Handle(s, p.notIdle)
	Brief.Handle(s, p.brief)
	Begin.Handle(s, p.begin)
	Notify.Handle(s, p.wake)
	Poll.Handle(s, p.poll)
	Snapshots.Handle(s, p.snapshots)
	TakePage.Handle(s, p.takePage)
	Took.Handle(s, p.took)
	Phones.Handle(s, p.phones)
	Drop.Handle(s, p.drop)
	Told.Handle(s, p.told)
	Phases.Handle(s, func(context.Context, proc.None) (phases.Trace, error) { return p.phases.Trace(), nil })
	Finish.Handle(s, p.finish)
	Reconnect.Handle(s, p.reconnect)
	Collect.Handle(s, p.collect)
	ForceClose.Handle(s, func(ctx context.Context, channel int) (*op.Channel, error) {
		return p.owners[channel].node().CloseChannel(ctx, &op.Close{Channel: p.channel(channel).PeerAlias, Force: true})
	})
	Leave.Handle(s, func(ctx context.Context, _ proc.None) (proc.None, error) {
		return proc.None{}, p.eachRunning(func(peer *peer) error { return peer.leave(ctx) })
	})
	GetWallet.Handle(s, func(ctx context.Context, peer int) (*op.Wallet, error) {
		return p.peers[peer].node().GetWallet(ctx, &op.GetWallet{})
	})
}

func (p *process) start(ctx context.Context, cfg Config) (proc.None, error) {
	p.plan, p.payments, p.tapAll, p.fullOnions = cfg.Part, cfg.Payments, cfg.TapAll, cfg.FullOnions
	p.noForeground, p.ignoreRetryAfter, p.inTurns = cfg.NoForeground, cfg.IgnoreRetryAfter, cfg.InTurns
	p.routingAddrs = cfg.RoutingAddrs
	if p.inTurns {
		p.watcher.SkipSetUp()
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	settings := config.Default(config.Phone)
	cfg.Chain.Configure(settings)
	if len(p.plan.Peers) == 1 {
		settings.Chain.Poll = lonePoll
	}
	source, err := machine.DialChain(ctx, settings, log)
	if err != nil {
		return proc.None{}, err
	}
	p.miners = simchain.NewControl(cfg.Chain.URL, cfg.Chain.User, cfg.Chain.Password)
	shared := int64(len(p.plan.Peers))
	hosting := replica.Config{
		Dir: cfg.Dir, FS: vfs.Default, CacheBytes: min(shared*phoneCache, mostCache), SegmentBytes: min(shared*phoneSegment, mostSegment), Log: log,
		NoReceipts: shared > 1,
	}
	if rows := min(shared*crowdRows, mostRows); rows > hosting.SegmentBytes {
		hosting.SegmentBytes, hosting.LongSegmentBytes, hosting.SegmentLife = rows, 3*rows, crowdSegmentLife
	}
	host, err := openHost(hosting)
	if err != nil {
		return proc.None{}, err
	}
	blocks, index := &blockStore{Source: source}, source.(*chain.Client).Index()
	p.host = host
	if cfg.Phases {
		p.phases = new(phases.Recorder)
		p.phases.Watch(host.Checkpointing)
	}
	p.configFor = func(seed [32]byte, tenant int) node.Config {
		c := machine.NodeConfig(settings, keys.Seed(seed))
		c.Host, c.Tenant, c.Chain, c.ChainIndex, c.Log = host, uint32(tenant), blocks, index, log
		return c
	}
	// The Host deals tenants to its workers in turn, so this order gives each a like share of the payments.
	for tenant, n := range p.plan.ByTraffic {
		peer := newPeer(p, n, tenant)
		p.peers[n] = peer
		for _, channel := range peer.Channels {
			p.owners[channel] = peer
		}
	}
	for place, n := range slices.Sorted(maps.Keys(p.plan.Peers)) {
		p.peers[n].place = place
	}
	for i := range p.plan.Waves {
		for _, m := range p.plan.Waves[i].Members {
			peer := p.owners[m.Channel]
			peer.enrol(i, m)
			if len(peer.members) == 1 {
				p.members = append(p.members, peer)
			}
		}
	}
	p.expect()
	p.addRemotes()
	return proc.None{}, nil
}

// openHost opens a new Host for the life of the process, which ends if the Host fails.
func openHost(cfg replica.Config) (*replica.Host, error) {
	if err := replica.Format(cfg); err != nil {
		return nil, err
	}
	host, err := replica.Open(cfg)
	if err != nil {
		return nil, err
	}
	go func() {
		<-host.Done()
		cfg.Log.Error("the host has stopped", "err", host.Err())
		os.Exit(1)
	}()
	return host, nil
}

// note changes what the peers share, such as the log.
func (p *process) note(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
}

// blame records something that should have worked.
func (p *process) blame(what string) {
	p.note(func() {
		if len(p.log.Errors) < maxErrors {
			p.log.Errors = append(p.log.Errors, what)
		}
	})
}

// spawn runs a task, unless the run is over.
func (p *process) spawn(task func()) {
	p.note(func() {
		if p.ctx.Err() == nil {
			p.tasks.Go(task)
		}
	})
}

func (p *process) clock() record.Clock           { return *p.begun.Load() }
func (p *process) channel(n int) *record.Channel { return p.channels[n] }

func (p *process) locate(_ context.Context, h Hub) (proc.None, error) {
	p.hub = h
	return proc.None{}, nil
}

func (p *process) synced(ctx context.Context, height int32) (proc.None, error) {
	return proc.None{}, p.eachRunning(func(peer *peer) error {
		for {
			wallet, err := peer.node().GetWallet(ctx, &op.GetWallet{})
			if err != nil || wallet.Height >= height {
				return err
			}
			time.Sleep(recheck)
		}
	})
}

func (p *process) listChannels(ctx context.Context, _ proc.None) (all []op.Channel, err error) {
	bought, boughtErr := p.newcomersChannels(ctx)
	beyond, err := p.remoteChannels(ctx)
	if err := errors.Join(boughtErr, err); err != nil {
		return nil, err
	}
	all = slices.Concat(bought, beyond)
	err = p.eachRunning(func(peer *peer) error {
		channels, err := peer.node().ListChannels(ctx, &op.ListChannels{})
		p.note(func() { all = append(all, channels...) })
		return err
	})
	return all, err
}

func (p *process) notIdle(ctx context.Context, _ proc.None) ([]op.Channel, error) {
	all, err := p.listChannels(ctx, proc.None{})
	return slices.DeleteFunc(all, record.Idle), err
}

func (p *process) brief(ctx context.Context, channels map[int]*record.Channel) (proc.None, error) {
	p.channels = channels
	defer runtime.GC() // The run begins with all its room.
	return proc.None{}, p.gather(ctx)
}

func (p *process) begin(_ context.Context, clock record.Clock) (proc.None, error) {
	p.begun.Store(&clock)
	p.spawn(p.foreseeRushes)
	p.watcher.Begin()
	for _, peer := range p.peers {
		if peer.startsOffline() {
			peer.at.away = &record.Sleep{Peer: peer.number}
		}
		if peer.isRunning() {
			p.spawn(peer.attend)
		} else {
			peer.powerUpAt(peer.nextBoot(0))
		}
		for _, m := range peer.members {
			p.spawn(func() { peer.ask(m) })
		}
	}
	for _, n := range p.newcomers {
		p.spawn(n.join)
	}
	if p.inTurns {
		p.spawn(p.preparePayees)
	}
	p.spawn(p.announcePayments)
	p.spawn(p.startPayments)
	return proc.None{}, nil
}

func (p *process) poll(context.Context, proc.None) (Progress, error) {
	progress := Progress{Paid: p.paid.Load(), Unpaid: p.unpaid.Load(), Connections: p.connections.Load(), Joining: p.joining.Load()}
	meter := p.host.Meter()
	progress.Counters = record.Counters{GateTime: meter.GateTime.Load(), Effects: meter.Effects.Load(), LongStepTime: meter.LongStepTime.Load(), StallTime: meter.StallTime.Load()}
	if p.host.Checkpointing() {
		progress.Checkpoints = 1
	}
	for _, peer := range p.members {
		peer.countSplices(&progress)
	}
	p.note(func() {
		progress.Episodes = slices.DeleteFunc(slices.Clone(p.log.Episodes), func(e record.Episode) bool { return e.Act == record.Dropped })
	})
	return progress, nil
}
