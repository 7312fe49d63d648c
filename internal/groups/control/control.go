// Package control is the group that owns what a node has only one of: the on-chain wallet, the
// funding transactions of new channels, and the settlement coordinator. No payment passes through it.
package control

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/halt"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/groupkit/upgrade"
	"harborlane.example/spliced/internal/groups/control/tokens"
	"harborlane.example/spliced/internal/groups/control/webhooks"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/settlement"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// DefaultMaxMembers is how many channels a settlement holds unless configured otherwise.
const DefaultMaxMembers = 300

// HubPool is a hub's Pool.
const HubPool = 16

// Config describes the control group. Observer and Log may be nil.
type Config struct {
	Ring   *keys.Ring
	Shards int
	Chain  chain.Source
	// Coordinator turns settlements on.
	Coordinator bool
	// Halted, if set, is told that the group is on a stale backup.
	Halted func()
	// Moves joins the moves of a hub's slots to its machines.
	Moves move.Config
	// SettleEvery is the period of the settlement timer. Zero means only on command.
	SettleEvery time.Duration
	// SettleWait is how long a settlement waits for a member that has to be woken. With zero, none is.
	SettleWait time.Duration
	MaxMembers int
	Fees       settlement.Fees
	// AnchorReserve is how much of the wallet only the fees of closes may use.
	AnchorReserve ln.Sat
	Allowed       op.AllowedScripts
	// Strangers is the same as the shards'.
	Strangers risk.Strangers
	// NamedPeers is how many the settings name.
	NamedPeers int
	// Describe, if set, returns what the node_announcement should say, or nil while the clock cannot be trusted to date one.
	Describe func() *lnwire.NodeAnnouncement
	// Pool is how many coins the wallet keeps, for openings and settlements.
	Pool int
	// Gap is the wallet's.
	Gap uint32
	// Glances is as for a blockcursor.Reader.
	Glances bool
	// Clock is as for a refusal.Ledger.
	Clock func() time.Time
	// Disk is what the machine has found out about its data directory.
	Disk recovery.Disk
	// CompleteUpgrade is as for upgrade.Open.
	CompleteUpgrade func(format.Number)
	// AssignWebhooks, if set, is told which webhooks this machine is to deliver. It must not block.
	AssignWebhooks func([]op.Webhook)
	// Birth is the height to scan from. Zero means the tip at the first start.
	Birth int32
	// FromSeed says that the node was restored from its seed. A new node that starts late has a Birth too.
	FromSeed bool
	Observer op.Observer
	Log      *slog.Logger
}

type control struct {
	Config
	env         group.Env
	box         *mail.Box
	slots       *slot.Directory
	moves       *move.Planner
	blocks      *blockcursor.Reader
	feed        *feed.Feed
	wallet      *wallet.Wallet
	coordinator *settlement.Coordinator
	refusals    *refusal.Ledger
	tokens      *tokens.Registry
	webhooks    *webhooks.Registry
	trust       halt.Gate
	upgrades    upgrade.Control
	// endLease withdraws the callbacks that wait for the chain.
	endLease func()
	// lentBy is the map by which the limits on strangers were last shared out.
	lentBy *slot.Map
	// swapInAt is the height at which deposits were last offered to the shard.
	swapInAt    int32
	toldReserve toldReserve
	opener
}

