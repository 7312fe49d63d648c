package shard

import (
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/groups/upgrade"
	"harborlane.example/spliced/internal/htlc"
)

// sideJobs are a shard's services. Most lie within the shard's own memory, which a Step asks for in one piece.
type sideJobs struct {
	admitter   admitter
	asker      asker
	liveness   liveness
	parking    parking
	strangers  strangers
	waker      waker
	waitlist   waitlist
	storage    peerStorage
	untold     untoldPreimages
	dialer     dialer
	survey     survey
	inputs     inputChecker
	firstHops  firstHops
	repayments repayments
	shortfalls shortfalls
	queries    queries
	loadMeter  loadMeter
	evictor    evictor
	repricer   repricer
	treasurer  treasurer
	bookkeeper bookkeeper
	market     market
	lost       lostChannels
	doubted    doubtedParts
	shelf      shelf
	seller     *liquidity.Seller
	buyer      *liquidity.Buyer
}

// makeServices gives each service all that it may use.
func (s *shard) makeServices() {
	h := &s.host
	s.sideJobs = sideJobs{
		admitter:   admitter{host: h, intake: &s.intake, htlcSwitch: s.htlcSwitch},
		asker:      asker{host: h, parking: &s.parking, htlcSwitch: s.htlcSwitch},
		liveness:   liveness{host: h},
		parking:    parking{host: h, liveness: &s.liveness, htlcSwitch: s.htlcSwitch},
		strangers:  strangers{host: h, reviewOrders: func() { s.seller.Review() }},
		waker:      waker{host: h, liveness: &s.liveness},
		waitlist:   waitlist{host: h},
		storage:    peerStorage{host: h, learnOfLost: s.lost.learnOfLost, recallUntold: s.untold.recall},
		untold:     untoldPreimages{host: h, lost: &s.lost, storage: &s.storage},
		dialer:     dialer{host: h, named: s.lost.claimFrom, hangUp: s.hangUp},
		survey:     survey{host: h},
		inputs:     inputChecker{host: h},
		firstHops:  firstHops{host: h},
		bookkeeper: bookkeeper{host: h, htlcSwitch: s.htlcSwitch},
		evictor:    evictor{host: h},
		repricer:   repricer{host: h},
		treasurer:  treasurer{host: h},
		repayments: repayments{host: h},
		shortfalls: newShortfalls(h),
		lost:       lostChannels{host: h, htlcSwitch: s.htlcSwitch, receipts: lostReceipts{host: h, lost: &s.lost, shelf: &s.shelf}},
		doubted:    doubtedParts{host: h, htlcSwitch: s.htlcSwitch, lost: &s.lost},
		shelf:      shelf{host: h, htlcSwitch: s.htlcSwitch, doubted: &s.doubted},
		loadMeter:  loadMeter{host: h},
		queries:    queries{host: h, doubts: s.lost.doubts, strangers: &s.strangers},
		market:     market{host: h, receipts: &s.lost.receipts, repayments: &s.repayments, liveness: &s.liveness, shortfalls: &s.shortfalls, strangers: &s.strangers},
	}
	s.sender = sender{gate: s.env, writing: s.admitter.review}
}

// startServices follows the loading of the channels. Within a phase, services run in this order. old is as EnterEpoch says.
func (s *shard) startServices(old bool) {
	r := &s.services
	s.strangers.start(r)
	s.storage.start(r)
	s.untold.start(r)
	s.parking.start(r, func(choices []*entry, o htlc.Offer) bool { return old && s.doubtParked(choices, o) })
	s.repayments.start(r)
	r.OnBlock(closeCosts{&s.host}.block)
	r.OnBlock(reserveCoins{&s.host}.block)

	proposals{&s.host}.start()
	publicChannels{&s.host}.start(r)
	rebalancer{&s.host}.start(r)
	staleChannels{&s.host, &s.lost}.start(r, func() bool { return s.htlcSwitch.Forgetful() }, func() { s.htlcSwitch.Recovered() })
	s.lost.start(r)
	s.doubted.start(r)
	s.shelf.start(r)
	lateWords{&s.host}.start(r)
	service.OnEvent(r, s.receiveCredit)

	s.seller = liquidity.StartSeller(r, liquidity.SellerConfig{
		Env: s.env, NewID: s.newOrderID, Shared: &s.shared, Chain: &s.market, Shard: &s.market, Switch: s.htlcSwitch, Feed: s.feed, Log: s.Log,
	})
	if old {
		s.seller.Surrender(s.doubted.doubtPart)
	}
	oldIDs{&s.host, s.seller, &s.repayments, &s.doubted}.start(r)
	r.OnRelease(func() { s.seller.Keep(s.slots.OwnsID) })
	s.market.tellUnpaid()
	r.OnStep(service.Prepare, s.htlcSwitch.Tick)
	service.OnEvent(r, s.htlcSwitch.Found)
	s.buyer = liquidity.StartBuyer(r, s.env, &s.shared, &s.market, s.htlcSwitch)
	s.survey.start(r)
	s.inputs.start(r)
	s.firstHops.start(r)
	s.waitlist.start(r)
	s.waker.start(r)
	s.admitter.start(r)
	s.asker.start(r)
	s.queries.start(r)
	s.bookkeeper.start(r)
	s.evictor.start(r)
	s.repricer.start(r)
	s.treasurer.start(r)
	s.loadMeter.start(r)
	service.Answer(r, func(*upgrade.Rewrite) *upgrade.Progress { return upgrade.Advance(s.env) })
}
