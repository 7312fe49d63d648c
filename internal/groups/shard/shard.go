// Package shard is the group that owns a set of peers and all their channels.
//
// A Step has four parts. It takes in events; lets each peer's channels read their messages; gives
// the switch what became irrevocable; and then advances every channel that was touched, so that
// whatever is waiting goes into one commitment and one socket write. Reading and advancing run all
// the channels side by side on one curve batch. Last, it saves them and hands their messages to the gate.
package shard

import (
	"cmp"
	"log/slog"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/groups/blockcursor"
	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/groups/mail"
	"harborlane.example/spliced/internal/groups/refusal"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/htlcswitch"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/meter"
	"harborlane.example/spliced/internal/peer"
	"harborlane.example/spliced/internal/splice"
)

type shard struct {
	Config
	env        group.Env
	shared     channel.Env
	box        *mail.Box
	blocks     *blockcursor.Reader
	htlcSwitch *htlcswitch.Switch
	refusals   *refusal.Ledger
	meter      *meter.Meter
	feed       *feed.Feed
	started    time.Time
	steps      uint64

	peers map[ln.NodeID]*remote
	// connected lists those that have a link, in no order.
	connected []*remote
	table     table
	// usualInit is the latest peer's.
	usualInit *lnwire.Init

	// reading holds the peers whose messages this Step reads.
	reading []*remote
	// advancing is room for the channels that are being advanced, while others become ready.
	advancing []*entry
	// warming is room for a list of channels that are about to be looked at.
	warming []*entry
	// readOne and advanceOne take an index into reading and advancing.
	readOne, advanceOne func(int)
	// outbox is nil until the Step writes to a peer.
	outbox *outbox
	// committed gathers incoming HTLCs for the switch, which peels their onions in one batch.
	committed []htlc.Incoming

	// leaving holds the links that we have hung up on and that are not down yet. Their Close waits at
	// the gate, and is discarded with it if leadership ends.
	leaving    []peer.Link
	connecting []*connecting
	inquiries  []*inquiry
	// waiting counts the channels that wait for a settlement, and told is what the coordinator knows.
	waiting, told int
	// splicing counts the channels that are mid-splice.
	splicing int

	lot        lot
	vigils     vigils
	intake     intake
	lateness   lateness
	load       gauge
	tour       tour
	survey     survey
	search     *search
	orders     orderBook
	shortfalls shortfalls
	blobs      backlog
	followUps  []*followUp
	// holding says that the last Step left events waiting for the chain.
	holding bool
	// musters have yet to be answered.
	musters []*letters.Muster
}

// Start returns a shard's state machine.
func Start(cfg Config) group.Start {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	return func(env group.Env) group.App {
		s := &shard{
			Config: cfg, env: env, box: mail.Open(env), blocks: blockcursor.Open(env, cfg.Chain, cmp.Or(cfg.Birth, cfg.FirstHeight)),
			peers: map[ln.NodeID]*remote{}, table: newTable(), told: -1, started: env.Now(), intake: newIntake(),
			shortfalls: newShortfalls(), refusals: refusal.Open(env, cfg.Clock),
		}
		s.startGauge()
		s.blocks.Glances = cfg.Glances
		s.readOne = func(i int) { s.readPeer(s.reading[i]) }
		s.advanceOne = func(i int) { s.advancing[i].due.Time = s.advancing[i].Advance() }
		s.shared = channel.Env{
			KeepsReserve: cfg.KeepsReserve, Store: env, Curve: env.Curve(), Rand: env.Rand(), Ring: cfg.Ring, Txs: channel.LoadTxWatcher(env),
			Chain: *cfg.Params.GenesisHash, Coordinator: cfg.Coordinator, Policy: cfg.Policy, Now: env.Now(), Height: s.blocks.Height(),
			Pruner: channel.LoadPruner(env), Accept: cfg.Accept, Sell: cfg.Sell, Alone: cfg.Alone, Delay: cfg.Deadlines.Punish,
			Stays: cfg.Coordinator || cfg.AlwaysOn,
		}
		s.shared.Tip = s.blocks.Tip()
		s.shared.FromSeed = cfg.Birth > 0
		s.shared.BeginSpell()
		s.shared.Schedule = splice.Every(cfg.SettleEvery)
		if !cfg.NoHistory {
			s.feed = feed.Open(env)
		}
		if cfg.Meters != nil {
			s.meter = &cfg.Meters[env.Self()-group.Shard(0)]
		}
		s.htlcSwitch = htlcswitch.New(env, s.box, (*links)(s), htlcswitch.Config{
			Ring: cfg.Ring, Shards: cfg.Shards, Chain: s.shared.Chain, Policy: cfg.Policy, FinalDelta: cfg.Deadlines.Claim, Observer: cfg.Observer, Log: cfg.Log,
			Imprint: cfg.Imprint, Refusals: s.refusals, Feed: s.feed, Meter: s.meter, ShortOfSpace: cfg.ShortOfSpace, Forwards: cfg.forwards(),
		})
		if cfg.forwards() {
			s.shared.LostForwards = s.htlcSwitch.LostForwards
		}
		s.shared.Epoch = s.epoch()
		s.loadPeers()
		for _, c := range channel.Load(&s.shared) {
			s.adopt(c).logged = c.Status()
		}
		s.loadBlobs()
		s.htlcSwitch.Resume()
		old := s.enterEpoch()
		if old && !s.Alone {
			s.htlcSwitch.Overridden()
		}
		s.loadParked(old)
		s.loadOrders(old)
		s.tellUnpaid()
		s.recallOnions()
		s.startSearch()
		return s
	}
}

