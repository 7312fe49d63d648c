// Package terms names the entries of a group's log, and reads what a Raft term says of the group's past. A term leaps
// whenever the group goes on from records that may be incomplete.
package terms

import "cmp"

// Position names an entry. Two logs that share one agree on everything up to it.
type Position struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

// Compare orders the ends of logs as Raft's elections do.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// OverrideLeap puts an overridden group's term past any that the absent replica can have seen.
// Otherwise a term could be used twice, and Raft would take two different logs for the same.
const OverrideLeap = 1 << 32

// RollbackLeap takes its place if the records were proved stale. The term thus carries that to every replica and every later leader.
const RollbackLeap = 1 << 44

// overrulingLeap is added to either if it took the operator's word. Elections use only the bits below it.
const overrulingLeap = 1 << 24

// Overruled marks a leap as the operator's, unless there is none.
func Overruled(leap uint64) uint64 {
	if leap == 0 {
		return 0
	}
	return leap + overrulingLeap
}

// Overrulings counts the leaps before a term that took the operator's word.
func Overrulings(term uint64) uint32 { return uint32(term % OverrideLeap / overrulingLeap) }

// Era names the stretch of terms between two leaps.
func Era(term uint64) uint32 { return uint32(term / OverrideLeap) }

// Rollbacks counts the leaps over stale disks that came before a term.
func Rollbacks(term uint64) uint32 { return uint32(term / RollbackLeap) }

// Overrides counts the leaps of both kinds.
func Overrides(term uint64) uint32 { return Rollbacks(term) + Era(term%RollbackLeap) }
