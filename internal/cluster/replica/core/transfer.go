package core

import (
	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
	"harborlane.example/spliced/internal/cluster/store"
)

// A replica that is behind copies another's log outside Raft, with a snapshot in front if that log
// no longer reaches back far enough. It asks for a few pieces at a time, and for more only as
// those are stored. Unless they are brief, only a few copies run at once. So they take what the network, the disk and
// both Cores have to spare. Nothing of the replica's own changes until it has the whole copy.

const (
	// maxLongCopies is how many a Core receives at once.
	maxLongCopies = 2
	// A copy may have one more piece on its way for each that comes within promptTicks, up to maxPiecesAhead. On a slow link
	// they would only queue, and be asked for again.
	maxPiecesAhead, promptTicks = 4, 3
	// A fetch is repeated after refetchTicks, and then after twice as long each time, up to slowestRefetchTicks.
	refetchTicks, slowestRefetchTicks = 20, 160
	// A copy is broken off after this much silence, unless its source's machine answers.
	transferTicks = 60
)

// behind tells a follower that the leader's log begins after Base.
type behind struct {
	Term uint64   `cbor:"1,keyasint"`
	Base position `cbor:"2,keyasint"`
}

type fetch struct {
	Nonce   uint64   `cbor:"1,keyasint"`
	Piece   int      `cbor:"2,keyasint"`
	Last    position `cbor:"3,keyasint"`
	Applied position `cbor:"4,keyasint"`
	// Brief asks for the copy only if it is one small piece, and Hold only that the source keep it.
	Brief bool `cbor:"5,keyasint"`
	Hold  bool `cbor:"6,keyasint"`
	// DefersHistory asks that a snapshot leave out the penalty history.
	DefersHistory bool `cbor:"7,keyasint,omitzero"`
}

type piece struct {
	// Nonce is the asker's name for the copy, and Origin the source's.
	Nonce  uint64 `cbor:"1,keyasint"`
	Origin uint64 `cbor:"2,keyasint"`
	Number int    `cbor:"3,keyasint"`
	// Refused says that the copy is not brief, or that the source no longer has it.
	Refused bool `cbor:"4,keyasint"`
	// Fork is set if the group was overridden after what the asker has applied.
	Fork     *position `cbor:"5,keyasint"`
	Snapshot bool      `cbor:"6,keyasint"`
	Records  [][]byte  `cbor:"7,keyasint"`
	Entries  []entry   `cbor:"8,keyasint"`
	// The Final piece says where the entries begin, which is also what a snapshot has applied.
	Final  bool     `cbor:"9,keyasint"`
	After  position `cbor:"10,keyasint"`
	Commit uint64   `cbor:"11,keyasint"`
	// LacksHistory says, in the Final piece, that the snapshot has left some out.
	LacksHistory bool `cbor:"12,keyasint,omitzero"`
}

// goal has the restart rule's findings, if it has made any: the log must reach atLeast, and the replica then starts at term.
type goal struct {
	// source has that log. A copy from another machine may fall short, and is then followed by one from there.
	source  int
	atLeast position
	term    uint64
	eager   bool
	// unlabels says that the replica's own term is a backup's label, which goes with the backup's rows.
	unlabels bool
}

// copying is the receiving end.
type copying struct {
	from   int
	fetch  fetch
	origin uint64
	goal
	// A long copy is queued until it has a turn.
	queued, hasTurn bool

	state   *store.Replacement
	entries []entry
	bytes   int
	// fetch.Piece is the next to take. Those below asked have been asked for, and early has any that have overtaken it.
	asked, window int
	early         map[int]*piece
	// storing counts the pieces that are being written, and complete says that the last has been taken.
	storing  int
	complete bool
	// idle counts the ticks since the last piece, and the fetch is repeated at refetchAt.
	idle, refetchAt int
}

