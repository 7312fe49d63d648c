package core

import (
	"slices"

	"harborlane.example/spliced/internal/store"
)

// A replica that is behind copies another's log outside Raft, with a snapshot in front if that log
// no longer reaches back far enough. It asks for one piece at a time, and for the next only when
// the last is stored, so a copy takes what the network, the disk and both Cores have to spare.
// Nothing of its own changes until it has the whole copy.

const (
	pieceBytes   = 256 << 10
	refetchTicks = 6
	// Either end gives up after this much silence.
	transferTicks = 60
)

// behind tells a follower that the leader's log begins after Base.
type behind struct {
	Term uint64
	Base position
}

type fetch struct {
	Nonce   uint64
	Piece   int
	Last    position
	Applied uint64
}

type piece struct {
	// Nonce is the asker's name for the copy, and Origin the source's.
	Nonce, Origin uint64
	Number        int
	// After is where the entries begin, and what the snapshot has applied if there is one.
	After    position
	Snapshot bool
	Commit   uint64
	State    []byte
	Entries  []entry
	Final    bool
}

// source is the sending end of a copy.
type source struct {
	piece    piece // the last one sent, in case it was lost
	snapshot *store.Snapshot
	entries  []entry
	idle     int
}

// copying is the receiving end.
type copying struct {
	from   int
	fetch  fetch
	origin uint64
	// The restart rule's findings: the copy must reach atLeast, and the replica then starts at term.
	atLeast position
	term    uint64
	eager   bool

	state   *store.Replacement
	entries []entry
	bytes   int
	storing bool
	idle    int
}

func (s *raftGroup) closeSource(machine int) {
	if src := s.sources[machine]; src != nil && src.snapshot != nil {
		src.snapshot.Close()
	}
	delete(s.sources, machine)
}

func (s *raftGroup) expireSources() {
	for machine, src := range s.sources {
		src.idle++
		if src.idle > transferTicks {
			s.closeSource(machine)
		}
	}
}

// common finds an entry that this log shares with the asker's, at or above what that has applied.
func (s *raftGroup) common(f *fetch) (index uint64, ok bool) {
	// An entry of the asker's last term, at or below its last index, came from the same leader.
	for i := min(f.Last.Index, s.log.lastIndex()); i > f.Applied && s.log.covers(i); i-- {
		if s.log.at(i).Term == f.Last.Term {
			return i, true
		}
	}
	return f.Applied, s.log.covers(f.Applied)
}

func (s *raftGroup) openSource(f *fetch) *source {
	src := &source{piece: piece{Nonce: f.Nonce, Origin: s.core.rand.Uint64(), Number: -1, Commit: s.applied}}
	after, ok := s.common(f)
	if !ok {
		after, src.snapshot, src.piece.Snapshot = s.applied, s.data.Snapshot(), true
	}
	src.piece.After, src.entries = s.log.at(after), slices.Clone(s.log.after(after))
	return src
}

func (s *raftGroup) onFetch(from int, f *fetch) error {
	src := s.sources[from]
	if src == nil || src.piece.Nonce != f.Nonce {
		if f.Piece != 0 {
			return nil
		}
		s.closeSource(from)
		src = s.openSource(f)
		s.sources[from] = src
	}
	p := &src.piece
	if f.Piece == p.Number+1 {
		p.Number, p.State, p.Entries = f.Piece, nil, nil
		if src.snapshot != nil {
			p.State = src.snapshot.Read(pieceBytes)
		}
		if p.State == nil {
			p.Entries, _ = firstEntries(src.entries, pieceBytes)
			src.entries, src.snapshot = src.entries[len(p.Entries):], nil
			p.Final = len(src.entries) == 0
		}
	}
	if f.Piece == p.Number {
		src.idle = 0
		s.tell(from, piecePacket, p)
	}
	return nil
}

func (s *raftGroup) onBehind(from int, b *behind) error {
	if s.state == outside || b.Term < s.term {
		return nil
	}
	if s.applied < b.Base.Index && !s.log.holds(b.Base) {
		s.copyFrom(from, position{})
	}
	return nil
}

func (s *raftGroup) copyFrom(machine int, atLeast position) {
	s.leave()
	s.copying = &copying{
		from: machine, atLeast: atLeast,
		fetch: fetch{Nonce: s.core.rand.Uint64(), Last: s.log.last(), Applied: s.applied},
	}
	s.tell(machine, fetchPacket, &s.copying.fetch)
}

func (s *raftGroup) tickCopy() {
	c := s.copying
	if c.storing {
		return
	}
	c.idle++
	if c.idle > transferTicks {
		s.abandonCopy()
	} else if c.idle%refetchTicks == 0 {
		s.tell(c.from, fetchPacket, &c.fetch)
	}
}

func (s *raftGroup) abandonCopy() {
	if s.trusted {
		s.join(false)
	} else {
		s.poll()
	}
}

func (s *raftGroup) onPiece(_ int, p *piece) error {
	c := s.copying
	if c == nil || c.storing || p.Nonce != c.fetch.Nonce || p.Number != c.fetch.Piece {
		return nil
	}
	if p.Number == 0 {
		c.origin = p.Origin
	} else if p.Origin != c.origin {
		s.abandonCopy() // A repeated first request has made the source start again, from a later state.
		return nil
	}
	c.idle, c.entries, c.bytes = 0, append(c.entries, p.Entries...), c.bytes+len(p.State)
	c.fetch.Piece++
	proceed := func() {
		c.storing = false
		if p.Final {
			s.install(p)
		} else {
			s.tell(c.from, fetchPacket, &c.fetch)
		}
	}
	if !p.Snapshot || p.Number > 0 && p.State == nil {
		proceed()
		return nil
	}
	if c.state == nil {
		c.state = s.data.Replace()
	}
	c.storing = true
	s.core.background(func() error { return c.state.Write(p.State) }, s.still(proceed))
	return nil
}

// install takes the copy in place of the replica's own log, if it is ahead of that. A log that is
// ahead, by Raft's order, holds every committed entry that the other does.
func (s *raftGroup) install(final *piece) {
	c, after := s.copying, final.After
	last := after
	if n := len(c.entries); n > 0 {
		last = position{Term: c.entries[n-1].Term, Index: after.Index + uint64(n)}
	}
	if last.compare(s.log.last()) <= 0 || last.compare(c.atLeast) < 0 {
		s.abandonCopy()
		return
	}
	if after.Index < s.applied || !final.Snapshot && !s.log.holds(after) {
		s.core.fail(s.id, errDiverged)
		return
	}
	s.leave()
	s.term = max(s.term, c.term, last.Term)
	join := s.still(func() { s.join(c.eager) })
	if final.Snapshot {
		s.core.Log.Info("copied a group's state", "group", s.id, "from", c.from, "bytes", c.bytes)
		s.replaceState(c.state, after, c.entries, join)
		return
	}
	s.append(after.Index, c.entries, final.Commit)
	s.applyTo(final.Commit)
	s.whenFlushed(join)
	s.adopt()
}

// replaceState switches to a state that has been written in full, and calls then once that is durable.
func (s *raftGroup) replaceState(state *store.Replacement, applied position, entries []entry, then func()) {
	s.reset(applied, entries)
	s.replacing = true
	s.core.background(s.data.Adopt(state, s.mark()), func() {
		s.replacing = false
		s.storeMembership()
		then()
	})
}
