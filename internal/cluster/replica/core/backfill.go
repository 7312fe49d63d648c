package core

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

// An empty or outdated replica leaves the penalty history out of its copy, so that the time until it votes does not grow with that. It then
// backfills the history from the other members, a piece at a time. Until it has all of it, it is unsound, as a damaged replica is, and
// its leader lists it as behind. So nobody discards or erases another copy. See journal/backfilling-history.md.
//
// A source keeps no state, and need only have the entry at which the replica joined. So a backfill outlasts restarts at both ends, and a
// member that has been away since that entry can supply the history if the others are lost.

const (
	// maxBackfills is how many of a Core's groups have a piece under way at once. Only one has while others still wait for their first copy.
	maxBackfills = 4
	// A replica tries the next member after backfillTicks, or after refetchTicks if the last one's machine does not answer.
	backfillTicks = 160
)

// historyRequest names a store.Gap.
type historyRequest struct {
	Since position `cbor:"1,keyasint"`
	From  []byte   `cbor:"2,keyasint"`
}

// historyPiece has rows as they were after the entry At, which is zero in a refusal. Next is nil in the last piece.
type historyPiece struct {
	From []byte   `cbor:"1,keyasint"`
	At   position `cbor:"2,keyasint"`
	Rows []byte   `cbor:"3,keyasint,omitempty"`
	Next []byte   `cbor:"4,keyasint,omitempty"`
}

// backfill is the receiving end.
type backfill struct {
	// asking says that a request went to source at the tick askedAt. Its answer is held until this replica has applied as much.
	asking          bool
	source, askedAt int
	held            *historyPiece
	storing         bool
	// failures counts the requests that brought nothing, and so picks the source.
	failures int
}

func (r *replica) lacksHistory() bool { return r.raft != nil && r.data.Gap() != nil }

// mayDeferHistory reports whether the group gains by this replica's early vote, and loses no copy of the history that it needs. A
// newcomer's vote ends that of the replica which it replaces. One that is behind gives up its own outdated copy, so all the
// others must be complete. It does not do so twice running, or it might never finish a backfill.
func (s *raftGroup) mayDeferHistory() bool {
	m := &s.membership
	if s.empty() {
		return m.Votes(s.core.Self) || m.Out != Nobody && s.core.reach[m.Out] == Gone
	}
	return !s.unsound() && !m.Moving() && s.othersAreFullCopies()
}

// othersAreFullCopies goes by the leader's last word.
func (s *raftGroup) othersAreFullCopies() bool {
	return s.leader != Nobody && s.news.Term == s.leaderTerm && !slices.ContainsFunc(s.news.Behind, func(machine int) bool { return machine != s.core.Self })
}

// isFullCopy reports whether a member is in step with this leader, and has the penalty history.
func (s *raftGroup) isFullCopy(machine int) bool {
	if machine == s.core.Self {
		return !s.lacksHistory()
	}
	r := s.lastReport(machine, conditionTicks)
	return s.inStep(machine) && (r == nil || !r.LacksHistory)
}

func (s *raftGroup) tickBackfill() {
	b := &s.backfill
	if b.failures > 0 && s.lacksHistory() && s.ticks%noticeTicks == 0 { // for historyIsLost
		s.questionOthers()
	}
	waited := s.ticks - b.askedAt
	switch {
	case !b.asking:
		s.requestHistory()
	case waited >= backfillTicks || waited >= refetchTicks && s.core.reach[b.source] != Answering:
		b.giveUp()
	}
}

func (b *backfill) giveUp() { b.asking, b.held, b.failures = false, nil, b.failures+1 }

func (c *Core) mayBackfill() bool {
	busy := 0
	for _, r := range c.ticking {
		if b := &r.raft.backfill; r.start != nil && (b.asking || b.storing) {
			busy++
		}
	}
	return busy == 0 || busy < maxBackfills && c.longCopies == 0
}

