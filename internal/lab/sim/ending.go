package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// convergeWithin is the fourth promise.
const convergeWithin = 60 * time.Second

// calmGap is the longest time between blocks after the storm.
const calmGap = 2 * time.Second

// end heals the world, waits for it to agree, winds everything up and counts the money.
func (w *world) end() {
	w.heal()
	w.miner.gap, w.miner.lag = func() time.Duration { return calmGap }, 20*ms
	w.nextBlock() // a slow storm may have put it minutes away
	apart := w.live()
	w.await(convergeWithin, "both ends must agree", func() (why string) {
		if slices.ContainsFunc(w.conns, func(c *conn) bool { return c.severed }) {
			return "an end has yet to notice that its link is broken"
		}
		apart = slices.DeleteFunc(apart, func(c *channel) bool {
			disagreement := c.disagreement()
			if c.closing {
				return true // an HTLC has run out of time
			}
			why = max(why, disagreement)
			return disagreement == ""
		})
		return why
	})

	w.say("script", "DRAINING")
	w.awaitMoves()
	w.awaitAnswers()
	w.awaitArrivals()
	w.await(2*time.Minute, "every splice must lock, die or give way to a cancel", w.openSplice)
	w.await(convergeWithin, "coins that no candidate needs must be released", w.reservedCoin)
	w.welcomeInCalm()
	w.await(time.Minute, "every bought channel must confirm", w.unconfirmed)
	w.awaitAnnouncements()
	if w.corner.leaderless {
		w.cheatLeaderlessHub()
	} else if w.corner.unclaimed {
		w.closeOnLeaderlessHub()
	}
	w.useAgain()
	for _, c := range w.live() {
		c.checkBalances()
	}
	w.checkHistories()

	w.say("script", "CLOSING EVERY CHANNEL")
	w.miner.gap = w.hurry
	w.await(10*time.Minute, "every channel must close", w.unclosed)
	w.say("script", "THE VANISHED RETURN")
	for _, n := range w.peers() {
		if n.gone && !n.liar {
			n.gone = false
			n.machines[0].start()
		}
	}
	w.await(5*time.Minute, "every payment and other request must be answered", func() string { return w.unanswered(w.needsCoin) })
	w.await(10*time.Minute, "every channel must close", w.unclosed)
	if w.undelivered() != "" { // A close has left a push to a new channel.
		w.awaitArrivals()
		w.await(10*time.Minute, "every channel must close", w.unclosed)
	}
	w.await(time.Minute, "every payment must end with its channel", func() string { return w.unanswered(func(*request) bool { return false }) })
	w.await(time.Minute, "a seed alone must find its balance", w.unrecovered)
	if w.corner.lostCloses {
		w.awaitLostCloses()
	}
	w.awaitLeftovers()
	w.await(time.Minute, "every wallet must come to rest", w.restlessWallet)
	w.awaitKeptForwards()
	for _, p := range w.payments {
		if p.tries > 0 {
			p.checkOutcome()
		}
	}
	w.checkRefunds()
	w.checkPurchases()
	w.checkArrivals()
	w.checkLosses()
	w.checkStaleLosses()
	w.checkStrangerLimit()
	w.countMoney()
	w.countExactly()
	w.checkSoundNodes()
	w.checkExports()
	w.checkHistories()
	w.sleep(0)
}

// live lists the funded channels between sound nodes that nobody has begun to close.
func (w *world) live() []*channel {
	return where(w.channels, func(c *channel) bool {
		return c.funded && c.sound() && !c.closing && !c.ends[0].node.gone && !c.ends[1].node.gone && !w.beaten(c.first)
	})
}

