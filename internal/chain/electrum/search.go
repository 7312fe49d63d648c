package electrum

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// What one server can make us hold.
const (
	maxEntries     = 200_000
	maxProvedBytes = 64 << 20
)

// foreignPatience bounds a search for foreign outputs, and leanFor is how long they are left out after one has failed.
const foreignPatience, leanFor = 10 * time.Second, time.Hour

var errSlowForeign = errors.New("it is slow to search for the spends of others' outputs")

// searcher is what a session's passes remember. Only their goroutine uses it.
type searcher struct {
	histories map[scriptHash]history
	entries   int
	// unlisted has the scripts whose histories are too long for the server.
	unlisted map[scriptHash]bool
	proved   map[chain.Receipt]*provedTx
	bytes    int
}

type history struct {
	status  status
	entries []entry
}

type provedTx struct {
	minedTx
	// witnessed holds the outputs whose spends in it have passed checkWitnesses.
	witnessed map[wire.OutPoint]bool
}

func newSearcher() searcher {
	return searcher{histories: map[scriptHash]history{}, unlisted: map[scriptHash]bool{}, proved: map[chain.Receipt]*provedTx{}}
}

// result is what one server has proved for a Query. It also serves the reader's later ones, until the filter grows.
type result struct {
	// filter is the Query's, and foreign has the outputs that its Parents stand for.
	filter  *chain.Filter
	foreign map[wire.OutPoint]bool
	// gap, if set, says why a close could be missing.
	gap error
	// txs has all that may match above the height after, and any below that were unread.
	after int32
	txs   []minedTx
	// lean says that the foreign outputs were left out, so that the witnesses which spend them are unchecked.
	lean bool
}

// makeLean drops the transactions that could match only by those.
func (r *result) makeLean(own *chain.Filter) {
	all := make([]*chain.Tx, len(r.txs))
	for i, tx := range r.txs {
		all[i] = tx.Tx
	}
	matches := own.Select(all)
	r.lean, r.txs = true, slices.DeleteFunc(r.txs, func(tx minedTx) bool { return !slices.Contains(matches, tx.Tx) })
}

func (r *result) serves(q *chain.Query) bool {
	return r != nil && r.after <= q.After.Height && r.filter.Covers(q.Filter)
}

func (s *session) search(queries []chain.Query, upTo int32) (results map[string]*result, err error) {
	results = map[string]*result{}
	for _, q := range queries {
		own := q.Filter.Clone()
		clear(own.Foreign)
		clear(own.Parents)
		r, err := s.searchFor(q, own, upTo)
		switch {
		case err != nil || own.Covers(q.Filter):
		case time.Now().After(s.server.leanUntil):
			r, err = s.searchForeign(q, upTo)
		default:
			r.makeLean(own)
		}
		if err != nil {
			return nil, err
		}
		results[q.Reader] = r
	}
	return results, nil
}

// searchForeign is searchFor the whole filter. A cheat could name an output whose script has a huge history, to keep the phone from
// ever reading the block with its revoked commitment. So if this fails or drags on, the next sessions go without the foreign outputs.
func (s *session) searchForeign(q chain.Query, upTo int32) (*result, error) {
	defer time.AfterFunc(foreignPatience, func() { s.end(errSlowForeign) }).Stop()
	r, err := s.searchFor(q, q.Filter.Clone(), upTo)
	if err != nil {
		s.server.leanUntil = time.Now().Add(leanFor).Round(0)
	}
	return r, err
}

// searchFor answers a Query with a part of its filter, whose Parents it resolves.
func (s *session) searchFor(q chain.Query, filter *chain.Filter, upTo int32) (*result, error) {
	if _, err := s.reach(q.After.Height); err != nil {
		return nil, err
	}
	outputs, err := s.resolveFilter(filter)
	if err != nil {
		return nil, err
	}
	listed, err := s.listMined(filter, outputs, upTo)
	if err != nil {
		return nil, err
	}
	for {
		r := &result{filter: q.Filter, foreign: filter.Foreign, after: q.After.Height, gap: s.findGap(filter, outputs)}
		r.txs, err = s.proveAll(slices.DeleteFunc(slices.Clone(listed), func(tx chain.Receipt) bool { return !q.Unread(tx) }), filter, outputs)
		missed := firstMissed(&q, filter, r.txs)
		if err != nil || missed == 0 {
			return r, err
		}
		q.After = chain.Cursor{Height: missed - 1} // A replay needs all from there on, read or not.
	}
}

// findGap returns an error if the server cannot say whether an output of a channel is spent.
func (s *session) findGap(f *chain.Filter, outputs outputSet) error {
	for at := range f.Outputs {
		if out := outputs[at].Out; out != nil && txscript.IsPayToWitnessScriptHash(out.PkScript) && s.unlisted[hashScript(out.PkScript)] {
			return fmt.Errorf("it finds the history of %v too long to give", at)
		}
	}
	return nil
}