func (s *raftGroup) requestHistory() {
	b, gap := &s.backfill, s.data.Gap()
	if gap == nil || b.storing || !s.member() || s.data.Damaged() || !s.core.mayBackfill() {
		return
	}
	sources := slices.DeleteFunc(s.membership.Members(), func(m int) bool { return m == s.core.Self })
	if i := slices.Index(sources, s.leader); i >= 0 { // It has the least time to spare.
		sources = append(slices.Delete(sources, i, i+1), s.leader)
	}
	b.asking, b.source, b.askedAt = true, sources[b.failures%len(sources)], s.ticks
	s.tell(b.source, historyRequestPacket, &historyRequest{position{Term: gap.Term, Index: gap.Index}, gap.From})
}

func (s *raftGroup) onHistoryRequest(from int, q *historyRequest) error {
	p := &historyPiece{From: q.From}
	if !s.unsound() && (s.applied >= q.Since.Index || s.log.holds(q.Since)) {
		// This replica may not know that the entry is committed, if it has had no leader since.
		at := max(s.applied, q.Since.Index)
		if rows, next, err := s.data.ReadHistory(q.From, pieceBytes, s.unapplied(at)...); err == nil {
			p.At, p.Rows, p.Next = s.log.at(at), rows, next
		}
	}
	s.tell(from, historyPiecePacket, p)
	return nil
}

func (s *raftGroup) onHistoryPiece(from int, p *historyPiece) error {
	b, gap := &s.backfill, s.data.Gap()
	switch {
	case !b.asking || !bytes.Equal(p.From, gap.From):
	case p.At.Index >= gap.Index:
		b.held = p
		s.storeHistory()
	case from == b.source:
		b.giveUp()
	}
	return nil
}

// storeHistory writes the piece that is held, once it has nothing that this replica has yet to apply.
func (s *raftGroup) storeHistory() {
	b := &s.backfill
	p := b.held
	if p == nil || p.At.Index > s.applied {
		return
	}
	if !s.descendsFrom(p.At) {
		b.giveUp()
		return
	}
	s.core.Meter.BackfilledBytes.Add(int64(len(p.Rows)))
	s.saveHistory(p)
}

func (s *raftGroup) saveHistory(p *historyPiece) {
	b := &s.backfill
	b.asking, b.held, b.storing = false, nil, true
	rows := s.data.Backfill(p.Rows, p.Next)
	s.core.background(rows.Save, func() {
		rows.Release()
		if b.storing = false; p.Next == nil && p.At != (position{}) && !s.lacksHistory() {
			s.core.Log.Info("copied a group's penalty history", "group", s.id)
		}
		s.requestHistory()
	})
}

// historyIsLost reports whether this replica lacks the history, and every other member has just said that it has none to give.
// One that is silent may have it.
func (s *raftGroup) historyIsLost() bool {
	return s.lacksHistory() && s.member() && !s.backfill.storing && !s.replacing && !slices.ContainsFunc(s.membership.Members(), func(machine int) bool {
		r := s.lastReport(machine, conditionTicks)
		return machine != s.core.Self && (r == nil || r.Last.Index > 0 && !r.LacksHistory)
	})
}

// forgoHistory takes an override as the operator's word to go on without a history that is lost. It reports whether it has.
// The secrets still punish a cheat's balance and second stages. A backup would close every channel.
func (s *raftGroup) forgoHistory() bool {
	if !s.historyIsLost() {
		return false
	}
	s.core.Meter.HistoriesLost.Add(1)
	s.core.Log.Error("going on without a group's older penalty history; the HTLCs of its old revoked commitments cannot be punished directly", "group", s.id)
	s.saveHistory(new(historyPiece))
	return true
}

// descendsFrom reports whether another replica's applied entry is in this one's past, given that its index is. An override may have passed over it.
func (s *raftGroup) descendsFrom(at position) bool {
	if fork := s.forkAfter(at.Term); fork != nil {
		return at.Compare(*fork) <= 0
	}
	return terms.Era(at.Term) <= terms.Era(s.log.at(s.applied).Term)
}
