package channel

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

// Outcome is how an HTLC was removed.
type Outcome = htlc.Outcome

// badOnion is the bit of a failure code that update_fail_malformed_htlc must set.
const badOnion = 0x8000

// Offer adds an HTLC, or says why not. Exactly one Ended follows an offer that is taken.
func (c *Channel) Offer(o htlc.Offer) *op.Error {
	c.Splicer.EndOverduePause() // A Step that comes late has its calls before its timers.
	switch {
	case c.Closed() || c.Recovers():
		return op.Errorf(op.NotFound, "channel %v is closed", c.Alias)
	case !c.offChain() || c.Closing.Wanted:
		return op.Errorf(op.Rejected, "channel %v is closing", c.Alias)
	case !c.isOpen() || !c.Online():
		return op.Errorf(op.PeerOffline, "channel %v is not online", c.Alias)
	case o.Onion == nil && htlc.IsForward(o.Origin):
		return op.Errorf(op.PeerOffline, "the payment for channel %v has waited through a restart, and lacks its onion", c.Alias)
	case c.fundingReorged():
		return op.Errorf(op.Unavailable, "a reorg has undone the funding of channel %v", c.Alias)
	case c.Opening.Unpaid() && o.ExtraFee == 0:
		return op.Errorf(op.InsufficientFunds, "channel %v has not been paid for", c.Alias)
	case c.pause.Paused():
		return op.Errorf(op.Paused, "channel %v is paused for a splice", c.Alias)
	case o.Onion != nil && !takesOnion(c.session.conn.Init, o.Onion):
		return op.Errorf(op.Unsupported, "the peer of channel %v takes no such onion", c.Alias)
	case o.Expiry >= txscript.LockTimeThreshold:
		return op.Errorf(op.Invalid, "the expiry is not a block height")
	case !c.env.coversDelta(c.Routing.Policies(), c.session.conn.Init, &o):
		return htlc.ErrShortSlack(c.env.leastSlack(c.Routing.Policies(), c.session.conn.Init))
	}
	room := c.Splicer.Room(c.commits.Rate())
	add := commitments.Add{Amount: o.Amount, Hash: o.Hash, Expiry: o.Expiry, Onion: o.Onion, Fees: c.rates.ClaimFees(o.Amount, room.Send), ExtraFee: o.ExtraFee}
	kind := commitments.FormatFor(c.session.conn.Init)
	add.Windowed, add.Bonded = kind.HasWindow(), kind.Bonds() && o.Amount <= room.Bondable && !c.Remote.Trims(o.Amount)
	if add.Bonded {
		add.Fees.Success = 0
	}
	sound, refusal := false, c.canOffer(&add, &room)
	if refusal == nil {
		sound, refusal = c.admitOffer(&add, o.Origin, &room)
	}
	if refusal != nil {
		if refusal.Code == op.Busy {
			c.pacer.NoteBusy()
		}
		return refusal
	}
	c.pacer.NoteHTLC()
	h := c.commits.Offer(add, o.Origin)
	h.Sound = sound
	c.session.sendAdd(h)
	return nil
}

// takesOnion reports whether a peer can read a packet. One that no message can carry would be signed, and then break every connection.
func takesOnion(peer *lnwire.Init, packet []byte) bool {
	if len(packet) == lnwire.ShortOnionSize {
		return peer.Has(lnwire.Settlements) && (!onion.IsLocal(packet) || peer.Has(lnwire.LocalOnions))
	}
	return len(packet) == lnwire.OnionSize
}

func (s *session) sendAdd(h *commitments.HTLC) {
	c := s.c
	m := c.env.slabs.adds.New(lnwire.UpdateAddShort{UpdateAddHTLC: lnwire.UpdateAddHTLC{
		On: c.on(), HTLC: h.ID, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Onion: h.Onion, Fees: h.Fees,
		Windowed: h.Windowed, Bonded: h.Bonded, ExtraFee: h.ExtraFee, Source: c.tagFor(h),
	}})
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
	c := s.c
	switch o := h.Outcome(); {
	case o.Preimage != nil:
		c.send(c.env.slabs.fulfils.New(lnwire.UpdateFulfillHTLC{On: c.on(), HTLC: h.ID, Preimage: *o.Preimage}))
		if c.pacer.MayRide() {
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
		r.closer.CollectYounger(uint32(id-htlc.YoungerID), *o.Preimage)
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
	o.Reason = htlc.BoundReason(o.Reason)
	if c.commits.Resolve(h, o) {
		h.ClaimedAt = c.env.Tip
	}
	if o.Preimage != nil {
		c.Opening.noteBought()
	}
	// Even after a failure was sent, a commitment that holds the HTLC may yet confirm.
	if r := c.resolver(); r != nil && o.Preimage != nil {
		r.closer.Fulfil(id, *o.Preimage)
	}
}

// sendUpdates sends the removals that are waiting and any fee change, then signs if it may. It returns
// the time for which it holds a signature or a fee change back, or the zero time.
func (s *session) sendUpdates() (until time.Time) {
	c := s.c
	if !c.pause.Paused() {
		c.commits.LogRemovals(s.sendRemoval)
	}
	cutting := c.allowance.Update()
	if cutting && c.allowance.ReliesOnCut() {
		return until
	}
	if !cutting && !c.pause.Paused() {
		until = c.rates.UpdateFee()
	}
	if c.RegretsStaying() {
		c.pacer.EndStay()
	}
	lingers := c.pacer.LingersUntil()
	if waits, at := c.coop.HoldsSignature(); waits {
		return group.Sooner(until, at)
	}
	switch {
	case !lingers.IsZero() || !c.commits.CanSign():
	case !c.stranger.reserve(c):
	case c.env.Signing.Admits(c.signingWork()):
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
	switch err := cmp.Or(s.mayUpdate(), c.rates.CheckClaimFees(m)); {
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
		Amount: m.Amount, Hash: m.Hash, Expiry: m.Expiry, Onion: bytes.Clone(m.Onion), Fees: m.Fees,
		Windowed: m.Windowed, Bonded: m.Bonded, ExtraFee: m.ExtraFee,
	}
	if format.Active() >= 8 {
		add.Source = m.Source
	}
	if err := c.commits.ReceiveAdd(m.HTLC, add); err != nil || !c.HasOutput(m.Amount) {
		return err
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
		c.claimed(h, o.Preimage)
		c.raise(c.env.slabs.ended.New(events.Ended{Origin: h.Origin, Hash: h.Hash, Outcome: o, Expiry: h.Expiry, Paid: h.Amount + h.ExtraFee}))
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
		c.raise(&events.Ended{Origin: h.Origin, Hash: h.Hash, Outcome: *o})
	default:
		c.bookUncollected(h.Hash, h.Amount)
	}
}

// takeBack ends an HTLC that we offered, and had not signed when the connection ended.
func (c *Channel) takeBack(h *commitments.HTLC) {
	if h.Preimage != nil {
		c.bookUncollected(h.Hash, h.Amount)
		return
	}
	offer := &htlc.Offer{Channel: c.Alias, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Onion: h.Onion, Origin: h.Origin}
	if !htlc.IsForward(h.Origin) {
		offer.Peer = c.Peer // An offer that names no peer may take any of the peer's channels.
	}
	c.raise(&events.Ended{Origin: h.Origin, Hash: h.Hash, Outcome: Outcome{Local: op.Errorf(op.PeerOffline, "channel %v went offline", c.Alias)}, Unsigned: offer})
}
