package channel

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// Outcome is how an HTLC was removed.
type Outcome = htlc.Outcome

// badOnion is the bit of a failure code that update_fail_malformed_htlc must set.
const badOnion = 0x8000

func (s *session) sendAdd(h *commitments.HTLC) {
	c := s.c
	m := c.env.slabs.adds.New(lnwire.UpdateAddShort{UpdateAddHTLC: lnwire.UpdateAddHTLC{
		On: c.on(), HTLC: h.ID, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Fees: h.Fees,
		Windowed: h.Windowed, Bonded: h.Bonded, Delayed: h.DelayedRefund, ExtraFee: h.ExtraFee, Source: c.tagFor(h),
	}})
	m.Onion, m.PathKey = onion.SplitPathKey(h.Onion)
	if h.Onion == nil {
		m.Onion = htlc.LostOnion
	}
	if len(h.Onion) == lnwire.ShortOnionSize {
		c.send(m)
	} else {
		c.send(&m.UpdateAddHTLC)
	}
}

func (s *session) sendRemoval(h *commitments.HTLC) {
	c, noticed := s.c, s.takeNoticed(h.ID)
	switch o := h.Outcome(); {
	case o.Preimage != nil:
		c.send(c.env.slabs.fulfils.New(lnwire.UpdateFulfillHTLC{On: c.on(), HTLC: h.ID, Preimage: *o.Preimage}))
		if noticed {
			s.conn.Noticed++
		} else if c.pacer.MayRide() {
			s.conn.Riding++
		}
	case o.Malformed != 0:
		c.send(&lnwire.UpdateFailMalformedHTLC{On: c.on(), HTLC: h.ID, OnionHash: o.OnionHash, Code: o.Malformed})
	default:
		c.send(&lnwire.UpdateFailHTLC{On: c.on(), HTLC: h.ID, Reason: o.Reason})
	}
}

// Resolve settles or fails an incoming HTLC. It is stored at once, and sent when the channel can.
func (c *Channel) Resolve(id uint64, o Outcome) {
	if r := c.resolver(); id >= htlc.YoungerID && r != nil {
		r.monitor.CollectYounger(uint32(id-htlc.YoungerID), *o.Preimage)
		return
	}
	h := c.commits.Find(true, id)
	c.settleRisk(id, o.Preimage != nil && (h == nil || h.RemovalSent()), o.Invoiced)
	if o.Preimage != nil && unseen(c, id, h) {
		c.raise(&events.SettledUnseen{ID: id, Preimage: *o.Preimage})
	}
	if h == nil || !c.commits.Committed(h) || o.Preimage != nil && o.Preimage.Hash() != h.Hash {
		return
	}
	if o.Preimage == nil {
		o = c.concealed(h, o)
	}
	o.Reason = htlc.BoundReason(o.Reason)
	if c.commits.Resolve(h, o) {
		h.ClaimedAt = c.env.Tip
	}
	// Even after a failure was sent, a commitment that holds the HTLC may yet confirm.
	if r := c.resolver(); r != nil && o.Preimage != nil {
		r.monitor.Fulfil(id, *o.Preimage)
	}
}

// sendUpdates sends the removals that are waiting and any fee change, then signs if it may. It returns
// the time for which it holds a signature or a fee change back, or the zero time.
func (s *session) sendUpdates() (until time.Time) {
	c := s.c
	if until = s.sendRemovals(); !until.IsZero() {
		return until
	}
	cutting := c.allowance.Update()
	if cutting && c.allowance.ReliesOnCut() {
		return until
	}
	if !cutting && !c.pause.Paused() {
		until = c.rates.UpdateFee()
		if c.Splicer.AwaitsSignature() {
			c.rates.RepeatFee()
		}
	}
	if c.RegretsStaying() {
		c.pacer.EndStay()
	}
	lingers := c.pacer.LingersUntil()
	if waits, at := c.coop.HoldsSignature(); waits {
		return group.Sooner(until, at)
	}
	switch {
	case !lingers.IsZero() || c.commits.AwaitsRevocation() || !c.commits.CanSign() && !s.movesToTowerKeys() && !c.outrunsLost():
	case !c.stranger.reserve(c):
	case c.env.Signing.Admits(c.signingWork()):
		if c.outrunsLost() && !c.commits.CanSign() {
			c.raise(&events.Outran{})
		}
		s.signNext()
	default:
		return c.env.Now
	}
	return group.Sooner(until, lingers)
}

