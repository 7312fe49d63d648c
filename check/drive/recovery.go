package drive

import (
	"slices"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// reclaim shows that the nodes' stored commitments are worth what the API says. It leaves each
// first channel with two candidates and a payment made since, kills everything, and force-closes
// from either end: some channels while the candidates wait, and the rest once one is in a block.
// One phone gets an old disk first, and another loses all but its seed. Others hold payments throughout.
func (c client) reclaim() {
	if c.ctx.Err() != nil {
		return
	}
	c.at(c.config.lastBlackout() - spliceTime)
	c.note(func(r *record.Record) { r.Recovery = c.now() })
	_, err := c.sampleTip()
	c.must(err)
	defer c.deadline("every channel to be force-closed and swept", 5*time.Minute)()
	here := c.phonesHere()
	two := c.Perm(len(here))
	old, lost := victim{c, here[two[0]], 0}, victim{c, here[two[1]], 0}
	backup := old.backup("unspliced")
	c.leaveMidSplice()
	if c.chance(0.5) {
		backup = old.backup("unpaid")
	}
	c.each(c.rig.Phones, func(c client, phone *rig.Node) {
		c.need(c.rig.Hub, &pb.KeysendRequest{
			IdempotencyKey: c.name("pay"), NodeId: c.ids[phone.Name], AmountMsat: 100_000_000, Channel: c.first[phone].ChannelId,
		})
	})
	c.await("the payments to be settled", time.Minute, c.agreed)
	c.blackoutAt(c.config.lastBlackout())
	c.await("the channels to converge", time.Minute, c.agreed)

	inFlight := c.takeOff(slices.DeleteFunc(slices.Clone(c.rig.Phones), func(n *rig.Node) bool { return n == old.node || n == lost.node }))

	// Nobody orders these two to close: they must get the hub to do it. The exception is a second
	// channel of the old disk, which may not have changed since the backup and so may go on.
	for _, ch := range c.channels(old.node) {
		if ch.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && ch.ChannelId != c.first[old.node].ChannelId {
			c.need(c.rig.Hub, &pb.CloseChannelRequest{Channel: ch.ChannelId, Force: true})
		}
	}
	old.replaceDisk(record.RollBack, backup)
	lost.during("restore from seed", func() { c.must(c.rig.Restore(lost.node)) })
	c.connect(lost.node, c.rig.Hub, false)

	// The members of the settlement share one fate, so they are closed together.
	settlementFirst := c.chance(0.3)
	var first, second []*rig.Node
	for i, phone := range c.rig.Phones {
		switch {
		case phone == old.node || phone == lost.node:
		case i%4 == 1 || i%2 == 0 && settlementFirst:
			first = append(first, phone)
		default:
			second = append(second, phone)
		}
	}
	close(inFlight.closing)
	c.each(append(first, c.rig.Newcomers...), client.forceClose)
	sleep(c.ctx, rig.BlockEvery) // for the commitments to reach the mempool
	c.must(c.rig.Chain.Command("feerate", 1))
	c.must(c.rig.Chain.Command("mine", 1))
	c.each(second, client.forceClose)

	// The first blocks come a few at a time, so that each claim is mined well before its HTLC expires. Once all
	// have expired, only the delays are left.
	for step, swept := 0, false; !swept && sleep(c.ctx, 100*time.Millisecond); step++ {
		blocks := 40
		if step < 12 {
			blocks = 4
			sleep(c.ctx, 400*time.Millisecond)
		} else if step > 22 {
			blocks = 200
		}
		if step == 2 {
			close(inFlight.closed)
		}
		c.must(c.rig.Chain.Command("mine", blocks))
		height, err := c.sampleTip()
		c.must(err)
		swept = true
		for _, n := range c.rig.Nodes() {
			c.await("a node to follow the chain", time.Minute, func() bool {
				return answer[*pb.GetWalletResponse](c.need(n, &pb.GetWalletRequest{})).GetBlockHeight() >= height
			})
			swept = !c.unfinished(n) && swept // every node is read, for the record
		}
	}
	c.land(inFlight)
	c.each(c.rig.Nodes(), func(c client, n *rig.Node) { c.need(n, &pb.ExportBooksRequest{}) })
}

// leaveMidSplice puts every other phone in a settlement and the rest in a standard splice, below
// the market's rate. The hub's timer may settle at the market's rate first; that only tests less.
func (c client) leaveMidSplice() {
	c.must(c.rig.Chain.Command("feerate", 8))
	c.each(c.rig.Phones, func(c client, phone *rig.Node) {
		request := &pb.SpliceInRequest{
			IdempotencyKey: c.name("splice"), Channel: c.first[phone].ChannelId, AmountSat: 200_000,
			FeeLimitSat: spliceFeeLimit, FeeRateSatPerVbyte: lowRate,
		}
		if slices.Index(c.rig.Phones, phone)%2 == 1 {
			request.Mode = pb.SpliceMode_SPLICE_MODE_NOW
		}
		c.need(phone, request)
	})
	c.await("the splices to be signed", time.Minute, func() bool {
		c.need(c.rig.Hub, &pb.RunSettlementRequest{IdempotencyKey: c.name("settle"), FeeRateSatPerVbyte: lowRate})
		return !slices.ContainsFunc(c.rig.Phones, func(phone *rig.Node) bool {
			return slices.ContainsFunc(c.splices(phone), func(s *pb.Splice) bool { return s.Status < pb.SpliceStatus_SPLICE_STATUS_PENDING })
		})
	})
	for _, s := range c.openSettlements() {
		c.insist(c.rig.Hub, &pb.BumpSettlementRequest{SettlementId: s.SettlementId, FeeRateSatPerVbyte: 2 * lowRate})
	}
	c.each(c.rig.Phones, func(c client, phone *rig.Node) {
		if slices.Index(c.rig.Phones, phone)%2 == 1 {
			c.insist(phone, &pb.BumpSpliceRequest{Channel: c.first[phone].ChannelId, FeeRateSatPerVbyte: 2 * lowRate})
		}
	})
}

func (c client) forceClose(phone *rig.Node) {
	for _, ch := range c.channels(phone) {
		if ch.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN {
			c.need(pick(c, []*rig.Node{phone, c.rig.Hub}), &pb.CloseChannelRequest{Channel: ch.ChannelId, Force: true})
		}
	}
}
