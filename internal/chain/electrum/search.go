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

// maxEntries bounds the histories that one server can make us hold.
const maxEntries = 200_000

// foreignPatience bounds a search for foreign outputs, and leanFor is how long they are left out after one has failed.
const foreignPatience, leanFor = 10 * time.Second, time.Hour

var errSlowForeign = errors.New("it is slow to search for the spends of others' outputs")

// searcher is what a session's passes remember. Only their goroutine uses it.
type searcher struct {
	histories map[scriptHash]history
	entries   int
	// retried is the tip at which refused scripts were last asked for again.
	retried *announcement
	// partial has the scripts whose histories lack a transaction that the server has, and absent the watched outputs' transactions that it lacks.
	partial map[scriptHash]bool
	absent  map[chainhash.Hash]bool
	proved  map[chain.Receipt]minedTx
	bytes   int
	// last has the results of the last pass.
	last  map[string]*result
	aside aside
	// suspects has those that are left to sift, each with the length of the shortest list that has it.
	suspects map[suspect]int
	// untraced has the outputs that are left to scan for, and scanning is the block that is being read, or nil.
	untraced map[wire.OutPoint]bool
	scanning *blockScan
	rumours  rumours
}

type history struct {
	status  status
	entries []entry
	// blanked says that it is empty, although it has a status or used to be long.
	blanked bool
}

func newSearcher() searcher {
	return searcher{
		histories: map[scriptHash]history{}, proved: map[chain.Receipt]minedTx{}, suspects: map[suspect]int{},
		untraced: map[wire.OutPoint]bool{}, rumours: rumours{map[spendRumour]chain.Cursor{}, map[spendRumour]bool{}},
	}
}

// result is what one server has proved for a Query. It also serves the reader's later ones, until the filter grows.
type result struct {
	// filter is the Query's, and foreign has the outputs that its Parents stand for.
	filter  *chain.Filter
	foreign map[wire.OutPoint]bool
	// gap, if set, says why a close could be missing, and omission why a transaction of the wallet could.
	gap, omission error
	// txs has all that may match above the height after, and any below that were unread. If until is set, they end at that height.
	after, until int32
	txs          []minedTx
	// missed is the first that the reader has passed, or zero. The result serves for its replay, though it may end below the reader.
	missed chain.Receipt
}

func (r *result) reaches(height int32) bool { return r.until == 0 || height <= r.until }

func (r *result) serves(q *chain.Query) bool {
	return r != nil && r.after <= q.After.Height && (r.reaches(q.After.Height+1) || q.Unread(r.missed)) && r.filter.Covers(q.Filter)
}

func (s *session) search(queries []chain.Query, upTo int32) (results map[string]*result, err error) {
	if err := s.retryRefused(); err != nil {
		return nil, err
	}
	results, s.partial, s.absent = map[string]*result{}, map[scriptHash]bool{}, map[chainhash.Hash]bool{}
	for _, q := range queries {
		s.forgetWindow(&q)
	}
	for _, q := range queries {
		own := q.Filter.Clone()
		clear(own.Foreign)
		clear(own.Parents)
		r, err := s.searchFor(q, own, upTo)
		if err == nil && !own.Covers(q.Filter) && time.Now().After(s.server.leanUntil) {
			r, err = s.searchForeign(q, upTo)
		}
		if err == nil {
			err = s.witnessForeign(r)
		}
		if err != nil {
			return nil, err
		}
		results[q.Reader] = r
	}
	s.forgetRead(results)
	s.last = results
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
	listed, spends, err := s.listMined(&q, filter, outputs, upTo)
	if err != nil {
		return nil, err
	}
	for missed := (chain.Receipt{}); ; {
		r := &result{filter: q.Filter, foreign: filter.Foreign, after: q.After.Height, missed: missed}
		wanted := maps.Clone(listed)
		maps.DeleteFunc(wanted, func(tx chain.Receipt, _ int) bool { return !q.Unread(tx) })
		var flooded bool
		if r.until, flooded, err = s.proveNew(&q, filter, wanted, guardsChannel(filter, outputs)); err != nil {
			return nil, err
		}
		if r.gap, r.omission = s.findGaps(&q, filter, outputs, spends); flooded {
			r.gap = errFlooded
		}
		r.txs, err = s.proveAll(wanted, filter, outputs)
		missed = firstMissed(&q, filter, r.txs)
		if err != nil || missed.Height == 0 {
			return r, err
		}
		q.After = chain.Cursor{Height: missed.Height - 1} // A replay needs all from there on, read or not.
	}
}

// firstMissed returns the first transaction that matches and that the reader has passed, or zero.
func firstMissed(q *chain.Query, filter *chain.Filter, txs []minedTx) chain.Receipt {
	if i := slices.IndexFunc(txs, func(tx minedTx) bool { return tx.missedBy(q, filter) }); i >= 0 {
		return txs[i].receipt()
	}
	return chain.Receipt{}
}

