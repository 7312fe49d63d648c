package channel

import (
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// ForceClose puts the channel on chain. acceptRisk has it publish a commitment that the peer has not confirmed as the latest.
func (c *Channel) ForceClose(acceptRisk bool) *op.Error {
	if c.spent() {
		return nil
	}
	switch err := c.Guard.CheckOrder(c.onChain(), acceptRisk); {
	case errors.Is(err, recovery.ErrRevoked):
		return op.Errorf(op.Conflict, "%v, and publishing it would give the peer the whole channel; only the peer can close it, and is asked to on each connection", err)
	case err != nil:
		return op.Errorf(op.Conflict, "%v, because this disk is or may be a restored backup. If it is revoked, the peer takes all that we own in the channel: "+
			"%d sat as this disk has it. Wait for the peer to connect, or add accept_risk (--accept-risk) to publish it all the same", err, c.recovering())
	}
	c.fail("force-closed by the operator")
	c.Closing.Ordered = true
	if acceptRisk {
		c.Guard.AcceptRisk()
	}
	return nil
}

// PeerFailed takes the peer's error, which asks us to put the channel on chain.
func (c *Channel) PeerFailed(m *lnwire.Error) {
	reason := "the peer failed the channel: " + base.PeerText(m.Data)
	switch {
	case !c.offChain():
	case !c.Stored():
		c.forget(op.Errorf(op.Rejected, "%s", reason))
	case c.Closing.Signed(): // it has forgotten a close that we have both signed
		c.freeze()
	default:
		c.Guard.LeaveToPeer()
		c.Disconnect()
		c.failIfFunded(reason)
	}
}

// lookForOwnClose guards against a disk from just before a close or a splice. The peer's numbers agree with such
// a disk. The next payment would revoke a commitment that is waiting to be mined, or be undone by what is.
func (c *Channel) lookForOwnClose() {
	if !c.Guard.MayHaveForked() || !c.offChain() {
		return
	}
	var fundings []wire.OutPoint
	for _, f := range c.fundings()[len(c.Retired):] {
		fundings = append(fundings, f.OutPoint)
	}
	c.Guard.CheckMempool()
	c.raise(&events.Peek{Outputs: fundings})
}

// awaitsLook reports whether the channel stays offline until the mempool has been seen, which a blind node may not do
// for long. It could not revoke, so a payment that the peer signed would hang. One with HTLCs needs its peer for preimages.
func (c *Channel) awaitsLook() bool {
	return !c.Guard.MayRevoke() && c.env.ChainUnsynced && c.isOpen() && len(c.commits.HTLCs()) == 0
}

// stopIfClosing takes the transactions in the mempool that spend a funding.
func (c *Channel) stopIfClosing(txs []*wire.MsgTx) {
	interrupted := c.Guard.Interrupted()
	c.Guard.MempoolChecked()
	for _, tx := range txs {
		if !c.Opening.mayClose(tx) {
			continue
		}
		id := tx.TxHash()
		known := slices.ContainsFunc(c.fundings(), func(f *base.FundingOutput) bool { return f.OutPoint.Hash == id })
		if _, isCommitment := bolt3.ObscuredNumber(tx); isCommitment {
			c.Guard.LeaveToPeer()
			c.fail("a commitment of this channel has been published")
		} else if !known && !slices.Contains(c.Splicer.Buried, id) && !c.Closing.Wanted { // one that is closing takes no payment
			c.Guard.LeaveToPeer()
			c.fail("a close or a splice that our state lacks has been published")
		}
	}
	if interrupted && c.session != nil {
		c.restart("the node had yet to look into the mempool")
	}
}

// failIfFunded is fail for when the peer has given the channel up. If that peer opened it and its
// funding has not been mined, it most likely never will be, so the channel is only watched until it is.
func (c *Channel) failIfFunded(reason string) {
	if c.Opener || !c.Opening.Unfunded() {
		c.fail(reason)
		return
	}
	c.Disconnect()
	if c.Opening.GivenUp == "" {
		c.Opening.GivenUp = reason
	}
}

// fail tells the peer why, and goes on chain.
func (c *Channel) fail(reason string) {
	if c.Closing.Forced || c.Gone() || c.spent() {
		return
	}
	c.send(&lnwire.Error{On: c.on(), Data: []byte(reason)})
	c.Closing.Forced, c.Closing.Reason, c.Closing.TxID = true, reason, chainhash.Hash{}
	if c.offChain() {
		c.freeze()
	}
}

// freeze ends all signing and revoking, and hands the channel to a Monitor.
func (c *Channel) freeze() {
	c.Splicer.Freeze()
	c.Disconnect()
	c.noteWake()
	c.Closing.Wanted = true
	r := c.goOnChain(new(resolution))
	c.Guard.Freeze(c.env.Height, c.env.Watched)
	s := c.snapshot()
	c.describeCandidates(s)
	r.start(s)
}

func (r *resolver) startMonitor(saved []byte) {
	env := r.c.env
	r.monitor = onchain.New(onchain.Config{
		Ring: env.Ring, Curve: env.Curve, Tip: func() int32 { return max(env.Height, env.Tip) }, Past: r.past, Limits: r.c.limits,
		LostForwards: env.LostForwards, Timeouts: env.Timeouts, Collections: env.Collections, Matching: &env.Matching,
		MayFail: func() bool { return r.c.takeTurn(1) }, OnlyNamed: r.c.Opening.onlyNamed,
		Restored: func() bool { return env.FromSeed || env.Trust.Rollbacks > 0 || env.Trust.Proved != 0 }, FromSeed: env.FromSeed,
	}, r.frozen, saved)
}

func (c *Channel) snapshot() *onchain.Snapshot {
	s := &onchain.Snapshot{
		Peer: c.Peer, Salt: c.Salt, PaymentKey: c.PaymentKey, Us: c.Local.Party, Them: c.Remote.Party, WeOpened: c.Opener,
		Revocations: *c.commits.Revocations(), TheirCutover: c.RemoteCutover, TheirTowerCutover: c.RemoteTowerCutover, NextPoint: c.commits.NextRemotePoint(),
		Unpunished: c.Unpunished(&c.Remote), Behind: c.Guard.Proved, Sweep: c.Closing.LocalScript,
	}
	for i, f := range c.fundings() {
		frozen := onchain.Funding{
			OutPoint: f.OutPoint, Capacity: f.Capacity, OurKey: f.KeyIndex, TheirKey: f.RemoteKey, ConfirmedAt: f.ConfirmedAt,
			OurDelta: f.Stake.LocalDelta.Msat(), TheirDelta: f.Stake.RemoteDelta.Msat(), Sigs: c.commits.SigsOn(&f.Funding),
		}
		if i > 0 {
			frozen.Spends = s.Fundings[min(i-1, len(c.Retired))].OutPoint
		}
		s.Fundings = append(s.Fundings, frozen)
	}
	for _, h := range c.commits.HTLCs() {
		s.HTLCs = append(s.HTLCs, onchain.HTLC{
			Offered: !h.Incoming, ID: h.ID, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Windowed: h.Windowed, Bonded: h.Bonded, Origin: h.Origin, Fee: h.FeeOn(true),
			RefundDelay: c.RefundDelay(h), Preimage: h.Preimage, Reported: !h.Incoming && h.Preimage != nil, Own: !h.Incoming && !htlc.IsForward(h.Origin),
		})
	}
	s.HTLCs = freezeDoubted(s.HTLCs, &c.Doubts)
	ours, theirs := c.commits.Unrevoked()
	s.Ours = frozenCommitment(ours)
	for _, at := range theirs {
		s.Theirs = append(s.Theirs, frozenCommitment(at))
	}
	return s
}

// describeCandidates adds to a snapshot what it takes to pay for an unconfirmed splice.
func (c *Channel) describeCandidates(s *onchain.Snapshot) {
	for i := len(c.Retired) + 1; i < len(s.Fundings); i++ {
		f := &s.Fundings[i]
		f.ConfirmedAt = c.env.Txs.Fate(f.OutPoint.Hash).ConfirmedAt
		f.Weight, f.Fee = c.Splicer.Estimate(f.OutPoint.Hash)
		if c.Splicer.Kind() == splicing.AsMember {
			f.Outputs = uint32(len(c.env.Txs.Tx(f.OutPoint.Hash).TxOut))
		}
	}
}

func frozenCommitment(at commitments.Commitment) onchain.Commitment {
	return onchain.Commitment{Number: at.Number, Point: at.Point, FeeRate: at.Rate, ToUs: at.Ours, ToThem: at.Theirs, HTLCs: at.HTLCs}
}

// receive takes from a message what still matters: a preimage, or word on our own state.
func (r *resolver) receive(m lnwire.Message) {
	switch m := m.(type) {
	case *lnwire.UpdateFulfillHTLC:
		r.receivePaid(&lnwire.PaidHTLCs{Reply: true, HTLCs: []lnwire.PaidHTLC{{ID: m.HTLC, Preimage: m.Preimage}}})
	case *lnwire.PaidHTLCs:
		r.receivePaid(m)
	case *lnwire.AskCloseDetails:
		r.telling.question = m
	case *lnwire.CloseDetails:
		r.receiveDetails(m)
	case *lnwire.ChannelReestablish:
		err := r.c.checkNumbers(m)
		r.c.weigh(err)
		r.c.greeting.hear(err)
		r.greet()
		r.hear(m, err)
	}
}

// hear takes the peer's numbers and what checkNumbers made of them, in case either disk is old.
func (r *resolver) hear(m *lnwire.ChannelReestablish, err error) {
	if errors.Is(err, errBehind) || errors.Is(err, errUnsigned) {
		r.monitor.NameNewer(m.MyCurrentPoint)
	}
	if errors.Is(err, errBehind) {
		r.telling.proved = m.NextRevocation
	}
	if errors.Is(err, errPeerBehind) {
		r.monitor.ExpectNoAcknowledgement()
	}
	r.remind(m, err)
}

// weigh notes what the result of checkNumbers says about our disk.
func (c *Channel) weigh(err error) {
	word := recovery.Disputes
	switch {
	case c.resolver() != nil && c.resolver().monitor.Behind() && !errors.Is(err, errBehind): // whatever the peer says
	case err == nil:
		word = recovery.Agrees
	case errors.Is(err, errPeerBehind):
		word = recovery.PeerIsBehind
	case errors.Is(err, errBehind):
		word, c.Closing.Reason = recovery.ProvesStale, err.Error()
		if r := c.resolver(); r != nil {
			r.monitor.MarkBehind()
		}
	}
	confirmed := c.Guard.Hear(word, c.env.ChainUnsynced)
	if confirmed {
		for _, o := range c.Doubts.Clear() {
			c.raise((*events.Cleared)(o))
		}
	}
}

// Unconfirm has the commitment wait for the peer's word, unless it has been released.
func (c *Channel) Unconfirm() {
	if !c.Gone() && !c.spent() {
		c.Guard.Unconfirm(c.env.Trust)
	}
}

// YieldToBranch stops a channel that another device may have had, since that may hold a frozen commitment which this one would revoke.
func (c *Channel) YieldToBranch() {
	if c.offChain() && !c.spent() {
		c.Guard.Contradict()
		c.fail("the vault has lost entries, and with them another device's use of this channel: waiting for the peer to close")
	}
}

// Recall follows Unconfirm, and extends it to a commitment that has been released. It spares one whose broadcast the vault had
// acknowledged: that may be in the mempool and need its CPFP, and a device that was restored since has the channel frozen too.
func (c *Channel) Recall(acknowledged []chainhash.Hash) {
	r := c.resolver()
	if r == nil || c.Gone() || c.spent() {
		return
	}
	isOut := func(ours op.Commitment) bool { return slices.Contains(acknowledged, ours.Tx.TxHash()) }
	if !r.monitor.Published() || !slices.ContainsFunc(c.commitments().Commitments, isOut) {
		c.Guard.Freeze(c.env.Height, c.env.Watched)
	}
}

// reviewHold tells the Guard what may release a commitment that it withholds.
func (r *resolver) reviewHold() {
	c := r.c
	if c.env.Height >= c.env.Tip {
		c.Guard.Reach(c.env.Height)
	}
	if !c.Guard.Withholds() || c.Guard.Freshness() == recovery.Stale {
		return
	}
	c.watch.NoteRun()
	if slices.ContainsFunc(c.commits.HTLCs(), c.watch.Due) {
		c.Guard.Urge()
	}
}

// holding reports whether our commitment must stay unpublished for now: because a cooperative close
// is signed, because it may be revoked, or for want of a coin.
func (r *resolver) holding() bool {
	return !r.c.Closing.Forced || !r.c.Guard.MayPublish() || r.awaitsCoin() || r.awaitsQuote()
}

// holdAlarm says why a forced close has published nothing, and when it will.
func (r *resolver) holdAlarm() string {
	const lastResort = "If the peer never returns, `close --force --accept-risk` publishes it, at the risk of all %d sat"
	switch g := &r.c.Guard; {
	case g.Proved:
		return "our state of this channel is out of date, so only the peer can close it"
	case r.awaitsRecovery():
		return "the disk is a stale backup, so the channel is frozen; `spliced recover` asks the peer to close it"
	case g.RolledBack():
		return fmt.Sprintf("the disk was a stale backup, so our commitment may be revoked, and the peer is asked to close. "+lastResort, r.c.recovering())
	case g.Overlap > 0:
		return fmt.Sprintf("another device may have revoked our commitment before the restore, so the peer is asked to close. "+lastResort, r.c.recovering())
	case g.MayBeOld():
		return fmt.Sprintf("the disk may be a restored backup, so the commitment waits until the peer confirms it, or an HTLC would be lost. "+lastResort, r.c.recovering())
	case g.Unwitnessed:
		return fmt.Sprintf("the peer has yet to hear that this wallet was restored, so the commitment waits until it has, or an HTLC would be lost. "+lastResort, r.c.recovering())
	}
	return fmt.Sprintf("the node has restarted, so the commitment waits for the peer to confirm that it is the latest. "+
		"It is published without that after block %d, or if an HTLC would be lost", r.c.Guard.AskUntil)
}
