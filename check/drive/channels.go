package drive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	spliceFeeLimit = 50_000
	// lowRate is mostly below the market, so that the transaction waits and can be replaced.
	lowRate = 2
)

// outside returns an address that belongs to no node, and that only this operation pays.
func (c client) outside() string {
	hash := sha256.Sum256(fmt.Append(nil, c.op))
	a, err := address.NewAddressWitnessPubKeyHash(hash[:20], &chaincfg.RegressionNetParams)
	c.must(err)
	return a.EncodeAddress()
}

// twice makes a call that has a key, and often repeats it after its success.
func (c client) twice(n *rig.Node, request proto.Message) {
	if c.attempt(n, request).OK() && c.chance(0.5) {
		c.insist(n, request)
	}
}

func (c client) rate() float64 { return pick(c, []float64{0, lowRate}) }

// splice keeps both ends of a phone's channels asking for splices, bumping and cancelling them.
func (c client) splice(round context.Context, phone *rig.Node) {
	bump := float64(lowRate)
	for sleep(round, c.between(200*time.Millisecond, 2500*time.Millisecond)) {
		channel, end := pick(c, c.usable(phone)), pick(c, []*rig.Node{phone, phone, phone, c.rig.Hub})
		call := c.once(end, &pb.ListSplicesRequest{Channel: channel})
		splices := answer[*pb.ListSplicesResponse](call).GetSplices()
		i := slices.IndexFunc(splices, judge.Unfinished)
		switch {
		case !call.OK():
		case i < 0:
			bump = lowRate
			c.fork(c.name("splice")).requestSplice(end, channel)
		case c.chance(0.15):
			c.once(end, &pb.CancelSpliceRequest{Channel: channel})
		case splices[i].Status == pb.SpliceStatus_SPLICE_STATUS_PENDING && bump < 20:
			bump += 2
			c.once(end, &pb.BumpSpliceRequest{Channel: channel, FeeRateSatPerVbyte: bump})
		}
	}
}

func (c client) requestSplice(end *rig.Node, channel string) {
	if end != c.rig.Hub && c.chance(0.15) {
		c.buyInbound(end, channel)
		return
	}
	mode := pb.SpliceMode_SPLICE_MODE_UNSPECIFIED
	switch draw := c.IntN(20); {
	case draw < 6:
		mode = pb.SpliceMode_SPLICE_MODE_NOW
	case draw == 6:
		mode = pb.SpliceMode_SPLICE_MODE_JOIN
		c.joining.Store(c.op, true)
	}
	amount := 20_000 + c.Int64N(80_000)
	if c.chance(0.5) {
		c.twice(end, &pb.SpliceInRequest{
			IdempotencyKey: c.op, Channel: channel, AmountSat: amount, FeeLimitSat: spliceFeeLimit, FeeRateSatPerVbyte: c.rate(), Mode: mode,
		})
		return
	}
	c.twice(end, &pb.SpliceOutRequest{
		IdempotencyKey: c.op, Channel: channel, AmountSat: amount, FeeLimitSat: spliceFeeLimit, FeeRateSatPerVbyte: c.rate(), Mode: mode,
		Address: pick(c, []string{"", c.outside()}),
	})
}

// settle starts and bumps settlements.
func (c client) settle(round context.Context) {
	for sleep(round, c.between(500*time.Millisecond, 3*time.Second)) {
		if c.chance(0.6) {
			one := c.fork(c.name("settle"))
			one.twice(c.rig.Hub, &pb.RunSettlementRequest{IdempotencyKey: one.op, FeeRateSatPerVbyte: c.rate()})
		}
		for _, s := range answer[*pb.ListSettlementsResponse](c.once(c.rig.Hub, &pb.ListSettlementsRequest{})).GetSettlements() {
			if s.Status == pb.SettlementStatus_SETTLEMENT_STATUS_BROADCAST && s.FeeRateSatPerVbyte < 12 && c.chance(0.7) {
				c.once(c.rig.Hub, &pb.BumpSettlementRequest{SettlementId: s.SettlementId, FeeRateSatPerVbyte: s.FeeRateSatPerVbyte + 2})
			}
		}
	}
}

// churns reports whether the phone at that place has channels opened and closed. The others' books must be right to the millisatoshi.
func churns(phone int) bool { return phone%3 == 0 }

// rush has the hub asked for several channels at once, each in a request of its own, so that they may share a funding.
func (c client) rush(round context.Context) {
	if !sleep(round, c.between(0, c.config.Round)) {
		return
	}
	c.each(c.rig.Phones, func(c client, phone *rig.Node) {
		if churns(slices.Index(c.rig.Phones, phone)) {
			c.openSecond(c.rig.Hub, phone)
		}
	})
}

func (c client) openSecond(opener, peer *rig.Node) {
	one := c.fork(c.name("open"))
	one.twice(opener, &pb.OpenChannelsRequest{IdempotencyKey: one.op, Channels: []*pb.NewChannel{
		{NodeId: c.ids[peer.Name], CapacitySat: 1_000_000 + c.Int64N(500_000), PushMsat: 500_000_000},
	}})
}

// churn opens and closes a second channel to a phone, from either end.
func (c client) churn(round context.Context, phone *rig.Node) {
	for sleep(round, c.between(time.Second, 6*time.Second)) {
		call := c.once(phone, &pb.ListChannelsRequest{})
		channels := answer[*pb.ListChannelsResponse](call).GetChannels()
		i := slices.IndexFunc(channels, func(ch *pb.Channel) bool {
			return ch.ChannelId != c.first[phone].ChannelId && ch.Status <= pb.ChannelStatus_CHANNEL_STATUS_OPEN
		})
		ends := []*rig.Node{phone, c.rig.Hub}
		c.Shuffle(2, func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
		switch {
		case !call.OK():
		case i < 0:
			c.openSecond(ends[0], ends[1])
		case channels[i].Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && c.chance(0.5):
			c.insist(ends[0], &pb.CloseChannelRequest{Channel: channels[i].ChannelId})
		}
	}
}

// withdraw pays from the nodes' wallets, which competes with splices for their coins.
func (c client) withdraw(round context.Context) {
	for sleep(round, c.between(time.Second, 4*time.Second)) {
		one := c.fork(c.name("withdraw"))
		from := pick(c, []*rig.Node{c.rig.Hub, pick(c, c.rig.Phones)})
		one.twice(from, &pb.WithdrawRequest{IdempotencyKey: one.op, Address: one.outside(), AmountSat: 10_000 + c.Int64N(10_000)})
	}
}

// market moves the fee rate that miners ask, so that cheap transactions sometimes confirm.
func (c client) market(round context.Context) {
	for sleep(round, c.between(3*time.Second, 9*time.Second)) {
		c.must(c.rig.Chain.Command("feerate", pick(c, []int{lowRate, 5, 5, 7})))
	}
}
