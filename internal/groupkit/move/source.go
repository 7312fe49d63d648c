package move

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groupkit/mail"
)

const (
	// A chunk ends at either bound. The next is scanned once the target has stored it, which paces the copy.
	chunkKeys, chunkBytes = 2048, 256 << 10
	// A move is given up before the switch if so many letters wait for the target, since mirrored writes would pile
	// up without end. The source sends one for each Step.
	maxBacklog = 2048
	// A merge waits so often, and for so long each time, for both shards to be at the same block.
	maxDeclines, declineWait = 50, 200 * time.Millisecond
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
	// Version is that of the target's claim, from the first handover on. If an override costs the target that,
	// the stages begin again, and the slots stay out of service.
	Version uint64 `cbor:"7,keyasint,omitzero"`
	// Checks counts those that were sent.
	Checks uint64 `cbor:"8,keyasint,omitzero"`
	// Uncut lists the groups whose cut has yet to come.
	Uncut []group.Index `cbor:"9,keyasint,omitempty"`
	// Attempt is zero while a second copy that was refused waits to be proposed again.
	Attempt uint64 `cbor:"10,keyasint"`
	// Declines counts the times that a merge has had to wait.
	Declines int `cbor:"11,keyasint,omitzero"`
	// Copy is the number of the one that the source keeps, or zero.
	Copy uint64 `cbor:"12,keyasint,omitzero"`

	marks mail.MarkReader
	// retryAt is when that is, or when a declined merge is tried again.
	retryAt time.Time
}

type stage uint8

const (
	proposed stage = iota
	scanning
	// scanned waits for the target to store the last chunk, and mirroring for the control group.
	scanned
	mirroring
	// cleared may switch.
	cleared
	// draining waits for the target to catch up, so that the slots are not handed to one that is down or far behind.
	draining
	handed
	// published has told the other groups. That waits for the target to adopt, so that they never know more than it has known.
	published
)

func (d *departure) handedOver() bool { return d != nil && d.Version != 0 }

func (d *departure) claim() claim {
	return claim{Slots: d.Move.Slots, Owner: d.Move.To, Version: d.Version}
}

func (d *departure) progress() *progress {
	if d == nil {
		return nil
	}
	phase := Copying
	if d.Stage > mirroring || d.handedOver() {
		phase = Switching
	} else if d.Stage == mirroring {
		phase = Copied
	}
	return &progress{Move: d.Move, Phase: phase, Bytes: d.Bytes}
}

// covers reports whether the scan has passed a key, so that a write to it must be mirrored.
func (d *departure) covers(key []byte) bool {
	return d.Stage == scanning && bytes.Compare(key, d.Next) < 0 || d.Stage > scanning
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
	case out.handedOver() || in.Want == Copied:
		s.box.Send(group.Control, out.progress())
	case in.Want == Cancelled:
		s.cancel("it was cancelled")
	case out.Stage < mirroring:
		s.cancel("the source has lost its records of it")
	case out.Stage == mirroring:
		s.enter(cleared)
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
		out := &departure{Move: move, Copy: s.env.Rand().Uint64()>>1 + 1}
		s.propose(out)
		s.box.Send(group.Control, s.Out.progress())
		return
	}
	s.box.Send(group.Control, report)
}

func (s *source) propose(out *departure) {
	out.Attempt = s.env.Rand().Uint64()
	p := &proposal{Move: out.Move, Epoch: s.epoch(), Survey: s.Survey.ID, Attempt: out.Attempt, Lost: out.Version}
	if out.handedOver() { // The target may have served the slots in records that it has lost.
		p.Epoch.Overrides++
	}
	s.Out, s.dirty = out, true
	s.box.Send(out.Move.To, p)
}

func (s *source) accept(from group.Index, a *accepted) {
	switch out := s.Out; {
	case out == nil || out.Attempt != a.Attempt || out.Stage != proposed:
		if a.Refusal == "" {
			s.close(from, a.Token, 0)
		}
	case a.Refusal != "" && out.handedOver():
		out.Attempt, out.retryAt, s.dirty = 0, s.env.Now().Add(declineWait), true
	case a.Refusal != "":
		s.cancel(a.Refusal)
	default:
		out.Token = a.Token
		s.enter(scanning)
	}
}

// travels reports whether a key's row is one of those to copy with some slots.
func travels(key []byte, slots slot.Set, dir *slot.Directory) bool {
	class, at := keyspace.Place(key, dir)
	return class == keyspace.Shared || class == keyspace.Owned && slots.Has(at)
}

func (s *source) travels(key []byte) bool { return travels(key, s.Out.Move.Slots, s.dir) }