func (c *channel) disagreement() string {
	a, b := c.ends[0].view(), c.ends[1].view()
	candidates := func(v *op.Channel) (all []wire.OutPoint) {
		for _, k := range v.Candidates {
			all = append(all, k.Funding)
		}
		return all
	}
	switch {
	case a == nil || b == nil:
		return fmt.Sprintf("an end has forgotten %v", c)
	case !a.Online || !b.Online || a.Status != b.Status || a.Status == op.ChannelOpen && (!a.Synced || !b.Synced):
		return fmt.Sprintf("%v is not online and in step", c)
	case a.Paused || b.Paused:
		return fmt.Sprintf("%v is paused", c)
	case a.FeeUpdateDue || b.FeeUpdateDue:
		return fmt.Sprintf("%v has not followed the market: its commitment pays %d sat/kw", c, a.CommitFeeRate)
	case a.LocalNumber != b.RemoteNumber || a.RemoteNumber != b.LocalNumber || !a.Settled || !b.Settled:
		return fmt.Sprintf("%v is at commitments %d and %d, and %d and %d", c, a.LocalNumber, a.RemoteNumber, b.RemoteNumber, b.LocalNumber)
	case a.Funding != b.Funding || !slices.Equal(candidates(a), candidates(b)):
		return fmt.Sprintf("%v is on %v and %v, and on %v and %v", c, a.Funding, candidates(a), b.Funding, candidates(b))
	}
	return ""
}

// awaitAnswers waits for every answer. A payment whose channel has closed gets the blocks of a claim window more, since
// no node may time its HTLC out during those.
func (w *world) awaitAnswers() {
	const gap, within, goal = 700 * ms, 5 * time.Minute, "every payment and other request must be answered"
	w.miner.gap = func() time.Duration { return gap }
	latest := w.now + within + claimWindow*gap
	w.await(within, goal, func() string {
		return w.unanswered(func(r *request) bool { return w.needsCoin(r) || w.behindClaimWindow(r) })
	})
	w.await(latest-w.now, goal, func() string {
		return w.unanswered(func(r *request) bool { return w.needsCoin(r) || w.behindRefundDelay(r) })
	})
	w.await(latest+(refundDelay-claimWindow)*gap-w.now, goal, func() string { return w.unanswered(w.needsCoin) })
}

func (w *world) unanswered(excused func(*request) bool) string {
	for _, n := range w.nodes {
		n.waiting = slices.DeleteFunc(n.waiting, func(r *request) bool { return r.done })
		for _, r := range n.waiting {
			if n.sound() && !n.gone && !excused(r) {
				return fmt.Sprintf("%v has not answered %s", n, brief(r.body))
			}
		}
	}
	return ""
}

// needsCoin reports whether a request is a payment that can only be taken back on chain, by a phone that
// has no coin to do that with until its own balance has waited out its delay.
func (w *world) needsCoin(r *request) bool {
	p := w.paymentOrderedBy(r)
	return p != nil && p.from.node.coinless && (p.from.forcing || !p.from.sound())
}

// behindClaimWindow reports whether a request is a payment from a force-closed channel that has a claim window.
func (w *world) behindClaimWindow(r *request) bool {
	p := w.paymentOrderedBy(r)
	return p != nil && p.from.status() == op.ChannelForceClosing && p.from.windowed()
}

// paymentOrderedBy returns nil for any other kind of request.
func (w *world) paymentOrderedBy(r *request) *payment {
	if keyed, ok := r.body.(*op.Keyed); ok {
		if order, ok := keyed.Request.(*op.Pay); ok {
			return w.byHash[order.Hash]
		}
	}
	return nil
}

// openSplice cancels the requests that are left. A standard splice with a coin that has been spent
// elsewhere stays open for ever, since BOLT 2 has no way to drop it.
func (w *world) openSplice() (why string) {
	for _, c := range w.live() {
		for _, e := range c.ends {
			if e.status() != op.ChannelOpen {
				why = fmt.Sprintf("%v is %s", e, e.status())
			} else if e.stuck() {
				break
			} else if refusal, _ := e.node.try(e.shard(), &op.CancelSplice{Channel: e.alias}).(*op.Error); refusal != nil && refusal.Code != op.NotFound {
				why = fmt.Sprintf("%v: %v", e, refusal)
			} else if v := e.view(); len(v.Candidates) > 0 || v.HTLCs > 0 && !w.anyUnsound() || !v.Settled {
				why = fmt.Sprintf("%v has %d candidates and %d HTLCs", e, len(v.Candidates), v.HTLCs)
			} else if v.Queued < 0 {
				why = fmt.Sprintf("%v has more payouts to cancel", e)
			}
		}
	}
	return why
}

