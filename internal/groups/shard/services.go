package shard

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/upgrade"
	"harborlane.example/spliced/internal/groups/recovery/channels"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/groups/shard/mailbox"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// sideJobs are a shard's services. Most lie within the shard's own memory, which a Step asks for in one piece.
type sideJobs struct {
	admitter   admitter
	asker      asker
	liveness   liveness
	notifier   notifier
	parking    parking
	strangers  strangers
	waker      waker
	waitlist   waitlist
	dialer     dialer
	survey     survey
	inputs     inputChecker
	firstHops  firstHops
	contact    firstContact
	repayments repayments
	shortfalls shortfalls
	queries    queries
	support    support
	loadMeter  loadMeter
	evictor    evictor
	repricer   repricer
	treasurer  treasurer
	bookkeeper bookkeeper
	market     market
	swapIns    swapIns
	recovery   *channels.Service
	tower      towerClient
	mailbox    *mailbox.Mailbox
	seller     *liquidity.Seller
	buyer      *liquidity.Buyer
}

// makeServices gives each service all that it may use.
func (s *shard) makeServices() {
	h := &s.host
	recovery := s.newRecovery()
	s.sideJobs = sideJobs{
		admitter:   admitter{host: h, intake: &s.intake, htlcSwitch: s.htlcSwitch},
		asker:      asker{host: h, parking: &s.parking, htlcSwitch: s.htlcSwitch},
		liveness:   liveness{host: h},
		notifier:   notifier{host: h},
		parking:    parking{host: h, liveness: &s.liveness, htlcSwitch: s.htlcSwitch, recall: s.htlcSwitch.Recall},
		strangers:  strangers{host: h, reviewOrders: func() { s.seller.Review() }},
		waker:      waker{host: h, liveness: &s.liveness},
		waitlist:   waitlist{host: h},
		dialer:     dialer{host: h, named: func(r *remote) { recovery.ClaimFrom(&r.recovery) }, hangUp: s.hangUp},
		survey:     survey{host: h},
		inputs:     inputChecker{host: h},
		firstHops:  firstHops{host: h},
		contact:    firstContact{host: h, dispatch: s.call},
		bookkeeper: bookkeeper{host: h, htlcSwitch: s.htlcSwitch},
		evictor:    evictor{host: h},
		repricer:   repricer{host: h},
		treasurer:  treasurer{host: h},
		repayments: repayments{host: h, htlcSwitch: s.htlcSwitch},
		shortfalls: newShortfalls(h),
		recovery:   recovery,
		loadMeter:  loadMeter{host: h},
		swapIns:    swapIns{host: h, policy: s.htlcSwitch.Invoices.Receiving},
		tower:      towerClient{host: h},
		support:    support{host: h, parking: &s.parking},
		queries: queries{
			host: h, doubts: recovery.Doubts, towerDuty: s.tower.duty, strangers: &s.strangers, payments: s.htlcSwitch.Payments,
			buyerDuty: func() string { return s.buyer.Duty() }, awaited: func() ln.Msat { return s.buyer.Awaited() },
		},
		market: market{host: h, recovery: recovery, repayments: &s.repayments, liveness: &s.liveness, shortfalls: &s.shortfalls, strangers: &s.strangers},
	}
	s.sender = sender{gate: s.env, writing: func(r *remote) {
		s.admitter.review(r)
		recovery.Writing(&r.recovery)
	}}
}

// startServices follows the loading of the channels. Within a phase, services run in this order. old is as EnterEpoch says.
func (s *shard) startServices(old bool) {
	r := &s.services
	s.strangers.start(r)
	s.recovery.StartBackups(r)
	s.parking.start(r, func(choices []*entry, o htlc.Outgoing) bool { return old && s.doubtParked(choices, o) })
	s.repayments.start(r)
	r.OnBlock(closeCosts{&s.host}.block)
	reserveCoins{&s.host}.start(r)

	proposals{&s.host}.start()
	publicChannels{&s.host}.start(r)
	rebalancer{&s.host}.start(r)
	s.recovery.Start(r)
	service.OnEvent(r, s.receiveCredit)
	service.OnMessage(r, s.hearTrampolinePrice)

	s.startMailbox(r)
	metered := meteredEnv{s.env, &s.channelStore}
	s.seller = liquidity.StartSeller(r, liquidity.SellerConfig{
		Env: metered, NewID: s.newOrderID, Shared: &s.shared, Chain: &s.market, Shard: &s.market, Switch: s.htlcSwitch, Feed: s.feed, Log: s.Log,
		SlotOf: func(peer ln.NodeID) slot.Slot { return s.slots.OfKey(peer[:]) }, Mailbox: s.mailbox,
	})
	if old {
		s.seller.Surrender(s.recovery.Doubted.Doubt)
	}
	oldIDs{&s.host, s.seller, &s.repayments, &s.recovery.Doubted}.start(r)
	r.OnRelease(func() { s.seller.Keep(s.slots.OwnsID) })
	s.market.tellUnpaid()
	r.OnStep(service.Prepare, s.htlcSwitch.Tick)
	service.OnEvent(r, s.htlcSwitch.Found)
	s.buyer = liquidity.StartBuyer(r, liquidity.BuyerConfig{
		Env: metered, Shared: &s.shared, Peers: &s.market, Invoices: s.htlcSwitch.Invoices, Network: invoice.Network(s.Params), FinalDelta: PhoneDeadlines.Claim,
	})
	s.findDebtors()
	s.swapIns.start(r)
	s.survey.start(r)
	s.inputs.start(r)
	s.firstHops.start(r)
	s.contact.start(r)
	s.waitlist.start(r)
	s.waker.start(r)
	s.admitter.start(r)
	s.asker.start(r)
	s.notifier.start(r)
	s.queries.start(r)
	s.support.ordered = s.seller.Held
	s.support.start(r)
	s.bookkeeper.start(r)
	s.evictor.start(r)
	s.repricer.start(r)
	s.treasurer.start(r)
	s.loadMeter.start(r)
	s.tower.start(r)
	service.Answer(r, func(*upgrade.Rewrite) *upgrade.Progress { return upgrade.Advance(s.env) })
}
