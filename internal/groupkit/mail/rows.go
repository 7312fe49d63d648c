package mail

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// This file stores the links. Each has a row of counters, and one for each bundle of letters. But a hub's Step has mail
// with many groups, and every key costs three replicas time. So such a Step writes all that in one joint row. The joint
// rows whose letters are acknowledged are deleted together, when the counters in them have been filed in the links' own rows.

const (
	// jointLinks is how many links a Step must have used to write a joint row.
	jointLinks = 2
	// everyone stands for the group in the key of a joint row. It sorts last.
	everyone group.Index = math.MaxUint16
	// Spent rows are swept by the first Step that writes after sweepAfter, or when there are mostSpent.
	sweepAfter = time.Second
	mostSpent  = 256
	// keptBytes is the most room that a Box keeps for encoding the next row.
	keptBytes = 64 << 10
)

// counters is the stored state of a link, apart from its letters.
type counters struct {
	// Oldest is the number of the first letter still stored. Expected is that of the next to come in.
	Oldest, Expected uint64
}

func (c *counters) Walk(w *codec.Walker) {
	codec.Number(w, &c.Oldest)
	codec.Number(w, &c.Expected)
}

// bundle is the letters of one Step to one group. It is stored under the number of the first.
// A joint row has the same form, with a heading before each link's letters.
type bundle [][]byte

func (b *bundle) Walk(w *codec.Walker) {
	codec.List(w, b, func(letter *[]byte, w *codec.Walker) { codec.Bytes(w, letter) })
}

// heading has a link's counters. They only grow, so the highest that is stored is the latest. The exception is Expected at
// an override of the other group, which therefore counts only in its Era.
type heading struct {
	Peer                  group.Index
	Oldest, Expected, Era uint64
	// So many Letters follow. The number of the first is Ahead of Oldest.
	Letters int
	Ahead   uint64
}

func (h *heading) Walk(w *codec.Walker) {
	codec.Number(w, &h.Peer)
	codec.Number(w, &h.Oldest)
	codec.Number(w, &h.Expected)
	codec.Number(w, &h.Era)
	codec.Number(w, &h.Letters)
	codec.Number(w, &h.Ahead)
}

func init() { codec.Register(codec.Messages{709: &heading{}}) }

// storedBundle is where one begins, and its joint row if it has none of its own.
type storedBundle struct {
	first uint64
	row   *jointRow
}

type jointRow struct {
	serial uint64
	// bundles counts those that are still needed.
	bundles int
}

// jointRows is a Box's part in them.
type jointRows struct {
	next uint64
	// spent lists the rows that are needed only for their counters, the first of them since spentAt.
	spent   []uint64
	spentAt time.Time

	// open is the row that Flush is making, or nil. Its headings lie in headings.
	open     *jointRow
	items    bundle
	heading  heading
	headings []byte
}

// key is good until the next is made.
func (b *Box) key(prefix string, peer group.Index) []byte {
	return binary.BigEndian.AppendUint16(append(b.keyRoom[:0], prefix...), uint16(peer))
}

func (b *Box) letterKey(peer group.Index, number uint64) []byte {
	return binary.BigEndian.AppendUint64(b.key(keyspace.MailLetters, peer), number)
}

func peerOfKey(key []byte) group.Index { return group.Index(binary.BigEndian.Uint16(key[2:])) }

// HoldsCounters reports whether a key is that of a row with a link's counters.
func HoldsCounters(key []byte) bool {
	return bytes.HasPrefix(key, []byte(keyspace.MailCounters)) || bytes.HasPrefix(key, []byte(keyspace.MailLetters)) && peerOfKey(key) == everyone
}

// foundBundle is one that is being loaded.
type foundBundle struct {
	storedBundle
	link    *link
	letters bundle
}

func (b *Box) load() {
	var found []foundBundle
	var joint []*jointRow
	// The three tables share their first byte, and sort as counters, overrides and letters.
	b.env.Scan([]byte(keyspace.MailCounters[:1]), nil, func(key, value []byte) bool {
		switch peer := peerOfKey(key); {
		case string(key[:2]) == keyspace.MailCounters:
			l := b.touch(peer)
			l.filed = *codec.Stored[counters](value)
			l.loadCounters(l.filed)
		case string(key[:2]) == keyspace.MailOverrides:
			b.touch(peer).past.stored = *codec.Stored[overrides](value)
		case peer == everyone:
			row := &jointRow{serial: binary.BigEndian.Uint64(key[4:]), bundles: 1}
			joint, b.joint.next = append(joint, row), row.serial+1
			found = b.loadJoint(found, row, *codec.Stored[bundle](value))
		default:
			found = append(found, foundBundle{storedBundle{first: binary.BigEndian.Uint64(key[4:])}, b.touch(peer), *codec.Stored[bundle](value)})
		}
		return true
	})
	slices.SortStableFunc(found, func(a, b foundBundle) int { return cmp.Compare(a.first, b.first) })
	for _, f := range found {
		if l := f.link; f.row == nil || f.first >= l.stored.Oldest {
			l.queue = append(l.queue, f.letters...)
			l.addBundle(f.row)
		}
	}
	for _, row := range joint {
		b.release(row)
	}
}

func (b *Box) loadJoint(found []foundBundle, row *jointRow, items bundle) []foundBundle {
	for len(items) > 0 {
		h := readable(codec.Unpack(items[0])).(*heading)
		l, c := b.touch(h.Peer), counters{Oldest: h.Oldest}
		if h.Era == l.past.stored.Theirs {
			c.Expected = h.Expected
		}
		l.loadCounters(c)
		if h.Letters > 0 {
			found = append(found, foundBundle{storedBundle{h.Oldest + h.Ahead, row}, l, items[1 : 1+h.Letters]})
		}
		items = items[1+h.Letters:]
	}
	return found
}