// Start returns the control group's state machine.
func Start(cfg Config) group.Start {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if !cfg.Coordinator {
		cfg.SettleEvery = 0
	}
	return migrate.Before(cfg.Log, func(env group.Env) group.App {
		hasRun := false
		env.Scan(nil, nil, func(_, _ []byte) bool {
			hasRun = true
			return false
		})
		cfg := cfg
		var endLease func()
		cfg.Chain, endLease = chain.Lease(cfg.Chain)
		c := &control{Config: cfg, endLease: endLease, env: env, box: mail.Open(env), wallet: wallet.Load(env, cfg.Ring, cfg.Chain)}
		c.moves = move.OpenPlanner(move.Node{Config: cfg.Moves, Shards: cfg.Shards, Hub: cfg.Coordinator, Log: cfg.Log}, env, c.box)
		c.slots = c.moves.Directory()
		c.refusals = refusal.Open(env, cfg.Clock)
		c.trust = halt.Open(env, cfg.Disk, cfg.Halted, cfg.Log)
		c.blocks = blockcursor.Open(env, cfg.Chain, cfg.Birth)
		c.feed = feed.Open(c.blocks.Dated())
		c.blocks.Glances, c.wallet.Stale, c.wallet.Cut = cfg.Glances, c.blocks.Stale, c.cut
		c.wallet.Log, c.wallet.AnchorReserve, c.wallet.Allowed, c.wallet.Feed = cfg.Log, cfg.AnchorReserve, cfg.Allowed, c.feed
		c.wallet.Pool, c.wallet.Decided = cfg.Pool, c.decided
		c.wallet.Gap, c.wallet.Restored = cfg.Gap, cfg.Birth != 0 || hasRun
		c.wallet.FromSeed, c.wallet.MayBeCopy, c.wallet.History = cfg.FromSeed, cfg.Birth != 0 && !cfg.FromSeed, &c.trust.History
		c.wallet.Resume(c.blocks.Height())
		if cfg.Birth != 0 && !hasRun {
			c.wallet.LostRecords()
		}
		if !c.wallet.Seeking() && (c.trust.Halted || env.Overrides() > 0) {
			c.wallet.SeekLostSpends()
		}
		c.coordinator = settlement.Load(settlement.Config{
			Env: env, Tell: c.tellGroup, Wallet: c.wallet, Ring: cfg.Ring, Chain: cfg.Chain, Slots: c.slots,
			Every: cfg.SettleEvery, Wait: cfg.SettleWait, MaxMembers: cmp.Or(cfg.MaxMembers, DefaultMaxMembers), Fees: cfg.Fees,
			Owner:  func(alias ln.ShortID) string { return channelOwner(alias, false) },
			Height: c.blocks.Height, Unpriced: c.blocks.Unpriced, Feed: c.feed, Observer: cfg.Observer, Log: cfg.Log,
		})
		c.tokens = tokens.Open(c.blocks.Dated(), c.wallet)
		c.wallet.Bumped = c.tokens.ChargeBump
		c.webhooks = webhooks.Open(c.blocks.Dated(), c.AssignWebhooks)
		if c.trust.RolledBack {
			c.wallet.RolledBack()
			c.webhooks.Restored()
			c.provedStale()
		}
		if cfg.FromSeed && !hasRun {
			c.coordinator.RolledBack()
		}
		c.upgrades = upgrade.Open(env, c.moves.Open, cfg.CompleteUpgrade)
		c.moves.Barred = c.upgrades.BarsMoves
		c.loadUnpaid()
		c.resumeOpens()
		c.announceNode(false)
		c.blocks.Watch(c.wallet.Watch)
		return c
	})
}

// provedStale follows every kind of proof that the group has lost records.
func (c *control) provedStale() {
	c.wallet.LostRecords()
	c.coordinator.RolledBack()
	c.tokens.RevokeAll()
	c.endHistory()
	c.webhooks.LostEvents()
}

// Step implements group.App.
func (c *control) Step(events []any) (wake time.Time) {
	c.blocks.Look()
	if !c.blocks.Deliver(events, c.handle) {
		wake = c.blocks.Retry()
	} else if !c.wallet.Seeking() {
		wake = group.Sooner(c.coordinator.Tick(), c.tickOpens())
		if c.wallet.MayBegin() {
			wake = group.Sooner(wake, c.wallet.Splitter.Tick())
		}
		wake = group.Sooner(wake, group.Sooner(c.wallet.Lender.CutForCloses(), c.wallet.Overdue(c.askLapse)))
		c.offerSwapIn()
		if c.toldReserve.empty {
			c.tellReserve(c.blocks.Tip())
		}
	}
	wake = group.Sooner(wake, group.Sooner(c.moves.Tick(), c.tokens.Tick()))
	c.recountLoans()
	c.storeHistoryID()
	c.blocks.Rewatch()
	return group.Sooner(wake, c.box.Flush())
}

// Priority implements group.Prioritized. The group reads one block a step, and calls wait while it is behind.
func (c *control) Priority() group.Priority {
	if c.blocks.Behind() {
		return group.Hurried
	}
	return group.Normal
}

// Stop implements group.App.
func (c *control) Stop() {
	c.endLease()
	c.blocks.Stop()
}

