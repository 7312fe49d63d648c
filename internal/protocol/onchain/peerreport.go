package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// PeerReport is the peer's word on one HTLC, for when our state turns out to be stale. A false one costs us nothing:
// terms must give a script of the commitment, and a preimage only ever lets us collect.
type PeerReport struct {
	Offered bool    `cbor:"1,keyasint,omitzero"` // by us
	ID      uint64  `cbor:"2,keyasint"`
	Hash    ln.Hash `cbor:"3,keyasint"`
	// Preimage is set if the peer counts it as paid.
	Preimage *ln.Preimage `cbor:"4,keyasint,omitzero"`
	// Amount and Expiry are zero unless the peer has given them.
	Amount ln.Msat `cbor:"5,keyasint,omitzero"`
	Expiry uint32  `cbor:"6,keyasint,omitzero"`
	// Used says that the preimage has been acted on.
	Used bool   `cbor:"7,keyasint,omitzero"`
	From Source `cbor:"8,keyasint,omitzero"`
}

// isReceipt reports whether the HTLC is known to have left the commitments.
func (word *PeerReport) isReceipt() bool { return word.Amount != 0 && word.Expiry == 0 }

// maxPeerReports has room for a full commitment, and for the receipts that an honest peer adds.
const maxPeerReports = 2400

// wordID names the HTLC that a PeerReport is about.
type wordID struct {
	offered bool
	id      uint64
}

// peerReportOn returns an index into the PeerReports, or noPeerReport.
func (c *Monitor) peerReportOn(offered bool, id uint64) int {
	if c.words == nil {
		c.words = map[wordID]int{}
	}
	for i := len(c.words); i < len(c.state.PeerReports); i++ {
		c.words[wordID{c.state.PeerReports[i].Offered, c.state.PeerReports[i].ID}] = i
	}
	if i, found := c.words[wordID{offered, id}]; found {
		return i
	}
	return noPeerReport
}

// Heard counts the HTLCs on which the peer's word is kept.
func (c *Monitor) Heard() int { return len(c.state.PeerReports) }

// Hear adds to what the peer has said of an HTLC. Nothing comes of it until our state is Behind, unless it may be a doubted offer.
func (c *Monitor) Hear(word PeerReport) {
	all, i := &c.state.PeerReports, c.peerReportOn(word.Offered, word.ID)
	switch {
	case word.Offered && word.Preimage != nil && c.takingBack(word.Hash): // only a block can now say who is paid
	case i == noPeerReport && len(*all) < maxPeerReports:
		*all, c.tried = append(*all, word), false
	case i != noPeerReport && word.Preimage != nil && (*all)[i].Preimage == nil && (*all)[i].Hash == word.Hash:
		(*all)[i].Preimage, c.tried = word.Preimage, false
	}
}

// ToldOfOffer reports whether the peer has named an HTLC of ours with that hash.
func (c *Monitor) ToldOfOffer(hash ln.Hash) bool {
	return slices.ContainsFunc(c.state.PeerReports, func(word PeerReport) bool { return word.Offered && word.Hash == hash })
}

// usePreimages acts on those that need no output of an unread commitment.
func (t *pass) usePreimages() {
	s := &t.state
	doubted := map[ln.Hash]int{}
	for i := range t.snap.HTLCs {
		if h := &t.snap.HTLCs[i]; h.ID >= UnrecordedID {
			doubted[h.Hash]++
		}
	}
	for i := range s.PeerReports {
		word := &s.PeerReports[i]
		expected := word.Offered && word.Preimage != nil && doubted[word.Hash] > 0
		if expected {
			doubted[word.Hash]--
		}
		switch {
		case word.Used || word.Preimage == nil || !s.Behind && !expected:
		case !word.Offered:
			word.Used = t.Fulfil(word.ID, *word.Preimage)
		case t.cfg.LostForwards != nil:
			t.reportTold(word)
			word.Used = true
		}
	}
}

// reportedKinds returns the terms that an HTLC could have in the peer's commitment, if we know whose it is there.
func (c *Monitor) reportedKinds(word *PeerReport) []bolt3.HTLC {
	switch {
	case !word.Offered && !word.Used:
		return c.peersKinds(bolt3.HTLC{Hash: word.Hash})
	case word.Offered && word.Expiry != 0:
		kinds := bolt3.HTLC{Hash: word.Hash, Expiry: word.Expiry}.ReceivedKinds()
		return kinds[:]
	}
	return nil
}

// takeTestified finds one output for each of those.
func (t *pass) takeTestified(find func([]byte) []*output) {
	s := &t.state
	for i := range s.PeerReports {
		word := &s.PeerReports[i]
		for _, terms := range t.reportedKinds(word) {
			outputs := find(s.Close.Keys.HTLCScript(terms))
			at := slices.IndexFunc(outputs, t.collectedForPayout) // our own claim may have given the peer its preimage
			if at < 0 {
				at = slices.IndexFunc(outputs, t.unexplained)
			}
			if at < 0 || slices.ContainsFunc(s.Unread.Outputs, func(u unreadOutput) bool { return u.Terms != nil && u.PeerReport == i }) {
				continue
			}
			t.explain(outputs[at], terms, i)
		}
	}
}

// collectedForPayout reports whether an output has its preimage from CollectYounger alone.
func (c *Monitor) collectedForPayout(o *output) bool {
	u := c.unreadAt(o)
	return u.Preimage != nil && u.Terms == nil
}

const noPeerReport = -1

// explain gives an unread output its terms. word is an index into the PeerReport.
func (c *Monitor) explain(o *output, terms bolt3.HTLC, word int) {
	u := c.unreadAt(o)
	u.Terms, u.PeerReport = &terms, word
	if word != noPeerReport && !c.state.PeerReports[word].Offered {
		u.Preimage = c.state.PeerReports[word].Preimage
	}
}

// timesOutUnread reports whether an output is an HTLC of ours that the snapshot lacks, and that the peer has not been paid for.
func (c *Monitor) timesOutUnread(u *unreadOutput) bool {
	switch {
	case u == nil || u.Terms == nil:
		return false
	case u.PeerReport != noPeerReport:
		return c.state.PeerReports[u.PeerReport].Preimage == nil
	}
	return !slices.ContainsFunc(c.state.PeerReports, func(word PeerReport) bool {
		return word.Offered && word.Preimage != nil && hashes.RIPEMD160(word.Hash) == u.Terms.ScriptHash()
	})
}

// takingBack reports whether we have published the timeout of such an HTLC.
func (c *Monitor) takingBack(hash ln.Hash) bool {
	return slices.Contains(c.state.TakingBack, hashes.RIPEMD160(hash))
}
