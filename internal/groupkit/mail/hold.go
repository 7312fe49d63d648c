package mail

import (
	"encoding/binary"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// held is the letters that a group has acknowledged and may not handle yet. They are stored.
type held struct {
	// senders lists the groups whose letters are held, and paused says that all are.
	senders []group.Index
	paused  bool
	// waiting has the letters of those senders. The ones in released wait only for the state machine. Both are in order.
	waiting, released []*heldLetter
	serial            uint64
}

type heldLetter struct {
	Received numbered `cbor:"1,keyasint"`
	Serial   uint64   `cbor:"2,keyasint"`
	Released bool     `cbor:"3,keyasint,omitzero"`
}

func (l *heldLetter) key() []byte {
	return binary.BigEndian.AppendUint64([]byte(keyspace.HeldLetters), l.Serial)
}

// reminder is the body of a message that brings no letters.
type reminder struct{}

// LoadHeld reads the letters that an earlier leader was holding. Hold must follow.
func (b *Box) LoadHeld() {
	for _, l := range group.All[heldLetter](b.env, []byte(keyspace.HeldLetters)) {
		l.Received.Letter = resumed(l.Received.Letter)
		b.held.add(l)
	}
}

func (h *held) add(l *heldLetter) {
	h.serial = l.Serial
	if l.Released {
		h.released = append(h.released, l)
	} else {
		h.waiting = append(h.waiting, l)
	}
}

// Hold keeps back the letters of some groups, and releases those of all others. The list is not stored.
func (b *Box) Hold(senders []group.Index) {
	waiting := b.held.waiting
	b.held.senders, b.held.waiting = senders, nil
	for _, l := range waiting {
		if slices.Contains(senders, l.Received.From) {
			b.held.waiting = append(b.held.waiting, l)
		} else {
			b.env.Delete(l.key())
			b.keep(l.Received, true)
		}
	}
}

// Pause keeps back all letters while a group has no state machine for them, or ends that.
func (b *Box) Pause(paused bool) { b.held.paused = paused }

// Reminder returns nil unless released letters are waiting. Receive delivers them when it is given the result.
func (b *Box) Reminder() *group.Message {
	if len(b.held.released) == 0 {
		return nil
	}
	return &group.Message{From: group.Control, Body: reminder{}} // A shard reads that group's mail at once.
}

// hold keeps a letter if it must wait, and reports whether it has.
func (b *Box) hold(r numbered) bool {
	awaited := slices.Contains(b.held.senders, r.From)
	if awaited || b.held.paused {
		b.keep(r, !awaited)
	}
	return awaited || b.held.paused
}

func (b *Box) keep(r numbered, released bool) {
	l := &heldLetter{Received: r, Serial: b.held.serial + 1, Released: released}
	b.env.Create(l.key(), codec.Marshal(l))
	b.held.add(l)
}

func (b *Box) deliverReleased(handle func(group.Index, any)) {
	if len(b.held.released) == 0 || b.held.paused {
		return
	}
	for _, l := range b.held.released {
		b.env.Delete(l.key())
		b.deliver(l.Received, readable(b.unpacker.Unpack(l.Received.Letter)), handle)
	}
	b.held.released, b.wrote = nil, true
}