func (c *control) handle(event any) {
	if c.moves.Handle(event) {
		return
	}
	c.wallet.Hear(event)
	switch e := event.(type) {
	case *chain.Block:
		inWallet, inSettlements := c.wallet.Connect(e), c.coordinator.Block(e)
		c.uncrowd()
		c.expireUnpaid(e.Height)
		c.announceNode(false)
		c.wallet.Lender.CutForCloses()
		c.tellReserve(e.Height)
		if e.Height >= c.blocks.Tip() {
			c.shrinkCloseFees()
		}
		if inWallet {
			c.tellSpends(e.Height)
		}
		// A node may start again with no chain server, and its export must then know that the wallet has read each close.
		c.blocks.Done(e, inWallet || inSettlements || e.Height >= c.blocks.Tip())
	case *group.Message:
		c.box.Receive(e, c.letter)
	case *group.Call:
		if err := c.trust.Check(e.Request, c.begun); err != nil {
			e.Reply(err)
		} else if call := c.refusals.Admit(e, c.begun); call != nil {
			c.call(call)
		}
	case *wallet.Refused:
		c.wallet.Refunder.Outbid(e)
		c.coordinator.Event(e)
	default:
		c.coordinator.Event(e)
	}
}

func (c *control) call(call *group.Call) {
	if err := cmp.Or(c.checkRead(call.Request), c.checkPriced(call.Request)); err != nil {
		call.Reply(err)
		return
	}
	switch r := call.Request.(type) {
	case *op.Open:
		c.open(r, call)
		return
	case *op.GetDuty:
		call.Reply(c.blocks.Duty(c.box, c.slots.Owners()...))
		return
	case *op.Recover:
		c.trust.Lift()
		if r.RetriesEnded {
			halt.LastOverride(c.env).EndRetries(c.env)
		}
		call.Reply(c.recovery())
		return
	case *op.GetHistoryID:
		call.Reply(c.historyID())
		return
	case *op.GetRecovery:
		call.Reply(c.recovery())
		return
	case *op.PriceSplice:
		call.Reply(c.price(r))
		return
	case *op.NewAddress:
		if r.SwapIn && !c.takesSwapIns() {
			call.Reply(op.Errorf(op.Unsupported, "a hub, or any node with several shards, has no swap-in addresses"))
			return
		}
	case *op.Settle:
		if !c.Coordinator {
			call.Reply(op.Errorf(op.Unsupported, "only a hub runs settlements"))
			return
		}
	}
	if !c.wallet.Call(call) && !c.coordinator.Call(call) && !c.feed.Call(call) && !c.upgrades.Call(call) && !c.tokens.Call(call) && !c.webhooks.Call(call) {
		call.Reply(op.Errorf(op.Unsupported, "%T is not a request for the control group", call.Request))
	}
}

func (c *control) cut() (cut op.Cut) {
	if !c.Coordinator && format.Has(format.BalanceCuts) {
		cut.Height = c.blocks.Height()
		cut.ToShard, cut.ToControl = c.box.Counts(group.Shard(0))
	}
	return cut
}

// tell mails a letter to the owner of its slot.
func (c *control) tell(letter slot.Addressed) { c.box.Send(c.slots.OwnerOf(letter), letter) }

func (c *control) tellGroup(shard group.Index, letter letters.ToShard) { c.box.Send(shard, letter) }

func (c *control) letter(from group.Index, body any) {
	switch m := body.(letters.ToControl).(type) {
	case *letters.OpenChannel:
		c.openFor(m)
	case *letters.CloseCost:
		c.wallet.NoteCloseCost(m.Slots, m.Height, m.Amount, m.Timeouts)
		c.shrinkCloseFees()
	case *letters.CoinTaken:
		c.coinTaken(m)
	case *letters.OldIDs:
		m.Keep(c.env)
	case *letters.AnnounceNode:
		c.announceNode(true)
	case *letters.ProvedStale:
		if c.trust.Obey(recovery.Proof(*m)) {
			c.provedStale()
		}
		for _, shard := range c.slots.Owners() {
			c.tellGroup(shard, m)
		}
	case *letters.Overridden:
		c.endHistory()
	case *letters.Unpaid:
		c.hearUnpaid(m)
	case *letters.LeaseReport:
		c.lender(m.Class).hear(from, risk.Report(*m))
	case *letters.Opening:
		c.opening(m)
	case *letters.ProposalsLost:
		c.proposalsLost(m.Slots)
	case *letters.NeedCoins:
		if splice := m.Need.Back; splice == (chainhash.Hash{}) {
			c.tell(&letters.Granted{Channel: m.Channel, Grant: c.grant(m.Channel, m.Need)})
		} else if c.wallet.Lender.Back(splice) {
			c.tell(&letters.Granted{Channel: m.Channel, Grant: letters.Grant{Back: splice}})
		}
	case *letters.ReleaseCoins:
		c.release(m)
	case *letters.Stalled:
		c.wallet.Lender.NoteStall(m.Channel, m.Stall)
	case *letters.Earmark:
		c.wallet.Earmark(channelOwner(m.Channel, false), m.Amount)
		if m.Declined {
			c.wallet.DeclineSwapIn()
		}
	case *letters.SpliceOut:
		c.wallet.NoteSpliceOut(wallet.SpliceOut(*m))
	case *letters.Lapse:
		c.wallet.Lapsed(m.Owner, m.Until)
	case *letters.Publish:
		c.wallet.PublishShared(m.Tx, m.Funding, m.Shared, m.Close)
	case *letters.Forget:
		for _, id := range m.TxIDs {
			c.wallet.Lost(id, m.By)
		}
	case *letters.FindClose:
		if id, found := c.wallet.CloseOf(m.Funding); found {
			c.tell(&letters.CloseFound{Channel: m.Channel, TxID: id})
		}
	case *letters.Waiting:
		c.coordinator.Waiting(from, m.Count)
	case *letters.SwapInAnswer:
		c.takeSwapInAnswer(m)
	case *letters.CheckFunds:
		c.checkFunds(m)
	case *letters.SettleNow:
		c.coordinator.SettleNow(m)
	case *letters.Mustered:
		c.coordinator.Mustered(m)
	case *letters.Report:
		c.coordinator.Report(m)
	}
}

