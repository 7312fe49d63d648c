package electrum

import (
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// A flood can hide the spend of a channel's output from a server that cannot look up an outpoint. Between its passes, a session
// then downloads the transactions that may be that spend, and keeps none of them. So their size costs only time.

// suspect is a mined transaction that may spend an output.
type suspect struct {
	id chainhash.Hash
	of wire.OutPoint
}

// addSifted adds the spends that sifting or a scan has found to those that the server has looked up, and notes what is left to sift.
func (s *session) addSifted(lookedUp spenders, f *chain.Filter, outputs outputSet) spenders {
	spends := maps.Clone(lookedUp)
	for at := range f.Outputs {
		out := outputs[at].Out
		if _, answered := spends[at]; answered || out == nil || !txscript.IsPayToWitnessScriptHash(out.PkScript) {
			continue
		}
		unsifted := map[suspect]int{}
		for _, entries := range s.hidingPlaces(hashScript(out.PkScript), f.Marks[at]) {
			for _, e := range entries {
				one := suspect{e.ID.hash, at}
				switch guilty, sifted := s.server.sifted[one]; {
				case e.Height <= 0:
				case guilty:
					spends[at] = e
				case !sifted && !s.withholds(one.id):
					unsifted[one] = len(entries)
				}
			}
		}
		if _, found := spends[at]; found {
			continue
		}
		script := hashScript(out.PkScript)
		if spend, found := s.client.scans.spend(at, s.client.headers()); found && s.lacksHistory(script) {
			spends[at] = spend
			continue
		}
		maps.Copy(s.suspects, unsifted)
		if s.untraceable(at, script, f.Marks[at]) {
			s.untraced[at] = true
		}
	}
	return spends
}

// hidingPlaces returns the lists that may have a spend from a script, if a pass cannot read its history. The shortest is last.
func (s *session) hidingPlaces(script scriptHash, marks [][]byte) (lists [][]entry) {
	if !s.lacksHistory(script) && (!s.full() || len(s.histories[script].entries) <= shortHistory) {
		return nil
	}
	lists = append(lists, s.histories[script].entries)
	for _, mark := range marks {
		lists = append(lists, s.paymentsTo(hashScript(mark)))
	}
	slices.SortFunc(lists, func(a, b []entry) int { return len(b) - len(a) })
	return lists
}

// sift goes through the last pass's suspects until there is news, of which a find is one. Those of short lists come first, and
// otherwise the order is random, so that an app's short runs do not all try the same ones.
func (s *session) sift() error {
	left := slices.SortedFunc(maps.Keys(s.suspects), func(a, b suspect) int { return s.suspects[a] - s.suspects[b] })
	clear(s.suspects)
	if s.server.sifted == nil || len(s.server.sifted) > maxEntries {
		s.server.sifted = map[suspect]bool{}
	}
	for atOnce := linesAtOnce; len(left) > 0; {
		some, size := left[:min(len(left), atOnce)], 0
		var ids []chainhash.Hash
		for _, one := range some {
			ids = append(ids, one.id)
		}
		txs, err := s.fetch(ids...)
		for _, one := range some {
			if tx := txs[one.id]; tx != nil {
				s.server.sifted[one], size = spends(tx, one.of), size+footprint(tx)
			}
			if s.server.sifted[one] {
				s.news.Ring()
			}
		}
		atOnce, left = s.nextBatch(len(some), size, err), left[len(some):]
		if err != nil || len(s.news) > 0 {
			return err
		}
	}
	return nil
}