// mirror precedes each write of the shard's.
func (s *source) mirror(key, value []byte) {
	switch {
	case s.Out.handedOver():
		if isShared(key, s.dir) && s.env.Get(asideKey(key)) == nil {
			s.preserve(key)
		}
	case s.Out != nil && s.Out.covers(key) && s.travels(key):
		s.rows = append(s.rows, row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
	}
}

// preserve keeps a shared row as it was at the handover.
func (s *source) preserve(key []byte) {
	was := bytes.Clone(s.env.Get(key))
	setAside(s.env, key, was)
	if s.Out.Stage == scanning { // The scan may be past the place where it is kept.
		s.rows = append(s.rows, row{Key: bytes.Clone(key), Value: was})
	}
}

// advance follows each of the shard's Steps. It returns when it is next due, or the zero time.
func (s *source) advance(prepareHandover func()) (wake time.Time) {
	out := s.Out
	switch {
	case out == nil || out.Stage >= handed:
	case !s.mine().Covers(out.Move.Slots):
		s.cancel("the source no longer owns those slots")
	case s.box.Backlog(out.Move.To) >= maxBacklog && !out.handedOver():
		s.cancel("the target does not keep up")
	case out.Attempt == 0 && !s.env.Now().Before(out.retryAt):
		s.propose(out)
	case out.Stage == scanning && !out.Unconfirmed && (s.Sweep == nil || out.handedOver()):
		s.scan()
		s.send(true)
	case out.Stage == cleared && !s.env.Now().Before(out.retryAt):
		s.enter(draining)
		s.send(true)
	case out.Stage == draining && !out.Unconfirmed:
		if !out.handedOver() {
			prepareHandover()
		}
		s.send(false)
		s.handOver()
	case len(s.rows) > 0:
		s.send(false)
	}
	if out != nil && (out.Stage == cleared || out.Stage == proposed && out.Attempt == 0) {
		return out.retryAt
	}
	return wake
}

func (s *source) scan() {
	size := 0
	s.Out.Next = s.scanChunk(s.Out.Next, func(key, value []byte) bool {
		key, value = s.toCopy(key, value)
		if len(value) > 0 {
			s.rows, size = append(s.rows, row{Key: bytes.Clone(key), Value: bytes.Clone(value)}), size+len(key)+len(value)
		}
		return size < chunkBytes
	})
	s.Out.Bytes += uint64(size)
	if s.Out.Next == nil {
		s.enter(scanned)
	}
}

// toCopy returns the row to send for a stored one, or an empty value. A second copy has the shared rows as they were at
// the first handover. With the present block cursor, the slots would miss every block since.
func (s *source) toCopy(key, value []byte) (_, _ []byte) {
	switch again := s.Out.handedOver(); {
	case again && isAside(key):
		return fromAside(key, value)
	case !s.travels(key) || again && s.env.Get(asideKey(key)) != nil:
		return nil, nil
	}
	return key, value
}

// scanChunk visits a bounded number of the group's keys, and leaps over the copies that it keeps. It returns the first of the rest, or nil if there are none.
func (m *member) scanChunk(from []byte, visit func(key, value []byte) (more bool)) (next []byte) {
	left, more := cmp.Or(m.ChunkKeys, chunkKeys), true
	m.env.Scan(nil, from, func(key, value []byte) bool {
		if number := copyOf(key); m.keeps(number) {
			next = keptPrefix(number + 1)
			return false
		}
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
	s.keepRows()
	s.box.Send(out.Move.To, &writes{Token: out.Token, Rows: s.rows, Confirm: confirm, Complete: out.Stage >= scanned, Marks: out.marks.Changes(s.box, out.handedOver())})
	s.rows = nil
}

func (s *source) confirmed() {
	s.Out.Unconfirmed, s.dirty = false, true
	if s.Out.Stage == scanned && s.Out.handedOver() {
		s.enter(cleared)
	} else if s.Out.Stage == scanned {
		s.enter(mirroring)
	}
}

// declined says that the target of a merge has not adopted the slots, and will not without another handover.
func (s *source) declined(d *declined) {
	out := s.Out
	if out.handedOver() {
		s.takeBack()
	}
	out.Declines++
	if !d.ForNow || out.Declines >= maxDeclines {
		s.cancel(d.Reason)
		return
	}
	out.Unconfirmed, out.retryAt = false, s.env.Now().Add(declineWait)
	s.enter(cleared)
}

// takeBack is only for a merge. Its source has run no shard since the handover, so all its rows are as they were.
func (s *source) takeBack() {
	s.Claims = s.Claims.merge(claim{Slots: s.mine(), Owner: s.self, Version: s.working().version() + outbid})
	s.Out.Version = 0
	s.announce(s.Out.Move.To)
}

// handOver is the commit point of a move. The shard takes no further Step.
func (s *source) handOver() {
	out := s.Out
	if s.Audit != nil && !out.handedOver() {
		s.Audit(s.env, s.dir, out.Move)
	}
	if !out.handedOver() {
		s.box.KeepMarks()
	}
	out.Version = s.working().version() + 1
	s.enter(handed)
	out.Uncut = senders(s.working(), out.Move)
	s.box.Send(out.Move.To, &handover{Token: out.Token, Claims: s.working(), History: feed.HandOver(s.env)})
	s.Log.Info("handed over slots", "slots", out.Move.Slots, "from", s.self, "to", out.Move.To)
}

func (s *source) publish() {
	s.enter(published)
	for _, g := range except(distinct(bystanders(s.working(), s.Out.Move), s.Out.Uncut), s.Out.Move.To) {
		s.box.Send(g, &moved{Token: s.Out.Token, Claim: s.Out.claim()})
	}
}

func (s *source) passOn(c *cut) {
	if s.has(c.Token) {
		s.Out.Uncut, s.dirty = except(s.Out.Uncut, c.Of), true
		s.box.Send(c.Target, c)
		s.checkIfAllCut()
	}
}

// allCut leaves out the target, whose last word follows all its letters.
func (d *departure) allCut() bool { return len(except(d.Uncut, d.Move.To)) == 0 }

// checkIfAllCut has a target that closed the move before the last cut say so again.
func (s *source) checkIfAllCut() {
	if out := s.Out; out.allCut() {
		s.box.Send(out.Move.To, &check{Token: out.Token, Number: out.Checks})
	}
}

// questioned says that another group has had an override, and so may have lost letters of ours.
func (s *source) questioned(by group.Index) {
	switch out := s.Out; {
	case out == nil:
	case by == out.Move.To && out.Stage < handed:
		s.cancel("the target has had an override")
	case by == out.Move.To:
		out.Checks, s.dirty = out.Checks+1, true
		s.box.Send(by, &check{Token: out.Token, Number: out.Checks})
	case out.Stage == published:
		s.box.Send(by, &moved{Token: out.Token, Claim: out.claim()})
	}
}

// recheck follows the source's own override, after a handover. Letters under the old token may be repeats.
func (s *source) recheck() {
	out := s.Out
	out.Stage, out.Token, out.Checks = handed, s.env.Rand().Uint64(), 1
	s.box.Send(out.Move.To, &check{Token: out.Token, Number: out.Checks})
}

// finish takes the target's last word.
func (s *source) finish(c *closed) {
	switch out := s.Out; {
	case out.Stage < handed:
		s.cancel("the target has given it up")
	case c.Check != out.Checks: // It may be from before the target's override.
		s.box.Send(out.Move.To, &check{Token: out.Token, Number: out.Checks})
	default:
		s.learn(out.Move.To, c.Claims)
		s.conclude()
	}
}

// conclude follows a handover, once the target has the slots or is known to have lost them.
func (s *source) conclude() {
	out := s.Out
	switch lost := out.Move.Slots.Intersect(s.mine()); {
	case len(lost) == 0 && out.Stage < published:
		// An override has ended the target's part early. Until their cuts, the others' broadcasts reach the slots only through us.
		s.publish()
		s.checkIfAllCut()
	case len(lost) == 0 && !out.allCut():
	case len(lost) == 0:
		s.keepCopy()
		s.Out = nil
		s.startSweep()
		s.Sweep.Moves = append(s.Sweep.Moves, out.Move)
		s.box.Send(group.Control, &progress{Move: out.Move, Phase: Cleaning, Bytes: out.Bytes})
	case out.Move.Merge:
		s.Offset.Overrides++ // The target may have served them in records that it has lost.
		s.takeBack()
		s.cancel("the target lost the slots in an override, and the source has taken them back")
	default:
		out.Move.Slots = lost
		s.propose(&departure{Move: out.Move, Version: out.Version, Uncut: out.Uncut, Copy: out.Copy})
	}
}

// cancel ends one attempt. A split that has been handed over cannot go back, so another follows.
func (s *source) cancel(reason string) {
	out := s.Out
	s.rows, s.dirty = nil, true
	if out.Stage > proposed {
		s.close(out.Move.To, out.Token, 0)
	}
	if out.handedOver() {
		s.conclude()
		return
	}
	s.dropDeparture()
	s.box.Send(group.Control, &progress{Move: out.Move, Phase: Cancelled, Reason: reason})
}

func (m *member) close(partner group.Index, token, check uint64) {
	m.box.Send(partner, &closed{Token: token, Claims: m.working().of(m.self), Check: check})
}

// epoch is the shard's.
func (m *member) epoch() epoch {
	return epoch{m.env.Overrides() + m.Offset.Overrides, m.env.Rollbacks() + m.Offset.Rollbacks}
}
