// Package machine starts the node that a directory describes, with its store and its chain client.
package machine

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/app/release"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards/archive"
	"harborlane.example/spliced/internal/keeper/vault/marks"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/settlement"
	"harborlane.example/spliced/internal/sys/gctuner"
	"harborlane.example/spliced/internal/sys/socket"
)

// Setup is a directory that has been read and checked.
type Setup struct {
	Dir    config.Dir
	Config *config.Config
	// Hardware may be set before Start.
	Hardware Hardware
	// InApp may be too. The node then starts without its chain server, and shows what it has while it catches up.
	InApp bool
	// Locked, if set, is called once the directory is locked, and before the node meets anybody. Its error ends the start.
	Locked func() error
	seed   keys.Root
}

// Hardware stands between a machine and its disk and network. What is left zero is the operating system's.
type Hardware struct {
	// Disk holds the data directory, and StateDisk the freshness mark.
	Disk, StateDisk vfs.FS
	// Mesh and DialMesh reach the other machines.
	Mesh     net.Listener
	DialMesh func(ctx context.Context, addr string) (net.Conn, error)
	// Door wraps the listener for peers.
	Door func(net.Listener) net.Listener
	// Workers is the most goroutines that share a turn. Zero suits the cores.
	Workers int
	// TapGroup wraps each state machine.
	TapGroup func(group.Start) group.Start
}

// Load refuses a directory whose settings, seed and data do not belong together.
func Load(dir config.Dir, password config.Password) (Setup, error) {
	return LoadWith(dir, func() (keys.Root, error) { return dir.Unlock(password) })
}

// LoadWith is Load for a seed that is kept elsewhere.
func LoadWith(dir config.Dir, seed func() (keys.Root, error)) (s Setup, err error) {
	s.Dir = dir
	s.Config, err = dir.Config()
	if err != nil {
		return s, err
	}
	s.seed, err = seed()
	if err != nil {
		return s, err
	}
	return s, dir.Claim(s.Config, s.seed)
}

// Machine is one running machine of a node.
type Machine struct {
	Node  *node.Node
	Host  *replica.Host
	chain Chain
	// archive is nil unless the node keeps its forwards.
	archive *archive.Archive
	// lookout is the chain's, for the archive, which starts first.
	lookout atomic.Pointer[chain.Lookout]
	// endWait stops what waits for the first start to be complete.
	endWait func()
	// endTelling stops the calls to the vaults that the node has left.
	endTelling func()
}

// Start does not wait for the node's groups to have leaders. ctx bounds only the start.
func (s Setup) Start(ctx context.Context, log *slog.Logger, observer op.Observer) (*Machine, error) {
	if err := s.Config.CheckStateDir(); err != nil {
		return nil, err
	}
	// The Host comes first, so that a second process hears of the directory's lock, not of a port.
	settings := s.Dir.Replica(s.Config, s.seed)
	hw := s.Hardware
	settings.FS, settings.Listener, settings.Dial, settings.Workers, settings.Log = hw.Disk, hw.Mesh, hw.DialMesh, hw.Workers, log
	settings.StateFS, settings.Release, settings.Unattended = hw.StateDisk, release.Version(), s.InApp
	settings.Ballast = s.Config.Role == config.Hub
	if s.Dir.Contains(settings.StateDir) {
		log.Warn("state_dir is inside the node's directory, so the freshness mark cannot show a restore of all of it", "state_dir", settings.StateDir)
	}
	for _, open := range s.Config.Unchosen() {
		log.Warn("the settings neither name nor decline a service that protects this node", "setting", open.Section+".address", "purpose", open.Purpose)
	}
	if old := s.Config.FormerDelta(); old != 0 && s.Config.Role == config.Hub {
		log.Warn("forwarding.expiry_delta_blocks has its former default, so the present one is used; to keep the number, remove the comment above it",
			"in_file", old, "used", s.Config.Forwarding.ExpiryDeltaBlocks)
	}
	if s.Config.Role == config.Hub {
		gctuner.Keep(gctuner.ForHub(runtime.GOMAXPROCS(0)))
	}
	if address, named := s.Config.Vault.Named(); named && !s.Config.ShipsToVault() {
		network := s.Config.Consensus()
		settings.MarkKeeper = marks.New(address, s.Config.Vault.Token, network, s.seed.Ring(network), settings.Self)
	}
	history, tap := s.newArchive()
	settings.Tap = tap
	host, err := replica.Open(settings)
	if err != nil {
		return nil, err
	}
	if s.Locked != nil {
		if err := s.Locked(); err != nil {
			host.Close()
			return nil, err
		}
	}
	m := &Machine{Host: host, archive: history}
	s.startArchive(m, log)
	m.chain, err = dialChain(ctx, s.Config, log, s.offline(host), s.Dir)
	if err != nil {
		_ = m.closeHost() // The first error says more.
		return nil, err
	}
	m.lookout.Store(m.chain.Lookout())
	m.Node, err = s.startNode(ctx, m, log, observer)
	if err != nil {
		m.chain.Close()
		_ = m.closeHost() // The first error says more.
		return nil, err
	}
	m.endWait, m.endTelling = m.awaitFirstStart(log), s.tellFormers(log)
	return m, nil
}

