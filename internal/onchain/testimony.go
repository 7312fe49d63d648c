package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/hashes"
	"harborlane.example/spliced/internal/ln"
)

// Testimony is the peer's word on one HTLC, for when our state turns out to be stale. A false one costs us nothing:
// terms must give a script of the commitment, and a preimage only ever lets us collect.
type Testimony struct {
	Offered bool    `cbor:"1,keyasint,omitzero"` // by us
	ID      uint64  `cbor:"2,keyasint"`
	Hash    ln.Hash `cbor:"3,keyasint"`
	// Preimage is set if the peer counts it as paid.
	Preimage *ln.Preimage `cbor:"4,keyasint,omitzero"`
	// Amount and Expiry are zero unless the peer has given them.
	Amount ln.Msat `cbor:"5,keyasint,omitzero"`
	Expiry uint32  `cbor:"6,keyasint,omitzero"`
	// Used says that the preimage has been acted on.
	Used bool `cbor:"7,keyasint,omitzero"`
	// From came with format 8.
	From Source `cbor:"8,keyasint,omitzero"`
}

// isReceipt reports whether the HTLC is known to have left the commitments.
func (word *Testimony) isReceipt() bool { return word.Amount != 0 && word.Expiry == 0 }

// maxTestimony has room for a full commitment, and for the receipts that an honest peer adds.
const maxTestimony = 2400

// wordID names the HTLC that a Testimony is about.
type wordID struct {
	offered bool
	id      uint64
}

// testimonyOn returns an index into the Testimony, or noTestimony.
func (c *Closer) testimonyOn(offered bool, id uint64) int {
	if c.words == nil {
		c.words = map[wordID]int{}
	}
	for i := len(c.words); i < len(c.state.Testimony); i++ {
		c.words[wordID{c.state.Testimony[i].Offered, c.state.Testimony[i].ID}] = i
	}
	if i, found := c.words[wordID{offered, id}]; found {
		return i
	}
	return noTestimony
}

// Heard counts the HTLCs on which the peer's word is kept.
func (c *Closer) Heard() int { return len(c.state.Testimony) }

// Hear adds to what the peer has said of an HTLC. Nothing comes of it until our state is Behind, unless it may be a doubted offer.
func (c *Closer) Hear(word Testimony) {
	all, i := &c.state.Testimony, c.testimonyOn(word.Offered, word.ID)
	switch {
	case word.Offered && word.Preimage != nil && c.takingBack(word.Hash): // only a block can now say who is paid
	case i == noTestimony && len(*all) < maxTestimony:
		*all, c.tried = append(*all, word), false
	case i != noTestimony && word.Preimage != nil && (*all)[i].Preimage == nil && (*all)[i].Hash == word.Hash:
		(*all)[i].Preimage, c.tried = word.Preimage, false
	}
}

// ToldOfOffer reports whether the peer has named an HTLC of ours with that hash.
func (c *Closer) ToldOfOffer(hash ln.Hash) bool {
	return slices.ContainsFunc(c.state.Testimony, func(word Testimony) bool { return word.Offered && word.Hash == hash })
}

// usePreimages acts on those that need no output of an unread commitment.
func (t *turn) usePreimages() {
	s := &t.state
	doubted := map[ln.Hash]int{}
	for i := range t.snap.HTLCs {
		if h := &t.snap.HTLCs[i]; h.ID >= UnrecordedID {
			doubted[h.Hash]++
		}
	}
	for i := range s.Testimony {
		word := &s.Testimony[i]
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

// scripts returns the terms that an HTLC could have in the peer's commitment, if we know whose it is there.
func (word *Testimony) scripts() []bolt3.HTLC {
	switch {
	case !word.Offered && !word.Used:
		return []bolt3.HTLC{{Offered: true, Hash: word.Hash}}
	case word.Offered && word.Expiry != 0:
		kinds := bolt3.HTLC{Hash: word.Hash, Expiry: word.Expiry}.ReceivedKinds()
		return kinds[:]
	}
	return nil
}

// takeTestified finds one output for each of those.
func (t *turn) takeTestified(find func([]byte) []*output) {
	s := &t.state
	for i := range s.Testimony {
		word := &s.Testimony[i]
		for _, terms := range word.scripts() {
			outputs := find(s.Close.Keys.HTLCScript(terms))
			at := slices.IndexFunc(outputs, t.collectedForPayout) // our own claim may have given the peer its preimage
			if at < 0 {
				at = slices.IndexFunc(outputs, t.unexplained)
			}
			if at < 0 || slices.ContainsFunc(s.Unread.Outputs, func(u unreadOutput) bool { return u.Terms != nil && u.Testimony == i }) {
				continue
			}
			t.explain(outputs[at], terms, i)
		}
	}
}

// collectedForPayout reports whether an output has its preimage from CollectYounger alone.
func (c *Closer) collectedForPayout(o *output) bool {
	u := c.unreadAt(o)
	return u.Preimage != nil && u.Terms == nil
}

const noTestimony = -1

// explain gives an unread output its terms. word is an index into the Testimony.
func (c *Closer) explain(o *output, terms bolt3.HTLC, word int) {
	u := c.unreadAt(o)
	u.Terms, u.Testimony = &terms, word
	if word != noTestimony && !c.state.Testimony[word].Offered {
		u.Preimage = c.state.Testimony[word].Preimage
	}
}

// timesOutUnread reports whether an output is an HTLC of ours that the snapshot lacks, and that the peer has not been paid for.
func (c *Closer) timesOutUnread(u *unreadOutput) bool {
	switch {
	case u == nil || u.Terms == nil:
		return false
	case u.Testimony != noTestimony:
		return c.state.Testimony[u.Testimony].Preimage == nil
	}
	return !slices.ContainsFunc(c.state.Testimony, func(word Testimony) bool {
		return word.Offered && word.Preimage != nil && hashes.RIPEMD160(word.Hash) == u.Terms.ScriptHash()
	})
}

// takingBack reports whether we have published the timeout of such an HTLC.
func (c *Closer) takingBack(hash ln.Hash) bool {
	return slices.Contains(c.state.TakingBack, hashes.RIPEMD160(hash))
}
