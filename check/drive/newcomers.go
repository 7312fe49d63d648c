package drive

import (
	"context"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Each round has a newcomer of each kind.
const (
	eager    = iota // makes two invoices at once, and then buys inbound capacity
	drowsy          // has a standing policy, is off until the hub wakes it, and from the second round on outgrows its channel
	leaving         // takes everything out again
	newKinds = iota
)

// welcome has a round's newcomers join at about the same time, so that their channels may share a funding.
func (c client) welcome(round context.Context, number int) {
	c.each(c.rig.Newcomers[:number*newKinds], client.withdrawAll)
	sleep(round, c.between(0, c.config.Round/2))
	c.arrived.Store(int32(number+1) * newKinds)
	c.each(c.rig.Newcomers[number*newKinds:][:newKinds], func(c client, n *rig.Node) {
		c.join(round, n, slices.Index(c.rig.Newcomers, n)%newKinds)
	})
}

// join takes a phone with no coin and no channel to its first payment, and uses the channel at once.
func (c client) join(round context.Context, n *rig.Node, kind int) {
	c.connect(n, c.rig.Hub, false)
	amount := 100_000_000 + c.Int64N(300_000_000) // on both sides of the least fee
	c.insist(n, &pb.QuoteChannelRequest{AmountMsat: amount})
	for _, terms := range []*pb.BuyChannel{{OpeningFeeLimitMsat: amount}, {OpeningFeeLimitMsat: 1_999_999, TrustUnconfirmed: true}} {
		c.insist(n, &pb.CreateInvoiceRequest{AmountMsat: amount, BuyChannel: terms})
	}

	if kind == drowsy {
		c.setPolicy(n)
	}

	var running sync.WaitGroup
	paying, paid := context.WithCancel(round)
	v := victim{c.fork(""), n, 0}
	if kind == eager {
		second := c.fork(c.name("pay"))
		running.Go(func() { second.payFirst(n, amount/8, func() {}) })
	}
	c.fork(c.name("pay")).payFirst(n, amount, func() {
		if kind != drowsy {
			running.Go(func() { v.harmPhones(paying, []*rig.Node{n}, 100*time.Millisecond) })
			return
		}
		v.process().Kill()
		woken := c.nextWake(n)
		running.Go(func() { v.down("sleep", syscall.SIGKILL, func() { waitFor(paying, woken) }) })
	})
	paid()
	running.Wait()

	c.fork(c.name("pay")).payInvoice(payment{payer: n, payee: pick(c, c.rig.Phones)}, 10_000+c.Int64N(2_000_000))
	c.fork(c.name("pay")).payInvoice(payment{payer: pick(c, c.rig.Phones), payee: n}, 10_000+c.Int64N(2_000_000))
	bought := c.roomiest(n)
	for ; bought.GetLocalMsat() == 0 && round.Err() == nil; bought = c.roomiest(n) {
		sleep(round, 100*time.Millisecond)
	}
	channel, machine := bought.GetChannelId(), pick(c, c.serving(c.rig.Hub))
	if bought.GetLocalMsat() > 0 { // The hub may close a channel over which no payment has come.
		c.send(c.rig.Hub, machine, c.name(record.Promised), &pb.CloseChannelRequest{Channel: channel}, patience)
	}
	switch one := c.fork(c.name("splice")); kind {
	case eager:
		one.buyInbound(n, channel)
	case drowsy:
		if slices.Index(c.rig.Newcomers, n) >= newKinds {
			c.outgrow(round, n)
		}
	case leaving:
		one.twice(n, &pb.SpliceOutRequest{IdempotencyKey: one.op, Channel: channel, All: true, FeeLimitSat: spliceFeeLimit})
		c.grant(n, 2, 50_000)
	}
}

// setPolicy gives a phone a standing policy, unless the run begins on an older release. The hub asks it for invoices before and after.
func (c client) setPolicy(n *rig.Node) {
	fetch := func(amount int64) {
		c.insist(c.rig.Hub, &pb.RequestInvoiceRequest{NodeId: c.ids[n.Name], AmountMsat: amount, DescriptionHash: strings.Repeat("07", 32)})
	}
	if c.config.From != "" {
		return
	}
	fetch(50_000_000)
	set := &pb.SetReceivingRequest{Policy: &pb.ReceivingPolicy{FeeLimitMsat: 10_000_000, MinAmountMsat: 5000, TrustUnconfirmed: true}}
	c.until(n, set, func(call *record.Call) bool {
		return call.Refused() || call.OK() && answer[*pb.SetReceivingResponse](call).Warning == ""
	})
	fetch(4999)
	fetch(50_000_000)
}

// outgrow has a phone paid more than its channel can receive, once that has confirmed, while the phone is harmed.
func (c client) outgrow(round context.Context, n *rig.Node) {
	ch := c.roomiest(n)
	for ; ch.GetUnconfirmed() && round.Err() == nil; ch = c.roomiest(n) {
		sleep(round, time.Second)
	}
	var running sync.WaitGroup
	paying, paid := context.WithCancel(round)
	v := victim{c.fork(""), n, 0}
	c.fork(c.name("pay")).payFirst(n, ch.GetRemoteMsat()+10_000_000, func() {
		running.Go(func() { v.harmPhones(paying, []*rig.Node{n}, 100*time.Millisecond) })
	})
	paid()
	running.Wait()
}

// payFirst has a phone pay an invoice that buys a channel, and reads the balance that it leaves.
func (c client) payFirst(n *rig.Node, amount int64, meanwhile func()) {
	bill := &pb.CreateInvoiceRequest{IdempotencyKey: c.op, AmountMsat: amount}
	if c.config.From != "" || answer[*pb.GetReceivingResponse](c.insist(n, &pb.GetReceivingRequest{})).GetPolicy() == nil {
		bill.BuyChannel = &pb.BuyChannel{OpeningFeeLimitMsat: amount / 2, TrustUnconfirmed: true}
	}
	call := c.need(n, bill)
	invoice := answer[*pb.CreateInvoiceResponse](call).GetInvoice()
	p := payment{op: c.op, payer: pick(c, c.rig.Phones), payee: n, hash: invoice.GetPaymentHash()}
	c.track(p)
	meanwhile()
	request := &pb.PayInvoiceRequest{IdempotencyKey: c.op, Invoice: invoice.GetText(), Channel: c.first[p.payer].ChannelId}
	c.insist(p.payer, request)
	c.insist(n, &pb.GetBalanceRequest{})
	c.insist(p.payer, request)
	c.lookUp(p, c.once)
}

// roomiest returns the open channel over which a phone can receive the most, or nil.
func (c client) roomiest(n *rig.Node) (best *pb.Channel) {
	for _, ch := range c.channels(n) {
		if ch.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && ch.RemoteMsat >= best.GetRemoteMsat() {
			best = ch
		}
	}
	return best
}

func (c client) buyInbound(n *rig.Node, channel string) {
	c.twice(n, &pb.BuyInboundRequest{
		IdempotencyKey: c.op, Channel: channel, AmountSat: 100_000 + c.Int64N(300_000), PriceLimitSat: 4000, FeeLimitSat: spliceFeeLimit,
	})
}

func (c client) withdrawAll(n *rig.Node) {
	if c.wallet(n).GetSpendableSat() > 0 {
		one := c.fork(c.name("withdraw"))
		request := &pb.WithdrawRequest{IdempotencyKey: one.op, Address: one.outside(), All: true}
		one.insist(n, request)
		one.insist(n, request)
	}
}

// nextWake returns a channel that is closed when the hub's stream next asks for a phone to be woken.
func (r *run) nextWake(n *rig.Node) <-chan struct{} {
	woken := make(chan struct{})
	r.waiting.Store(r.ids[n.Name], woken)
	return woken
}

func (r *run) heed(events []*pb.Event) {
	for _, e := range events {
		if woken, waits := r.waiting.LoadAndDelete(e.GetWake().GetNodeId()); waits {
			close(woken.(chan struct{}))
		}
	}
}

func waitFor(ctx context.Context, done <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-done:
	}
}
