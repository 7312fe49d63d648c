package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// A payee may have more receipts than a Monitor can keep, and nearly all are for forwards that were collected long ago.
// The rest wait on its shard's shelf, until a close says that it seeks one.

// maxReceipts leaves the other half of the PeerReport to the HTLCs that are still in a commitment.
const maxReceipts = maxPeerReports / 2

// Overflows reports whether a word is a receipt that the Monitor has neither room nor a use for.
func (c *Monitor) Overflows(word *PeerReport) bool {
	return word.isReceipt() && len(c.state.PeerReports) >= maxReceipts && c.peerReportOn(true, word.ID) == noPeerReport &&
		!slices.ContainsFunc(c.snap.HTLCs, func(h HTLC) bool { return h.Hash == word.Hash })
}

// LastNumber is that of the commitment that has closed the channel, or zero.
func (c *Monitor) LastNumber() uint64 {
	if s := c.snap; s.Found != nil {
		return s.Found.Number.Reveal(&s.Us, &s.Them, s.WeOpened)
	}
	return c.state.Close.Number
}

// Sought describes the HTLCs whose preimages might let a stale node collect.
type Sought struct {
	// Hashes has the RIPEMD-160 of each payment hash that is known.
	Hashes  [][20]byte     `cbor:"1,keyasint,omitzero"`
	Outputs []SoughtOutput `cbor:"2,keyasint,omitzero"`
}

// AddHash takes a payment hash.
func (s *Sought) AddHash(hash ln.Hash) { s.Hashes = append(s.Hashes, hashes.RIPEMD160(hash)) }

// SoughtOutput may be an incoming HTLC whose hash is unknown.
type SoughtOutput struct {
	Amount ln.Sat     `cbor:"1,keyasint"`
	Script []byte     `cbor:"2,keyasint"`
	Keys   bolt3.Keys `cbor:"3,keyasint"`
	// Channel is View.Tagged.
	Channel ln.ShortID `cbor:"4,keyasint,omitzero"`
	// RefundDelay is that of a delayed refund in its commitment, or zero if there can be none.
	RefundDelay uint16 `cbor:"5,keyasint,omitzero"`
}

// Has reports whether it is an HTLC with that hash.
func (o *SoughtOutput) Has(hash ln.Hash) bool {
	return offerScript(&o.Keys, o.RefundDelay, hash, o.Script) != nil
}

// Seek adds what a stale channel lacks.
func (c *Monitor) Seek(s *Sought, tagged ln.ShortID) {
	for i := range c.snap.HTLCs {
		if c.state.HTLCs[i].Preimage == nil {
			s.AddHash(c.snap.HTLCs[i].Hash)
		}
	}
	var keys []bolt3.Keys
	if c.state.Close.Named {
		keys = append(keys, c.state.Close.Keys)
	} else if c.hasUnread() { // with no balance, only the HTLC can prove a point
		for _, point := range c.newerPoints() {
			keys = append(keys, bolt3.DeriveKeys(c.cfg.Curve, &c.snap.Them.Basepoints, &c.snap.Us.Basepoints, point))
		}
	}
	for i := range c.state.Outputs {
		switch o := &c.state.Outputs[i]; {
		case !c.unexplained(o):
		case c.receivedHash(o) != nil:
			s.Hashes = append(s.Hashes, [20]byte(c.receivedHash(o)))
		case o.SpentAt == 0 && !c.isPeersBalance(o):
			for _, k := range keys {
				s.Outputs = append(s.Outputs, SoughtOutput{Amount: o.Amount, Script: c.unreadAt(o).Script, Keys: k, Channel: tagged, RefundDelay: c.snap.Them.RefundDelay()})
			}
		}
	}
}
