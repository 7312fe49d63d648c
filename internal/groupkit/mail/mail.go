// Package mail carries letters between a node's groups: durably, in order and exactly once.
//
// A letter is stored in the record of the Step that sends it, under the next number for its
// destination. The receiver stores only the number that it expects next, in the record that holds
// the letter's effects. Letters and acknowledgements both leave through the gate, so no crash can
// take back one that was seen.
//
// A sender picks the group that owns a letter's slot. If the slot has moved meanwhile, the receiver relays the letter
// (relay.go), and its new owner holds later ones back until that has been done (hold.go).
package mail

import (
	"bytes"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/sys/prefetch"
)

// pruneDelay is how long acknowledged letters wait for a Step that writes anyway. A crash in that
// time only repeats them.
const pruneDelay = 2 * time.Second

// Box is one group's end of all its links.
type Box struct {
	env group.Env
	// overrides is the group's count of them, once its links have been loaded.
	overrides uint32
	// latestEra is the latest of either end of any link, and lost says that one has proof of a loss.
	latestEra uint64
	lost      bool
	// links is by group, and nil for one that there has been no mail with.
	links []*link
	// busy lists the links that have something to do, now or later.
	busy []errand
	// wrote says that this Step has a record in any case.
	wrote bool
	joint jointRows
	// dir and mover are nil on a node whose slots cannot move.
	dir             *slot.Directory
	mover           Mover
	held            held
	checksAddresses bool
	// Skipped, if set, is told of each letter that takes a number on its link, but is not for the state machine.
	Skipped func(from group.Index)

	unpacker codec.Unpacker
	// stubs holds those of this Step.
	stubs   []byte
	record  codec.Walker
	keyRoom [12]byte
}

// errand says when a link needs Flush, so that a Step need not read each of its many links to find out.
type errand struct {
	link *link
	// at is zero for one that this Step has used.
	at time.Time
	// prunable says that it has letters to delete in any Step that writes.
	prunable bool
}

// Open loads a group's unacknowledged letters. The next Flush repeats them.
func Open(env group.Env) *Box {
	b := &Box{env: env}
	b.load()
	b.overrides = env.Overrides()
	for _, e := range b.busy {
		e.link.past.begin(b.overrides, e.link.end(), b.newEra())
		b.notePast(e.link)
	}
	b.markUnacknowledged()
	return b
}

func (b *Box) touch(peer group.Index) *link {
	for int(peer) >= len(b.links) {
		b.links = append(b.links, nil)
	}
	l := b.links[peer]
	if l == nil {
		l = newLink(b.env.Self(), peer, b.env.Now())
		l.past.begin(b.overrides, 0, b.eraForNewLink())
		b.notePast(l)
		b.links[peer] = l
	}
	prefetch.Value(l)
	if !l.busy {
		l.busy, l.errand = true, len(b.busy)
		b.busy = append(b.busy, errand{})
	}
	b.busy[l.errand] = errand{link: l}
	return l
}

// Send stores a letter with this Step's record. body is a registered pointer, and is encoded at
// once. Send never refuses: a caller that takes on new work checks Backlog first.
func (b *Box) Send(to group.Index, body any) {
	letter := b.pack(body)
	b.add(to, letter, letter)
}

// Stub is what is stored in place of a letter that can be made again from the group's rows.
type Stub interface {
	codec.Flat
	StandsForLetter()
}

// SendDerived is Send for a letter that follows from what the group stores anyway. Only the stub is stored
// with it, and a group that sends such letters must call Rederive.
func (b *Box) SendDerived(to group.Index, body any, stub Stub) {
	start := len(b.stubs)
	b.stubs = append(b.stubs, b.record.Pack(stub)...)
	b.add(to, b.pack(body), b.stubs[start:])
}

func (b *Box) pack(body any) []byte {
	if flat, ok := body.(codec.Flat); ok {
		return bytes.Clone(b.record.Pack(flat))
	}
	return codec.Pack(body)
}

func (b *Box) add(to group.Index, letter, stored []byte) {
	l := b.touch(to)
	l.queue, l.unsaved = append(l.queue, letter), append(l.unsaved, stored)
	b.wrote = true
}

