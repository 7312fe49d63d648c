package audit

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// Outside sums up the payments to and from the remote nodes.
type Outside struct {
	Channels int `json:"public_channels"`
	// Sent were paid to remote nodes and Received by them, over the whole run. Held counts those that their payee held.
	Sent     int `json:"sent"`
	Received int `json:"received"`
	Held     int `json:"held"`
	// Parts counts the HTLCs in which those sent arrived.
	Parts        int              `json:"parts"`
	PaymentsPerS float64          `json:"payments_per_s"`
	SettledShare float64          `json:"settled_share"`
	Payments     map[Class]int    `json:"class_payments"`
	P50          map[Class]Millis `json:"p50_ms"`
	P99          map[Class]Millis `json:"p99_ms"`
	// RoutingFees is what the hub paid its routing peers, out of its price for trampoline payments.
	RoutingFees ln.Msat `json:"routing_fees_msat"`
}

// remote is what the settled payments of the node beyond a public channel come to.
type remote struct {
	// got is what it was paid, spent is what it sent, and passedOn is the part of that which was due to the hub.
	got, spent, passedOn ln.Msat
}

func (a *auditor) isOutside(pay *workload.Payment) bool {
	return a.plan.IsPublic(pay.From) || a.plan.IsPublic(pay.To)
}

// fees returns what a payment must cost its payer, and how much of that must reach the hub.
func (a *auditor) fees(pay *workload.Payment) (whole, atHub ln.Msat) {
	amount := pay.Amount.Msat()
	atHub = a.run.Policy.Fee(amount)
	switch {
	case a.plan.IsPublic(pay.To):
		atHub = a.run.Trampoline.Fee(amount)
	case a.plan.IsPublic(pay.From):
		return atHub + record.RoutingPolicy.Fee(amount+atHub), atHub
	}
	return atHub, atHub
}

// bookOutside takes a payment that was paid.
func (a *auditor) bookOutside(pay *workload.Payment) {
	sum, amount := &a.result.Outside, pay.Amount.Msat()
	if a.plan.IsPublic(pay.To) {
		a.remote(int(pay.To)).got += amount
		sum.Sent++
	} else if a.plan.IsPublic(pay.From) {
		whole, atHub := a.fees(pay)
		r := a.remote(int(pay.From))
		r.spent, r.passedOn = r.spent+amount+whole, r.passedOn+amount+atHub
		sum.Received++
	}
}

func (a *auditor) remote(channel int) *remote { return &a.remotes[channel-a.plan.PrivateChannels()] }

// judgeOutside holds the outside payments to limits of their own, so that neither kind can hide the other's failures.
func (a *auditor) judgeOutside(t *tally) {
	if !a.plan.HasOutside() {
		return
	}
	sum := &a.result.Outside
	sum.Channels, sum.Held, sum.PaymentsPerS = len(a.remotes), t.held, float64(t.measured)/(a.plan.Duration-a.plan.Warmup).Seconds()
	sum.Payments, sum.P50, sum.P99 = a.judgeClasses(t, "outside payments", a.plan.Limits.OutsideP99)
	sum.SettledShare = a.judgeShare(t, "outside payments")
}

// checkRoutingPeers checks the channels to the remote nodes, and settles what each public channel must hold.
func (a *auditor) checkRoutingPeers(b *books) {
	records := map[int]*record.Remote{}
	for i, r := range a.run.Remotes {
		records[r.Channel] = &a.run.Remotes[i]
	}
	for n, end := a.plan.RoutingPeerNumbers(a.plan.Scale); n < end; n++ {
		peer := &a.plan.Peers[n]
		if slices.ContainsFunc(peer.Channels, func(c int) bool { return records[c] == nil }) {
			a.fail("A node beyond routing peer %d has no record", n)
			continue
		}
		// The routing peer paid for this transaction, where the hub pays for all others.
		fee := a.ledger.fee(a.ledger.byID[a.channels[peer.Channels[0]].opened.Beyond.Funding.Hash])
		b.hub, b.peers[n] = b.hub+fee, b.peers[n]-fee-peer.RemoteCapacity()
		a.checkRoutingPeer(n, records)
	}
}

