package core

import (
	"slices"

	"harborlane.example/spliced/internal/cluster/store"
)

// The sending end of a copy. A large state takes longer to send than any log can be kept, so the two go in turns: keys
// as they were at one entry, then the records since that entry, then further keys as they are by then. The receiver
// writes all in order, and so has the whole state as of the last record.

const (
	pieceBytes = 256 << 10
	// briefBytes is the full allowance for a copy that need not wait its turn.
	briefBytes = 64 << 10
	// sourceTicks is how long a copy is kept for a receiver that says nothing.
	sourceTicks = 1200
	// maxPinnedBytes is the most log that a group keeps for its copies.
	maxPinnedBytes = 128 << 20
)

type source struct {
	piece piece // the last one made
	// made has the last few by their numbers, in case any was lost.
	made [maxPiecesAhead]piece
	// at is the last applied entry that the receiver has been sent.
	at       uint64
	phase    sourcePhase
	snapshot *store.Snapshot
	entries  []entry
	idle     int
}

type sourcePhase uint8

const (
	sendingEntries sourcePhase = iota
	sendingKeys
	sendingRecords
	sendingLastRecords
)

func (s *raftGroup) closeSource(machine int) {
	if src := s.sources[machine]; src != nil && src.snapshot != nil {
		src.snapshot.Close()
	}
	delete(s.sources, machine)
}

// tickSources keeps a finished copy until its receiver keeps up, since it has yet to store it and ask for what came since.
func (s *raftGroup) tickSources() {
	for machine, src := range s.sources {
		src.idle++
		served := src.piece.Final && s.leadership != nil
		if served && s.matched(machine) > src.at {
			src.at, src.idle = min(s.matched(machine), s.applied), 0
		}
		if src.idle > sourceTicks || served && s.inStep(machine) {
			s.closeSource(machine)
		}
	}
}

// trim forgets entries up to an index until keep bytes are left, but for those that a copy has yet to be followed by.
func (s *raftGroup) trim(index uint64, keep int) {
	if len(s.sources) > 0 {
		s.log.trim(index, max(keep, maxPinnedBytes))
		for _, src := range s.sources {
			if !src.piece.Final || s.leadership != nil {
				index = min(index, src.at)
			}
		}
	}
	s.log.trim(index, keep)
}

// common finds an entry that this log shares with the asker's, at or above what that has applied.
func (s *raftGroup) common(f *fetch) (index uint64, ok bool) {
	// An entry of the asker's last term, at or below its last index, came from the same leader.
	for i := min(f.Last.Index, s.log.lastIndex()); i > f.Applied.Index && s.log.covers(i); i-- {
		if s.log.at(i).Term == f.Last.Term {
			return i, true
		}
	}
	return f.Applied.Index, s.log.covers(f.Applied.Index)
}

// openSource returns nil if a brief copy is asked for, and it would not be.
func (s *raftGroup) openSource(f *fetch) *source {
	after, ok := s.common(f)
	if f.Brief && (!ok || weigh(s.log.after(after)) > s.core.allowance(briefBytes)) {
		return nil
	}
	src := &source{at: s.applied, piece: piece{Nonce: f.Nonce, Origin: s.core.rand.Uint64(), Number: -1, Snapshot: !ok, Fork: s.forkAfter(f.Applied.Term)}}
	switch {
	case ok:
		s.endWithEntries(src, after)
	case f.DefersHistory:
		src.phase, src.snapshot = sendingKeys, s.data.SnapshotWithoutHistory()
	default:
		src.phase, src.snapshot = sendingKeys, s.data.Snapshot()
	}
	return src
}

func (s *raftGroup) endWithEntries(src *source, after uint64) {
	src.phase, src.entries = sendingEntries, cloneEntries(s.log.after(after))
	src.piece.After, src.piece.Commit = s.log.at(after), s.applied
}

func (s *raftGroup) onFetch(from int, f *fetch) error {
	src := s.sources[from]
	if src != nil && src.phase != sendingEntries && !s.log.covers(src.at) {
		s.closeSource(from) // The receiver takes less than the group writes.
		src = nil
	}
	if src == nil || src.piece.Nonce != f.Nonce {
		if src = nil; f.Piece == 0 {
			src = s.openSource(f)
		}
		if src == nil {
			s.tell(from, piecePacket, &piece{Nonce: f.Nonce, Number: f.Piece, Refused: true})
			return nil
		}
		if !f.Brief {
			s.closeSource(from)
			s.sources[from] = src
		}
	}
	src.idle = 0
	if f.Hold {
		return nil
	}
	var err error
	for ahead := f.Piece - src.piece.Number; 0 < ahead && ahead <= maxPiecesAhead && !src.piece.Final && err == nil; ahead-- {
		err = s.nextPiece(src)
		src.made[src.piece.Number%maxPiecesAhead] = src.piece
	}
	if err == nil && f.Piece > src.piece.Number {
		// A late first request has begun the copy again. Or the receiver has asked past the end, and never gets to this answer.
		s.tell(from, piecePacket, &piece{Nonce: f.Nonce, Number: f.Piece, Refused: true})
		return nil
	}
	if err != nil || s.withholds(&src.piece, f) {
		// A refusal of the first piece would only have it asked for again. After an empty one, the next is refused. No
		// later piece may be empty, since those after it may already have left.
		s.closeSource(from)
		s.tell(from, piecePacket, &piece{Nonce: f.Nonce, Origin: src.piece.Origin, Number: f.Piece, Refused: f.Piece > 0})
	} else if i := slices.IndexFunc(src.made[:], func(p piece) bool { return p.Number == f.Piece && p.Origin == src.piece.Origin }); i >= 0 {
		s.tell(from, piecePacket, &src.made[i])
	}
	return nil
}

func (s *raftGroup) nextPiece(src *source) error {
	p := &src.piece
	p.Number, p.Records, p.Entries = p.Number+1, nil, nil
	if src.phase == sendingKeys {
		keys, err := src.snapshot.Read(pieceBytes)
		if err != nil {
			return err
		}
		if keys != nil {
			p.Records = [][]byte{keys}
			if weigh(s.log.after(src.at)) > s.core.RetainBytes {
				src.phase = sendingRecords
				src.snapshot.Close()
			}
			return nil
		}
		src.phase, p.LacksHistory = sendingLastRecords, src.snapshot.Skipped()
	}
	if src.phase != sendingEntries {
		applied, _ := firstEntries(s.log.after(src.at)[:s.applied-src.at], windowBytes)
		for _, e := range applied {
			p.Records = append(p.Records, slices.Clone(e.Data))
		}
		if src.at += uint64(len(applied)); src.at < s.applied {
			return nil
		}
		if src.phase == sendingRecords {
			src.phase, src.snapshot = sendingKeys, s.data.SnapshotAfter(src.snapshot)
			return nil
		}
		s.endWithEntries(src, s.applied)
	}
	p.Entries, _ = firstEntries(src.entries, pieceBytes)
	src.entries = src.entries[len(p.Entries):]
	p.Final = len(src.entries) == 0
	return nil
}
