package channel

import (
	"cmp"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// View describes the channel.
func (c *Channel) View() *op.Channel {
	v := &op.Channel{
		Alias: c.Alias, ID: c.ID, Peer: c.Peer, Status: c.Status(), Opener: c.Opener,
		Online: c.Online(), Funding: c.Funding.OutPoint, Capacity: c.Funding.Capacity,
		HTLCs: len(c.commits.HTLCs()), Settled: c.commits.Settled(), LocalNumber: c.commits.LocalNumber(), RemoteNumber: c.commits.RemoteNumber(),
		ClosingTx: c.Closing.TxID, CloseReason: c.Closing.Reason, Alarm: c.alarm(), Unproven: c.Unproven(),
		Needed: c.needed(), PeerSplice: c.peerSplice(), Unconfirmed: c.Unconfirmed() && !c.Closed(),
	}
	if c.Unpaid() {
		v.Owed = c.Opening.ZeroConf.Owed
	}
	now := c.commits.Newest()
	v.Local, v.Remote, v.CommitFeeRate = now.Ours, now.Theirs, now.Rate
	v.InFlight = v.Capacity.Msat() - v.Local - v.Remote
	if v.Online {
		v.Synced, v.Paused, v.FeeUpdateDue = c.session.synced, c.pause.Paused(), c.FeeIsStale()
	}
	if v.Status == op.ChannelOpen {
		if r := c.Request; r != nil && !r.carried() {
			v.Queued = r.Amount
		}
		v.NextSettlement = c.nextSettlement()
		r := c.room(c.commits.Rate())
		v.Spendable, v.Receivable = max(0, r.Send), max(0, r.Receive)
		v.Arriving = max(0, r.Send+c.lingering()) - v.Spendable
		v.Alarm = cmp.Or(v.Alarm, c.limitView(v))
		if c.Unpaid() {
			v.Spendable, v.Arriving = 0, 0
		}
	}
	v.Alarm = c.withLosses(v.Alarm)
	if !v.Unproven && (v.Status == op.ChannelClosing || v.Status == op.ChannelForceClosing) {
		v.Recovering = c.recovering()
	}
	if c.Hint.Policy != (ln.Policy{}) {
		v.Hint = c.Hint
	} else {
		v.HintDue = c.beingPaidFor()
	}
	locks, roll := c.splice.locks(), uint64(0)
	if p := c.part(); p != nil {
		roll = p.Roll
	}
	likeliest, _ := c.likeliest()
	if likeliest != nil {
		v.Pending = likeliest.Stake.LocalDelta
	}
	locking := likeliest != nil && c.env.confirmed(likeliest)
	for k, is := range c.candidates {
		// A death shows from the block that takes it out of Pending, though its announcement may have to wait.
		id, dead := k.OutPoint.Hash, is.dead || !locking && c.env.conflicted(k)
		v.Candidates = append(v.Candidates, op.Candidate{
			Funding: k.OutPoint, Capacity: k.Capacity, LocalDelta: k.Stake.LocalDelta, RemoteDelta: k.Stake.RemoteDelta,
			Settlement: roll, Signed: is.signed, Dead: dead, LockSent: locks.Sent == id, LockReceived: locks.Got == id,
			Confirmations: chain.Depth(c.env.Txs.Fate(id).ConfirmedAt, c.env.Height),
		})
	}
	return v
}

// likeliest returns the candidate that is in a block, or else the newest one that is expected to be, or nil.
func (c *Channel) likeliest() (best *candidate, stands standing) {
	for k, is := range c.candidates {
		if c.env.fate(k).ConfirmedAt != 0 {
			return k, is
		}
		if !is.dead && !is.forsaken && !c.env.conflicted(k) {
			best, stands = k, is
		}
	}
	return best, stands
}

// Closed reports whether all the channel's money is in the wallet for good. It is still watched for a while.
func (c *Channel) Closed() bool { return c.Gone() || c.Closing.Progress.Settled }

// Status says where the channel is in its life.
func (c *Channel) Status() op.ChannelStatus {
	switch {
	case c.Closed():
		return op.ChannelClosed
	case c.Closing.Forced:
		return op.ChannelForceClosing
	case c.Closing.Wanted:
		return op.ChannelClosing
	case c.Stage == active:
		return op.ChannelOpen
	}
	return op.ChannelOpening
}
