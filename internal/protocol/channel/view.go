package channel

import (
	"cmp"
	"strings"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/deadlines"
	"harborlane.example/spliced/internal/protocol/channel/fees"
	"harborlane.example/spliced/internal/protocol/channel/pacing"
)

// View describes the channel.
func (c *Channel) View() *op.Channel {
	alarm, exposed := c.alarm(), c.awaitsClose() && c.watch.Exposed()
	if exposed && alarm != "" && !strings.HasSuffix(alarm, deadlines.KeepRunning) {
		alarm += deadlines.KeepRunning
	}
	atRisk := exposed || c.isOpen() && c.watch.AwaitsSettling()
	v := &op.Channel{
		Alias: c.Alias, ID: c.ID, Peer: c.Peer, Status: c.Status(), Opener: c.Opener,
		Online: c.Online(), Funding: c.Funding.OutPoint, Capacity: c.Funding.Capacity,
		HTLCs: len(c.commits.HTLCs()), Settled: c.commits.Settled(), LocalNumber: c.commits.LocalNumber(), RemoteNumber: c.commits.RemoteNumber(),
		ClosingTx: c.Closing.TxID, CloseReason: c.Closing.Reason, Alarm: alarm, Unproven: c.Opening.Unproven(),
		Needed: c.needed() || atRisk && !c.env.Coordinator, Unconfirmed: c.Opening.Unconfirmed() && !c.Closed(),
	}
	if c.Opening.Unpaid() {
		v.Owed = c.Opening.ZeroConf.Owed
	}
	now := c.commits.Standing()
	if c.Opening.void() { // no HTLC is in flight, though none was removed
		paid := c.commits.Paid()
		now.Ours, now.Theirs = paid.Ours, paid.Theirs
	}
	v.Local, v.Remote, v.CommitFeeRate = now.Ours, now.Theirs, now.Rate
	v.InFlight = v.Capacity.Msat() - v.Local - v.Remote
	if r := c.resolver(); r != nil && c.spent() {
		v.InFlight, _ = r.monitor.InFlight()
	}
	if v.Status == op.ChannelOpening && c.Opener && c.Opening.Height == 0 && !c.env.Coordinator && format.Has(format.BalanceCuts) {
		v.Unshown = &op.Unshown{TxID: c.Opening.Start.TxID, Share: v.Local}
	}
	if v.Online {
		v.Synced, v.Paused, v.FeeUpdateDue = c.session.synced, c.pause.Paused(), c.FeeUrgency() != fees.Optional
		v.Trampoline = c.session.conn.Init.Trampoline
		v.BlindedRelays = c.session.conn.Init.Has(lnwire.BlindedRelays)
	}
	if v.Status == op.ChannelOpen {
		r := c.Splicer.Room(c.commits.Rate())
		most := c.largestOffer(&r)
		v.Spendable, v.Receivable = max(0, min(most, r.Send)), max(0, r.Receive)
		v.Arriving = max(0, min(most, r.Send+pacing.Lingering(&c.commits))) - v.Spendable
		v.Alarm = cmp.Or(v.Alarm, c.limitView(v), c.Opening.limitView(v))
	}
	if !c.env.Coordinator {
		v.Reserve = c.Funding.Stake.LocalReserve
	}
	v.Alarm, v.Guard = cmp.Or(c.withLosses(v.Alarm), c.towerAlarm()), c.guardStatus()
	if !v.Unproven && (v.Status == op.ChannelClosing || v.Status == op.ChannelForceClosing) {
		v.Recovering = c.recovering()
	}
	if c.Hint.Policy != (ln.Policy{}) {
		v.Hint = c.Hint
	} else {
		v.HintDue = c.Opening.beingPaidFor()
	}
	v.Activity = c.Activity.view(c.Opening.Height)
	c.Splicer.Describe(v)
	c.Routing.describe(v)
	return v
}

// Closed reports whether all the channel's money is in the wallet for good. It is still watched for a while.
func (c *Channel) Closed() bool { return c.Gone() || c.Progress().Settled }

// Status says where the channel is in its life.
func (c *Channel) Status() op.ChannelStatus {
	switch {
	case c.Closed():
		return op.ChannelClosed
	case c.Closing.Forced:
		return op.ChannelForceClosing
	case c.Closing.Wanted:
		return op.ChannelClosing
	case c.isOpen():
		return op.ChannelOpen
	}
	return op.ChannelOpening
}

// needed reports whether a splice or a cooperative close would wait for us if we stopped running now.
func (c *Channel) needed() bool {
	closing := c.Status() == op.ChannelClosing && !c.Closing.Signed()
	if !c.Online() || c.env.Coordinator || c.Status() != op.ChannelOpen && !closing {
		return false
	}
	return closing && !c.HasHTLCs() && !c.Splicing() || c.Splicer.Needed()
}

// SoonSpendable is what the channel can send once nothing lingers.
func (c *Channel) SoonSpendable() ln.Msat {
	v := c.View()
	return v.Spendable + v.Arriving
}

// Balance is ours on the current funding, by the updates that are irrevocable.
func (c *Channel) Balance() ln.Msat { return c.commits.Folded().Ours }

// MayRegain is the money that may be ours for all that we know: a splice that is deep enough to lock, our HTLCs that the peer
// has failed, and those from before this connection, which it may have failed since. No message says that it has told all.
func (c *Channel) MayRegain() (sum ln.Msat) {
	for _, h := range c.commits.HTLCs() {
		if !h.Incoming && h.Preimage == nil && (h.Outcome() != nil || c.session == nil || h.ID < c.session.firstOffer) {
			sum += h.Amount
		}
	}
	return sum + c.Splicer.Unlocked().Msat()
}
