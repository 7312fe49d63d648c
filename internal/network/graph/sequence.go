package graph

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// messageOverhead is roughly what a message costs beyond its bytes, with its share of the maps and of the search's graph.
const messageOverhead = 256

// message is the latest announcement or update of one thing.
type message struct {
	data      []byte // as signed, and never changed in place; nil while there is none
	number    cursor // its place in the sequence
	origin    origin
	channel   *channel // nil for a node's
	timestamp uint32
	// nextFree is the Unix time by which it will have earned back all the changes that it has made.
	nextFree uint32
	own      bool // it is about this node or one of its channels
}

func (m *message) kind() lnwire.Type {
	t, _ := lnwire.TypeOf(m.data)
	return t
}

// cursor is the number of the last message that a reader has seen.
type cursor uint64

// sequence lists messages in the order in which they last changed. A reader that is slow therefore costs no memory, and
// skips the versions that it has missed.
type sequence struct {
	entries []entry
	last    cursor
	// live counts the messages that have data, and bytes their sizes.
	live, bytes int
}

type entry struct {
	number  cursor
	message *message
}

func (e entry) outdated() bool { return e.number != e.message.number }

// set changes a message's data, but not its place. With nil it leaves the sequence.
func (s *sequence) set(m *message, data []byte) {
	switch {
	case m.data == nil && data != nil:
		s.live++
	case m.data != nil && data == nil:
		s.live--
		m.number, m.timestamp = 0, 0
	}
	s.bytes += len(data) - len(m.data)
	m.data = data
}

// publish moves a message to the end, where every reader will see it.
func (s *sequence) publish(m *message) {
	s.last++
	m.number = s.last
	s.entries = append(s.entries, entry{s.last, m})
	if len(s.entries) > 2*s.live {
		s.entries = slices.DeleteFunc(s.entries, entry.outdated)
	}
}

// after returns up to limit entries, of which some may be outdated.
func (s *sequence) after(c cursor, limit int) []entry {
	first, _ := slices.BinarySearchFunc(s.entries, c+1, func(e entry, c cursor) int { return cmp.Compare(e.number, c) })
	return s.entries[first:min(first+limit, len(s.entries))]
}

func (s *sequence) memory() int { return s.bytes + s.live*messageOverhead }
