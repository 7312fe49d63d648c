package core

import (
	"crypto/sha256"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// Checksums do not show a row that was wrong when it was written, as after a fault of memory. So a leader now and then names
// its next entry, each replica digests its rows as they are after that entry, and all tell each other. A replica that differs
// from a majority neither leads nor is copied. It keeps its rows for the operator, because that majority may be one wrong replica and
// its copies. A lost packet costs only that comparison. See journal/scrubbing.md.

// Digest sums up all of a group's rows.
type Digest struct {
	Sum [32]byte
	// EarlyRows counts those that sort before the penalty history.
	EarlyRows uint64
}

// DigestRows reads rows in pieces of about size bytes, which is a part of the Sum. It gives up if a read fails, or rest returns false.
func DigestRows(rows *store.Pinned, size int, rest func() bool) (d Digest, ok bool) {
	hash := sha256.New()
	for {
		record, err := rows.Read(size)
		if record == nil {
			hash.Sum(d.Sum[:0])
			return d, err == nil
		}
		hash.Write(record)
		err = store.EachWrite(record, func(key, _ []byte) {
			if string(key) < keyspace.PenaltyHistory {
				d.EarlyRows++
			}
		})
		if err != nil || !rest() {
			return d, false
		}
	}
}

// digestAt asks for a digest if Sum is zero, and otherwise gives one.
type digestAt struct {
	At  position `cbor:"1,keyasint"`
	Sum [32]byte `cbor:"2,keyasint,omitzero"`
	// These need format.RowCounts.
	EarlyRows uint64 `cbor:"3,keyasint,omitzero"`
	Copied    bool   `cbor:"4,keyasint,omitzero"`
}

// comparison is a replica's latest.
type comparison struct {
	at      position
	digests digests
	verdict verdict
	// digesting says that rows are pinned for this one or an earlier one.
	digesting bool
}

// Compare has a group that leads here compare its replicas.
func (c *Core) Compare(id GroupID) {
	r := c.groups[id]
	if r == nil || r.leadership == nil || !r.leadership.ready {
		return
	}
	request := &digestAt{At: position{Term: r.term, Index: r.log.lastIndex() + 1}}
	r.raft.shareDigest(request)
	r.leadership.fenced, r.leadership.due = true, true // An idle group would have no next entry.
	r.schedule()
}

// shareDigest tells every member, this one included.
func (s *raftGroup) shareDigest(d *digestAt) {
	for _, machine := range s.membership.Members() {
		if machine != s.core.Self {
			s.tell(machine, digestPacket, d)
		}
	}
	_ = s.onDigest(s.core.Self, d) // It never fails.
}

func (s *raftGroup) onDigest(from int, d *digestAt) error {
	c := &s.comparison
	switch {
	case d.Sum == [32]byte{} && d.At.Compare(c.at) > 0:
		c.at, c.digests, c.verdict = d.At, digests{}, undecided
	case d.Sum != [32]byte{} && d.At == c.at && c.digests != nil:
		c.digests[from] = d
		s.judgeDigests()
	}
	return nil
}

// digestIfAsked follows the applying of each entry.
func (s *raftGroup) digestIfAsked() {
	c := &s.comparison
	if s.applied != c.at.Index || s.log.at(s.applied) != c.at || s.state == outside || c.digesting || s.data.Damaged() || s.lacksHistory() || s.core.Digest == nil {
		return
	}
	c.digesting = true
	at, copied, outside := c.at, s.data.Copied(), s.core.Outside
	s.core.Digest(s.data.Pin(), func(digest Digest, ok bool) {
		d := &digestAt{At: at, Sum: digest.Sum}
		if format.Has(format.RowCounts) {
			d.EarlyRows, d.Copied = digest.EarlyRows, copied
		}
		outside.Resume(Routine(func(*Core) {
			s.whenBack(func() {
				if c.digesting = false; ok && s.member() {
					s.shareDigest(d)
				}
			})
		}))
	})
}

func (s *raftGroup) setOutvoted(outvoted bool) {
	if outvoted != s.data.Outvoted() {
		s.core.background(s.data.SetOutvoted(outvoted), func() {})
	}
}

// contested reports whether this replica is outvoted, and no other leads.
func (s *raftGroup) contested() bool {
	return s.data.Outvoted() && (s.leader == Nobody || s.leader == s.core.Self)
}

// tickVerdict keeps the reports fresh that overruleVerdict needs.
func (s *raftGroup) tickVerdict() {
	if s.contested() && s.ticks%noticeTicks == 0 {
		s.questionOthers()
	}
}

// othersEmptied reports whether another member's disk is known to be empty, and every other member is either so or Gone.
func (s *raftGroup) othersEmptied() (emptied bool) {
	for _, machine := range s.membership.Members() {
		switch r := s.lastReport(machine, conditionTicks); {
		case machine == s.core.Self || r == nil && s.core.reach[machine] == Gone:
		case r == nil || !r.Blank:
			return false
		default:
			emptied = true
		}
	}
	return emptied
}

// overruleVerdict takes an override as the operator's word that an outvoted replica is right, if the others have been emptied for that.
// Any other override is only about who is absent. It reports whether it has.
func (s *raftGroup) overruleVerdict() bool {
	if !s.contested() || !s.othersEmptied() {
		return false
	}
	s.core.Log.Warn("the operator has vouched for a replica whose rows differed from those of a majority", "group", s.id)
	s.setOutvoted(false)
	if s.state == outside && s.polling == nil {
		s.poll()
	}
	return true
}