func (w *world) anyUnsound() bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.sound() || n.gone })
}

// stuck reports whether the end has standard candidates, and none that miners have or could take.
func (e *end) stuck() bool {
	if e.stored == nil {
		return false
	}
	candidates := e.stored.Channel.Candidates
	return len(candidates) > 0 && !slices.ContainsFunc(candidates, func(k op.Candidate) bool {
		f := e.fundings[k.Funding.Hash]
		return k.Settlement != 0 || !e.beaten(f) && !e.spentElsewhere(f, f.coins)
	})
}

// useAgain shows that the storm has wedged nothing: every channel takes one more splice at the first try.
func (w *world) useAgain() {
	const amount ln.Sat = 5000
	w.refillHub()
	var asked []*end
	before := map[*end]wire.OutPoint{}
	for _, c := range w.live() {
		e := pick(w, where(c.ends[:], func(e *end) bool {
			// Nobody waits for an unsound node's payment, so it may yet take some of the hub's balance.
			spendable := e.view().Spendable
			for _, p := range w.payments {
				if p.answer == nil && p.to.other() == e {
					spendable -= p.order.Amount
				}
			}
			unpaid := c.ends[0].stored.Channel.Owed > 0                                                        // The hub may close it at any moment.
			renews := e.node.renewAfter() != 0 || e.node.swappedIn > 0 || e.node == w.hub && w.corner.treasury // It may have a request of its own at any moment.
			return !unpaid && !renews && !e.stuck() && spendable > 4*amount.Msat()
		})...)
		if e != nil {
			ask[op.Splice](e.node, e.shard(), &op.RequestSplice{Key: "last", Channel: e.alias, Amount: -amount, FeeLimit: feeLimit})
			asked, before[e] = append(asked, e), e.stored.Channel.Funding
		}
	}
	w.sleep(time.Second)
	w.putMembersAway(asked)
	w.hub.call(group.Control, &op.Settle{Key: "last"}, nil)
	w.await(time.Minute, "the hub must wake its members and settle with them", func() string {
		for _, e := range asked {
			if e.node.pocket != nil && e.other().stored.Channel.Funding == before[e] {
				return fmt.Sprintf("that of %v has not locked", e)
			}
		}
		return ""
	})
	for _, n := range w.peers() {
		n.takeOut()
	}
	w.await(time.Minute, "a splice in calm weather must lock", func() string {
		for _, e := range asked {
			list := ask[op.Splices](e.node, e.shard(), &op.ListSplices{Channel: e.alias}).Splices
			s := list[slices.IndexFunc(list, func(s op.Splice) bool { return s.Key == "last" })]
			if s.Status != op.SpliceLocked || len(e.other().view().Candidates) > 0 {
				return fmt.Sprintf("that of %v is %s: %s", e, s.Status, s.Reason)
			}
		}
		return ""
	})
}

// refillHub does what the operator must if the storm's openings have taken every coin: a settlement needs one.
func (w *world) refillHub() {
	const leastCoin ln.Sat = 10_000
	if w.hub.wallet().Spendable > leastCoin {
		return
	}
	w.count("hubs refilled")
	w.hub.deposit(2_000_000)
}

func (n *node) deposit(amount ln.Sat) {
	_, err := n.chain.Fund(wire.NewTxOut(int64(amount), ask[op.Address](n, group.Control, &op.NewAddress{}).Script))
	n.must(err)
	n.deposited += amount
}

// heedAlarm does what the manual asks after a restore from the seed: the HTLCs of a commitment that a phone has forgotten need a coin.
// It waits until every delayed output could have given the phone one.
func (e *end) heedAlarm(alarm string) {
	const longestDelay = 2016
	n := e.node
	if _, tx := e.current(); tx != nil && n.birth > 0 && n.deposited == 0 && strings.Contains(alarm, "too few confirmed coins") &&
		e.ownerOf(tx) == e && e.heightOf(tx) != 0 && e.chain.Tip().Height > e.heightOf(tx)+3*longestDelay {
		e.count("restored phones given a coin")
		n.deposit(20_000)
	}
}