func (c *control) release(m *letters.ReleaseCoins) {
	owner := channelOwner(m.Channel, m.Claims)
	if m.Heir != 0 {
		for _, r := range m.Only {
			if spentAt := c.wallet.Lender.Pass(r.Coin, channelOwner(m.Heir, true), m.Heir); spentAt != 0 { // Only its last holder was told.
				c.tell(&letters.CoinSpent{Channel: m.Heir, Coin: r.Coin.OutPoint, Height: spentAt})
			}
		}
		return
	}
	if len(m.Only) > 0 {
		c.wallet.Lender.TakeBack(owner, m.Only, m.Height)
		return
	}
	if len(m.Signed) > 0 {
		c.wallet.Refunder.RefundPatiently(m.Signed, m.FeeLimit)
	}
	c.wallet.ReleaseAt(owner, m.Height)
}

// tellSpends is for a shard that read a block before it got a coin which that block spends, as a
// transaction that an old disk has forgotten can.
func (c *control) tellSpends(height int32) {
	c.wallet.SpentUnderClaims(func(alias ln.ShortID, coin wire.OutPoint) {
		c.tell(&letters.CoinSpent{Channel: alias, Coin: coin, Height: height})
	})
}

func channelOwner(alias ln.ShortID, claims bool) string {
	if claims {
		return "close of channel " + alias.String()
	}
	return "channel " + alias.String()
}

// lend fills in the grant for a close.
func (c *control) lend(alias ln.ShortID, need wallet.Need, g *letters.Grant) {
	need.Claimant = alias
	loan, err := c.wallet.Lender.Lend(channelOwner(alias, true), need)
	if err != nil && !c.wallet.AwaitsGift() {
		g.Refusal, g.Passing = err.Message, c.blocks.Height() < c.blocks.Tip()
	}
	g.Coins, g.Contested = loan.Coins, loan.Contested
	for _, holder := range loan.Recalls {
		c.tell(&letters.RecallCoins{Channel: holder})
	}
}

func (c *control) grant(alias ln.ShortID, n letters.CoinRequest) letters.Grant {
	g := letters.Grant{Ticket: n.Ticket, Claims: n.Claims}
	if n.Script {
		g.Script = c.wallet.NewScript(true)
	}
	if n.Need.Amount <= 0 {
		return g
	}
	if n.Claims {
		c.lend(alias, n.Need, &g)
		return g
	}
	coins, err := c.reserve(channelOwner(alias, false), n.Need)
	if err != nil {
		g.Refusal, g.Passing = err.Message, c.wallet.MayPass(channelOwner(alias, false), n.Need)
		return g
	}
	g.Coins = coins
	if n.Need.WithPrevTx {
		for _, coin := range coins {
			g.Parents = append(g.Parents, c.wallet.PrevTx(coin.OutPoint))
		}
	}
	return g
}

func (c *control) recovery() *op.Recovery {
	return &op.Recovery{Halted: c.trust.Halted, AwaitsRetries: halt.LastOverride(c.env).AwaitsRetries(c.env)}
}
