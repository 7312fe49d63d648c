package channel

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// resolver takes a channel from the stage onChain to its end. It passes on what its Monitor decides.
type resolver struct {
	*resolution
	c       *Channel
	frozen  *onchain.Snapshot
	monitor *onchain.Monitor
	telling telling
	// dismissed has the origins of the doubted offers whose Ended has been taken back.
	dismissed [][]byte
	// lists counts those that ExpectsList has allowed.
	lists int
	// askedAt is the tip at the last askForPoint.
	askedAt int32
	// toldClaims says that OwnClaim has been raised.
	toldClaims bool
	// outdated says that Outdated has been raised.
	outdated bool
	// pruned says that the Pruner has been given the penalty history.
	pruned bool
	// unquoted is what awaitsQuote said at the last advance.
	unquoted bool
	// askedFor is the sum of the last Needs.
	askedFor ln.Sat
	// searching says that the Monitor has more of the past to read.
	searching bool
	// peeking says that a Peek is unanswered. The last was sent at the height peekedAt, and the next is due at nextPeek.
	peeking  bool
	peekedAt int32
	nextPeek time.Time
	// The wallet's script is awaited until scriptBy, or a block past scriptTip.
	scriptBy  time.Time
	scriptTip int32
	// unsavedFrozen says that the snapshot has changed, and unsavedState holds the Monitor's state if that is new.
	unsavedFrozen bool
	unsavedState  []byte
}

func (r *resolver) start(s *onchain.Snapshot) {
	r.frozen, r.unsavedFrozen = s, true
	r.startMonitor(nil)
}

func (r *resolver) save() {
	c := r.c
	if r.unsavedFrozen {
		c.env.Store.Put(c.key(frozenKind), codec.Marshal(r.frozen))
	}
	if r.unsavedState != nil {
		c.env.Store.Put(c.key(monitorKind), r.unsavedState)
	}
	r.unsavedFrozen, r.unsavedState = false, nil
}

// serversGrace is how long after a start a claim waits for all of a light phone's servers, before it spends a coin.
const serversGrace = 6 * time.Second

// market is the part of the Monitor's View that prices its transactions.
func (r *resolver) market() onchain.View {
	env := r.c.env
	return onchain.View{
		Height: env.Height, Tip: env.Tip, Announced: env.Announced, FeeRate: env.Seconded(), Dearest: env.Dearest, Caveats: env.Caveats,
		Now: env.Now, JustStarted: env.Now.Sub(env.Began).Abs() < serversGrace, Void: r.c.Opening.void(), Held: r.heldIDs(),
		KeepsReserve: env.KeepsReserve, Stays: env.Stays, MaySleep: env.Unreserved(),
	}
}

