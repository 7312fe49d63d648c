package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// cursor merges tables and pebble into one ordered run of live keys.
type cursor struct {
	db     *DB
	space  space
	layers [3][]cell // newest first
	stored *pebble.Iterator
	skip   int  // the length of the group's prefix on pebble's keys
	behind bool // stored is on a key that has been used
}

// open starts at from, which is not below prefix. newest lies over everything that is applied.
func (g *Group) open(prefix, from []byte, newest []cell) *cursor {
	c := &cursor{db: g.db, space: g.space}
	c.layers = [...][]cell{newest, g.dirty.sorted(prefix, from), nil}
	if g.frozen != nil {
		c.layers[2] = g.frozen.sorted(prefix, from)
	}
	if !g.inPebble {
		return c
	}
	lower, upper := g.key(nil, from), successor(g.key(nil, prefix))
	if bytes.Compare(lower, upper) >= 0 {
		return c
	}
	stored, err := g.db.pebble.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		g.db.fail(err)
		return c
	}
	stored.First()
	c.stored, c.skip = stored, len(lower)-len(from)
	return c
}

// successor returns the lowest key above all that begin with prefix, which has a byte below 0xff.
func successor(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	prefix[len(prefix)-1]++
	return prefix
}

// seek moves on to the first key that is not below from.
func (c *cursor) seek(from []byte) {
	for i, layer := range c.layers {
		first, _ := slices.BinarySearchFunc(layer, cell{key: from}, byKey)
		c.layers[i] = layer[first:]
	}
	if c.stored != nil {
		c.stored.SeekGE(c.space.key(nil, from))
		c.behind = false
	}
}

// next returns a key and value that are valid until the next call. The value is nil at the end.
func (c *cursor) next() (key, value []byte) {
	for value == nil {
		if c.behind {
			c.stored.Next()
			c.behind = false
		}
		var lowest *cell
		for _, layer := range &c.layers {
			if len(layer) > 0 && (lowest == nil || byKey(layer[0], *lowest) < 0) {
				lowest = &layer[0]
			}
		}
		if c.stored != nil && c.stored.Valid() {
			key := c.stored.Key()[c.skip:]
			if lowest == nil || bytes.Compare(key, lowest.key) < 0 {
				c.behind = true
				return key, c.stored.Value()
			}
			c.behind = bytes.Equal(key, lowest.key)
		}
		if lowest == nil {
			return nil, nil
		}
		for i, layer := range &c.layers {
			if len(layer) > 0 && bytes.Equal(layer[0].key, lowest.key) {
				c.layers[i] = layer[1:]
			}
		}
		key, value = lowest.key, lowest.value
	}
	return key, value
}

// close is where an error in reading pebble comes to light.
func (c *cursor) close() {
	if c.stored != nil {
		if err := c.stored.Close(); err != nil {
			c.db.readFailed(groupSpan(c.space.id), err)
		}
		c.stored, c.behind = nil, false
	}
}
