package core

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/cluster/store"
)

// Tap is shown each committed value of one key, on every replica. A restart repeats those since the last checkpoint, and a
// replica that catches up by a copy misses some. The zero Tap is shown nothing.
type Tap struct {
	Key byte
	// Take must not block, or keep the value. Several goroutines may call it at once.
	Take func(GroupID, []byte)
	// Flush, if set, is called in the background before a checkpoint, after which no restart repeats what has been shown.
	Flush func()
}

func (t *Tap) flush() {
	if t.Flush != nil {
		t.Flush()
	}
}

// whenShown runs then once the Tap has been shown all that is applied now. A single replica applies records before they pass the gate.
func (c *Core) whenShown(then func()) {
	if c.Tap.Flush == nil || !c.alone() {
		then()
		return
	}
	w := c.nextWrite()
	w.then = append(w.then, func() {
		c.Outside.Resume(Do(func(*Core) {
			if c.Err() == nil {
				c.openGates()
				then()
			}
		}))
	})
}

// applied leaves out what a single replica applies as it leads, since that has not been flushed yet.
func (t *Tap) applied(r *replica, value []byte) {
	if r.core.alone() && r.leadership != nil {
		return
	}
	if t.Take != nil && value != nil {
		t.Take(r.id, value)
	}
}

// proposed has such a record shown when it passes the gate, ahead of its other effects.
func (t *Tap) proposed(g *leadership, record []byte) {
	if t.Take == nil || !g.replica.core.alone() {
		return
	}
	found, _ := store.Find(record, t.Key) // Applying it reports any error.
	if value := bytes.Clone(found); value != nil {
		g.effects = slices.Insert(g.effects, 0, func() { t.Take(g.replica.id, value) })
	}
}