// advance carries out what the Monitor decides.
func (r *resolver) advance() (wake time.Time) {
	c := r.c
	if r.frozen.Sweep == nil {
		wake = r.findSweep()
	}
	r.greet()
	if points := c.greeting.points; points != nil {
		r.monitor.RecallPoints(*points)
	}
	r.hearRecalledOffers()
	if signed := c.greeting.signed; signed != nil && r.needsTestimony() {
		r.monitor.RecallSigned(signed)
	}
	if !c.Settles {
		r.monitor.ExpectNoAcknowledgement()
	}
	r.disownAnswers()
	r.tellOwnClaims()
	r.reviewHold()
	if r.unquoted = r.awaitsQuote(); r.unquoted {
		wake = group.Sooner(wake, c.env.Began.Add(base.QuoteWait))
	}
	v := r.market()
	v.Hold, v.Unseen, v.Standby, v.Sharers = r.holding(), r.unseen(), r.standby(), c.sharers()
	v.SharesFunding, v.Identified = c.Splicer.Kind() == splicing.AsHub, c.ID != (ln.ChannelID{})
	v.Stale, v.Arriving, v.ExpiryDelta, v.Tagged = r.lostRecords(), r.arrivingIDs(), c.env.Policy.ExpiryDelta, TaggedAlias(c)
	if v.HasTower = c.env.HasTower; v.HasTower {
		v.Underpaid = Warded{c}.underpaid()
	}
	act := r.monitor.Act(v)
	if v.JustStarted && r.monitor.AwaitsServer() {
		wake = group.Sooner(wake, c.env.Began.Add(serversGrace))
	}
	if act.Look {
		r.nextPeek = time.Time{}
		act.Status.NeedsCoins = act.Status.NeedsCoins || r.Progress.NeedsCoins
	}
	if r.searching = act.Searching; r.searching {
		wake = group.Sooner(wake, c.env.Now.Add(pastGap))
	}
	if len(act.Needs) > 0 {
		r.askedFor = 0
		for _, need := range act.Needs {
			r.askedFor += need.Amount
		}
	}
	if act.State != nil {
		r.unsavedState = act.State
	}
	if len(act.Broadcast) > 0 {
		c.raise(&events.Broadcast{Txs: act.Broadcast})
		if act.Status.Kind == onchain.Unspent && c.Closing.TxID == (chainhash.Hash{}) {
			c.Closing.TxID = act.Broadcast[0].TxHash()
		}
	}
	for i := range act.Awaited {
		c.raise((*events.Awaited)(&act.Awaited[i]))
	}
	for _, o := range act.Outcomes {
		var paid ln.Msat
		if o.Preimage != nil {
			paid = r.bookPaid(o.ID, o.Preimage)
		}
		c.raise(&events.Ended{Origin: o.Origin, Hash: r.hashOf(o), Outcome: r.outcome(o), Paid: paid})
	}
	for i := range act.Late {
		c.raise((*events.LateWord)(&act.Late[i]))
	}
	for _, v := range act.Revisions {
		r.revise(v)
	}
	r.owe(act.Owed)
	for _, id := range act.Unclaimable {
		hash := c.commits.Find(true, id).Hash
		if c.env.Trust.Vaulted && r.monitor.ClaimedElsewhere(id) {
			c.raise(&events.Untold{Channel: c.Alias, ID: id, Hash: hash, Claimed: true})
		}
		c.raise(&events.Unclaimable{Channel: c.Alias, ID: id, Hash: hash})
	}
	r.passYounger(&act)
	r.tellPaid()
	r.tellUncollected()
	if len(act.Returned) > 0 {
		c.raise(&events.ReleaseCoins{Claims: true, Only: act.Returned})
	}
	if act.Stall != nil {
		c.raise((*events.Stalled)(act.Stall))
	}
	for _, need := range act.Needs {
		c.raise(&events.NeedCoins{Need: need, Claims: true})
	}
	for _, splice := range act.WouldBack {
		c.raise(&events.NeedCoins{Claims: true, Back: splice})
	}
	r.noteProgress(act.Status)
	r.askForDetails()
	r.giveDetails()
	c.coop.ResumeClose()
	r.noteOutdated()
	return group.Sooner(group.Sooner(wake, r.remindFurther()), r.peek())
}

// scriptPatience is how long the wallet has to name an address for the close, unless a block comes first.
const scriptPatience = 5 * time.Second

// findSweep gives the close somewhere to pay. The wallet is in another group, which may not answer in time for a penalty.
func (r *resolver) findSweep() (wake time.Time) {
	c := r.c
	if !c.coop.HaveScript() {
		if r.scriptBy.IsZero() {
			r.scriptBy, r.scriptTip = c.env.Now.Add(scriptPatience), c.env.Tip
		}
		if c.env.Now.Before(r.scriptBy) && c.env.Height <= r.scriptTip {
			return r.scriptBy
		}
		c.Closing.LocalScript = onchain.FallbackScript(c.env.Ring)
	}
	r.frozen.Sweep, r.unsavedFrozen = c.Closing.LocalScript, true
	return wake
}

// peek looks for the peer's claim before it is mined. One that pays too little to be mined would
// keep our timeout out, and its preimage from us, until the incoming HTLC had expired.
func (r *resolver) peek() (wake time.Time) {
	env, outputs := r.c.env, r.monitor.Contested()
	switch {
	case len(outputs) == 0 || r.peeking:
	case env.Now.Before(r.nextPeek):
		return r.nextPeek
	default:
		r.peeking, r.peekedAt = true, env.Height
		r.c.raise(&events.Peek{Outputs: outputs})
	}
	return wake
}

// unseen reports whether timeouts must wait for a look. One that the server leaves unanswered until the
// next block holds them up no longer.
func (r *resolver) unseen() bool {
	if r.peeking {
		return r.peekedAt == r.c.env.Height
	}
	return r.peekedAt != r.c.env.Height
}

