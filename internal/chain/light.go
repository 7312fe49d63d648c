package chain

import (
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// RecheckDepth is how far behind a reader a LightSource looks for transactions that it has missed. It is twice
// the time that a phone has to punish a revoked commitment.
const RecheckDepth = 4032

// LightSource is a Source that cannot read whole blocks. Its Next delivers blocks with no transactions, and a reader that
// needs some must say which.
type LightSource interface {
	Source
	// NextMatching is Next for the transactions that match a filter. No proof shows that a server has left none out. So if
	// one turns up later in a block that the reader has passed, that block is delivered again as a Replay.
	NextMatching(q Query, deliver func(*Block))
	// OutputsPaying is Outputs for those that a peer has named, with nil or a hint of each one's script, which may be empty or false.
	// It finds none while such look-ups have cost too much, or a peer could have the node banned by its servers.
	OutputsPaying(outpoints []wire.OutPoint, scripts [][]byte, done func([]Output))
}

// IsLight reports whether a Source is a LightSource.
func IsLight(s Source) bool {
	_, light := s.(LightSource)
	return light
}

// Query asks a LightSource for a block.
type Query struct {
	// Reader names who asks. Its last Query says what the source keeps watching for it.
	Reader string
	After  Cursor
	// Filter must not change once it is in a Query.
	Filter *Filter
	Read   Receipts
}

// Receipts record what a reader has been given lately. With the zero value it gets no Replay.
type Receipts struct {
	// Since is the lowest height that they cover.
	Since int32     `cbor:"1,keyasint,omitzero"`
	Txs   []Receipt `cbor:"2,keyasint,omitzero"`
}

// Receipt names a transaction in a block.
type Receipt struct {
	Height int32          `cbor:"1,keyasint,omitzero"`
	ID     chainhash.Hash `cbor:"2,keyasint,omitzero"`
}

// MoveTo takes the next block of the reader, in place of any that it displaces. A whole block ends the need for receipts.
func (r *Receipts) MoveTo(b *Block) {
	if b.Filter == nil {
		*r = Receipts{}
		return
	}
	if r.Since == 0 || r.Since > b.Height {
		r.Since = b.Height
	}
	r.Since = max(r.Since, b.Height-RecheckDepth+1)
	// An earlier Query may still hold the list.
	r.Txs = slices.DeleteFunc(slices.Clone(r.Txs), func(tx Receipt) bool { return tx.Height < r.Since || tx.Height >= b.Height })
	r.Add(b)
}

// Add takes a block that the reader has been given besides those that it follows.
func (r *Receipts) Add(b *Block) {
	for _, tx := range b.Txs {
		if receipt := (Receipt{b.Height, tx.ID}); r.lack(receipt) {
			r.Txs = append(r.Txs, receipt)
		}
	}
}

func (r *Receipts) lack(tx Receipt) bool {
	return r.Since > 0 && tx.Height >= r.Since && !slices.Contains(r.Txs, tx)
}

// Unread reports whether a mined transaction would be news to the reader, if it matched.
func (q *Query) Unread(tx Receipt) bool { return tx.Height > q.After.Height || q.Read.lack(tx) }

// Filter says which transactions a reader needs.
type Filter struct {
	// Scripts matches the transactions that pay any of these.
	Scripts map[string]bool
	// Outputs matches those that spend any of these. The value is nil if the reader does not know it.
	Outputs map[wire.OutPoint]*wire.TxOut
	// Foreign is like Outputs, for those whose scripts somebody else has chosen. One may be the busiest address in the
	// chain, so the source may put these off rather than hold up the rest.
	Foreign map[wire.OutPoint]bool
	// Witnessed has those of Foreign whose witnesses the reader looks at. Each is of a transaction that it has been given.
	Witnessed map[wire.OutPoint]bool
	// Parents adds to Witnessed the P2WSH outputs of these transactions.
	Parents map[chainhash.Hash]bool
	// Marks has scripts that the spend of one of Outputs probably pays. They match nothing, and only help a source to find it.
	Marks map[wire.OutPoint][][]byte
	// Rumours has the mined spends of outputs, as a third party gives them. They too only help a source to find a spend, and may be false.
	Rumours map[wire.OutPoint]Receipt
}

// NewFilter returns one that matches nothing.
func NewFilter() *Filter {
	return &Filter{
		map[string]bool{}, map[wire.OutPoint]*wire.TxOut{}, map[wire.OutPoint]bool{}, map[wire.OutPoint]bool{},
		map[chainhash.Hash]bool{}, map[wire.OutPoint][][]byte{}, map[wire.OutPoint]Receipt{},
	}
}

func (f *Filter) hasRumours(other *Filter) bool {
	for at, spend := range other.Rumours {
		if f.Rumours[at] != spend {
			return false
		}
	}
	return true
}

// AddScript asks for the payments to a script.
func (f *Filter) AddScript(script []byte) { f.Scripts[string(script)] = true }

// AddOutput asks for the spend of an output. out may be nil, and must otherwise be certain: a peer's word will not do.
func (f *Filter) AddOutput(at wire.OutPoint, out *wire.TxOut) {
	if f.Outputs[at] == nil {
		f.Outputs[at] = out
	}
}

// AddMarks follows AddOutput.
func (f *Filter) AddMarks(at wire.OutPoint, scripts ...[]byte) { f.Marks[at] = scripts }

// AddForeign asks for the spend of an output that may be anybody's. Its witness may be false.
func (f *Filter) AddForeign(at wire.OutPoint) { f.Foreign[at] = true }

// AddWitnessed is AddForeign for an output of a close, whose spend must come with a true witness.
func (f *Filter) AddWitnessed(at wire.OutPoint) { f.Foreign[at], f.Witnessed[at] = true, true }

// AddParent asks for the spends of a transaction's P2WSH outputs.
func (f *Filter) AddParent(id chainhash.Hash) { f.Parents[id] = true }

// ResolveParent adds the outputs that one of the Parents stands for.
func (f *Filter) ResolveParent(id chainhash.Hash, tx *wire.MsgTx) {
	for n, out := range tx.TxOut {
		if txscript.IsPayToWitnessScriptHash(out.PkScript) {
			f.AddWitnessed(wire.OutPoint{Hash: id, Index: uint32(n)})
		}
	}
}

// Clone returns a Filter that may be added to.
func (f *Filter) Clone() *Filter {
	return &Filter{maps.Clone(f.Scripts), maps.Clone(f.Outputs), maps.Clone(f.Foreign), maps.Clone(f.Witnessed), maps.Clone(f.Parents), maps.Clone(f.Marks), maps.Clone(f.Rumours)}
}

// Covers reports whether f matches all that the other does.
func (f *Filter) Covers(other *Filter) bool {
	return f == other || hasKeys(f.Scripts, other.Scripts) && hasKeys(f.Outputs, other.Outputs) &&
		hasKeys(f.Foreign, other.Foreign) && hasKeys(f.Witnessed, other.Witnessed) && hasKeys(f.Parents, other.Parents) && f.hasRumours(other)
}

func hasKeys[K comparable, V any](all, some map[K]V) bool {
	for key := range some {
		if _, ok := all[key]; !ok {
			return false
		}
	}
	return true
}

// Select returns those of one block's transactions that match, which must be in the block's order. The Parents must have been
// resolved. A payment to a script brings along its spend in the same block, of which the reader could not yet know.
func (f *Filter) Select(txs []*Tx) (matches []*Tx) {
	paid := map[wire.OutPoint]bool{}
	for _, tx := range txs {
		match := slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool {
			_, watched := f.Outputs[in.PreviousOutPoint]
			return watched || f.Foreign[in.PreviousOutPoint] || paid[in.PreviousOutPoint]
		})
		for n, out := range tx.TxOut {
			if f.Scripts[string(out.PkScript)] {
				match, paid[wire.OutPoint{Hash: tx.ID, Index: uint32(n)}] = true, true
			}
		}
		if match {
			matches = append(matches, tx)
		}
	}
	return matches
}

// ChainEmpty gives a filtered block its NextEmpty, and so on up to the height last. header must not change its answers.
func (b *Block) ChainEmpty(last int32, header func(height int32) *wire.BlockHeader) {
	if b.Height >= last {
		return
	}
	b.NextEmpty = func() *Block {
		next := NewFilteredBlock(b.Height+1, header(b.Height+1), b.Filter, nil)
		next.Provisional = b.Provisional
		next.ChainEmpty(last, header)
		return next
	}
}

// NewFilteredBlock returns a block that has only the transactions which match a filter.
func NewFilteredBlock(height int32, header *wire.BlockHeader, filter *Filter, matches []*Tx) *Block {
	b := indexBlock(height, header, matches)
	b.Filter = filter
	return b
}
