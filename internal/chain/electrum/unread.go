package electrum

import (
	"maps"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// A script whose history a server has not given must never pass for an unused one. Past their limits, ElectrumX and electrs refuse
// the script, each in its own words, and Fulcrum answers that it is empty. See journal/bugs/unread-scripts.md.

// lacksHistory reports whether a script may have transactions that the session has not been told of.
func (s *session) lacksHistory(script scriptHash) bool {
	return s.refuses(script) || s.understates(script)
}

// refuses reports whether there is no use in asking for a script's history now.
func (s *session) refuses(script scriptHash) bool {
	return s.refusalOf(script) != nil || s.server.overlong[script]
}

// understates reports whether the server has given a history that its other answers contradict.
func (s *session) understates(script scriptHash) bool {
	return !s.refuses(script) && (s.partial[script] || s.histories[script].blanked)
}

func (c *conn) refusalOf(script scriptHash) error {
	value, _ := c.refused.Load(script)
	refusal, _ := value.(error)
	return refusal
}

// giveUp leaves one script unread, so that the session can go on with the others.
func (s *session) giveUp(script scriptHash, refusal error) {
	s.refused.Store(script, refusal)
	s.retried = s.announced()
	s.client.log.Warn("Electrum server refuses a script's history, which may be too long", "server", s.server.Addr, "script_hash", script, "error", refusal)
}

// retryRefused asks once in each block for the scripts whose refusals may have been passing. Servers charge for a refusal, so it stops at the first.
func (s *session) retryRefused() error {
	if s.retried == s.announced() {
		return nil
	}
	s.retried = s.announced()
	refused := map[scriptHash]bool{} // Its random order keeps a lasting refusal from always being the first.
	for script, refusal := range s.refused.Range {
		if !tooLong(refusal.(error)) {
			refused[script.(scriptHash)] = true
		}
	}
	for some := range slices.Chunk(slices.Collect(maps.Keys(refused)), linesAtOnce) {
		s.noticeMu.Lock()
		for _, script := range some {
			s.refused.Delete(script)
			delete(s.statuses, script)
			delete(s.histories, script)
		}
		s.noticeMu.Unlock()
		if err := s.refresh(slices.Clone(some)); err != nil || slices.ContainsFunc(some, s.refuses) {
			return err
		}
	}
	return nil
}

// checkHistories looks in the history of each watched output for the transaction that made it. If that is not there, either the server
// lacks it, as with a splice's other candidates, or the history is not whole. Asking for the transaction tells which.
func (s *session) checkHistories(q *chain.Query, f *chain.Filter, outputs outputSet) error {
	parents := s.currentAside().parents
	for at := range f.Outputs {
		if outputs[at].Out == nil {
			continue
		}
		script := hashScript(outputs[at].Out.PkScript)
		if _, asked := parents[at]; !asked && !s.explains(script, at) && s.mayAskFor(q, at) {
			txs, err := s.download(nil, at.Hash) // The cache also has those that have been replaced.
			if err != nil {
				return err
			}
			parents[at] = txs[at.Hash] != nil || s.withholds(at.Hash)
			if !parents[at] {
				s.server.guesses.spend(refusalCost)
			} else if err := s.readChanged([]scriptHash{script}, map[scriptHash]status{script: s.histories[script].status}); err != nil {
				return err // That second look is for a transaction that has come since the first.
			}
		}
		switch {
		case s.explains(script, at):
			delete(parents, at)
		case parents[at]:
			s.partial[script] = true
		case !s.histories[script].blanked:
			s.absent[at.Hash] = true
		}
	}
	return nil
}

// explains reports whether a script's history has an output's transaction, or is openly refused. It notes an output that it shows as mined.
func (s *session) explains(script scriptHash, at wire.OutPoint) bool {
	entries := s.histories[script].entries
	i := slices.IndexFunc(entries, func(e entry) bool { return e.ID.hash == at.Hash })
	if i >= 0 && entries[i].Height > 0 {
		s.client.cache.markMined(at)
	}
	return i >= 0 || s.refuses(script)
}

// mayAskFor reports whether to ask for an output's transaction. A server may charge for each that it lacks, and a hub chooses how many
// candidates there are. So one that has never been listed as mined draws on an allowance. ElectrumX refuses a long history openly, and is not asked.
func (s *session) mayAskFor(q *chain.Query, at wire.OutPoint) bool {
	if s.server.meters {
		return false
	}
	if s.client.cache.output(at).Mined || slices.ContainsFunc(q.Read.Txs, func(tx chain.Receipt) bool { return tx.ID == at.Hash }) {
		return true
	}
	for _, h := range s.histories {
		if slices.ContainsFunc(h.entries, func(e entry) bool { return e.ID.hash == at.Hash && e.Height > 0 }) {
			return true
		}
	}
	return s.server.guesses.covers(orphanReserve)
}