// Overheard answers Peek.
func (c *Channel) Overheard(txs []*wire.MsgTx) {
	if c.coop.ContestStaleClose(txs) {
		return
	}
	r := c.resolver()
	if r == nil {
		c.stopIfClosing(txs)
		return
	}
	r.peeking, r.nextPeek = false, c.env.Now.Add(base.PeekEvery)
	for _, tx := range txs {
		r.monitor.Overhear(tx)
	}
}

func (r *resolver) outcome(o onchain.Outcome) Outcome {
	c := r.c
	switch {
	case o.Preimage != nil:
		return Outcome{Preimage: o.Preimage}
	case o.Uncertain:
		return Outcome{OnChain: true, Local: op.Errorf(op.OutcomeUnknown, "channel %v closed after its state was lost, and this payment may have been made in that state", c.Alias)}
	case o.Undecided && c.Opening.void():
		return Outcome{OnChain: true, Local: op.Errorf(op.OutcomeUnknown, "channel %v was never funded, and its peer may have passed this payment on", c.Alias)}
	case o.Undecided:
		return Outcome{OnChain: true, Local: op.Errorf(op.OutcomeUnknown, "channel %v closed, and this payment is too small to take back on chain; its payee may have it, or may yet claim it", c.Alias)}
	}
	return Outcome{OnChain: true, Local: op.Errorf(op.Rejected, "channel %v closed, and the payment was taken back on chain", c.Alias)}
}

var spentReasons = map[onchain.Kind]string{
	onchain.Theirs:  "the peer published its commitment",
	onchain.Revoked: "the peer published a revoked commitment, and forfeits the channel",
	onchain.Unknown: "a commitment that is newer than our state has confirmed",
	onchain.Lost:    "a splice that our state lacks has confirmed: waiting for the peer to close",
}

func (r *resolver) noteProgress(s onchain.Status) {
	c := r.c
	cl := &c.Closing
	before := r.Progress
	if c.env.Height < c.env.Tip && (before.Final && !s.Final || before.Settled && !s.Settled) {
		return // A replay undoes a close only until it has read its blocks again, and must change no date or status meanwhile.
	}
	r.Progress = s
	if s.Unaccounted > before.Unaccounted || s.PossibleLoss() > before.PossibleLoss() {
		c.Lately.prolong(&c.env.Node)
	}
	if !s.Settled {
		r.SettledAt = time.Time{}
	} else if !before.Settled {
		r.SettledAt = c.env.Date()
	}
	if s.Height != 0 && s.TxID != before.TxID {
		if reason := spentReasons[s.Kind]; reason != "" && (!cl.Forced || s.Kind == onchain.Revoked || s.Kind == onchain.Lost) {
			cl.Reason = reason
		} else if slices.Contains(slices.Collect(maps.Values(spentReasons)), cl.Reason) {
			cl.Reason = cmp.Or(reason, "a reorg has replaced the close that was mined first")
		}
		if !cl.Forced {
			cl.Agreed = cl.TxID
		}
		if cl.Agreed != s.TxID && cl.Agreed != (chainhash.Hash{}) {
			c.raise(&events.Lost{TxIDs: []chainhash.Hash{cl.Agreed}, By: s.TxID})
			cl.Agreed = chainhash.Hash{}
		}
		cl.TxID, cl.Forced = s.TxID, s.Kind != onchain.Mutual
		r.noteExpected()
		c.raise(&events.Spent{Kind: s.Kind, TxID: s.TxID})
	}
	if before.Height != 0 && s.Height == 0 && c.Opening.onlyNamed() { // That was no close of this channel, or has gone with its funding.
		cl.TxID, cl.Forced, r.Closures, r.Expected, before.Settled = chainhash.Hash{}, cl.Forced || !cl.Signed(), nil, nil, false
	}
	if c.Opening.void() {
		cl.TxID = chainhash.Hash{}
		if s.Settled && !before.Settled {
			r.doubtUnfunded()
		}
	}
	if s.Final {
		c.Splicer.Closed(s.Funding.Hash, s.Kind == onchain.Lost)
		if len(c.Splicer.Forgotten) > 0 && c.ownsItsID() { // 0.6.0 took notes on channels that do not
			c.Splicer.HandOverForgotten(r.monitor.ClosedFunding(c.env.Height))
		}
		r.reverseUnbacked()
	}
	r.noteClosure()
	if s.Finished && !r.awaitsSwitch() && !c.Lately.showing(&c.env.Node) && !c.stranger.holdsLoss(c) {
		r.end()
	}
}

