package drive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// each runs f for every node at once.
func (c client) each(nodes []*rig.Node, f func(client, *rig.Node)) {
	var running sync.WaitGroup
	for _, n := range nodes {
		one := c.fork("")
		running.Go(func() { f(one, n) })
	}
	running.Wait()
}

// need is insist for a call without which the run cannot go on.
func (c client) need(n *rig.Node, request proto.Message) *record.Call {
	call := c.insist(n, request)
	if !call.OK() {
		c.stop(errors.New(call.String()))
	}
	return call
}

func (c client) channels(n *rig.Node) []*pb.Channel {
	return answer[*pb.ListChannelsResponse](c.need(n, &pb.ListChannelsRequest{})).GetChannels()
}

func (c client) splices(n *rig.Node) []*pb.Splice {
	return answer[*pb.ListSplicesResponse](c.need(n, &pb.ListSplicesRequest{})).GetSplices()
}

func (c client) openSettlements() []*pb.Settlement {
	return answer[*pb.ListSettlementsResponse](c.need(c.rig.Hub, &pb.ListSettlementsRequest{OpenOnly: true})).GetSettlements()
}

func (c client) wallet(n *rig.Node) *pb.WalletBalance {
	return answer[*pb.GetWalletResponse](c.need(n, &pb.GetWalletRequest{})).GetBalance()
}

// setUp starts everything, funds the wallets, and opens a channel to each phone.
func (c client) setUp() {
	const limit = 3 * time.Minute
	defer c.deadline("the nodes to be set up", limit)()
	c.must(c.rig.Chain.Start())
	c.await("the chain", limit, func() bool { _, err := c.sampleTip(); return err == nil })
	c.startAll()
	for _, n := range c.rig.Nodes() {
		info := answer[*pb.GetInfoResponse](c.need(n, &pb.GetInfoRequest{}))
		c.ids[n.Name] = info.GetNodeId()
		if n == c.rig.Hub {
			c.expiryDelta = info.GetPolicy().GetExpiryDeltaBlocks()
		}
	}
	c.grant(c.rig.Hub, 16, int64(len(c.rig.Phones))*10_000_000)
	c.each(c.rig.Phones, func(c client, phone *rig.Node) { c.grant(phone, 4, 5_000_000) })
	c.must(c.rig.Chain.Command("mine", 3))

	open := &pb.OpenChannelsRequest{IdempotencyKey: c.name("open")}
	for i, phone := range c.rig.Phones {
		caller, callee := phone, c.rig.Hub
		if i%4 == 3 { // as a merchant with an address of its own
			caller, callee = callee, caller
		}
		c.connect(caller, callee, true)
		open.Channels = append(open.Channels, &pb.NewChannel{NodeId: c.ids[phone.Name], CapacitySat: 10_000_000, PushMsat: 5_000_000_000})
	}
	c.await("the hub's coins", limit, func() bool { w := c.wallet(c.rig.Hub); return w.GetSpendableSat() > 0 && w.GetPendingSat() == 0 })
	c.fork(open.IdempotencyKey).need(c.rig.Hub, open)
	for _, phone := range c.rig.Phones {
		c.await("the first channels", limit, func() bool {
			channels := c.channels(phone)
			if len(channels) == 0 || channels[0].Status != pb.ChannelStatus_CHANNEL_STATUS_OPEN || channels[0].Hint == nil {
				c.must(c.rig.Chain.Command("mine", 1))
				return false
			}
			c.first[phone], c.open[phone] = channels[0], []string{channels[0].ChannelId}
			return true
		})
	}
	c.await("the channels to be ready", limit, c.agreed)
	for i := range c.rig.Founders() {
		c.await("the hub's machines", limit, func() bool { return c.whole(i, patience) })
	}
	if c.config.Zones {
		c.separateZones()
	}
}

func (r *run) startAll() {
	for _, n := range r.rig.Nodes() {
		for _, i := range r.serving(n) {
			r.must(n.Machines[i].Start())
		}
	}
}

func (c client) connect(caller, callee *rig.Node, wait bool) {
	request := &pb.ConnectPeerRequest{NodeId: c.ids[callee.Name], Wait: wait}
	for _, i := range c.serving(callee) {
		request.Addresses = append(request.Addresses, callee.Addresses[i])
	}
	c.need(caller, request)
}

func (c client) grant(n *rig.Node, coins int, size int64) {
	for range coins {
		address := answer[*pb.NewAddressResponse](c.need(n, &pb.NewAddressRequest{})).GetAddress()
		c.must(c.rig.Chain.Command("fund", address, size))
		c.note(func(r *record.Record) {
			r.Grants = append(r.Grants, record.Grant{Node: n.Name, Address: address, Sat: size})
		})
	}
}

// watch reads every node's channels several times a second, without waiting for earlier answers.
func (c client) watch(ctx context.Context) {
	var reading sync.WaitGroup
	defer reading.Wait()
	for turn := 0; sleep(ctx, 125*time.Millisecond); turn++ {
		one := c.fork("")
		reading.Go(one.lookBack)
		machines := c.serving(c.rig.Hub)
		reading.Go(func() { c.send(c.rig.Hub, machines[turn%len(machines)], "", &pb.ListChannelsRequest{}, patience) })
		for i, phone := range slices.Concat(c.rig.Phones, c.rig.Newcomers[:c.arrived.Load()]) {
			if (i+turn)%2 == 0 {
				reading.Go(func() { c.watchPhone(phone) })
			}
		}
	}
}

