package channel

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/group"
	htlcpkg "harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// Offer adds an HTLC, or says why not. Exactly one Ended follows an offer that is taken.
func (c *Channel) Offer(o htlcpkg.Offer) *op.Error {
	switch {
	case c.Closed() || c.Recovers():
		return op.Errorf(op.NotFound, "channel %v is closed", c.Alias)
	case c.Stage > active || c.Closing.Wanted:
		return op.Errorf(op.Rejected, "channel %v is closing", c.Alias)
	case c.Stage < active || !c.Online():
		return op.Errorf(op.PeerOffline, "channel %v is not online", c.Alias)
	case c.uprooted():
		return op.Errorf(op.Unavailable, "a reorg has undone the funding of channel %v", c.Alias)
	case c.session.pause.on():
		return op.Errorf(op.Paused, "channel %v is paused for a splice", c.Alias)
	case len(o.Onion) == lnwire.ShortOnionSize && !c.session.conn.Init.Has(lnwire.Settlements):
		return op.Errorf(op.Unsupported, "the peer of channel %v takes no short onions", c.Alias)
	case o.Expiry >= txscript.LockTimeThreshold:
		return op.Errorf(op.Invalid, "the expiry is not a block height")
	}
	if err := c.canOffer(o.Amount); err != nil {
		return err
	}
	h := &htlc{
		ID: c.NextID.Own, Amount: o.Amount, Hash: o.Hash, Expiry: o.Expiry, Origin: o.Origin, onion: o.Onion,
		AddSeq: c.Next.Own, Since: c.latest().Number + 1, Fees: c.claimFees(o.Amount),
	}
	c.NextID.Own++
	c.Next.Own++
	c.add(h)
	c.send(c.addMessage(h))
	return nil
}

func (c *Channel) add(h *htlc) {
	c.htlcs = append(c.htlcs, h)
	c.session.traffic.note(c.env.Now)
	c.touch(h)
}

func (c *Channel) addMessage(h *htlc) lnwire.Message {
	m := &lnwire.UpdateAddShort{UpdateAddHTLC: lnwire.UpdateAddHTLC{
		On: c.on(), HTLC: h.ID, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Onion: h.onion, Fees: h.Fees,
	}}
	if len(h.onion) == lnwire.ShortOnionSize {
		return m
	}
	return &m.UpdateAddHTLC
}

func (c *Channel) removalMessage(h *htlc) lnwire.Message {
	switch o := h.Removal.Outcome; {
	case o.Preimage != nil:
		return &lnwire.UpdateFulfillHTLC{On: c.on(), HTLC: h.ID, Preimage: *o.Preimage}
	case o.Malformed != 0:
		return &lnwire.UpdateFailMalformedHTLC{On: c.on(), HTLC: h.ID, OnionHash: o.OnionHash, Code: o.Malformed}
	default:
		return &lnwire.UpdateFailHTLC{On: c.on(), HTLC: h.ID, Reason: o.Reason}
	}
}

// Resolve settles or fails an incoming HTLC. It is stored at once, and sent when the channel can.
func (c *Channel) Resolve(id uint64, o Outcome) {
	h := c.find(true, id)
	c.settleRisk(id, o.Preimage != nil && (h == nil || h.Removal != nil && h.Removal.Logged))
	if h == nil || !h.addedBy(c.Acked.Cut) || o.Preimage != nil && o.Preimage.Hash() != h.Hash {
		return
	}
	// A preimage wins over a failure that has not been sent yet.
	if h.Removal == nil || !h.Removal.Logged && o.Preimage != nil {
		h.Removal, h.Preimage, h.claimedAt = &removal{Outcome: o}, o.Preimage, c.env.Tip
		c.touch(h)
	}
	// Even after a failure was sent, a commitment that holds the HTLC may yet confirm.
	if c.closer != nil && o.Preimage != nil {
		c.closer.Fulfil(id, *o.Preimage)
	}
}

// sendUpdates sends the removals that are waiting and any fee change, then signs if it may. It returns
// the time for which it holds a signature or a fee change back, or the zero time.
func (c *Channel) sendUpdates() (until time.Time) {
	if !c.session.pause.on() {
		for _, h := range c.htlcs {
			if h.Removal != nil && !h.Removal.Logged {
				h.Removal.Logged, h.Removal.Seq = true, c.Next.Own
				c.Next.Own++
				c.touch(h)
				c.send(c.removalMessage(h))
			}
		}
		until = c.updateFee()
	}
	lingers := c.lingersUntil()
	if lingers.IsZero() {
		c.signNext()
	}
	return group.Sooner(until, lingers)
}

// mayUpdate says whether the peer has promised to be quiet.
func (c *Channel) mayUpdate() error {
	if c.session.pause.peerQuiet {
		return errors.New("update during a pause")
	}
	return nil
}

