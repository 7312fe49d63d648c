// Package stray keeps the confirmed commitments that none of a shard's channels accounts for, for as
// long as they have unspent outputs. Nearly all are other people's. With them at hand, asking whether a
// peer's close has paid us is one look-up, where it would be a reading of the chain.
package stray

import (
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/crypto/curve"
)

const (
	// keepSpent is how many blocks a commitment outlasts its outputs, in case of a reorg.
	keepSpent = 12
	// maxOutputs is the most that a commitment can have: two balances, two anchors, and the HTLCs of both sides.
	maxOutputs = 4 + 2*lnwire.MaxSignedHTLCs
)

// Script is the hash in a P2WSH output.
type Script [32]byte

// ScriptOf returns the Script of the outputs that pay to a witness script.
func ScriptOf(witnessScript []byte) Script { return Script(bolt3.ScriptOutput(witnessScript)[2:]) }

// Output returns the whole output script.
func (s Script) Output() []byte { return append([]byte{txscript.OP_0, txscript.OP_DATA_32}, s[:]...) }

// Commitment is a confirmed transaction that is shaped like one.
type Commitment struct {
	TxID    chainhash.Hash `cbor:"1,keyasint"`
	Funding wire.OutPoint  `cbor:"2,keyasint"`
	Height  int32          `cbor:"3,keyasint"`
	Number  bolt3.Obscured `cbor:"4,keyasint"`
	// Outputs are its own but for the anchors, and then those of its HTLC transactions.
	Outputs []Output `cbor:"5,keyasint"`
	// Signers are those of its funding.
	Signers []curve.Point `cbor:"6,keyasint,omitzero"`
}

// Output is a confirmed output. SpentAt is 0 while it is unspent.
type Output struct {
	OutPoint wire.OutPoint `cbor:"1,keyasint"`
	Amount   ln.Sat        `cbor:"2,keyasint"`
	Script   Script        `cbor:"3,keyasint"`
	At       int32         `cbor:"4,keyasint"`
	SpentAt  int32         `cbor:"5,keyasint"`
	Spend    Spend         `cbor:"6,keyasint,omitzero"`
}

// Pays reports whether one of the outputs pays to the script.
func (c *Commitment) Pays(script Script) bool {
	return slices.ContainsFunc(c.Outputs, func(o Output) bool { return o.Script == script })
}

// Owes reports whether one of the outputs pays to the script, and is unspent.
func (c *Commitment) Owes(script Script) bool {
	return slices.ContainsFunc(c.Outputs, func(o Output) bool { return o.Script == script && o.SpentAt == 0 })
}

func (c *Commitment) spentBy(height int32) bool {
	return !slices.ContainsFunc(c.Outputs, func(o Output) bool { return o.SpentAt == 0 || o.SpentAt > height })
}

// place is where an output is kept.
type place struct {
	*Commitment
	index int
}

// Index is a shard's stray commitments. Strangers choose what it holds, so the work for a block is linear in that block
// and in the commitments that it touches.
type Index struct {
	store    group.Store
	height   int32
	byOutput map[wire.OutPoint]place
	byScript lookup[Script]
	byHint   lookup[bolt3.Hint]
	// news holds those that have gained outputs since News, and spent those that have none left, oldest first.
	news  map[*Commitment]bool
	spent []*Commitment
}

// Open reads an index that has been given the blocks up to height. All in it is news.
func Open(store group.Store, height int32) *Index {
	x := &Index{
		store: store, height: height, byOutput: map[wire.OutPoint]place{}, byScript: lookup[Script]{},
		byHint: lookup[bolt3.Hint]{}, news: map[*Commitment]bool{},
	}
	for _, c := range group.All[Commitment](store, []byte(keyspace.StrayCommitments)) {
		x.link(c)
	}
	return x
}

func key(c *Commitment) []byte { return append([]byte(keyspace.StrayCommitments), c.TxID[:]...) }

func (x *Index) link(c *Commitment) {
	x.linkFrom(c, 0)
	x.byHint.add(c.Number.Hint(), c)
	if c.spentBy(x.height) {
		x.spent = append(x.spent, c)
	}
}

// linkFrom links the outputs from an index on, which makes the commitment news.
func (x *Index) linkFrom(c *Commitment, first int) {
	for i := first; i < len(c.Outputs); i++ {
		x.byOutput[c.Outputs[i].OutPoint] = place{c, i}
		x.byScript.add(c.Outputs[i].Script, c)
	}
	x.news[c] = true
}

func (x *Index) unlink(c *Commitment) {
	for _, o := range c.Outputs {
		delete(x.byOutput, o.OutPoint)
		x.byScript.remove(o.Script, c)
	}
	x.byHint.remove(c.Number.Hint(), c)
	delete(x.news, c)
}

// Remove forgets a commitment.
func (x *Index) Remove(c *Commitment) {
	x.unlink(c)
	x.store.Delete(key(c))
}

// RemoveKnown forgets those of some commitments that are news.
func (x *Index) RemoveKnown(known map[chainhash.Hash]bool) {
	for _, c := range inOrder(slices.Collect(maps.Keys(x.news))) {
		if known[c.TxID] {
			x.Remove(c)
		}
	}
}

