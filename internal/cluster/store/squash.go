package store

// maxSquashed bounds the time of a Squash to a few milliseconds.
const maxSquashed = 8 << 20

// Squash copies the live values out of the records that have been applied since the last Freeze, and drops those records.
// Most writes are overwritten within a second, so this frees nearly as much memory as a checkpoint, at a small part of its cost.
// It returns the bytes that are still held. See journal/squashing.md.
func (g *Group) Squash() (kept int) { return g.dirty.squash() }

// squash leaves the values of earlier squashes where they are until half of those are dead, since few of them will die soon.
func (t *table) squash() (kept int) {
	oldSize, newSize := size(t.records[:t.squashed]), size(t.records[t.squashed:])
	oldLive, newLive := t.liveBytes()
	switch {
	case oldLive <= oldSize/2 && oldLive+newLive <= min((oldSize+newSize)/2, maxSquashed):
		t.collect(0, oldLive+newLive)
	case newLive <= min(newSize/2, maxSquashed):
		t.collect(t.squashed, newLive)
	}
	return size(t.records)
}

func size(records [][]byte) (bytes int) {
	for _, record := range records {
		bytes += len(record)
	}
	return bytes
}

// liveBytes adds up the values in the squashed records, and those in the others.
func (t *table) liveBytes() (old, recent int) {
	for e := entry(t.entries); len(e) > 0; e = e.next() {
		switch {
		case e[0]&free != 0:
		case e.record() < t.squashed:
			old += e.valueLength()
		default:
			recent += e.valueLength()
		}
	}
	return old, recent
}

// collect replaces the records from first on by one that has only their live values, which take so many bytes.
func (t *table) collect(first, live int) {
	values := make([]byte, 0, live)
	for e := entry(t.entries); len(e) > 0; e = e.next() {
		if e[0]&free == 0 && e.record() >= first {
			values = append(values, t.value(e)...)
			e.setPlace(place{uint32(first), uint32(len(values)), uint32(e.valueLength())})
		}
	}
	t.records, t.squashed = append(t.records[:first:first], values), first+1
}