func (l *link) loadCounters(c counters) {
	l.stored = counters{Oldest: max(l.stored.Oldest, c.Oldest), Expected: max(l.stored.Expected, c.Expected)}
	l.acked, l.bundled, l.expected = l.stored.Oldest, l.stored.Oldest, l.stored.Expected
	// What was on its way to the last leader is gone, so ask for it without waiting for a poll.
	l.missing = true
}

// addBundle notes that the letters after the last bundle are stored.
func (l *link) addBundle(row *jointRow) {
	l.bundles, l.bundled = append(l.bundles, storedBundle{l.bundled, row}), l.end()
	if row != nil {
		row.bundles++
	}
}

func (b *Box) dropBundle(l *link, s storedBundle) {
	if s.row == nil {
		b.env.Delete(b.letterKey(l.peer, s.first))
	} else {
		b.release(s.row)
	}
}

func (b *Box) release(row *jointRow) {
	if row.bundles--; row.bundles > 0 {
		return
	}
	if len(b.joint.spent) == 0 {
		b.joint.spentAt = b.env.Now()
	}
	b.joint.spent = append(b.joint.spent, row.serial)
}

// beginSaving opens a joint row if this Step is worth one.
func (b *Box) beginSaving() {
	if !b.wrote || !format.Has(format.JointMail) {
		return
	}
	used := 0
	for i := 0; i < len(b.busy) && used < jointLinks; i++ {
		if b.busy[i].at.IsZero() {
			used++
		}
	}
	if used == jointLinks {
		b.joint.open = &jointRow{serial: b.joint.next, bundles: 1}
	}
}

func (b *Box) save(l *link) {
	overridden := l.past.unsaved
	if overridden {
		l.past.unsaved = false
		b.env.Put(b.key(keyspace.MailOverrides, l.peer), codec.Marshal(&l.past.stored))
	}
	current, pruned := counters{Oldest: l.stored.Oldest, Expected: l.expected}, 0
	for ; pruned < len(l.bundles) && l.endOfBundle(pruned) <= l.acked; pruned++ {
		b.dropBundle(l, l.bundles[pruned])
		current.Oldest = l.endOfBundle(pruned)
	}
	l.bundles, l.pruneAt = slices.Delete(l.bundles, 0, pruned), time.Time{}
	moved, j := current != l.stored, &b.joint
	l.stored = current
	switch {
	case j.open != nil && (moved || len(l.unsaved) > 0):
		j.heading = heading{l.peer, current.Oldest, current.Expected, l.past.stored.Theirs, len(l.unsaved), l.bundled - current.Oldest}
		start := len(j.headings)
		j.headings = append(j.headings, b.record.Pack(&j.heading)...)
		j.items = append(append(j.items, j.headings[start:]), l.unsaved...)
	case len(l.unsaved) > 0:
		b.create(b.letterKey(l.peer, l.bundled), &l.unsaved)
	}
	if len(l.unsaved) > 0 {
		l.addBundle(j.open)
		l.unsaved = emptied(l.unsaved, l.room.unsaved[:0])
	}
	if overridden || moved && j.open == nil {
		b.file(l)
	}
}

// emptied keeps a list's memory unless that is large.
func emptied(list, small bundle) bundle {
	const keptLetters = 1024
	if clear(list); cap(list) > keptLetters {
		return small
	}
	return list[:0]
}

func (b *Box) create(key []byte, letters *bundle) {
	value := b.record.Flatten(letters)
	b.env.Create(key, value)
	if len(value) > keptBytes {
		b.record = codec.Walker{}
	}
}

// file brings a link's own row of counters up to date.
func (b *Box) file(l *link) {
	if l.filed != l.stored {
		l.filed = l.stored
		b.env.Put(b.key(keyspace.MailCounters, l.peer), b.record.Flatten(&l.filed))
	}
}

// endSaving returns when spent rows must be swept without a Step that writes anyway, or the zero time.
func (b *Box) endSaving(now time.Time) (wake time.Time) {
	j := &b.joint
	if len(j.items) > 0 {
		b.create(b.letterKey(everyone, j.next), &j.items)
		j.next, j.items, j.headings = j.next+1, emptied(j.items, nil), j.headings[:0]
		b.release(j.open)
	}
	if j.open = nil; len(j.spent) == 0 {
		return wake
	}
	wake = j.spentAt.Add(sweepAfter + pruneDelay)
	if len(j.spent) >= mostSpent || due(wake, now) || b.wrote && now.Sub(j.spentAt) >= sweepAfter {
		b.sweep()
		return time.Time{}
	}
	return wake
}

func (b *Box) sweep() {
	for _, l := range b.links {
		if l != nil {
			b.file(l)
		}
	}
	for _, serial := range b.joint.spent {
		b.env.Delete(b.letterKey(everyone, serial))
	}
	b.joint.spent = b.joint.spent[:0]
}

// StoreInFull rewrites the unacknowledged letters without stubs, since the rows that those refer to are about to
// leave the group.
func (b *Box) StoreInFull() {
	for _, l := range b.links {
		if l == nil || len(l.bundles)+len(l.unsaved) == 0 {
			continue
		}
		for _, s := range l.bundles {
			b.dropBundle(l, s)
		}
		l.bundles, l.bundled, l.unsaved = slices.Delete(l.bundles, 0, len(l.bundles)), l.acked, append(l.unsaved[:0], l.queue...)
		l.stored.Oldest = l.acked
		b.save(l)
	}
	b.sweep() // or the stubs in joint rows would be loaded too
}
