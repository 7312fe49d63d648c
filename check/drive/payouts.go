package drive

import (
	"context"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// queuePayouts has one phone after another ask for several splice-outs at once, and cancel some of them by their keys.
// Now and then it asks for more than fit in one settlement.
func (c client) queuePayouts(round context.Context) {
	for _, i := range c.Perm(len(c.rig.Phones)) {
		if !sleep(round, c.between(time.Second, 6*time.Second)) {
			return
		}
		phone := c.rig.Phones[i]
		if phone.Outdated() {
			continue
		}
		var payouts []func()
		for range pick(c, []int{2, 3, 5, 8, 20}) {
			one := c.fork(c.name(record.Payout))
			payouts = append(payouts, func() { one.payOut(round, phone) })
		}
		together(payouts...)
	}
}

func (c client) payOut(round context.Context, phone *rig.Node) {
	channel := c.first[phone].ChannelId
	c.twice(phone, &pb.SpliceOutRequest{
		IdempotencyKey: c.op, Channel: channel, AmountSat: 10_000 + c.Int64N(10_000), FeeLimitSat: spliceFeeLimit, Address: c.outside(),
	})
	if c.chance(0.25) && sleep(round, c.between(0, 2*time.Second)) {
		c.fork("").twice(phone, &pb.CancelSpliceRequest{Channel: channel, SpliceKey: c.op})
	}
}
