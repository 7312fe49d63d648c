// Package mailbox keeps messages for peers that may be asleep, and has those peers woken.
//
// Strangers cause these messages, so all is bounded, and nothing is stored: a failover drops what waits. The mailbox never
// loads an evicted peer. Its caller decides who may be woken. See journal/a-code-that-lasts.md.
package mailbox

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// The most entries that wait for one peer, and in one shard.
const (
	MaxPerPeer = 4
	MaxEntries = 16_384
)

// reviewEvery is how often the peers with entries are looked at. A hook in the path of a connection would cost every other peer.
const reviewEvery = 100 * time.Millisecond

// Peers is the shard as a Mailbox sees it.
type Peers interface {
	// Reach pings a peer that may have been suspended. If the peer is running, it returns a value that names its connection.
	// Otherwise conn is nil, and absent says that no answer is to be expected without a wake.
	Reach(ln.NodeID) (conn any, absent bool)
	// Send writes to a peer that is running.
	Send(ln.NodeID, lnwire.Message)
	// Wake asks the operator to start a peer's app.
	Wake(*op.Wake)
}

// Entry is a message that waits.
type Entry struct {
	// Message is called each time that it is sent.
	Message func() lnwire.Message
	// Answered keeps the entry after it is sent, until Remove, and has it sent again on each new connection.
	Answered bool
	// Dropped, if set, is told why the entry has ended unsent or unanswered.
	Dropped func(*op.Error)
	// Tag is the caller's, for Remove.
	Tag any

	until  time.Time
	sentOn any
	woken  bool
}

type box struct {
	peer    ln.NodeID
	entries []*Entry
}

// Mailbox is one shard's. Its methods take the time of the Step.
type Mailbox struct {
	peers Peers
	hold  time.Duration
	// boxes is in order of arrival, so that a run can be replayed.
	boxes  []*box
	byPeer map[ln.NodeID]*box
	count  int
	wakes  wakeLimiter
	review time.Time
}

// New returns a Mailbox whose entries wait for as long as hold.
func New(peers Peers, hold time.Duration) *Mailbox {
	return &Mailbox{peers: peers, hold: hold, byPeer: map[ln.NodeID]*box{}}
}

var (
	errFull     = op.Errorf(op.Busy, "too many requests are waiting for the wallet")
	errWakes    = op.Errorf(op.Busy, "the wallet is asleep, and has been woken too often in the last hour")
	errNoAnswer = op.Errorf(op.PeerOffline, "the wallet did not answer in time")
)

// Post takes an entry, or says why not. It is sent at once if its peer is running.
func (m *Mailbox) Post(peer ln.NodeID, e *Entry, now time.Time) *op.Error {
	b := m.byPeer[peer]
	if m.count >= MaxEntries || b != nil && len(b.entries) >= MaxPerPeer {
		return errFull
	}
	if _, absent := m.peers.Reach(peer); absent && m.wakes.exhausted(peer, now, m.hold) {
		return errWakes
	}
	if b == nil {
		b = &box{peer: peer}
		m.boxes, m.byPeer[peer] = append(m.boxes, b), b
	}
	e.until = now.Add(m.hold)
	b.entries = append(b.entries, e)
	m.count++
	m.pursue(b, now)
	m.review = group.Sooner(m.review, now.Add(reviewEvery))
	return nil
}

// Remove takes out and returns a peer's first entry that matches, or nil.
func (m *Mailbox) Remove(peer ln.NodeID, match func(*Entry) bool) *Entry {
	b := m.byPeer[peer]
	if b == nil {
		return nil
	}
	i := slices.IndexFunc(b.entries, match)
	if i < 0 {
		return nil
	}
	e := b.entries[i]
	b.entries = slices.Delete(b.entries, i, i+1)
	m.count--
	return e
}

// Drop ends the entries of the peers that match, as when their slots have moved.
func (m *Mailbox) Drop(match func(ln.NodeID) bool, why *op.Error) {
	for _, b := range m.boxes {
		if match(b.peer) {
			m.drop(b, why, func(*Entry) bool { return true })
		}
	}
}

func (m *Mailbox) drop(b *box, why *op.Error, match func(*Entry) bool) {
	for e := m.Remove(b.peer, match); e != nil; e = m.Remove(b.peer, match) {
		if e.Dropped != nil {
			e.Dropped(why)
		}
	}
}

// Tick sends, wakes and expires what is due.
func (m *Mailbox) Tick(now time.Time) {
	if m.review.IsZero() || now.Before(m.review) {
		return
	}
	for _, b := range m.boxes {
		m.drop(b, errNoAnswer, func(e *Entry) bool { return !now.Before(e.until) })
		m.pursue(b, now)
	}
	m.boxes = slices.DeleteFunc(m.boxes, func(b *box) bool {
		if len(b.entries) == 0 {
			delete(m.byPeer, b.peer)
		}
		return len(b.entries) == 0
	})
	m.review = time.Time{}
	if len(m.boxes) > 0 {
		m.review = now.Add(reviewEvery)
	}
}

// Due is when Tick next has work, or the zero time.
func (m *Mailbox) Due() time.Time { return m.review }

func (m *Mailbox) pursue(b *box, now time.Time) {
	if len(b.entries) == 0 {
		return
	}
	conn, absent := m.peers.Reach(b.peer)
	switch last := b.entries[len(b.entries)-1]; {
	case conn != nil:
		for _, e := range b.entries {
			if e.sentOn != conn {
				e.sentOn = conn
				m.peers.Send(b.peer, e.Message())
			}
		}
		m.count -= len(b.entries)
		b.entries = slices.DeleteFunc(b.entries, func(e *Entry) bool { return !e.Answered })
		m.count += len(b.entries)
	case absent && !last.woken && m.wakes.allow(b.peer, now):
		for _, e := range b.entries {
			e.woken = true
		}
		m.peers.Wake(&op.Wake{Reason: op.WakeRequest, Peer: b.peer, Until: last.until})
	}
}
