package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"harborlane.example/spliced/internal/codec"
)

// position names an entry. Two logs that share one agree on everything up to it.
type position struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

// compare orders the ends of logs as Raft's elections do.
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// entry is one Step's writes, or else a change of membership, as it is stored and copied.
type entry struct {
	_          struct{} `cbor:",toarray"`
	Term       uint64
	Data       []byte
	Membership []byte
}

func changesMembership(e *raftpb.Entry) bool { return e.GetType() == raftpb.EntryConfChangeV2 }

func (e *entry) walk(w *codec.Walker) {
	codec.Number(w, &e.Term)
	codec.Bytes(w, &e.Membership)
	codec.Bytes(w, &e.Data)
}

func appendPlain(out []entry, entries []*raftpb.Entry) []entry {
	for _, e := range entries {
		if changesMembership(e) {
			out = append(out, entry{Term: e.GetTerm(), Membership: e.Data})
		} else {
			out = append(out, entry{Term: e.GetTerm(), Data: e.Data})
		}
	}
	return out
}

func numbered(after uint64, entries []entry) []*raftpb.Entry {
	out := make([]*raftpb.Entry, len(entries))
	for i, e := range entries {
		// One allocation holds the entry and the numbers that it points to.
		n := &struct {
			raftpb.Entry
			term, index uint64
		}{term: e.Term, index: after + 1 + uint64(i)}
		n.Term, n.Index, n.Data = &n.term, &n.index, e.Data
		if e.Membership != nil {
			n.Type, n.Data = raftpb.EntryConfChangeV2.Enum(), e.Membership
		}
		out[i] = &n.Entry
	}
	return out
}

// entryOverhead is about what an entry takes in memory besides its data.
const entryOverhead = 160

func weight(e *raftpb.Entry) int { return len(e.Data) + entryOverhead }

// memoryLog is the end of a group's log, flushed or not. Nothing is ever read back from the disk
// while the machine runs.
type memoryLog struct {
	base    position // the entry before the first that is held
	entries []*raftpb.Entry
	bytes   int
}

func (l *memoryLog) lastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *memoryLog) last() position { return l.at(l.lastIndex()) }

func (l *memoryLog) covers(index uint64) bool { return l.base.Index <= index && index <= l.lastIndex() }

// at needs an index that the log covers, as do after and replace.
func (l *memoryLog) at(index uint64) position {
	if index == l.base.Index {
		return l.base
	}
	return position{Term: l.after(index - 1)[0].GetTerm(), Index: index}
}

func (l *memoryLog) after(index uint64) []*raftpb.Entry { return l.entries[index-l.base.Index:] }

// replace puts entries in place of all that follow index.
func (l *memoryLog) replace(index uint64, entries []*raftpb.Entry) {
	if lost := l.after(index); len(lost) > 0 {
		for _, e := range lost {
			l.bytes -= weight(e)
		}
		l.entries = slices.Clone(l.entries[:len(l.entries)-len(lost)])
	}
	for _, e := range entries {
		l.bytes += weight(e)
	}
	l.entries = append(l.entries, entries...)
}

// trim forgets entries up to index, until no more than keep bytes are held.
func (l *memoryLog) trim(index uint64, keep int) {
	for l.base.Index < index && l.bytes > keep {
		l.base = l.at(l.base.Index + 1)
		l.bytes -= weight(l.entries[0])
		l.entries[0] = nil
		l.entries = l.entries[1:]
	}
}

// leading returns how many of the entries fit in size bytes: at least one, if there is one.
func leading(entries []*raftpb.Entry, size uint64) int {
	total := uint64(0)
	for i, e := range entries {
		total += uint64(len(e.Data)) + 16
		if total > size && i > 0 {
			return i
		}
	}
	return len(entries)
}