// onBehind leaves a replica in Raft, where its vote is of use, until it can have a turn.
func (s *raftGroup) onBehind(from int, b *behind) error {
	if s.state == outside || b.Term < s.term {
		return nil
	}
	if s.applied < b.Base.Index && !s.log.holds(b.Base) && s.core.longCopies < maxLongCopies {
		reportOf := func(machine int) *rejoin.Report { return s.lastReport(machine, conditionTicks) }
		s.copyFrom(rejoin.RowsFrom(from, s.log.last(), s.membership.Members(), reportOf), goal{source: from})
	}
	return nil
}

func (s *raftGroup) copyFrom(machine int, to goal) {
	defers := !s.empty() && s.mayDeferHistory() // while it still knows the leader
	s.leave()
	last, applied := s.log.last(), s.log.at(s.applied)
	c := s.interrupted
	if c == nil || c.from != machine || c.fetch.Last != last || c.fetch.Applied != applied {
		c = &copying{from: machine, fetch: fetch{Nonce: s.core.rand.Uint64(), Last: last, Applied: applied, Brief: !s.trusted, DefersHistory: defers || s.mayDeferHistory()}}
	}
	s.copying, s.interrupted, c.goal, c.idle = c, nil, to, 0
	if c.fetch.Brief {
		s.fetchPiece()
	} else {
		s.queueCopy()
	}
}

func (s *raftGroup) queueCopy() {
	s.copying.queued, s.copying.fetch.Brief = true, false
	s.core.dealTurns()
}

func (c *Core) dealTurns() {
	for _, r := range c.ticking {
		if c.longCopies == maxLongCopies {
			return
		}
		if next := r.raft.copying; next != nil && next.queued {
			next.queued, next.hasTurn = false, true
			c.longCopies++
			r.raft.fetchPiece()
		}
	}
}

// endCopy passes its turn on.
func (s *raftGroup) endCopy() {
	c := s.copying
	if s.copying = nil; c != nil && c.hasTurn {
		c.hasTurn = false
		s.core.longCopies--
		s.core.dealTurns()
	}
}

// fetchPiece begins a copy, or goes on with one that was interrupted.
func (s *raftGroup) fetchPiece() {
	c := s.copying
	c.asked, c.window, c.early = c.fetch.Piece, 1, map[int]*piece{}
	s.fetchMore()
}

func (s *raftGroup) fetchMore() {
	c := s.copying
	c.idle, c.refetchAt = 0, refetchTicks
	for c.asked = max(c.asked, c.fetch.Piece); !c.complete && c.asked < c.fetch.Piece-c.storing+c.window; c.asked++ {
		next := c.fetch
		next.Piece = c.asked
		s.tell(c.from, fetchPacket, &next)
	}
}