// Connect takes in the next block, first undoing any that it displaces. It leaves out the known
// commitments, and reports whether it has stored anything. room may be nil.
func (x *Index) Connect(b *chain.Block, known func(chainhash.Hash) bool, room *Room) (changed bool) {
	if b.Height <= x.height {
		changed = x.undo(b.Height)
	}
	x.height = b.Height
	var touched []*Commitment
	seen := map[*Commitment]bool{}
	touch := func(c *Commitment) {
		if !seen[c] {
			seen[c], touched = true, append(touched, c)
		}
	}
	for _, tx := range b.Txs {
		for i, in := range tx.TxIn {
			if at, ok := x.byOutput[in.PreviousOutPoint]; ok {
				x.spend(at, tx, i)
				touch(at.Commitment)
			}
		}
		if c := read(tx, b.Height); c != nil && !known(tx.ID) {
			x.link(c)
			touch(c)
		}
	}
	changed = x.Fit(room) || changed
	for _, c := range touched {
		if !x.Has(c) {
			continue
		}
		x.store.Put(key(c), codec.Marshal(c))
		if c.spentBy(x.height) {
			x.spent = append(x.spent, c)
		}
	}
	return x.prune() || changed || len(touched) > 0
}

// read returns nil unless the transaction looks like a commitment that pays someone.
func read(tx *chain.Tx, height int32) *Commitment {
	number, ok := bolt3.ObscuredNumber(tx.MsgTx)
	if !ok || len(tx.TxOut) > maxOutputs {
		return nil
	}
	c := &Commitment{TxID: tx.ID, Funding: tx.TxIn[0].PreviousOutPoint, Height: height, Number: number, Signers: Signers(tx.TxIn[0])}
	for i := range tx.TxOut {
		c.Outputs = appendOutput(c.Outputs, tx, i, height)
	}
	if len(c.Outputs) == 0 {
		return nil
	}
	return c
}

func appendOutput(outputs []Output, tx *chain.Tx, index int, height int32) []Output {
	out := tx.TxOut[index]
	if !txscript.IsPayToWitnessScriptHash(out.PkScript) || ln.Sat(out.Value) <= bolt3.AnchorAmount {
		return outputs
	}
	at := wire.OutPoint{Hash: tx.ID, Index: uint32(index)}
	return append(outputs, Output{OutPoint: at, Amount: ln.Sat(out.Value), Script: Script(out.PkScript[2:]), At: height})
}

func (x *Index) spend(at place, tx *chain.Tx, input int) {
	c, o := at.Commitment, &at.Outputs[at.index]
	o.SpentAt, o.Spend = x.height, ReadSpend(tx.MsgTx, input)
	if o.OutPoint.Hash == c.TxID && o.Spend.Staged {
		// However many HTLC transactions were merged, SIGHASH_SINGLE keeps each output beside its input.
		had := len(c.Outputs)
		c.Outputs = appendOutput(c.Outputs, tx, input, x.height)
		x.linkFrom(c, had)
	}
}

func (x *Index) prune() (changed bool) {
	for ; len(x.spent) > 0; x.spent = x.spent[1:] {
		switch c := x.spent[0]; {
		case !x.Has(c) || !c.spentBy(x.height): // removed, or revived by a reorg
		case c.spentBy(x.height - keepSpent):
			x.Remove(c)
			changed = true
		default:
			return changed
		}
	}
	return changed
}

func (x *Index) undo(height int32) (changed bool) {
	for _, c := range x.all() {
		if c.Height >= height {
			x.Remove(c)
			changed = true
		} else if slices.ContainsFunc(c.Outputs, func(o Output) bool { return o.SpentAt >= height }) {
			x.unlink(c)
			c.Outputs = slices.DeleteFunc(c.Outputs, func(o Output) bool { return o.At >= height })
			for i := range c.Outputs {
				if o := &c.Outputs[i]; o.SpentAt >= height {
					o.SpentAt, o.Spend = 0, Spend{}
				}
			}
			x.link(c)
			x.store.Put(key(c), codec.Marshal(c))
			changed = true
		}
	}
	return changed
}

func (x *Index) all() (all []*Commitment) {
	for hint := range x.byHint {
		all = append(all, x.byHint.list(hint)...)
	}
	return inOrder(all)
}

func inOrder(list []*Commitment) []*Commitment {
	slices.SortFunc(list, func(a, b *Commitment) int { return slices.Compare(a.TxID[:], b.TxID[:]) })
	return list
}

// Has reports whether a commitment that was in the index still is.
func (x *Index) Has(c *Commitment) bool { return x.byOutput[c.Outputs[0].OutPoint].Commitment == c }

// Empty reports whether there is no commitment to ask about.
func (x *Index) Empty() bool { return len(x.byHint) == 0 }

// News returns the commitments that have gained outputs since the last call.
func (x *Index) News() (news []*Commitment) {
	for c := range x.news {
		news = append(news, c)
	}
	clear(x.news)
	return inOrder(news)
}

// Paying lists the commitments that have had an output to the script.
func (x *Index) Paying(script Script) []*Commitment { return inOrder(x.byScript.list(script)) }

// Revisit makes news of the commitments that may be of a channel with that hint.
func (x *Index) Revisit(hint bolt3.Hint) {
	for _, c := range x.byHint.list(hint) {
		x.news[c] = true
	}
}
