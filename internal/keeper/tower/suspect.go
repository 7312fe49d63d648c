package tower

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
)

// suspect is a mined commitment. It is kept once however many channels match, so that lookalikes cost their sender as
// much block space as they cost the tower memory.
type suspect struct {
	Tx      chain.Receipt  `cbor:"1,keyasint"`
	Number  bolt3.Obscured `cbor:"2,keyasint"`
	Funding wire.OutPoint  `cbor:"3,keyasint"`
	// Outputs has the commitment's, but for anchors, and then those of its second stages.
	Outputs []output `cbor:"4,keyasint"`
	// Channels are those with an output to punish here, or with claims.
	Channels []curve.Point `cbor:"5,keyasint,omitempty"`
	// Stray says that no channel has had its number so far.
	Stray bool `cbor:"6,keyasint,omitzero"`
	// Shown is as in a Sighting.
	Shown uint64 `cbor:"7,keyasint,omitzero"`
}

type output struct {
	OutPoint wire.OutPoint `cbor:"1,keyasint"`
	Amount   ln.Sat        `cbor:"2,keyasint"`
	Script   []byte        `cbor:"3,keyasint"`
	At       int32         `cbor:"4,keyasint"`
	Spend    chain.Receipt `cbor:"5,keyasint,omitzero"`
	Bid      bid           `cbor:"6,keyasint,omitzero"`
}

func (o *output) spent() bool { return o.Spend.Height != 0 }

// Breach says that a revoked commitment has been mined, and that the tower will punish it unless the phone does.
type Breach struct {
	Token      string
	Commitment chainhash.Hash
	Height     int32
}

func (s *suspect) key() []byte { return append([]byte{suspectRow}, s.Tx.ID[:]...) }

func (s *suspect) compare(other *suspect) int {
	return cmp.Or(cmp.Compare(s.Number, other.Number), bytes.Compare(s.Tx.ID[:], other.Tx.ID[:]))
}

func (t *Tower) save(s *suspect) { t.Rows.Put(s.key(), encode(s)) }

// Connect takes the next block from a chain.Source, first undoing any that it displaces.
func (t *Tower) Connect(b *chain.Block) {
	defer t.saveProgress()
	if !t.progress.moveTo(b) {
		t.undo(b.Height - 1)
		return
	}
	t.undo(b.Height)
	known := len(t.suspects)
	for _, tx := range b.Txs {
		if number, ok := bolt3.ObscuredNumber(tx.MsgTx); ok {
			t.examine(tx, number, b.Height)
		}
	}
	if len(t.suspects) > known {
		slices.SortFunc(t.suspects, (*suspect).compare)
	}
	for _, s := range t.suspects {
		t.follow(s, b)
	}
	since := t.straysSince()
	t.progress.Since = max(t.progress.Since, since)
	t.suspects = slices.DeleteFunc(t.suspects, func(s *suspect) bool {
		over := s.over(b.Height) || s.Stray && s.Tx.Height < since
		if over {
			t.Rows.Delete(s.key())
		}
		return over
	})
	t.prune()
}

// MaxStrayOutputs bounds the memory of the commitments that are kept for channels which have yet to enrol. Each counts as one more.
const MaxStrayOutputs = 1 << 18

// straysSince returns the lowest height whose strays there is room for.
func (t *Tower) straysSince() int32 {
	var byAge [chain.RecheckDepth]int
	for _, s := range t.suspects {
		if age := t.height() - s.Tx.Height; s.Stray && age < chain.RecheckDepth {
			byAge[age] += 1 + len(s.Outputs)
		}
	}
	since, room := t.height()+1, MaxStrayOutputs
	for _, outputs := range byAge {
		if room -= outputs; room < 0 {
			break
		}
		since--
	}
	return since
}

// undo forgets the blocks from a height on.
func (t *Tower) undo(from int32) {
	t.suspects = slices.DeleteFunc(t.suspects, func(s *suspect) bool {
		if s.Tx.Height >= from {
			t.Rows.Delete(s.key())
			return true
		}
		if slices.ContainsFunc(s.Outputs, func(o output) bool { return o.Spend.Height >= from }) {
			s.Outputs = slices.DeleteFunc(s.Outputs, func(o output) bool { return o.At >= from })
			for i := range s.Outputs {
				if o := &s.Outputs[i]; o.Spend.Height >= from {
					o.Spend = chain.Receipt{}
				}
			}
			t.save(s)
		}
		return false
	})
}

func (t *Tower) examine(tx *chain.Tx, number bolt3.Obscured, height int32) {
	in := tx.TxIn[0]
	s := &suspect{Tx: chain.Receipt{Height: height, ID: tx.ID}, Number: number, Funding: in.PreviousOutPoint, Shown: ScriptMark(bolt3.WitnessScript(in.Witness))}
	for i := range tx.TxOut {
		s.watch(tx, i, height)
	}
	t.add(s)
}