func (r *run) watchPhone(phone *rig.Node) {
	var open []string
	for _, ch := range answer[*pb.ListChannelsResponse](r.send(phone, 0, "", &pb.ListChannelsRequest{}, patience)).GetChannels() {
		if ch.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN {
			open = append(open, ch.ChannelId)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(open) > 0 {
		r.open[phone] = open
	}
}

func (r *run) usable(phone *rig.Node) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.open[phone]
}

// watchHost notes the chain's height and the host's load.
func (r *run) watchHost(ctx context.Context) {
	for turn := 0; sleep(ctx, 50*time.Millisecond); turn++ {
		_, err := r.sampleTip()
		r.must(err)
		if turn%100 == 0 {
			var load float64
			text, err := os.ReadFile("/proc/loadavg")
			if err == nil {
				_, err = fmt.Sscan(string(text), &load)
			}
			r.must(err)
			r.note(func(rec *record.Record) { rec.Load = append(rec.Load, load) })
		}
	}
}

func (r *run) sampleTip() (int32, error) {
	asked := r.now()
	height, err := r.rig.Chain.Height()
	if err == nil {
		r.note(func(rec *record.Record) {
			if last := len(rec.Tips) - 1; last >= 0 && rec.Tips[last].Height == height {
				rec.Tips = rec.Tips[:last]
			}
			rec.Tips = append(rec.Tips, record.Tip{At: asked, Height: height})
		})
	}
	return height, err
}

// converge notes a calm, and waits for the clients to finish and for both ends of each channel to
// agree. It waits longer than the nodes are allowed, so that the record tells late from never.
func (c client) converge(clients func()) {
	const limit = 90 * time.Second
	if c.ctx.Err() == nil {
		c.note(func(r *record.Record) { r.Calms = append(r.Calms, c.now()) })
	}
	defer c.deadline("the clients' answers and the channels to converge", limit)()
	clients()
	c.await("the channels to converge", limit, c.agreed)
	sleep(c.ctx, time.Second) // so that no listing of this calm is answered in the next round
}

func (c client) agreed() bool {
	hub := c.channels(c.rig.Hub)
	var phones []*pb.Channel
	for _, phone := range c.rig.Nodes()[1:] {
		phones = append(phones, c.channels(phone)...)
	}
	return judge.Disagreement(hub, phones) == ""
}

// drain lets every transaction confirm, and waits until no node has anything unfinished.
func (c client) drain() {
	if c.ctx.Err() != nil {
		return
	}
	c.must(c.rig.Chain.Command("feerate", 1))
	c.await("splices, opens and closes to finish", 2*time.Minute, func() bool {
		c.must(c.rig.Chain.Command("mine", 1))
		one := c.fork(c.name("settle"))
		one.insist(c.rig.Hub, &pb.RunSettlementRequest{IdempotencyKey: one.op})
		busy := len(c.openSettlements()) > 0
		for _, n := range c.rig.Nodes() {
			busy = c.unfinished(n) || busy
		}
		return !busy || !sleep(c.ctx, 300*time.Millisecond)
	})
}

// unfinished reports whether a node waits for anything. It cancels the splices that wait to join
// another, since none will come.
func (c client) unfinished(n *rig.Node) (busy bool) {
	for _, s := range c.splices(n) {
		busy = busy || judge.Unfinished(s)
		if _, joins := c.joining.Load(s.IdempotencyKey); joins && s.Status == pb.SpliceStatus_SPLICE_STATUS_QUEUED {
			c.insist(n, &pb.CancelSpliceRequest{Channel: s.Channel})
		}
	}
	wallet := c.wallet(n)
	return slices.ContainsFunc(c.channels(n), judge.Changing) || busy || wallet.GetPendingSat()+wallet.GetReservedSat() > 0
}

// audit reads everything that the nodes hold.
func (c client) audit() {
	if c.ctx.Err() != nil {
		return
	}
	defer c.deadline("the final reads", 5*time.Minute)()
	c.note(func(r *record.Record) { r.Audit = c.now() })
	for _, s := range answer[*pb.ListSettlementsResponse](c.need(c.rig.Hub, &pb.ListSettlementsRequest{})).GetSettlements() {
		c.need(c.rig.Hub, &pb.GetSettlementRequest{SettlementId: s.SettlementId})
	}
	c.need(c.rig.Hub, &pb.GetClusterRequest{})
	c.need(c.rig.Hub, &pb.ListSpliceRequestsRequest{})
	if c.config.full() {
		for _, request := range []proto.Message{&pb.ListTokensRequest{}, &pb.ListAuditLogRequest{}, &pb.ListForwardsRequest{}} {
			c.need(c.rig.Hub, request)
		}
	}
	c.each(c.rig.Nodes(), func(c client, n *rig.Node) {
		for _, request := range []proto.Message{&pb.ListChannelsRequest{}, &pb.ListSplicesRequest{}, &pb.GetWalletRequest{}, &pb.GetBalanceRequest{}, &pb.ListTransactionsRequest{}} {
			c.need(n, request)
		}
		c.readLists(n)
		var reading sync.WaitGroup
		defer reading.Wait()
		slots := make(chan struct{}, 8)
		for _, p := range c.payments {
			if p.payer == n {
				one := c.fork(p.op)
				slots <- struct{}{}
				reading.Go(func() { one.lookUp(p, one.insist); <-slots })
			}
		}
	})
}