func (m minedTx) missedBy(q *chain.Query, filter *chain.Filter) bool {
	return m.Tx != nil && m.block.Height <= q.After.Height && q.Unread(m.receipt()) && filter.Select([]*chain.Tx{m.Tx}) != nil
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
			delete(f.Parents, id)
		}
	}
	all := slices.AppendSeq(slices.Collect(maps.Keys(f.Outputs)), maps.Keys(f.Foreign))
	outputs, err := s.resolve(slices.DeleteFunc(all, func(at wire.OutPoint) bool { return f.Outputs[at] != nil }), func(at wire.OutPoint) bool {
		_, own := f.Outputs[at]
		return !own && !f.Witnessed[at]
	})
	for at, out := range f.Outputs {
		if out != nil {
			outputs[at] = knownOutput{At: at, Out: out, Certain: true}
		}
	}
	return outputs, err
}

// listing gives for each transaction the length of the shortest history that has it.
type listing map[chain.Receipt]int

// listMined returns the transactions up to a height that the server says may match, and the spends that it was asked for by outpoint.
func (s *session) listMined(q *chain.Query, f *chain.Filter, outputs outputSet, upTo int32) (listing, spenders, error) {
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
		return nil, nil, err
	}
	if err := s.checkHistories(q, f, outputs); err != nil {
		return nil, nil, err
	}
	listed := listing{}
	list := func(entries []entry, length int, apart chainhash.Hash) {
		for _, e := range entries {
			if e.Height > 0 && e.Height <= upTo && e.ID.hash != apart {
				listed[e.receipt()] = min(length, cmp.Or(listed[e.receipt()], length))
			}
		}
	}
	spends, needed := s.addSifted(s.addRumoured(s.findSpenders(q, f, outputs), f, outputs, upTo), f, outputs), map[scriptHash]bool{}
	for at, o := range outputs {
		if spend, found := spends[at]; found {
			list([]entry{spend}, 1, at.Hash)
		} else {
			needed[hashScript(o.Out.PkScript)] = true
		}
	}
	for script := range f.Scripts {
		hash := hashScript([]byte(script))
		if needed[hash] = true; s.lacksHistory(hash) && txscript.IsPayToWitnessPubKeyHash([]byte(script)) {
			list(s.deposits(hash), shortHistory+1, chainhash.Hash{})
		}
	}
	list(s.ownSpends(outputs), 1, chainhash.Hash{})
	for script := range needed {
		entries := s.histories[script].entries
		list(entries, len(entries), made[script])
	}
	return listed, spends, nil
}

// proveAll returns the proved ones among the transactions, in the chain's order, with true witnesses.
func (s *session) proveAll(wanted listing, f *chain.Filter, outputs outputSet) (txs []minedTx, err error) {
	all := txSet{}
	for receipt := range wanted {
		if tx, proved := s.proved[receipt]; proved {
			txs, all[tx.ID] = append(txs, tx), tx.MsgTx
		}
	}
	for i, tx := range txs {
		spent := spentOutputs{}
		for _, in := range tx.TxIn {
			at := in.PreviousOutPoint
			switch _, watched := f.Outputs[at]; {
			case all.output(at) != nil && f.Scripts[string(all.output(at).PkScript)]:
				spent[at] = all.output(at)
			case outputs.certain(at) != nil:
				spent[at] = outputs[at].Out
			case (watched || f.Foreign[at] || f.Parents[at.Hash]) && outputs[at].Out == nil:
				return nil, withheld(at)
			}
		}
		txs[i], err = s.witness(tx, spent)
		if err != nil {
			return nil, err
		}
		s.proved[tx.receipt()] = txs[i]
	}
	slices.SortFunc(txs, func(a, b minedTx) int { return cmp.Or(cmp.Compare(a.block.Height, b.block.Height), a.Index-b.Index) })
	return txs, nil
}

// witnessForeign checks the Witnessed outputs' spends that the search has not, as when it has left those outputs out. That takes no history.
func (s *session) witnessForeign(r *result) error {
	for i, tx := range r.txs {
		spent := spentOutputs{}
		maps.Copy(spent, tx.witnessed)
		for _, in := range tx.TxIn {
			at := in.PreviousOutPoint
			if spent[at] != nil || !r.filter.Witnessed[at] && !r.filter.Parents[at.Hash] {
				continue
			}
			parent, err := s.fetch(at.Hash)
			spent[at] = parent.output(at)
			if spent[at] == nil {
				return cmp.Or(err, withheld(at))
			}
		}
		checked, err := s.witness(tx, spent)
		if err != nil {
			return err
		}
		r.txs[i], s.proved[tx.receipt()] = checked, checked
	}
	return nil
}

func withheld(at wire.OutPoint) error {
	return fmt.Errorf("it lists a spend of %v, but does not give that output's transaction", at)
}

// witness checks a transaction's witnesses again if more of them matter than at its last pass.
func (s *session) witness(m minedTx, spent spentOutputs) (minedTx, error) {
	for at := range spent {
		if m.witnessed[at] == nil {
			tx, err := s.withTrueWitnesses(m.ID, m.MsgTx, spent.at)
			return minedTx{&chain.Tx{MsgTx: tx, ID: m.ID, Index: m.Index}, m.block, m.size, spent}, err
		}
	}
	return m, nil
}