// checkRoutingPeer holds the sum over a peer's public channels to the payments' outcomes. How that sum fell on the
// channels was the nodes' choice, which is taken from the HTLCs on the wire.
func (a *auditor) checkRoutingPeer(n int, records map[int]*record.Remote) {
	var carried, due record.Fulfilled
	for _, number := range a.plan.Peers[n].Channels {
		c, r, want := &a.channels[number], records[number], a.remote(number)
		c.peerGain, c.hubGain = r.Public.In-r.Public.Out, r.Public.Out-r.Public.In
		carried.In, carried.Out = carried.In+r.Public.In, carried.Out+r.Public.Out
		due.In, due.Out = due.In+want.got+r.Beyond.Fees, due.Out+want.passedOn
		a.result.Outside.Parts += r.Beyond.Forwards
		a.result.Outside.RoutingFees += r.Beyond.Fees
		a.result.HubForwardingIncome -= int64(r.Beyond.Fees)
		a.fundings[c.opened.Beyond.Funding] = true
	}
	if a.isRouting(n, records) {
		a.poolLeeway(a.plan.Peers[n].Channels)
		return
	}
	if carried != due {
		a.fail("The hub paid routing peer %d %d msat and was paid %d, not %d and %d", n, carried.In, carried.Out, due.In, due.Out)
	}
	for _, number := range a.plan.Peers[n].Channels {
		a.checkRemote(&a.channels[number], records[number])
	}
}

// isRouting reports whether a drain that did not end left payments under way through a routing peer.
func (a *auditor) isRouting(n int, records map[int]*record.Remote) bool {
	return a.run.Unfinished != "" && slices.ContainsFunc(a.plan.Peers[n].Channels, func(c int) bool {
		return a.channels[c].peerLeeway != (leeway{}) || !record.Idle(records[c].Near) || !record.Idle(records[c].Far)
	})
}

// poolLeeway gives each of a routing peer's channels the leeway of them all, since any may have carried what was
// unfinished. The channels beyond them go unchecked.
func (a *auditor) poolLeeway(channels []int) {
	var pooled leeway
	for _, n := range channels {
		own := a.channels[n].peerLeeway
		pooled.allow(own.over + record.RoutingPolicy.Fee(own.over))
		pooled.allow(-own.under)
	}
	for _, n := range channels {
		a.channels[n].peerLeeway, a.channels[n].hubLeeway = pooled, leeway{under: pooled.over, over: pooled.under}
	}
	a.result.UnfinishedChannels += len(channels)
}

func (a *auditor) checkRemote(c *channel, r *record.Remote) {
	opening, want, funding := a.plan.Peers[c.Peer].RemoteOpening.Msat(), a.remote(c.number), c.opened.Beyond.Funding
	far, near := opening+want.got-want.spent, opening-want.got+want.spent
	switch {
	case !record.Idle(r.Near) || !record.Idle(r.Far):
		a.fail("The channel beyond channel %d is not open and idle at both ends", c.number)
	case r.Far.Local != far || r.Near.Remote != far || r.Near.Local != near || r.Far.Remote != near:
		a.fail("The channel beyond channel %d has %d and %d msat at the remote node and %d and %d at the routing peer, not %d and %d",
			c.number, r.Far.Local, r.Far.Remote, r.Near.Remote, r.Near.Local, far, near)
	case r.Beyond.Out != want.got:
		a.fail("The node beyond channel %d claimed HTLCs of %d msat for payments of %d", c.number, r.Beyond.Out, want.got)
	case r.Near.Funding != funding || r.Far.Funding != funding || a.ledger.unspent(funding).Msat() != far+near:
		a.fail("The channel beyond channel %d has lost its funding", c.number)
	}
}
