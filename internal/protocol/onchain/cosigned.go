package onchain

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

// An HTLC of our own commitment can be spent only with the peer's signature. If the snapshot lacks that commitment, a
// spliced peer signs again. Nothing is taken on trust: the terms must give the output's script, and the signature must verify.

// Cosigned is an HTLC output of a mined commitment, with the other side's signature for the owner's HTLC transaction.
type Cosigned struct {
	Output    wire.OutPoint   `cbor:"1,keyasint"`
	ID        uint64          `cbor:"2,keyasint"`
	Terms     bolt3.HTLC      `cbor:"3,keyasint"`
	Signature curve.Signature `cbor:"4,keyasint"`
}

// Cosign repeats our signatures for the HTLCs of the close, if that is an unrevoked commitment of the peer's. They
// cover the transactions that we signed while the channel was open, so a peer that feigns a loss gains nothing.
func (c *Monitor) Cosign() []Cosigned {
	s, closed := c.snap, &c.state.Close
	if closed.Kind != Theirs || s.Found != nil {
		return nil
	}
	d := c.draft(closed.Funding, &s.Theirs[slices.IndexFunc(s.Theirs, func(k Commitment) bool { return k.Number == closed.Number })])
	if d.id != closed.TxID {
		return nil
	}
	if d.cosigned == nil {
		secret := bolt3.DeriveSecret(c.secrets.HTLC, s.Us.HTLC, closed.Point)
		all := make([]Cosigned, len(d.htlcs))
		for i, at := range d.htlcs {
			h, k := &s.HTLCs[at.HTLC], &all[i]
			k.Output, k.ID, k.Terms = wire.OutPoint{Hash: d.id, Index: at.Output}, h.ID, h.terms(false)
			if k.Terms.HasSecondStage() {
				c.cfg.Curve.Sign(secret, closed.Keys.HTLCDigest(k.Terms, k.Output, s.Them.Delay), &k.Signature)
			}
		}
		c.cfg.Curve.Wait()
		d.cosigned = all
	}
	return d.cosigned
}

// LacksDetails returns the mined commitment about which the peer should be asked, if there is one.
func (c *Monitor) LacksDetails() (chainhash.Hash, bool) {
	s := &c.state
	if s.Unread == nil {
		return chainhash.Hash{}, false
	}
	open := func(o output) bool { return o.SpentAt == 0 && o.Terms == nil && c.unexplained(&o) }
	found := c.snap.Found != nil
	return s.Unread.TxID, found && c.cfg.LostForwards != nil || (s.Unread.Ours || found && !s.Close.Named) && slices.ContainsFunc(s.Outputs, open)
}

// TakeCosigned keeps those of the peer's signatures that are good for our commitment.
func (c *Monitor) TakeCosigned(all []Cosigned) {
	s, keys := &c.state, &c.state.Close.Keys
	if s.Unread == nil || !s.Unread.Ours || c.snap.Them.HTLC == (curve.Point{}) {
		return
	}
	for _, k := range all {
		i := slices.IndexFunc(s.Outputs, func(o output) bool { return o.OutPoint == k.Output && o.Amount == k.Terms.Amount.Sat() })
		if i < 0 || c.cosigned(&s.Outputs[i]) != nil {
			continue
		}
		kinds := []bolt3.HTLC{k.Terms}
		if k.Terms.Offered { // The peer does not say whether our offer has a delayed refund, since its script does.
			kinds = k.Terms.OfferedKinds(c.snap.Us.RefundDelay())
		}
		kind := slices.IndexFunc(kinds, func(terms bolt3.HTLC) bool { return c.keyFor(&s.Outputs[i], terms) })
		if kind < 0 {
			continue
		}
		k.Terms = kinds[kind]
		// No script holds the expiry of our own offer, and a timeout that is signed for a far day would keep the close open.
		valid := int64(k.Terms.Expiry) <= int64(s.Unread.At)+wordPatience
		if valid && k.Terms.HasSecondStage() {
			c.cfg.Curve.Verify(keys.OtherHTLC, keys.HTLCDigest(k.Terms, k.Output, c.snap.Us.Delay), k.Signature, &valid)
			c.cfg.Curve.Wait()
		}
		if !valid {
			return // a liar gets no more of our time
		}
		s.Cosigned, c.tried = append(s.Cosigned, k), false
		if k.Terms.Offered {
			c.Hear(PeerReport{Offered: true, ID: k.ID, Hash: k.Terms.Hash, Amount: k.Terms.Amount, Expiry: k.Terms.Expiry})
		}
	}
}

// keyFor reports whether an unread output of our commitment has those terms, and gives the close the keys by which it does.
func (c *Monitor) keyFor(o *output, terms bolt3.HTLC) bool {
	u := c.unreadAt(o)
	fit := func(keys *bolt3.Keys) bool {
		return u != nil && bytes.Equal(u.Script, bolt3.ScriptOutput(keys.HTLCScript(terms)))
	}
	c.tryFixedKeys(fit)
	return fit(&c.state.Close.Keys)
}

func (c *Monitor) cosigned(o *output) *Cosigned {
	for i := range c.state.Cosigned {
		if k := &c.state.Cosigned[i]; k.Output == o.OutPoint {
			return k
		}
	}
	return nil
}

// peersSignature is for an HTLC output of our commitment.
func (c *Monitor) peersSignature(o *output) curve.Signature {
	if k := c.cosigned(o); k != nil {
		return k.Signature
	}
	return c.snap.Fundings[c.state.Close.Funding].Sigs.HTLCs[o.Sig]
}

// placeCosigned matches each with one of the snapshot's HTLCs, or else with the peer's PeerReport. A received
// one that has neither stays unexplained, until it turns out to be a Younger.
func (t *pass) placeCosigned() {
	s, placed := &t.state, t.htlcOutputs()
	for i := range s.Outputs {
		o := &s.Outputs[i]
		k := t.cosigned(o)
		if k == nil || !t.unexplained(o) || !t.keyFor(o, k.Terms) { // a reorg takes the keys back
			continue
		}
		o.Terms = new(k.Terms)
		if index := t.recorded(k, placed); index != noHTLC {
			o.Role, o.HTLC, placed[index] = roleHTLC, index, o
			continue
		}
		word := slices.IndexFunc(s.PeerReports, func(w PeerReport) bool {
			return w.Offered == k.Terms.Offered && w.ID == k.ID && w.Hash == k.Terms.Hash
		})
		if word >= 0 {
			t.explain(o, k.Terms, word)
		}
	}
}

// recorded finds it in the snapshot. An offer that has been failed to its sender could no longer act on a preimage, so it does not count.
func (c *Monitor) recorded(k *Cosigned, placed []*output) int {
	for i := range c.snap.HTLCs {
		h := &c.snap.HTLCs[i]
		same := h.Offered == k.Terms.Offered && h.Hash == k.Terms.Hash && h.Amount.Sat() == k.Terms.Amount.Sat() && h.Expiry == k.Terms.Expiry
		if same && (h.ID == k.ID || h.ID >= UnrecordedID) && placed[i] == nil && (!h.Offered || !c.Failed(i)) {
			return i
		}
	}
	return noHTLC
}
