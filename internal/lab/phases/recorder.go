// Package phases follows a sample of a run's payments through their messages, and says what they waited for. It sees
// only what passes between a shard and its group.Env, so the hub and the peers need no code of their own for it.
package phases

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/network/peer"
)

// One payment in sampleOf is followed.
const sampleOf = 16

// Instant is nanoseconds on the host's wall clock, which its processes share.
type Instant int64

// At converts a time.
func At(t time.Time) Instant { return Instant(t.UnixNano()) }

func now() Instant { return At(time.Now()) }

// mark stands for a hash, a signature, a secret or a channel.
type mark uint64

func markOf(random []byte) mark { return mark(binary.LittleEndian.Uint64(random)) }

func (m mark) sampled() bool { return m%sampleOf == 0 }

// Trace is all that one process saw. It has few pointers, so as to give the collector no work.
type Trace struct {
	Logs     []log
	Payments []payment
	Awaited  []mark
	Gauges   []gauge
}

// log is what one run of a shard did.
type log struct {
	Group group.Index
	// OneWay is the network's delay between a peer and the hub. It is zero at the hub.
	OneWay time.Duration
	// Steps has those with a note or with mail.
	Steps []step
	Notes []note
}

type step struct {
	// Left is when its effects had passed the gate. Only a Step with notes has that.
	Began, Ended, Left Instant
	// Mail has the bit of each group whose mail it was given.
	Mail uint64
}

func mailBit(from group.Index) uint64 { return 1 << (from % 64) }

type kind uint8

const (
	add kind = iota
	commit
	revoke
	fulfil
	// notice is seen only by the payer, since the hub sends it ahead of the gate.
	notice
)

// note is a message on a channel that has a sampled HTLC. Both ends give it the same Mark, which for an update is its HTLC's hash.
type note struct {
	Channel, Mark mark
	Step          int32
	Kind          kind
	Out           bool
}

// payment is one that succeeded, as its payer saw it.
type payment struct {
	Hash       mark
	Due, Ended Instant
}

// Recorder keeps a process's Trace. A nil one taps and watches nothing.
type Recorder struct {
	mu       sync.Mutex
	shards   []*shard
	payments []payment
	awaited  []mark
	gauges   []gauge
}

// Tap is a node's TapGroup, which calls the one that it had, if any. oneWay is zero for the hub.
func (r *Recorder) Tap(oneWay time.Duration, next func(group.Start) group.Start) func(group.Start) group.Start {
	if r == nil {
		return next
	}
	return func(start group.Start) group.Start {
		tapped := func(env group.Env) group.App {
			if env.Self() == group.Control {
				return start(env)
			}
			s := &shard{Env: env, log: &log{Group: env.Self(), OneWay: oneWay}, open: map[mark][]htlc{}}
			s.app = start(s)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.shards = append(r.shards, s)
			return s
		}
		if next != nil {
			return next(tapped)
		}
		return tapped
	}
}

// Awaited notes a payment whose payee is ready for it. No other is followed.
func (r *Recorder) Awaited(hash ln.Hash) {
	if m := markOf(hash[:]); m.sampled() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.awaited = append(r.awaited, m)
	}
}

// Paid notes a payment that has just succeeded.
func (r *Recorder) Paid(hash ln.Hash, due time.Time) {
	if m := markOf(hash[:]); m.sampled() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.payments = append(r.payments, payment{m, At(due), now()})
	}
}