func (s *raftGroup) tickCopy() {
	c := s.copying
	c.idle++
	switch {
	case !c.fetch.DefersHistory && s.empty() && s.mayDeferHistory(): // The replica that this one replaces has been lost meanwhile.
		s.abandonCopy()
	case !c.fetch.DefersHistory && c.state != nil && !c.complete && s.mayDeferHistory(): // The leader has said that the others are complete.
		s.copyFrom(c.from, c.goal)
	case c.storing > 0:
		if c.idle%refetchTicks == 0 {
			s.tell(c.from, fetchPacket, &fetch{Nonce: c.fetch.Nonce, Piece: c.fetch.Piece, Hold: true})
		}
	case !s.membership.Has(c.from):
		s.abandonCopy()
	case c.idle > transferTicks && s.core.reach[c.from] != Answering:
		s.interrupted = c
		s.abandonCopy()
	case !c.queued && c.idle >= c.refetchAt:
		c.refetchAt += min(c.refetchAt, slowestRefetchTicks)
		c.asked = c.fetch.Piece + 1 // The later ones are probably lost too.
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
	if c == nil || c.queued || p.Nonce != c.fetch.Nonce || p.Number < c.fetch.Piece || p.Number >= c.fetch.Piece+maxPiecesAhead {
		return nil
	}
	c.early[p.Number] = p
	for s.copying == c && !c.complete && c.early[c.fetch.Piece] != nil {
		next := c.early[c.fetch.Piece]
		delete(c.early, c.fetch.Piece)
		s.takePiece(next)
	}
	return nil
}

// takePiece is given each in its order.
func (s *raftGroup) takePiece(p *piece) {
	c := s.copying
	switch {
	case p.Refused && p.Number == 0:
		if c.fetch.Brief {
			s.queueCopy()
		}
		return
	case p.Refused || p.Number > 0 && p.Origin != c.origin: // A repeated first request can make the source start again.
		s.questionOthers() // Or it is unsound, and the next copy must come from another.
		s.abandonCopy()
		return
	case p.Fork != nil && c.fetch.Applied.Compare(*p.Fork) > 0:
		s.core.fail(s.id, errDiverged)
		return
	case p.Snapshot && s.data.Outvoted(): // Its rows may be the only right ones, so it stays outside until the operator has chosen.
		s.leave()
		return
	}
	if c.idle <= promptTicks {
		c.window = min(c.window+1, maxPiecesAhead)
	} else {
		c.window = 1
	}
	c.origin, c.idle, c.entries, c.complete = p.Origin, 0, append(c.entries, p.Entries...), p.Final
	c.fetch.Piece++
	proceed := func() {
		if p.Final {
			s.install(p)
		} else {
			s.fetchMore()
		}
	}
	if !p.Snapshot || c.state != nil && len(p.Records) == 0 && c.storing == 0 {
		proceed()
		return
	}
	if c.state == nil {
		c.state = s.data.Replace()
	}
	for _, record := range p.Records {
		c.bytes += len(record)
	}
	c.storing++
	s.core.background(func() error { return c.state.Write(p.Records...) }, s.still(func() {
		c.storing--
		proceed()
	}))
}

// install takes the copy in place of the replica's own log, if it is ahead of that. A log that is
// ahead, by Raft's order, holds every committed entry that the other does.
func (s *raftGroup) install(final *piece) {
	c, after := s.copying, final.After
	last := after
	if n := len(c.entries); n > 0 {
		last = position{Term: c.entries[n-1].Term, Index: after.Index + uint64(n)}
	}
	short := last.Compare(c.atLeast) < 0
	if last.Compare(s.log.last()) <= 0 || short && c.from == c.source {
		s.abandonCopy()
		return
	}
	if after.Index < s.applied || !final.Snapshot && !s.log.holds(after) {
		s.core.fail(s.id, errDiverged)
		return
	}
	if final.Fork != nil {
		s.forgo(final.Fork.Index, last.Term)
	}
	s.leave()
	if c.unlabels {
		s.term = 0
	}
	s.term = max(s.term, last.Term)
	proceed := s.still(func() { s.copyFrom(c.source, c.goal) })
	if !short {
		s.term, proceed = max(s.term, c.term), s.still(func() { s.join(c.eager) })
	}
	if final.Snapshot {
		s.core.Log.Info("copied a group's state", "group", s.id, "from", c.from, "bytes", c.bytes)
		if final.LacksHistory {
			c.state.LacksHistory(after.Term, after.Index)
		}
		s.replaceState(c.state, after, c.entries, proceed)
		return
	}
	s.append(after.Index, c.entries, final.Commit)
	s.applyTo(final.Commit)
	s.whenFlushed(proceed)
	s.adopt()
}

// replaceState switches to a state that has been written in full, and calls then once that is durable.
func (s *raftGroup) replaceState(state *store.Replacement, applied position, entries []entry, then func()) {
	s.clearIntact()
	s.reset(applied, entries)
	s.replacing, s.backfill = true, backfill{storing: s.backfill.storing}
	s.core.background(s.data.Adopt(state, s.mark()), func() {
		s.replacing = false
		s.storeMembership()
		then()
	})
}
