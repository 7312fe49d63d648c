package shard

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/groupkit/quarantine"
	"harborlane.example/spliced/internal/groups/shard/admission"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/money/treasury"
	"harborlane.example/spliced/internal/network/named"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/network/route"
	"harborlane.example/spliced/internal/protocol/channel"
)

// Config is the same for all of a node's shards. Observer and Log may be nil.
type Config struct {
	Ring   *keys.Ring
	Params *chaincfg.Params
	Shards int
	Chain  chain.Source
	Dialer peer.Dialer
	// Allowed bounds where splice-outs and closes go.
	Allowed op.AllowedScripts
	// Tower is nil on a hub, and on a phone whose settings name none.
	Tower *Tower
	// ReachTower, if set, lets such a phone go on with the one that it had. It is nil if the settings decline a tower.
	ReachTower func(TowerName) tower.Caller
	// Halted, if set, is told that the shard is on a stale backup.
	Halted func()
	// Moves is the same as the control group's.
	Moves move.Config
	// Prefer, if set, is told which peers are in the middle of a splice.
	Prefer func(ln.NodeID, bool)
	// Learn, if set, is told where a hub that the Dialer keeps says that it is.
	Learn func(ln.NodeID, []string)
	// Recall, if set, is told which of them served us last, when the Dialer had been given those addresses.
	Recall func(hub ln.NodeID, given []string, served string)
	// Coordinator says that the node runs settlements.
	Coordinator bool
	// AlwaysOn says that the node is a server, as a hub is.
	AlwaysOn bool
	// NoForwards has a server refuse new forwards. It keeps a forwarder's limits, and sees those in flight to their end.
	NoForwards bool
	// KeepsReserve says that the wallet keeps coins for the fees of closes.
	KeepsReserve bool
	// SettleEvery is the period of their timer, if it has one.
	SettleEvery time.Duration
	// Disk is what the machine has found out about its data directory.
	Disk recovery.Disk
	// Vault and Descent are set for a phone that has a vault.
	Vault   func() recovery.VaultNews
	Descent recovery.Descent
	Policy  ln.Policy
	// FormerDelta and StrictDelta are as for the htlcswitch.
	FormerDelta uint16
	StrictDelta bool
	Accept      channel.Acceptance
	// Strangers binds only a node that forwards.
	Strangers risk.Strangers
	// Named has the peers that the settings name.
	Named named.Peers
	// Announce, if set, is given our own gossip once it is stored, and again by each new leader. It must not block.
	Announce func(...lnwire.Message)
	// SetRoom, if set, is kept told what each channel to a routing peer can send. It must not block.
	SetRoom func(peer ln.NodeID, channels []ln.Msat)
	// Routes finds paths through the network, on a hub. Trampoline is its price for doing so for a peer, or zero if it does not.
	Routes     route.Finder
	Trampoline ln.Policy
	// Sell, if set, has a hub sell channels and inbound capacity.
	Sell *lsps.Terms
	// NewPrices, once it holds some, replaces the fees in Policy, Trampoline and Sell. It may be nil.
	NewPrices *atomic.Pointer[op.Prices]
	// Treasury is for a hub.
	Treasury treasury.Rules
	// HoldFor is how long a forward, or a hub's own payment, waits for a peer that is offline.
	HoldFor time.Duration
	// RenewAfter is the HTLCs after which a node that forwards splices a channel. Zero means DefaultRenewAfter.
	RenewAfter uint64
	// CloseAfter is the HTLCs after which it closes one that has not been renewed. Zero means ten times as many, and DefaultRenewAfter at least.
	CloseAfter uint64
	// Deadlines are what the node leaves itself in new channels and invoices.
	Deadlines Deadlines
	// PhoneClaim, if set, is what a hub takes its members' invoices to ask for.
	PhoneClaim uint32
	// ShortOfSpace, if set, says whether to refuse new payments before a disk fills.
	ShortOfSpace func() bool
	// ShortOfCPU, if set, says whether to leave out work that only saves time.
	ShortOfCPU func() bool
	// DateUnknown, if set, says whether the machines' clocks disagree, so that no invoice may expire.
	DateUnknown func() bool
	// AskHeights has the shard check its chain server against its peers.
	AskHeights bool
	// Birth is the height to scan from, for a node restored from its seed. Zero means the tip at the first start.
	Birth int32
	// FirstHeight, if set, takes the place of that tip.
	FirstHeight int32
	// MayBeCopy says that a first start may be on a copy of the files from before the real one.
	MayBeCopy bool
	// Glances is as for a blockcursor.Reader.
	Glances bool
	// RecordsForwards has the shard write the batches of package forwards.
	RecordsForwards bool
	// NoHistory leaves out the event log and the tables.
	NoHistory bool
	Observer  op.Observer
	Log       *slog.Logger
	// Clock is as for a refusal.Ledger.
	Clock func() time.Time
	// Meters may be nil.
	Meters *meter.Set
	// Admission is shared by the shards of one machine. With none, each goes by its own.
	Admission *admission.Controller
	// Quarantine, if set, is the one that guards the shard.
	Quarantine *quarantine.Registry
	// KeysByPeer has new channels use the payment key of those that are older than the pool. It is for tests.
	KeysByPeer bool
	// OldIDs has new aliases and order ids name only the shard, as in format 6. It is for tests.
	OldIDs bool
	// Crowded has the shard act as on a machine that is. It is for tests.
	Crowded bool
	// EvictAfter is how long an offline peer with idle channels stays in memory. It is for tests. Zero leaves that to the evictor.
	EvictAfter time.Duration
	// Saved, if set, is shown each channel as soon as it has been saved. It is for tests.
	Saved func(*channel.Channel)
	// Skipped, if set, is shown each channel that is not given a block, evicted ones too. It is for tests.
	Skipped func(*channel.Channel, *chain.Block)
}

func (c *Config) forwards() bool { return c.Coordinator || c.AlwaysOn && c.KeepsReserve }

func (c *Config) light() bool { return chain.IsLight(c.Chain) }
