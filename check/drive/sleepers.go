package drive

import (
	"context"
	"sync"
	"syscall"
	"time"

	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// paySleepers pays two phones that are off, and restarts a hub machine while the payments wait. One
// phone is back in time, and the other only once its payment has ended. Two newcomers are suspended meanwhile.
func (c client) paySleepers() {
	here := c.phonesHere()
	if c.ctx.Err() != nil || len(c.rig.Phones) < 3 {
		return
	}
	defer c.deadline("the payments to sleeping phones", 3*time.Minute)()
	payer := c.rig.Phones[len(c.rig.Phones)-1]
	late, early := victim{c.fork(""), here[0], 0}, victim{c.fork(""), here[1], 0}
	hub := victim{c.fork(""), c.rig.Hub, pick(c, c.serving(c.rig.Hub))}
	together(late.process().Kill, early.process().Kill)
	c.await("the hub to miss two phones", time.Minute, func() bool {
		missed := 0
		for _, ch := range c.channels(c.rig.Hub) {
			if !ch.Online && (ch.ChannelId == c.first[late.node].ChannelId || ch.ChannelId == c.first[early.node].ChannelId) {
				missed++
			}
		}
		return missed == 2
	})
	one := early.fork("")
	idle, holding := victim{c.fork(""), c.rig.Newcomers[eager], 0}, victim{c.fork(c.name("pay")), c.rig.Newcomers[drowsy], 0}
	c.first[idle.node] = c.roomiest(idle.node)
	together(
		func() { late.down("sleep", syscall.SIGKILL, func() { late.payAsleep(payer, late.node) }) },
		func() { one.payAsleep(payer, early.node) },
		func() {
			early.down("sleep", syscall.SIGKILL, func() { sleep(c.ctx, early.between(5*time.Second, 10*time.Second)) })
		},
		func() { idle.paySuspended(payer) },
		func() {
			holding.payHeld(payment{payer: payer, payee: holding.node}, 1_000_000, holding.suspendUntilWoken)
		},
		func() { sleep(c.ctx, 2*time.Second); hub.bounce() },
	)
	c.await("the sleepers' channels", time.Minute, c.agreed)
}

// paySuspended pays a phone that has been frozen for longer than the hub signs to it unasked.
func (v victim) paySuspended(payer *rig.Node) {
	var paying sync.WaitGroup
	defer paying.Wait()
	one := v.fork("")
	v.frozen(record.SuspendIdle, func() {
		sleep(v.ctx, 1700*time.Millisecond)
		paying.Go(func() { one.payAsleep(payer, v.node) })
		sleep(v.ctx, v.between(5*time.Second, 10*time.Second))
	})
}

func (v victim) suspendUntilWoken() {
	ctx, stop := context.WithTimeout(v.ctx, time.Minute)
	defer stop()
	woken := v.nextWake(v.node)
	v.frozen(record.SuspendHolding, func() { waitFor(ctx, woken) })
}

// payAsleep makes each payment with one call, so that the answer is that of one attempt. It makes
// another if one is refused at once, as it may be for a cause that the payer's own link gives.
func (c client) payAsleep(payer, payee *rig.Node) {
	for range 10 {
		p := payment{op: c.name(record.Asleep), payer: payer, payee: payee}
		c.track(p)
		call := c.send(payer, 0, p.op, &pb.KeysendRequest{
			IdempotencyKey: p.op, NodeId: c.ids[payee.Name], AmountMsat: 1_000_000, Hints: []*pb.Hint{c.first[payee].GetHint()},
		}, time.Minute)
		if call.OK() || call.End-call.Start > 1 || !sleep(c.ctx, time.Second) {
			return
		}
	}
}