// add leaves the suspects unsorted.
func (t *Tower) add(s *suspect) {
	ids := t.matching(s.Number)
	for _, id := range ids {
		t.link(s, t.channel(id))
	}
	s.Stray, t.suspects = len(ids) == 0, append(t.suspects, s)
	t.save(s)
}

// watch reports whether the output may be delayed, or be an HTLC.
func (s *suspect) watch(tx *chain.Tx, index int, height int32) bool {
	out := tx.TxOut[index]
	if ln.Sat(out.Value) <= bolt3.AnchorAmount || !txscript.IsPayToWitnessScriptHash(out.PkScript) {
		return false
	}
	// The script is copied, or it would keep its whole block in memory.
	s.Outputs = append(s.Outputs, output{OutPoint: wire.OutPoint{Hash: tx.ID, Index: uint32(index)}, Amount: ln.Sat(out.Value), Script: bytes.Clone(out.PkScript), At: height})
	return true
}

// follow notes the spends in a block. A commitment with no to_local shows whose it is only by a second stage.
func (t *Tower) follow(s *suspect, b *chain.Block) {
	var changed, grown bool
	for i := 0; i < len(s.Outputs); i++ {
		at := s.Outputs[i].OutPoint
		tx := b.Spender(at)
		if tx == nil {
			continue
		}
		s.Outputs[i].Spend, changed = chain.Receipt{Height: b.Height, ID: tx.ID}, true
		// However many HTLC transactions were merged, SIGHASH_SINGLE keeps each output beside its input.
		input := slices.IndexFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == at })
		if at.Hash == s.Tx.ID && input < len(tx.TxOut) && s.watch(tx, input, b.Height) {
			grown = true
		}
	}
	if grown {
		for _, id := range t.matching(s.Number) {
			t.link(s, t.channel(id))
		}
	}
	if changed {
		t.save(s)
	}
}

// over reports whether all its outputs were spent so long ago that no phone's search would go back to them.
func (s *suspect) over(height int32) bool {
	last := s.Tx.Height
	for _, o := range s.Outputs {
		if !o.spent() {
			return false
		}
		last = max(last, o.Spend.Height)
	}
	return height >= last+chain.RecheckDepth
}

// link adds a channel to those that have work on a suspect, and reports whether it is new there.
func (t *Tower) link(s *suspect, c *channel) bool {
	if slices.Contains(s.Channels, c.id) {
		return false
	}
	_, script := c.revoked(s)
	breach := slices.ContainsFunc(s.Outputs, func(o output) bool { return bytes.Equal(o.Script, script) })
	if breach {
		t.Raise(&Breach{Token: c.Token, Commitment: s.Tx.ID, Height: s.Tx.Height})
	} else if len(openClaims(c.Claims, s.Tx.ID)) == 0 {
		return false
	}
	s.Channels = append(s.Channels, c.id)
	return true
}

// suspectsOf lists those that match a channel, the oldest first.
func (t *Tower) suspectsOf(c *channel) (matches []*suspect) {
	low := 8 * widthFor(c.Reach)
	first, _ := slices.BinarySearchFunc(t.suspects, c.Mask>>low<<low, func(s *suspect, least bolt3.Obscured) int { return cmp.Compare(s.Number, least) })
	for _, s := range t.suspects[first:] {
		if s.Number>>low != c.Mask>>low {
			break
		}
		if uint64(s.Number^c.Mask) < c.Reach {
			matches = append(matches, s)
		}
	}
	slices.SortStableFunc(matches, func(a, b *suspect) int { return cmp.Compare(a.Tx.Height, b.Tx.Height) })
	return matches
}

// review follows an Update, whose secrets or claims may be for a commitment that is mined already.
// Spends get only the room that the commitments leave, since a lookalike can have thousands.
func (t *Tower) review(c *channel) (sightings []Sighting) {
	suspects := t.suspectsOf(c)
	room := MaxSighted - len(suspects)
	for _, s := range suspects {
		if t.link(s, c) || s.Stray {
			s.Stray = false
			t.save(s)
		}
		if len(sightings) == MaxSighted {
			continue
		}
		sighting := Sighting{Funding: s.Funding, Txs: []chain.Receipt{s.Tx}, Shown: s.Shown}
		for _, o := range s.Outputs {
			if o.spent() && room > 0 {
				sighting.Txs, sighting.Spent, room = append(sighting.Txs, o.Spend), append(sighting.Spent, o.OutPoint), room-1
			}
		}
		sightings = append(sightings, sighting)
	}
	return sightings
}
