package shard

import (
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/htlc"
)

// sideJobs are a shard's services. Most lie within the shard's own memory, which a Step asks for in one piece.
type sideJobs struct {
	throttle   throttle
	liveness   liveness
	parking    parking
	strangers  strangers
	waker      waker
	waitlist   waitlist
	storage    peerStorage
	dialer     dialer
	survey     survey
	repayments repayments
	shortfalls shortfalls
	queries    queries
	market     market
	seller     *liquidity.Seller
	buyer      *liquidity.Buyer
}

// makeServices gives each service all that it may use.
func (s *shard) makeServices() {
	h := &s.host
	s.sideJobs = sideJobs{
		throttle:   throttle{host: h, intake: &s.intake},
		liveness:   liveness{host: h},
		parking:    parking{host: h, liveness: &s.liveness, htlcSwitch: s.htlcSwitch},
		strangers:  strangers{host: h},
		waker:      waker{host: h, liveness: &s.liveness},
		waitlist:   waitlist{host: h},
		storage:    peerStorage{host: h, learnOfLost: s.learnOfLost},
		dialer:     dialer{host: h, named: s.claimFrom, hangUp: s.hangUp},
		survey:     survey{host: h},
		repayments: repayments{host: h},
		shortfalls: newShortfalls(h),
		queries:    queries{host: h, doubts: s.doubts, strangers: &s.strangers},
		market:     market{host: h, liveness: &s.liveness, shortfalls: &s.shortfalls},
	}
	s.sender = sender{gate: s.env, piggyback: s.throttle.advise}
}

// startServices follows the loading of the channels. Within a phase, services run in this order. old is as enterEpoch says.
func (s *shard) startServices(old bool) {
	r := &s.services
	s.strangers.start(r)
	s.storage.start(r)
	s.parking.start(r, func(choices []*entry, o htlc.Offer) bool { return old && s.doubt(choices, o) })
	s.repayments.start(r)

	r.OnStep(service.Prepare, s.tickDoubtedParts)
	staleChannels{&s.host, s.trust}.start(r)
	r.OnBlock(s.findStrays)
	r.OnBlock(s.keepShown)
	r.OnBlock(s.reviewDoubtedParts)
	service.OnEvent(r, func(e *rescanned) { s.rescanned(e.block) })

	s.seller = liquidity.StartSeller(r, liquidity.SellerConfig{
		Env: s.env, Shared: &s.shared, Chain: &s.market, Shard: &s.market, Switch: s.htlcSwitch, Feed: s.feed, Log: s.Log,
	})
	s.loadDoubtedParts(old)
	s.market.tellUnpaid()
	r.OnStep(service.Prepare, s.htlcSwitch.Tick)
	s.buyer = liquidity.StartBuyer(r, s.env, &s.shared, &s.market)
	r.OnStep(service.Prepare, s.tickFollowUps)
	s.survey.start(r)
	s.waitlist.start(r)
	s.waker.start(r)
	s.throttle.start(r)
	s.queries.start(r)
}