// putMembersAway suspends some of the phones that have asked for a splice, with their sockets open or
// not. Only the hub's wakes can get those spliced.
func (w *world) putMembersAway(asked []*end) {
	if !w.has("sleeping-members") || w.hub.settleWait == 0 {
		return
	}
	for _, n := range w.peers() {
		own := where(asked, func(e *end) bool { return e.endOf(n) != nil })
		if !n.standard && len(own) > 0 && !slices.ContainsFunc(own, func(e *end) bool { return e.node != n }) && w.oneIn(2) {
			w.count("members asleep at a settlement")
			n.putAway(time.Hour, false)
			if w.oneIn(2) {
				n.machines[0].life.pingOut()
			}
		}
	}
}

// reservedCoin looks at the nodes whose channels are all at rest.
func (w *world) reservedCoin() string {
	live := w.live()
	for _, n := range w.nodes {
		busy := slices.ContainsFunc(w.channels, func(c *channel) bool {
			return c.funded && c.endOf(n) != nil && (!slices.Contains(live, c) || c.endOf(n).stuck())
		})
		if !busy && n.sound() && !n.gone {
			if wallet := n.wallet(); wallet.Reserved > 0 {
				return fmt.Sprintf("%v holds %+v", n, where(wallet.Coins, func(c op.Coin) bool { return c.ReservedBy != "" }))
			}
		}
	}
	return ""
}

// hurry is a miner's gap that gets through a time lock quickly while nothing else is going on.
func (w *world) hurry() time.Duration {
	busy := len(w.chain.Mempool()) > 0 || len(w.chain.Block(w.chain.Tip().Height).Txs) > 1 || slices.ContainsFunc(w.channels, func(c *channel) bool {
		return slices.ContainsFunc(c.ends[:], func(e *end) bool {
			status := e.status()
			// Nobody is left to publish the funding of an opener that has lost its disk.
			stranded := !c.ends[0].node.sound() && w.depth(c.first.at.Hash) == 0
			return c.funded && !stranded && e.node.sound() && !e.node.gone && (status == op.ChannelOpen || status == op.ChannelClosing || status == op.ChannelOpening)
		})
	})
	if busy {
		w.miner.idle = 0
	}
	w.miner.idle++
	if w.miner.idle < 5 {
		return 400 * ms
	}
	return 25 * ms
}

// unclosed closes what is open, by force only where there is no other way or by chance.
func (w *world) unclosed() (why string) {
	for _, c := range w.channels {
		if !c.funded || w.beaten(c.first) {
			continue
		}
		for _, e := range c.ends {
			if e.node.gone || e.node.liar && e.node != w.hub {
				continue
			}
			v := e.view()
			if v == nil || v.Status == op.ChannelClosed {
				continue
			}
			// A node that has lost a splice cannot tell that the channel has ended. Its coins are counted later.
			if _, closedBy := c.current(); e.node.amnesiac && closedBy != nil && v.Recovering == 0 {
				continue
			}
			why = fmt.Sprintf("%v is %s: %s %s", e, v.Status, v.CloseReason, v.Alarm)
			e.heedAlarm(v.Alarm)
			force := !c.sound() || e.other().node.gone || e.stuck() || c.forcing
			// A node that was only moved may be holding its commitment back until the operator accepts the risk.
			withheld := e.node.moved() && !e.ordered
			if (v.Status != op.ChannelForceClosing || withheld) && !e.node.amnesiac && (force || !c.closing) {
				e.close(force || w.oneIn(40))
			}
		}
	}
	return why
}

func (w *world) restlessWallet() string {
	for _, n := range w.nodes {
		if n.sound() && !n.gone {
			if wallet := n.wallet(); wallet.Pending+wallet.Reserved > 0 {
				return fmt.Sprintf("%v has %d sat pending and %d reserved: %+v", n, wallet.Pending, wallet.Reserved,
					where(wallet.Coins, func(c op.Coin) bool { return c.ReservedBy != "" || c.Confirmations == 0 }))
			}
		}
	}
	if open := ask[op.Settlements](w.hub, group.Control, &op.ListSettlements{OpenOnly: true}).Settlements; len(open) > 0 {
		return fmt.Sprintf("settlement %d is %s", open[0].ID, open[0].Status)
	}
	return ""
}