// firstMissed returns the lowest height at which the reader has passed a transaction that matches, or zero.
func firstMissed(q *chain.Query, filter *chain.Filter, txs []minedTx) int32 {
	for _, tx := range txs {
		if tx.block.Height <= q.After.Height && q.Unread(tx.receipt()) && filter.Select([]*chain.Tx{tx.Tx}) != nil {
			return tx.block.Height
		}
	}
	return 0
}

// resolveFilter finds the scripts of the outputs that a filter names, since a server can be asked only about scripts.
func (s *session) resolveFilter(f *chain.Filter) (outputSet, error) {
	parents, err := s.fetch(slices.Collect(maps.Keys(f.Parents))...)
	if err != nil {
		return nil, err
	}
	for id, tx := range parents {
		if tx != nil {
			f.ResolveParent(id, tx)
		}
	}
	all := slices.AppendSeq(slices.Collect(maps.Keys(f.Outputs)), maps.Keys(f.Foreign))
	outputs, err := s.resolve(slices.DeleteFunc(all, func(at wire.OutPoint) bool { return f.Outputs[at] != nil }))
	for at, out := range f.Outputs {
		if out != nil {
			outputs[at] = knownOutput{At: at, Out: out, Certain: true}
		}
	}
	return outputs, err
}

// listMined returns the transactions up to a height that the server says may match.
func (s *session) listMined(f *chain.Filter, outputs outputSet, upTo int32) ([]chain.Receipt, error) {
	// The transaction that made an output cannot spend it, and may be large. made has it, unless there are other reasons to ask.
	made := map[scriptHash]chainhash.Hash{}
	for at, o := range outputs {
		script := hashScript(o.Out.PkScript)
		if other, shared := made[script]; shared && other != at.Hash {
			at.Hash = chainhash.Hash{}
		}
		made[script] = at.Hash
	}
	for script := range f.Scripts {
		made[hashScript([]byte(script))] = chainhash.Hash{}
	}
	if err := s.refresh(slices.Collect(maps.Keys(made))); err != nil {
		return nil, err
	}
	listed := map[chain.Receipt]bool{}
	for script, parent := range made {
		for _, e := range s.histories[script].entries {
			if e.Height > 0 && e.Height <= upTo && e.ID.hash != parent {
				listed[e.receipt()] = true
			}
		}
	}
	return slices.Collect(maps.Keys(listed)), nil
}

// proveAll returns the transactions in the chain's order. It asks only for those that this session has yet to prove.
func (s *session) proveAll(wanted []chain.Receipt, f *chain.Filter, outputs outputSet) ([]minedTx, error) {
	best := s.client.headers()
	fresh, err := s.prove(slices.DeleteFunc(slices.Clone(wanted), func(tx chain.Receipt) bool { return s.proved[tx] != nil && best.has(s.proved[tx].block) })...)
	if err != nil {
		return nil, err
	}
	for _, tx := range fresh {
		s.proved[tx.receipt()], s.bytes = &provedTx{tx, map[wire.OutPoint]bool{}}, s.bytes+tx.SerializeSize()
	}
	if s.bytes > maxProvedBytes {
		return nil, errOversized
	}
	all := txSet{}
	for _, tx := range wanted {
		all[tx.ID] = s.proved[tx].MsgTx
	}
	spent := func(at wire.OutPoint) *wire.TxOut {
		if out := all.output(at); out != nil && f.Scripts[string(out.PkScript)] {
			return out
		}
		return outputs.certain(at)
	}
	txs := make([]minedTx, len(wanted))
	for i, tx := range wanted {
		if err := s.witness(s.proved[tx], spent); err != nil {
			return nil, err
		}
		txs[i] = s.proved[tx].minedTx
	}
	slices.SortFunc(txs, func(a, b minedTx) int { return cmp.Or(cmp.Compare(a.block.Height, b.block.Height), a.Index-b.Index) })
	return txs, nil
}

// witness checks those of a transaction's witnesses that have come to matter since its last pass.
func (s *session) witness(p *provedTx, spent func(wire.OutPoint) *wire.TxOut) error {
	matters := map[wire.OutPoint]bool{}
	unchecked := false
	for _, in := range p.TxIn {
		if at := in.PreviousOutPoint; spent(at) != nil {
			matters[at], unchecked = true, unchecked || !p.witnessed[at]
		}
	}
	if !unchecked {
		return nil
	}
	tx, err := s.withTrueWitnesses(p.ID, p.MsgTx, spent)
	if err != nil {
		return err
	}
	if tx != p.MsgTx {
		p.Tx = &chain.Tx{MsgTx: tx, ID: p.ID, Index: p.Index}
		clear(p.witnessed)
	}
	maps.Copy(p.witnessed, matters)
	return nil
}