// mayUpdate says whether the peer has promised to be quiet.
func (s *session) mayUpdate() error {
	if s.c.pause.PeerQuiet() {
		return errors.New("update during a pause")
	}
	return nil
}

func (s *session) receiveAdd(m *lnwire.UpdateAddHTLC) error {
	c := s.c
	switch err := cmp.Or(s.mayUpdate(), c.rates.CheckClaimFees(m), c.checkDelayed(m)); {
	case err != nil:
		return err
	case c.coop.PeerShutDown():
		return errors.New("update_add_htlc after shutdown")
	case m.Expiry >= txscript.LockTimeThreshold:
		return errors.New("HTLC expiry is not a block height")
	}
	c.pacer.NoteHTLC()
	c.noteWake()
	c.stranger.sawPlain = c.stranger.sawPlain || !m.Windowed
	add := commitments.Add{
		Amount: m.Amount, Hash: m.Hash, Expiry: m.Expiry, Onion: m.Onion, Fees: m.Fees,
		Windowed: m.Windowed, Bonded: m.Bonded, DelayedRefund: m.Delayed, ExtraFee: m.ExtraFee, Source: m.Source, PathKey: m.PathKey,
	}
	if err := c.commits.ReceiveAdd(m.HTLC, add); err != nil {
		return err
	}
	listed := c.commits.HTLCs()
	listed[len(listed)-1].AddedAt = op.Unix(c.env.Now)
	if !c.HasOutput(m.Amount) {
		return nil
	}
	return c.allowance.CheckOutputs()
}

func (s *session) receiveRemoval(id uint64, o Outcome) error {
	c := s.c
	h := c.commits.Find(false, id)
	switch {
	case h == nil:
		return fmt.Errorf("removal of unknown HTLC %d", id)
	case o.Preimage == nil:
	case o.Preimage.Hash() != h.Hash:
		return fmt.Errorf("wrong preimage for HTLC %d", id)
	case h.Preimage == nil:
		// Even from a message that breaks the rules, since the peer could claim with it on chain.
		c.learnPreimage(h, o.Preimage)
	}
	if err := s.mayUpdate(); err != nil {
		return err
	}
	return c.commits.ReceiveRemoval(h, o)
}

// receiveFulfill keeps the preimage even of a message for which BOLT 2 has the channel failed.
func (s *session) receiveFulfill(m *lnwire.UpdateFulfillHTLC) error {
	err := s.receiveRemoval(m.HTLC, Outcome{Preimage: &m.Preimage})
	if err == nil && m.PayloadTooLong() {
		s.c.fail("fulfillment_payload is over 32 KiB")
	}
	return err
}

// retire ends an HTLC whose removal is irrevocable. Only now is a failure passed on.
func (c *Channel) retire(h *commitments.HTLC) {
	switch o := h.Outcome(); {
	case h.Incoming || o.Preimage != nil:
	case h.Preimage == nil:
		if h.DelayedRefund {
			c.noteFailedDelayed(h.Hash)
		}
		c.raise(&events.Ended{Origin: h.Origin, Hash: h.Hash, Outcome: *o})
	default:
		c.noteReturned(h)
	}
}

// noteReturned follows the end of an offer that the peer has not taken, although it had shown the preimage.
func (c *Channel) noteReturned(h *commitments.HTLC) {
	c.bookUncollected(h.Hash, h.Amount)
	c.raise(&events.Returned{Origin: h.Origin, Hash: h.Hash, Amount: h.Amount})
}

// takeBack ends an HTLC that we offered, and had not signed when the connection ended.
func (c *Channel) takeBack(h *commitments.HTLC) {
	if h.Preimage != nil {
		c.noteReturned(h)
		return
	}
	offer := &htlc.Outgoing{Channel: c.Alias, Amount: h.Amount, ExtraFee: h.ExtraFee, Hash: h.Hash, Expiry: h.Expiry, Onion: h.Onion, Origin: h.Origin, Retaken: h.Retaken}
	if !htlc.IsForward(h.Origin) {
		offer.Peer = c.Peer // An offer that names no peer may take any of the peer's channels.
	}
	c.raise(&events.Ended{
		Origin: h.Origin, Hash: h.Hash, Outcome: Outcome{Local: op.Errorf(op.PeerOffline, "channel %v went offline", c.Alias)}, Unsigned: offer,
	})
}