func (s *shard) adopt(c *channel.Channel) *entry { return s.table.Add(c, s.remote(c.Peer)) }

func (s *shard) remove(e *entry) {
	s.undoStandIn(e)
	s.table.Remove(e)
	s.reviewBlob(e)
	s.tidy(e.remote)
}

func (s *shard) newAlias() ln.ShortID {
	for {
		if alias := ln.NewAlias(int(s.env.Self()-group.Shard(0)), s.env.Rand().Uint64()); s.table.Get(alias) == nil {
			return alias
		}
	}
}

// Step implements group.App.
func (s *shard) Step(events []any) (wake time.Time) {
	s.steps++
	s.warmEvents(events)
	s.shared.Now = s.env.Now()
	s.shared.Epoch = s.epoch()
	s.shared.Late = s.lateness.begin(s.shared.Now)
	s.shared.Crowded = s.Crowded || s.load.crowded
	s.lookAtChain()
	caughtUp := s.blocks.Deliver(events, s.handle)
	s.holding = !caughtUp
	s.read()
	s.claimStrays()
	s.table.wakeDue(s.shared.Now)
	warm(s.table.ready)
	s.collect(s.table.ready)
	if caughtUp {
		s.releaseParked(s.table.ready)
		s.expireParked()
		s.tickOrders()
		wake = group.Sooner(s.htlcSwitch.Tick(), group.Sooner(s.tickConnecting(), s.tickInquiries()))
		wake = group.Sooner(wake, s.tickFollowUps())
	}
	wake = group.Sooner(wake, s.tickSight(caughtUp))
	s.htlcSwitch.PeelAgain()
	for len(s.table.ready) > 0 {
		s.advance()
		s.htlcSwitch.PeelAgain()
	}
	wake = group.Sooner(wake, s.answerMusters())
	s.save()
	if caughtUp {
		s.lookIn()
		wake = group.Sooner(wake, group.Sooner(s.lot.due(), s.vigils.due))
		wake = group.Sooner(wake, s.orders.due())
		if s.htlcSwitch.Behind() {
			wake = s.shared.Now
		}
	}
	s.feed.Flush()
	if s.Coordinator {
		wake = group.Sooner(wake, s.shedLoad())
	}
	wake = group.Sooner(wake, s.shared.Pruner.Tick(s.shared.Now))
	if s.shared.Txs.Cluttered() {
		s.sweep()
	}
	wake = group.Sooner(wake, group.Sooner(s.shared.Hearing.Wake(), s.intake.wake()))
	s.lateness.asked = group.Sooner(group.Sooner(wake, s.table.timers.next()), s.box.Flush())
	s.outbox = nil
	return s.lateness.asked
}

func (s *shard) handle(event any) {
	switch e := event.(type) {
	case *peer.Received:
		s.received(e)
	case *peer.Up:
		s.up(e.Link, e.Dialled)
		s.env.After(e.Handled)
	case *peer.Down:
		s.down(e.Link)
	case *group.Message:
		s.receiveMail(e)
	case *group.Call:
		s.call(e)
	case *chain.Block:
		s.block(e)
	case *probe:
		s.probeReturned(e)
	case *rescanned:
		s.rescanned(e.block)
	case *overheard:
		if c := s.table.Use(e.channel); c != nil {
			c.Overheard(e.txs)
		}
	case *inputsChecked:
		if c := s.table.Use(e.channel); c != nil {
			c.InputsChecked(e.id, e.outputs)
		}
	}
}

func (s *shard) advance() {
	batch := s.table.ready
	s.table.ready, s.advancing = s.advancing, batch
	for _, e := range batch {
		e.isReady = false
	}
	s.shared.Curve.Each(len(batch), s.advanceOne)
	warm(batch)
	for _, e := range batch {
		s.hangUpIfAsked(e.remote)
		s.table.timers.book(e, &e.timer, e.due.Time)
	}
	s.collect(batch)
	s.advancing = emptied(batch)
}

func (s *shard) save() {
	for _, e := range s.table.touched {
		e.isTouched = false
		if !e.isBackedUp {
			s.backUp(e)
		}
		if s.saveWatched(e) && e.Listed() {
			s.viewChanged(e)
		} else if e.Gone() {
			s.vanished(e)
		}
		if e.Closed() {
			s.endSale(e)
		}
		if s.Saved != nil {
			s.Saved(e.Channel)
		}
		if waiting := e.Waiting(); waiting != e.isWaiting {
			e.isWaiting = waiting
			if waiting {
				s.waiting++
			} else {
				s.waiting--
			}
		}
		s.noteSplicing(e, e.Splicing())
		if !e.remote.vouched && !e.Unproven() && !e.Closed() {
			s.vouch(e.remote)
		}
		s.flush(e.remote)
		if e.Gone() {
			s.remove(e)
		}
	}
	s.table.touched = emptied(s.table.touched)
	if s.Coordinator && s.told != s.waiting {
		s.told = s.waiting
		s.tell(&letters.Waiting{Count: s.waiting})
	}
}

func (s *shard) observe(event any) {
	if s.Observer != nil {
		s.env.After(func() { s.Observer(event) })
	}
}

// Stop implements group.App.
func (s *shard) Stop() {
	s.blocks.Stop()
	for _, e := range s.table.Active() {
		s.noteSplicing(e, false)
	}
	for _, link := range s.leaving {
		link.Close()
	}
	for _, id := range s.peerIDs() {
		if link := s.peers[id].link; link != nil {
			link.Close()
		}
	}
}