// nextHeld is what the peer's next signature covers: all its updates, and ours that it has acknowledged.
func (c *Channel) nextHeld() cut { return cut{Own: c.Acked.Cut.Own, Peer: c.Next.Peer} }

func (c *Channel) receiveAdd(m *lnwire.UpdateAddHTLC) error {
	switch err := cmp.Or(c.mayUpdate(), c.checkClaimFees(m)); {
	case err != nil:
		return err
	case c.session.shutdownGot:
		return errors.New("update_add_htlc after shutdown")
	case m.HTLC != c.NextID.Peer:
		return fmt.Errorf("HTLC id %d, expected %d", m.HTLC, c.NextID.Peer)
	case m.Amount < max(1, c.Local.MinHTLC):
		return errors.New("HTLC below our minimum")
	case m.Expiry >= txscript.LockTimeThreshold:
		return errors.New("HTLC expiry is not a block height")
	}
	c.add(&htlc{
		Incoming: true, ID: m.HTLC, Amount: m.Amount, Hash: m.Hash, Expiry: m.Expiry, onion: bytes.Clone(m.Onion),
		AddSeq: c.Next.Peer, Since: c.latest().Number + 1, Fees: m.Fees,
	})
	c.NextID.Peer++
	c.Next.Peer++
	// If it is refused, the disconnection takes it back.
	return c.checkPeerAdd(c.view(c.nextHeld()))
}

func (c *Channel) receiveRemoval(id uint64, o Outcome) error {
	h := c.find(false, id)
	if h == nil {
		return fmt.Errorf("removal of unknown HTLC %d", id)
	}
	if o.Preimage != nil {
		if o.Preimage.Hash() != h.Hash {
			return fmt.Errorf("wrong preimage for HTLC %d", id)
		}
		// Even from a message that breaks the rules, since the peer could claim with it on chain.
		c.learn(h, *o.Preimage)
	}
	if err := c.mayUpdate(); err != nil {
		return err
	}
	if h.Removal != nil || !h.addedBy(c.Held.Cut) {
		return fmt.Errorf("removal of HTLC %d, which is not committed", id)
	}
	h.Removal = &removal{Outcome: o, Logged: true, Seq: c.Next.Peer}
	c.Next.Peer++
	c.touch(h)
	return nil
}

// learn passes on the preimage of an HTLC that we offered.
func (c *Channel) learn(h *htlc, preimage ln.Preimage) {
	if h.Preimage == nil {
		h.Preimage = &preimage
		c.touch(h)
		c.raise(&Ended{Origin: h.Origin, Outcome: Outcome{Preimage: h.Preimage}})
	}
}

// ownUpdates rebuilds the messages for a stretch of our log.
func (c *Channel) ownUpdates(from, to uint64) []lnwire.Message {
	type entry struct {
		seq uint64
		m   lnwire.Message
	}
	var entries []entry
	within := func(seq uint64) bool { return from <= seq && seq < to }
	for _, h := range c.htlcs {
		if !h.Incoming && within(h.AddSeq) {
			entries = append(entries, entry{h.AddSeq, c.addMessage(h)})
		} else if h.Incoming && h.Removal != nil && h.Removal.Logged && within(h.Removal.Seq) {
			entries = append(entries, entry{h.Removal.Seq, c.removalMessage(h)})
		}
	}
	for _, fee := range c.Fees {
		if c.Opener && within(fee.Seq) {
			entries = append(entries, entry{fee.Seq, &lnwire.UpdateFee{On: c.on(), FeeRate: fee.Rate}})
		}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.seq, b.seq) })
	messages := make([]lnwire.Message, len(entries))
	for i, e := range entries {
		messages[i] = e.m
	}
	return messages
}

// rewind takes back the updates that no signature covers, as both sides do when a connection ends.
func (c *Channel) rewind() {
	signed := cut{Own: c.latest().Cut.Own, Peer: c.Held.Cut.Peer}
	if c.Next == signed {
		return
	}
	c.Next, c.unsaved.round = signed, true
	c.Fees = slices.DeleteFunc(c.Fees, func(fee feeUpdate) bool { return fee.Seq >= c.openerCount(signed) })
	c.htlcs = slices.DeleteFunc(c.htlcs, func(h *htlc) bool {
		if h.addedBy(signed) {
			if h.Removal != nil && h.Removal.Logged && !h.removedBy(signed) {
				if h.Removal.Logged = false; !h.Incoming {
					h.Removal = nil
				}
				c.touch(h)
			}
			return false
		}
		if h.Incoming {
			c.NextID.Peer--
		} else if c.NextID.Own--; h.Preimage == nil {
			c.raise(&Ended{Origin: h.Origin, Outcome: Outcome{Local: op.Errorf(op.PeerOffline, "channel %v went offline", c.Alias)}})
		}
		c.erase(h)
		return true
	})
}