// end waits for the receipts to expire, but frees the penalty history meanwhile.
func (r *resolver) end() {
	switch c := r.c; {
	case !c.owesReceipts(r.Progress.Height):
		c.enter(ended{last: r, forgotten: c.Recovers() && !c.Listed()})
	case !r.pruned:
		r.pruned = true
		c.env.Pruner.add(&chore{Alias: c.Alias, Below: allHistory, KeepsReceipts: true})
	}
}

// recovering is what a closing channel still has to bring to the wallet, before fees. A payment that is in flight may bring more.
func (c *Channel) recovering() ln.Sat {
	switch r := c.resolver(); {
	case c.spent() && r != nil:
		_, claimable := r.monitor.InFlight()
		return max(0, c.Progress().Pending-claimable)
	case c.spent():
		return c.Progress().Pending
	case c.coop.InWallet():
		return 0
	}
	return (c.commits.Standing().Ours + c.Splicer.PendingDelta().Msat()).Sat()
}

// Untraced reports whether the channel lives on, on a splice that our state lacks, so that its money is in no balance.
func (c *Channel) Untraced() bool {
	p := c.Progress()
	return p.Kind == onchain.Lost && p.EndedBy == (chainhash.Hash{}) && p.Pending+p.Swept == 0 && !p.Settled
}

// alarm says what about the channel needs the operator's attention, or returns "".
func (c *Channel) alarm() string {
	switch {
	case c.fundingReorged() && !c.spent():
		return "a deep reorg has undone the funding transaction; no payments until it confirms again"
	case c.offChain() && c.bothEndsOurs():
		return bothEndsAlarm
	case c.Closing.Reason == movedFunding && c.offChain():
		return movedFunding
	case c.Opening.fundingOverdue():
		return "the channel is in use, and its funding transaction has not been mined"
	case c.resolver() != nil && c.resolver().awaitsCoin():
		return c.watch.DeferralAlarm()
	case c.Progress().NeedsCoins:
		return "the wallet has too few confirmed coins to pay for the close"
	case c.Progress().Outpriced:
		return "an HTLC's deadline is near, and getting the close mined would cost more than its limit"
	case c.Progress().Unexplained > 0:
		return "the penalty history does not explain every output of the peer's revoked commitment, so the peer may keep some"
	case c.Progress().HeldUp && c.Progress().Kind == onchain.Revoked:
		return "a penalty on an HTLC of the peer's revoked commitment is not being mined: it may be pinned, or wait for lower fees"
	case c.Progress().HeldUp || c.forcedInVain():
		return "the close is not being mined: it may be below the mempool's minimum feerate, be pinned, or wait for a cheap transaction. Any HTLC in it is at risk"
	case c.resolver() != nil && c.Closing.Forced && !c.Guard.MayPublish() && !c.Recovers() && !c.Closed() && !c.spent():
		return c.resolver().holdAlarm()
	case c.isOpen() && c.Guard.InDoubt() && slices.ContainsFunc(c.commits.HTLCs(), c.watch.Overdue):
		return "an HTLC is overdue, and the peer has not answered since the node restarted; force-close only if this disk is current"
	}
	if !c.isOpen() {
		return cmp.Or(c.disputeAlarm(), c.Splicer.Stuck())
	}
	return cmp.Or(c.disputeAlarm(), c.watch.WindowAlarm(), c.Splicer.Stuck(), c.watch.RiseAlarm())
}

// forcedInVain reports whether a commitment has failed to replace a cooperative close that is long overdue.
func (c *Channel) forcedInVain() bool {
	cl := &c.Closing
	return cl.Forced && c.Guard.MayPublish() && cl.SignedAt != 0 && !c.spent() && c.env.Height >= cl.SignedAt+base.StuckBlocks
}

// hashOf is zero for a failed HTLC that only a lost state had.
func (r *resolver) hashOf(o onchain.Outcome) ln.Hash {
	if o.Preimage != nil {
		return o.Preimage.Hash()
	}
	for _, h := range r.frozen.HTLCs {
		if bytes.Equal(h.Origin, o.Origin) {
			return h.Hash
		}
	}
	return ln.Hash{}
}