// Rederive replaces the loaded stubs of type S with the letters that derive returns for them, in the same
// order. It belongs between Open and the first Flush.
func Rederive[S any](b *Box, derive func(stubs []*S) (bodies []any)) {
	var stubs []*S
	var places []*[]byte
	for _, e := range b.busy {
		for i, letter := range e.link.queue {
			if stub, ok := readable(codec.Unpack(letter)).(*S); ok {
				stubs, places = append(stubs, stub), append(places, &e.link.queue[i])
			}
		}
	}
	for i, body := range derive(stubs) {
		*places[i] = resumed(codec.Pack(body))
	}
}

// readable stops the process over a letter that is not, since to skip it could lose a preimage.
func readable(body any, err error) any {
	if err != nil {
		panic(fmt.Errorf("a letter is unreadable: %w", err))
	}
	return body
}

// Backlog counts the letters that a group has not acknowledged.
func (b *Box) Backlog(to group.Index) int {
	if l := b.link(to); l != nil {
		return len(l.queue)
	}
	return 0
}

// Counts returns how many letters have ever been sent to a group, and received from it.
func (b *Box) Counts(peer group.Index) (sent, received uint64) {
	if l := b.link(peer); l != nil {
		return l.end(), l.expected
	}
	return 0, 0
}

// link returns nil for a group that there has been no mail with.
func (b *Box) link(peer group.Index) *link {
	if int(peer) >= len(b.links) {
		return nil
	}
	return b.links[peer]
}

// Receive hands the new letters in m to handle, which may Send. It returns false if m is not mail.
// Of a letter that is a codec.Flat, handle may keep what the fields refer to, but not the letter itself.
func (b *Box) Receive(m *group.Message, handle func(from group.Index, body any)) bool {
	p, ok := m.Body.(*packet)
	b.deliverReleased(handle)
	if !ok {
		return m.Body == reminder{}
	}
	l := b.touch(m.From)
	era := l.past.stored.Theirs
	fresh := l.receive(p, b.env.Now())
	if l.past.stored.Theirs != era { // That group may have acted on our letters in records that it has lost.
		b.markUnacknowledged()
	}
	b.notePast(l)
	for i, letter := range fresh {
		b.wrote = true
		b.take(numbered{From: m.From, Number: l.expected - uint64(len(fresh)-i), Letter: letter}, handle)
	}
	return true
}

// Letters returns those in m, still packed, whether new or not.
func Letters(m *group.Message) [][]byte {
	if p, ok := m.Body.(*packet); ok {
		return p.Letters
	}
	return nil
}

// Flush must end every Step. It sends at most one message to each group, and returns the time at
// which it needs another Step, or the zero time.
func (b *Box) Flush() (wake time.Time) {
	now := b.env.Now()
	b.beginSaving()
	for i := 0; i < len(b.busy); {
		e := &b.busy[i]
		if !e.at.After(now) || e.prunable && b.wrote {
			b.run(e, now)
		}
		if e.at.IsZero() {
			b.retire(i)
			continue
		}
		wake = group.Sooner(wake, e.at)
		i++
	}
	wake = group.Sooner(wake, b.endSaving(now))
	b.wrote, b.stubs = false, b.stubs[:0]
	return wake
}

func (b *Box) run(e *errand, now time.Time) {
	l := e.link
	if b.wrote || l.past.unsaved || due(l.pruneAt, now) {
		b.save(l)
	}
	if p := l.next(now); p != nil {
		b.post(l.peer, p)
	}
	e.at, e.prunable = l.wake(now), !l.pruneAt.IsZero()
}

// retire puts the last errand in the place of one that is done.
func (b *Box) retire(i int) {
	last := len(b.busy) - 1
	b.busy[i].link.busy = false
	b.busy[last].link.errand = i
	b.busy[i], b.busy = b.busy[last], b.busy[:last]
}

func (b *Box) post(to group.Index, p *packet) {
	if env := b.env; to == env.Self() {
		env.Emit(group.Free{}, func() { env.Post(&group.Message{From: to, Body: p}) })
	} else {
		env.Send(to, p)
	}
}

func due(at, now time.Time) bool { return !at.IsZero() && !at.After(now) }