// awaitFirstStart ends the first run once every group has answered, and so has stored where it began to read the chain.
func (m *Machine) awaitFirstStart(log *slog.Logger) (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var waiting sync.WaitGroup
	if m.Host.FirstRun() {
		waiting.Go(func() {
			for m.Node.Ready(ctx) != nil {
				select {
				case <-ctx.Done():
					return
				case <-time.After(time.Second):
				}
			}
			if err := m.Host.Started(); err != nil {
				log.Warn("cannot note that the first start is complete", "error", err)
			}
		})
	}
	return func() {
		cancel()
		waiting.Wait()
	}
}

// offline is patient at a first start, which has nothing to show yet, and without a tip must read the whole chain. That is
// out of the question on a public network. A cluster's machine does not wait for its server, since the others cannot restart until it reports.
func (s Setup) offline(host *replica.Host) *chain.Offline {
	var after time.Duration
	switch _, unchecked := s.Dir.RestoreHeight(s.Config); {
	case unchecked: // A server that came later would be read from that height.
		return nil
	case host.Machines() > 1 && !host.Founding():
		after = 5 * time.Second
	case !s.InApp, host.FirstRun() && s.Config.Consensus().Public() && s.Config.Wallet.RestoreHeight == 0:
		return nil
	case host.FirstRun():
		after = 20 * time.Second
	case s.Config.Chain.Light(): // It starts at once, from its stored headers.
	default:
		after = time.Second
	}
	return &chain.Offline{Genesis: *s.Config.Consensus().GenesisHash, After: after}
}

// Close stops the machine.
func (m *Machine) Close() error {
	m.endWait()
	m.endTelling()
	m.Node.Close()
	m.chain.Close()
	return m.closeHost()
}

// NodeConfig turns the settings into a node's. The caller adds what it runs on.
func NodeConfig(c *config.Config, seed keys.Root) node.Config {
	cfg := node.Config{
		Ring: seed.Ring(c.Consensus()), Params: c.Consensus().Params, Shards: c.Shards, NoAutoSplit: !c.AutoSplit,
		Policy: c.Policy(), FormerDelta: c.FormerDelta(), StrictDelta: c.Forwarding.StrictExpiryDelta, Trampoline: c.TrampolinePrice(), PeerAddrs: c.PeerAddrs(), HoldFor: c.Forwarding.Hold(),
		Onions: c.Peer.Onions, AlwaysOn: c.Peer.AlwaysOn, NoForwards: !c.Forwards(), Birth: int32(c.Wallet.RestoreHeight), AnchorReserve: ln.Sat(c.Wallet.AnchorReserveSat),
		Fees:      settlement.Fees{Budget: ln.Sat(c.Settlement.FeeBudgetSat), Deadline: int32(c.Settlement.DeadlineBlocks)},
		Strangers: c.Risk.Strangers(), RenewAfter: uint64(c.Risk.RenewAfterHTLCs), Named: c.Named(), Announce: c.Peer.Announcement(), StandardOnly: c.Peer.StandardOnly,
		PrivateLNURLHosts: c.LNURL.PrivateHosts, RequireHistory: c.API.RequireHistory, Tower: c.Watchtower(), AllowedScripts: c.AllowedScripts(),
		Accept: channel.Acceptance{
			NoOpens: !c.Accept.Opens, OpensFrom: c.Accept.Peers(), NoStandardSplices: !c.Accept.StandardSplices,
			MinCapacity: ln.Sat(c.Accept.MinChannelSat), MaxCapacity: ln.Sat(c.Accept.MaxChannelSat),
		},
	}
	if c.Role == config.Hub {
		cfg.Coordinator, cfg.SettleEvery, cfg.MaxMembers = true, c.Settlement.Every.Duration(), c.Settlement.MaxMembers
		cfg.Treasury, cfg.Sweep = c.Treasury.Rules(), c.Sweep()
		cfg.SettleWait, cfg.Sell = c.Settlement.Wait(), c.Liquidity.Terms()
	}
	return cfg
}

func (s Setup) startNode(ctx context.Context, m *Machine, log *slog.Logger, observer op.Observer) (*node.Node, error) {
	c := s.Config
	cfg := NodeConfig(c, s.seed)
	cfg.ReadPrices = s.Dir.Prices
	birth, err := s.restoreHeight(ctx, m.chain, log)
	if err != nil {
		return nil, err
	}
	cfg.Birth, cfg.UnreadBelow = int32(birth), int32(s.Dir.UnreadBelow(birth, hasBirthday(c, s.seed)))
	if cfg.Vault, err = s.enrol(); err != nil {
		return nil, err
	}
	if made, fresh := s.Dir.Made(); m.Host.FirstRun() && !fresh {
		cfg.MayBeCopy, cfg.FirstHeight = true, m.chain.HeightSince(ctx, made)
	}
	cfg.Host, cfg.Chain, cfg.Observer, cfg.Log = m.Host, m.chain, observer, log
	cfg.Forwards, cfg.TapGroup = m.archive, s.Hardware.TapGroup
	cfg.AuditFolder = s.Dir.AuditFolder()
	cfg.GossipFile, cfg.Glances = s.Dir.GossipFile(), s.InApp
	if full, ok := m.chain.(*chain.Client); ok {
		cfg.ChainIndex = full.Index()
	}
	if c.Peer.Listen != "" {
		cfg.Listener, err = socket.Listen(c.Peer.Listen)
		if err != nil {
			return nil, fmt.Errorf("peer.listen: %w", err)
		}
		if door := s.Hardware.Door; door != nil {
			cfg.Listener = door(cfg.Listener)
		}
	}
	return node.Start(cfg)
}
