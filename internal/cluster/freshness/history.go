package freshness

import (
	"slices"

	"harborlane.example/spliced/internal/cluster/wal"
)

const (
	// historyFile is in the data directory, and so is restored with it.
	historyFile = "HISTORY"
	// maxPast bounds that file on a host that loses its state directory at every start.
	maxPast = 1000
)

// point is a position of the log within a lineage: a series of runs of which each began where the last had ended.
// Positions compare only within one, since a restored log grows past the positions that it has lost.
type point struct {
	// Lineage is random, or zero for none.
	Lineage uint64
	End     wal.Position
}

// reaches reports whether p is at or past another point of its lineage.
func (p point) reaches(other point) bool {
	return other.Lineage != 0 && other.Lineage == p.Lineage && !p.End.Before(other.End)
}

// history is the data directory's half of the mark.
type history struct {
	Lineage uint64
	// Marked says that a mark of this lineage has been written. Until then, none can be missing.
	Marked bool
	// Imprint is the directory's when the lineage began. It tells a copy.
	Imprint uint64
	// Past has the ends of the lineages that the directory has left, and the marks that it has been judged by. A host that it
	// once ran on still has such a mark, which says nothing new.
	Past []point
	Findings
}

// forebears is the end of the Past of the directories that have served on a host. It orders their lineages and a directory that has met none of them.
type forebears [128]point

func (f *forebears) add(past []point) {
	for _, p := range past[max(0, len(past)-len(f)):] {
		if !slices.Contains(f[:], p) {
			copy(f[1:], f[:])
			f[0] = p
		}
	}
}

// judge takes where a directory last served. If none of the others went on from there, each has records that the other lacks.
func (f *forebears) judge(last point) verdict {
	if last.Lineage == 0 || slices.ContainsFunc(f[:], func(p point) bool { return p.reaches(last) }) {
		return stale
	}
	return undecided
}

// verdict is what a start finds. A greater one is worse.
type verdict int

const (
	unremarkable verdict = iota
	missing
	// undecided is for evidence that a move and a restore both leave.
	undecided
	stale
)

// judge compares the end of the log with the mark, which is zero if the host has none. unmet is the verdict if their positions do not compare.
func (h *history) judge(end wal.Position, mark standing, unmet verdict) verdict {
	reaches := point{h.Lineage, end}.reaches
	displaced := reaches(mark.superseded) || mark.superseded.Lineage != 0 && mark.Lineage != h.Lineage && h.accountsFor(mark.superseded)
	switch absent := h.accountsFor(mark.point); {
	case absent && h.Marked, displaced:
		return missing
	case absent, reaches(mark.point):
		return unremarkable
	case h.hasMet(mark.Lineage):
		return stale
	}
	return unmet
}

// hasMet reports whether a lineage's positions compare with some that the directory knows.
func (h *history) hasMet(lineage uint64) bool {
	return lineage == h.Lineage || slices.ContainsFunc(h.Past, func(p point) bool { return p.Lineage == lineage })
}

func (h *history) accountsFor(mark point) bool {
	return mark.Lineage == 0 || slices.ContainsFunc(h.Past, func(p point) bool { return p.Lineage == mark.Lineage && !p.End.Before(mark.End) })
}

// branch begins a new lineage at the end of the log. A stale directory has lost some of its Past, which the mark gives back.
func (h *history) branch(lineage uint64, end wal.Position, mark *record, found verdict) {
	past := []point{{h.Lineage, end}, mark.point}
	if found == stale {
		past = append(past, mark.forebears[:]...)
	}
	for _, p := range slices.Backward(past) {
		if !h.accountsFor(p) {
			h.Past = append(h.Past, p)
		}
	}
	h.Past = h.Past[max(0, len(h.Past)-maxPast):]
	h.Lineage, h.Marked = lineage, false
}
