package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// place is the number of the next event wanted from a group, and the op.Stamp of the one before, or zero.
type place struct {
	number uint64
	after  uint32
}

// startOf returns a place for each group.
func (n *Node) startOf(ctx context.Context, w Watch) ([]place, error) {
	switch {
	case len(w.Cursor) > 0 && w.FromStart:
		return nil, op.BadField("from_start", "cannot be given together with a cursor")
	case len(w.Cursor) > 0:
		return n.parseCursor(w.Cursor)
	}
	spans, err := n.eventSpans(ctx)
	next := make([]place, 1+n.cfg.Shards)
	for g, span := range spans {
		next = reaching(next, g)
		next[g] = place{span.Next, span.Last}
		if w.FromStart {
			next[g] = place{number: span.Oldest}
		}
	}
	return next, err
}

// dropLostGroups clears the places in added groups that a restore has removed, and returns a Gap for each that had events.
func (n *Node) dropLostGroups(ctx context.Context, next []place) (gaps []Event, _ error) {
	if len(next) == 1+n.cfg.Shards {
		return nil, nil
	}
	spans, err := n.eventSpans(ctx)
	if err != nil {
		return nil, err
	}
	for g, at := range next {
		if at.after != 0 && spans[group.Index(g)] == nil {
			next[g], gaps = place{}, append(gaps, Event{At: time.Now(), Body: &Gap{}, Group: group.Index(g)})
		}
	}
	return gaps, nil
}

// reaching returns places up to that of a group. All the events of a group that a cursor does not know are later than the cursor.
func reaching(next []place, g group.Index) []place {
	return append(next, make([]place, max(0, int(g)+1-len(next)))...)
}

const stampBytes = 4

// cursorPrefix is some of the node's id, so that another node's cursor is refused.
func (n *Node) cursorPrefix() []byte {
	id := n.ID()
	return bytes.Clone(id[1:5])
}

// After its prefix, a cursor has the numbers of the founding groups and then their stamps. The number and the stamp
// of each added group follow, so a cursor from before a split is still a cursor.
func (n *Node) cursor(next []place) []byte {
	cursor, founding := n.cursorPrefix(), next[:1+n.cfg.Shards]
	for _, p := range founding {
		cursor = binary.AppendUvarint(cursor, p.number)
	}
	for _, p := range founding {
		cursor = binary.BigEndian.AppendUint32(cursor, p.after)
	}
	for _, p := range next[len(founding):] {
		cursor = binary.BigEndian.AppendUint32(binary.AppendUvarint(cursor, p.number), p.after)
	}
	return cursor
}

func (n *Node) parseCursor(cursor []byte) ([]place, error) {
	rest, ok := bytes.CutPrefix(cursor, n.cursorPrefix())
	number := func() uint64 {
		value, size := binary.Uvarint(rest)
		rest, ok = rest[max(0, size):], ok && size > 0
		return value
	}
	stamp := func() (value uint32) {
		ok = ok && len(rest) >= stampBytes
		if ok {
			value, rest = binary.BigEndian.Uint32(rest), rest[stampBytes:]
		}
		return value
	}
	next := make([]place, 1+n.cfg.Shards)
	for i := range next {
		next[i].number = number()
	}
	for i := range next {
		next[i].after = stamp()
	}
	for ok && len(rest) > 0 && len(next) <= ln.MaxShards {
		next = append(next, place{number(), stamp()})
	}
	if !ok || len(rest) > 0 {
		return nil, op.BadField("cursor", "is not one that this node gave")
	}
	return next, nil
}
