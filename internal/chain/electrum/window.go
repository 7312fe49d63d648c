package electrum

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/chain"
)

// What one server can make us hold.
const (
	maxProvedBytes = 64 << 20
	// Past windowBytes, a pass ends with the block that it is in, and the next goes on once that has been read.
	windowBytes = maxProvedBytes / 4
	// Past floodBytes, a reader with a channel is given only scripts that have at most shortHistory transactions.
	floodBytes, shortHistory = maxProvedBytes / 2, 4
)

var errFlooded = errors.New("it lists more new transactions than a phone can download at once")

// guardsChannel reports whether a reader has a deadline, so that it cannot wait for a flood to be downloaded.
func guardsChannel(f *chain.Filter, outputs outputSet) bool {
	for at := range f.Outputs {
		if out := outputs[at].Out; out != nil && txscript.IsPayToWitnessScriptHash(out.PkScript) {
			return true
		}
	}
	return false
}

// proveNew proves what this session has yet to, in the chain's order. If there is too much it stops at a height, until,
// and takes the rest out of wanted. For an urgent reader long histories go last, so that a flood of one script hides no other's.
func (s *session) proveNew(q *chain.Query, f *chain.Filter, wanted listing, urgent bool) (until int32, flooded bool, err error) {
	best := s.client.headers()
	s.forget(func(tx minedTx) bool { return !best.has(tx.block) })
	var first, last []chain.Receipt
	has := func(tx chain.Receipt) bool { return s.proved[tx].Tx != nil || s.withholds(tx.ID) }
	for _, tx := range slices.SortedFunc(maps.Keys(wanted), func(a, b chain.Receipt) int { return cmp.Compare(a.Height, b.Height) }) {
		switch {
		case !urgent || wanted[tx] <= shortHistory: // Those that it has count too, or each pass would widen an unread window.
			first = append(first, tx)
		case !has(tx):
			last = append(last, tx)
		}
	}
	atOnce, useful := linesAtOnce, false
	for done := 0; done < len(first); {
		if tx := first[done]; has(tx) {
			useful = useful || tx.Height > q.After.Height || s.proved[tx].missedBy(q, f)
			done++
			continue
		}
		// A window has at least one whole block with a transaction for the reader, so that each pass gets it further.
		if useful && s.bytes > windowBytes && first[done].Height > first[done-1].Height {
			until = first[done].Height - 1
			break
		}
		some := first[done:min(len(first), done+atOnce)]
		if s.bytes > windowBytes {
			some = some[:1]
		}
		if atOnce, err = s.hold(slices.DeleteFunc(slices.Clone(some), has)); err != nil {
			return 0, false, err
		}
	}
	if until != 0 {
		maps.DeleteFunc(wanted, func(tx chain.Receipt, _ int) bool { return tx.Height > until })
		last = slices.DeleteFunc(last, func(tx chain.Receipt) bool { return tx.Height > until })
	}
	slices.SortStableFunc(last, func(a, b chain.Receipt) int { return wanted[a] - wanted[b] })
	for len(last) > 0 {
		if s.full() {
			return until, true, nil
		}
		some := last[:min(len(last), atOnce)]
		if atOnce, err = s.hold(some); err != nil {
			return 0, false, err
		}
		last = last[len(some):]
	}
	return until, false, nil
}

func (s *searcher) full() bool { return s.bytes > floodBytes }

// hold proves transactions, and keeps them. It returns how many to ask for next.
func (s *session) hold(wanted []chain.Receipt) (atOnce int, err error) {
	before := s.bytes
	txs, err := s.prove(wanted...)
	for _, tx := range txs {
		s.proved[tx.receipt()], s.bytes = tx, s.bytes+tx.size
	}
	if s.bytes > maxProvedBytes {
		err = errOversized
	}
	if before <= floodBytes && s.full() {
		s.news.Ring() // The next pass names the suspects.
	}
	return s.nextBatch(len(wanted), s.bytes-before, err), err
}

// nextBatch follows a download of that count and size. It asks for more while they are small, or cheap dust would make a pass outlast
// an app's run. A server's sessions stop doing so once that has brought one too much.
func (s *session) nextBatch(count, size int, err error) int {
	const small, growth, most = 1 << 20, 4, 256
	s.server.bulky = s.server.bulky || errors.Is(err, errOversized)
	if s.server.bulky || size > small {
		return linesAtOnce
	}
	return min(most, growth*count)
}

// forgetWindow makes room for a reader's next window. Any news can start a pass while it is still in the last.
func (s *searcher) forgetWindow(q *chain.Query) {
	if r := s.last[q.Reader]; r != nil && s.bytes > windowBytes && !errors.Is(r.gap, errFlooded) {
		read := map[chain.Receipt]bool{}
		for _, tx := range r.txs {
			read[tx.receipt()] = !q.Unread(tx.receipt())
		}
		s.forget(func(tx minedTx) bool { return read[tx.receipt()] })
	}
}

// forgetRead frees the room of the transactions that no reader needs any more. In a flood they stay, since the rest of it
// would cause a replay that needs them again, without end.
func (s *searcher) forgetRead(results map[string]*result) {
	needed := map[chain.Receipt]bool{}
	for _, r := range results {
		if errors.Is(r.gap, errFlooded) {
			return
		}
		for _, tx := range r.txs {
			needed[tx.receipt()] = true
		}
	}
	s.forget(func(tx minedTx) bool { return !needed[tx.receipt()] })
}

func (s *searcher) forget(match func(minedTx) bool) {
	for receipt, tx := range s.proved {
		if match(tx) {
			delete(s.proved, receipt)
			s.bytes -= tx.size
		}
	}
}
