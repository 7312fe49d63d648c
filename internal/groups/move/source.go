package move

import (
	"bytes"
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/mail"
)

const (
	// A chunk ends at either bound. The next is scanned once the target has stored it, which paces the copy.
	chunkKeys, chunkBytes = 2048, 256 << 10
	// A move is given up before the switch if so many letters wait for the target, since mirrored writes would pile
	// up without end. The source sends one for each Step.
	maxBacklog = 2048
)

// departure is the source's part in a move.
type departure struct {
	Move  Move   `cbor:"1,keyasint"`
	Stage stage  `cbor:"2,keyasint,omitzero"`
	Token uint64 `cbor:"3,keyasint,omitzero"`
	// Next is the first key that has not been scanned.
	Next []byte `cbor:"4,keyasint,omitempty"`
	// Unconfirmed says that the target has yet to answer the last writes that asked it to.
	Unconfirmed bool   `cbor:"5,keyasint,omitzero"`
	Bytes       uint64 `cbor:"6,keyasint,omitzero"`
	// Version is that of the target's claim.
	Version uint64 `cbor:"7,keyasint,omitzero"`
	// Checks counts those that were sent.
	Checks uint64 `cbor:"8,keyasint,omitzero"`
	// Uncut lists the groups whose cut has yet to come.
	Uncut []group.Index `cbor:"9,keyasint,omitempty"`

	marks mail.MarkReader
}

type stage uint8

const (
	proposed stage = iota
	scanning
	// scanned waits for the target to store the last chunk, and mirroring for the control group.
	scanned
	mirroring
	// draining waits for the target to catch up, so that the slots are not handed to one that is down or far behind.
	draining
	handed
	// published has told the other groups. That waits for the target to adopt, so that they never know more than it has known.
	published
)

func (d *departure) handedOver() bool { return d != nil && d.Stage >= handed }

func (d *departure) claim() claim {
	return claim{Slots: d.Move.Slots, Owner: d.Move.To, Version: d.Version}
}

func (d *departure) progress() *progress {
	if d == nil {
		return nil
	}
	phase := Copying
	if d.Stage == mirroring {
		phase = Copied
	} else if d.Stage > mirroring {
		phase = Switching
	}
	return &progress{Move: d.Move, Phase: phase, Bytes: d.Bytes}
}

// covers reports whether the scan has passed a key, so that a write to it must be mirrored.
func (d *departure) covers(key []byte) bool {
	return d.Stage == scanning && bytes.Compare(key, d.Next) < 0 || d.Stage > scanning && d.Stage < handed
}

// source gives slots away.
type source struct {
	*member
	// rows are for the target, at the end of this Step.
	rows []row
}

func (s *source) has(token uint64) bool {
	return s.Out != nil && s.Out.Stage > proposed && s.Out.Token == token
}

func (s *source) enter(next stage) {
	before := s.Out.progress().Phase
	s.Out.Stage, s.dirty = next, true
	if p := s.Out.progress(); p.Phase != before {
		s.box.Send(group.Control, p)
	}
}

func (s *source) obey(in *instruction) {
	switch out := s.Out; {
	case out == nil || out.Move.ID != in.Move.ID:
		s.begin(in)
	case in.Want == Cancelled && !out.handedOver():
		s.cancel("it was cancelled")
	case in.Want == Switching && out.Stage < mirroring:
		s.cancel("the source has lost its records of it")
	case in.Want == Switching && out.Stage == mirroring:
		s.enter(draining)
		out.Unconfirmed = true
		s.box.Send(out.Move.To, &writes{Token: out.Token, Confirm: true, Complete: true})
	default:
		s.box.Send(group.Control, out.progress())
	}
}

func (s *source) begin(in *instruction) {
	move := in.Move
	report := &progress{Move: move, Phase: Cancelled}
	switch {
	case s.Sweep != nil && slices.ContainsFunc(s.Sweep.Moves, func(m Move) bool { return m.ID == move.ID }):
		report.Phase = Cleaning
	case s.Claims.of(move.To).slots().Covers(move.Slots):
		report.Phase = Done
	case !in.First:
		report.Reason = "the source has lost its records of it"
	case !s.mine().Covers(move.Slots):
		report.Reason = "the source does not own those slots"
	case s.Out != nil || s.In != nil:
		report.Reason = "the source is busy with another move"
	default:
		s.Out, s.dirty = &departure{Move: move}, true
		s.box.Send(move.To, &proposal{Move: move, Epoch: s.epoch(), Survey: s.Survey.ID})
		s.box.Send(group.Control, s.Out.progress())
		return
	}
	s.box.Send(group.Control, report)
}

func (s *source) accept(from group.Index, a *accepted) {
	switch out := s.Out; {
	case out == nil || out.Move.ID != a.ID || out.Stage != proposed:
		if a.Refusal == "" {
			s.close(from, a.Token, 0)
		}
	case a.Refusal != "":
		s.cancel(a.Refusal)
	default:
		out.Token = a.Token
		s.enter(scanning)
	}
}

// travels reports whether a key's row is one of those to copy.
func (s *source) travels(key []byte) bool {
	class, at := keyspace.Place(key, s.dir)
	return class == keyspace.Shared || class == keyspace.Owned && s.Out.Move.Slots.Has(at)
}