// Trace returns all that has been recorded.
func (r *Recorder) Trace() (t Trace) {
	if r == nil {
		return t
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.shards {
		s.mu.Lock()
		if l := s.log; len(l.Steps) > 0 {
			t.Logs = append(t.Logs, log{l.Group, l.OneWay, slices.Clone(l.Steps), slices.Clone(l.Notes)})
		}
		s.mu.Unlock()
	}
	t.Payments, t.Awaited, t.Gauges = slices.Clone(r.payments), slices.Clone(r.awaited), slices.Clone(r.gauges)
	return t
}

// shard is the App to its runner, and the Env to the real one.
type shard struct {
	group.Env
	app group.App
	// open has the sampled HTLCs of each channel that has any.
	open map[mark][]htlc
	// These belong to the Step under way.
	sent  []lnwire.Message
	notes []note

	mu  sync.Mutex
	log *log
}

type htlc struct {
	id      uint64
	offered bool
	hash    mark
}

func (s *shard) Emit(about any, effect func()) {
	if messages, ok := about.(*[]lnwire.Message); ok {
		s.sent = append(s.sent, *messages...)
	}
	s.Env.Emit(about, effect)
}

func (s *shard) Step(events []any) (wake time.Time) {
	st := step{Began: now()}
	for _, event := range events {
		switch e := event.(type) {
		case *peer.Received:
			s.see(e.Messages, false)
		case *group.Message:
			st.Mail |= mailBit(e.From)
		}
	}
	wake = s.app.Step(events)
	s.see(s.sent, true) // Their signatures have been made only now.
	if len(s.notes) > 0 || st.Mail != 0 && s.log.OneWay == 0 {
		st.Ended = now()
		s.keep(st)
	}
	s.sent, s.notes = slices.Delete(s.sent, 0, len(s.sent)), s.notes[:0]
	return wake
}

func (s *shard) keep(st step) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.log
	index := len(l.Steps)
	l.Steps = append(l.Steps, st)
	for _, n := range s.notes {
		n.Step = int32(index)
		l.Notes = append(l.Notes, n)
	}
	if len(s.notes) > 0 {
		s.After(func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			l.Steps[index].Left = now()
		})
	}
}

func (s *shard) see(messages []lnwire.Message, out bool) {
	for _, message := range messages {
		switch m := message.(type) {
		case *lnwire.UpdateAddShort:
			s.seeAdd(&m.UpdateAddHTLC, out)
		case *lnwire.UpdateAddHTLC:
			s.seeAdd(m, out)
		case *lnwire.CommitmentSigned:
			s.seeRound(channelMark(&m.ID), commit, m.Signature[:], out)
		case *lnwire.RevokeAndAck:
			s.seeRound(channelMark(&m.ID), revoke, m.Secret[:], out)
		case *lnwire.UpdateFulfillHTLC:
			channel := channelMark(&m.ID)
			if hash, ok := s.close(channel, m.HTLC, !out); ok {
				s.notes = append(s.notes, note{Channel: channel, Mark: hash, Kind: fulfil, Out: out})
			}
		case *lnwire.PreimageNotice:
			channel := channelMark(&m.ID)
			if i := s.find(channel, m.HTLC, !out); i >= 0 {
				s.notes = append(s.notes, note{Channel: channel, Mark: s.open[channel][i].hash, Kind: notice, Out: out})
			}
		case *lnwire.UpdateFailHTLC:
			s.close(channelMark(&m.ID), m.HTLC, !out)
		}
	}
}

// channelMark covers the output's index, since many channels share a funding transaction.
func channelMark(id *ln.ChannelID) mark { return markOf(id[:]) ^ markOf(id[len(id)-8:]) }

func (s *shard) seeAdd(m *lnwire.UpdateAddHTLC, out bool) {
	if hash := markOf(m.Hash[:]); hash.sampled() {
		channel := channelMark(&m.ID)
		s.close(channel, m.HTLC, out) // A reconnection may have undone it.
		s.open[channel] = append(s.open[channel], htlc{m.HTLC, out, hash})
		s.notes = append(s.notes, note{Channel: channel, Mark: hash, Kind: add, Out: out})
	}
}

func (s *shard) seeRound(channel mark, k kind, random []byte, out bool) {
	if s.open[channel] != nil {
		s.notes = append(s.notes, note{Channel: channel, Mark: markOf(random), Kind: k, Out: out})
	}
}

func (s *shard) find(channel mark, id uint64, offered bool) int {
	return slices.IndexFunc(s.open[channel], func(h htlc) bool { return h.id == id && h.offered == offered })
}

func (s *shard) close(channel mark, id uint64, offered bool) (hash mark, ok bool) {
	open, i := s.open[channel], s.find(channel, id, offered)
	if i < 0 {
		return 0, false
	}
	hash = open[i].hash
	if s.open[channel] = slices.Delete(open, i, i+1); len(open) == 1 {
		delete(s.open, channel)
	}
	return hash, true
}

func (s *shard) Priority() group.Priority {
	if app, ok := s.app.(group.Prioritized); ok {
		return app.Priority()
	}
	return group.Normal
}

// Stop leaves the Recorder only the log.
func (s *shard) Stop() {
	s.app.Stop()
	s.app, s.open = nil, nil
}
