package core

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

type position = terms.Position

// entry is one Step's writes, or else a change of membership, as it is stored and copied.
type entry struct {
	_          struct{} `cbor:",toarray"`
	Term       uint64
	Data       []byte
	Membership []byte
}

func (e entry) changesMembership() bool { return e.Membership != nil }

func (e *entry) walk(w *codec.Walker) {
	codec.Number(w, &e.Term)
	codec.Bytes(w, &e.Membership)
	codec.Bytes(w, &e.Data)
}

// entryOverhead is about what an entry takes in memory besides its data.
const entryOverhead = 80

func (e *entry) weight() int { return len(e.Data) + entryOverhead }

// maxKeptEntries is the most room that a log keeps after a burst.
const maxKeptEntries = 256

// memoryLog is the end of a group's log, flushed or not. Nothing is ever read back from the disk
// while the machine runs.
//
// It copies the entries that it is given into memory that it uses again. So whatever keeps an entry's
// data beyond the log's next change must clone it.
type memoryLog struct {
	base    position // the entry before the first that is held
	entries []entry
	bytes   int
	room    room
}

func (l *memoryLog) lastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *memoryLog) last() position { return l.at(l.lastIndex()) }

func (l *memoryLog) covers(index uint64) bool { return l.base.Index <= index && index <= l.lastIndex() }

// at needs an index that the log covers, as do after and replace.
func (l *memoryLog) at(index uint64) position {
	if index == l.base.Index {
		return l.base
	}
	return position{Term: l.after(index - 1)[0].Term, Index: index}
}

func (l *memoryLog) holds(p position) bool { return l.covers(p.Index) && l.at(p.Index) == p }

// seek returns the last entry that this log may share with one that has p. Below its base it cannot tell,
// and returns p.
func (l *memoryLog) seek(p position) position {
	if p.Index < l.base.Index {
		return p
	}
	index := min(p.Index, l.lastIndex())
	for index > l.base.Index && l.at(index).Term > p.Term {
		index--
	}
	return l.at(index)
}

// after returns a list that is good until the log next changes.
func (l *memoryLog) after(index uint64) []entry { return l.entries[index-l.base.Index:] }

// replace puts entries in place of all that follow index.
func (l *memoryLog) replace(index uint64, entries []entry) {
	lost := l.after(index)
	l.bytes += weigh(entries) - weigh(lost)
	clear(lost)
	l.entries = l.entries[:len(l.entries)-len(lost)]
	for _, e := range entries {
		index++
		l.entries = append(l.entries, entry{Term: e.Term, Data: l.room.copy(e.Data, index), Membership: slices.Clone(e.Membership)})
	}
}

// trim forgets entries up to index, until no more than keep bytes are held.
func (l *memoryLog) trim(index uint64, keep int) {
	n := 0
	for ; l.base.Index < index && l.bytes > keep; n++ {
		l.base = position{Term: l.entries[n].Term, Index: l.base.Index + 1}
		l.bytes -= l.entries[n].weight()
	}
	l.room.release(l.base.Index)
	switch {
	case n < len(l.entries)-n:
		clear(l.entries[:n])
		l.entries = l.entries[n:]
	case cap(l.entries) <= maxKeptEntries:
		l.entries = slices.Delete(l.entries, 0, n) // The usual case, in which the room is used again.
	default:
		l.entries = append([]entry(nil), l.entries[n:]...)
	}
}

// cloneEntries returns entries that outlive the log's.
func cloneEntries(entries []entry) []entry {
	entries = slices.Clone(entries)
	for i := range entries {
		entries[i].Data = slices.Clone(entries[i].Data)
	}
	return entries
}

func weigh(entries []entry) (bytes int) {
	for i := range entries {
		bytes += entries[i].weight()
	}
	return bytes
}

// firstEntries returns those that fit in a limit, and their weight. It takes at least one, if there is one.
func firstEntries(entries []entry, limit int) (first []entry, bytes int) {
	for i := range entries {
		if bytes+entries[i].weight() > limit && i > 0 {
			return entries[:i], bytes
		}
		bytes += entries[i].weight()
	}
	return entries, bytes
}