func (s *source) mirror(key, value []byte) {
	if s.Out != nil && s.Out.covers(key) && s.travels(key) {
		s.rows = append(s.rows, row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	}
}

// advance follows each of the shard's Steps.
func (s *source) advance() {
	switch out := s.Out; {
	case out == nil || out.handedOver():
	case !s.mine().Covers(out.Move.Slots):
		s.cancel("the source no longer owns those slots")
	case s.box.Backlog(out.Move.To) >= maxBacklog:
		s.cancel("the target does not keep up")
	case out.Stage == scanning && !out.Unconfirmed:
		s.scan()
		s.send(true)
	case out.Stage == draining && !out.Unconfirmed:
		s.send(false)
		s.handOver()
	case len(s.rows) > 0:
		s.send(false)
	}
}

func (s *source) scan() {
	size := 0
	s.Out.Next = s.scanChunk(s.Out.Next, func(key, value []byte) bool {
		if s.travels(key) {
			s.rows, size = append(s.rows, row{Key: bytes.Clone(key), Value: bytes.Clone(value)}), size+len(key)+len(value)
		}
		return size < chunkBytes
	})
	s.Out.Bytes += uint64(size)
	if s.Out.Next == nil {
		s.enter(scanned)
	}
}

// scanChunk visits a bounded number of the group's keys. It returns the first of the rest, or nil if there are none.
func (m *member) scanChunk(from []byte, visit func(key, value []byte) (more bool)) (next []byte) {
	left, more := cmp.Or(m.ChunkKeys, chunkKeys), true
	m.env.Scan(nil, from, func(key, value []byte) bool {
		if left == 0 || !more {
			next = bytes.Clone(key)
			return false
		}
		left, more = left-1, visit(key, value)
		return true
	})
	return next
}

func (s *source) send(confirm bool) {
	out := s.Out
	if confirm {
		out.Unconfirmed, s.dirty = true, true
	}
	s.box.Send(out.Move.To, &writes{Token: out.Token, Rows: s.rows, Confirm: confirm, Complete: out.Stage >= scanned, Marks: out.marks.Changes(s.box)})
	s.rows = nil
}

func (s *source) confirmed() {
	s.Out.Unconfirmed, s.dirty = false, true
	if s.Out.Stage == scanned {
		s.enter(mirroring)
	}
}

// handOver is the commit point of a move. The shard takes no further Step.
func (s *source) handOver() {
	out := s.Out
	if s.Audit != nil {
		s.Audit(s.env, s.dir, out.Move)
	}
	out.Version = s.Claims.version() + 1
	s.enter(handed)
	out.Uncut = bystanders(s.working(), out.Move)
	s.box.Send(out.Move.To, &handover{Token: out.Token, Claims: s.working(), History: feed.HandOver(s.env)})
	s.Log.Info("handed over slots", "slots", out.Move.Slots, "from", s.self, "to", out.Move.To)
}

func (s *source) publish() {
	s.enter(published)
	for _, g := range s.Out.Uncut {
		s.box.Send(g, &moved{Token: s.Out.Token, Claim: s.Out.claim()})
	}
}

func (s *source) passOn(c *cut) {
	if s.has(c.Token) {
		s.Out.Uncut, s.dirty = except(s.Out.Uncut, c.Of), true
		s.box.Send(c.Target, c)
	}
}

// questioned says that another group has had an override, and so may have lost letters of ours.
func (s *source) questioned(by group.Index) {
	switch out := s.Out; {
	case out == nil:
	case by == out.Move.To && !out.handedOver():
		s.cancel("the target has had an override")
	case by == out.Move.To:
		out.Checks, s.dirty = out.Checks+1, true
		s.box.Send(by, &check{Token: out.Token, Number: out.Checks})
	case out.Stage == published:
		s.box.Send(by, &moved{Token: out.Token, Claim: out.claim()})
	}
}

// finish takes the target's last word.
func (s *source) finish(c *closed) {
	out := s.Out
	if !out.handedOver() {
		s.cancel("the target has given it up")
		return
	}
	if c.Check != out.Checks { // It may be from before the target's override.
		s.box.Send(out.Move.To, &check{Token: out.Token, Number: out.Checks})
		return
	}
	s.learn(out.Move.To, c.Claims)
	if back := out.Move.Slots.Intersect(s.mine()); len(back) > 0 {
		// The target may have served the slots in records that it has lost, so our rows may be stale.
		s.Offset.Overrides++
		s.Claims = s.Claims.merge(claim{Slots: back, Owner: s.self, Version: s.working().version() + outbid})
		s.announce(out.Move.To)
		s.cancel("the target lost the slots in an override, and the source has taken them back")
		return
	}
	s.Out = nil
	s.startSweep()
	s.Sweep.Moves = append(s.Sweep.Moves, out.Move)
	s.box.Send(group.Control, &progress{Move: out.Move, Phase: Cleaning, Bytes: out.Bytes})
}

func (s *source) cancel(reason string) {
	out := s.Out
	s.Out, s.rows, s.dirty = nil, nil, true
	if out.Stage > proposed {
		s.close(out.Move.To, out.Token, 0)
	}
	s.box.Send(group.Control, &progress{Move: out.Move, Phase: Cancelled, Reason: reason})
}

func (m *member) close(partner group.Index, token, check uint64) {
	m.box.Send(partner, &closed{Token: token, Claims: m.Claims.of(m.self), Check: check})
}

// epoch is the shard's.
func (m *member) epoch() epoch {
	return epoch{m.env.Overrides() + m.Offset.Overrides, m.env.Rollbacks() + m.Offset.Rollbacks}
}
