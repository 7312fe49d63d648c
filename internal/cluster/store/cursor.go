package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// cursor merges tables and pebble into one ordered run of live keys. The first failed read ends it, so what it
// has given is always a prefix of that run.
type cursor struct {
	db     *DB
	space  space
	layers [3][]cell // newest first
	stored *pebble.Iterator
	skip   int  // the length of the group's prefix on pebble's keys
	behind bool // stored is on a key that has been used
	err    error
}

// open starts at from, which is not below prefix. newest lies over everything that is applied.
func (g *Group) open(prefix, from []byte, newest []cell) *cursor {
	c := g.capture(prefix, from, newest)
	if c.stored != nil && !c.stored.First() {
		c.check()
	}
	return c
}

// capture is open for a cursor that reads nothing until its first seek.
func (g *Group) capture(prefix, from []byte, newest []cell) *cursor {
	c := &cursor{db: g.db, space: g.space}
	c.layers = [...][]cell{newest, g.recent().sorted(prefix, from), nil}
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
		c.fail(err)
		return c
	}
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
		if c.behind = false; !c.stored.SeekGE(c.space.key(nil, from)) {
			c.check()
		}
	}
}

// check follows each move of stored that finds no key, since pebble forgets an error at the next seek.
func (c *cursor) check() {
	if err := c.stored.Error(); err != nil {
		_ = c.stored.Close() // It repeats that error.
		c.fail(err)
	}
}

func (c *cursor) fail(err error) {
	c.db.readFailed(groupSpan(c.space.id), err)
	*c = cursor{err: err}
}

// next returns a key and value that are valid until the next call. The value is nil at the end, and once err is set.
func (c *cursor) next() (key, value []byte) {
	for value == nil {
		if c.behind {
			if c.behind = false; !c.stored.Next() {
				c.check()
			}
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
				if value, err := c.stored.ValueAndErr(); err == nil {
					c.behind = true
					return key, value
				}
				c.check()
				return nil, nil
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

// close keeps only the error.
func (c *cursor) close() {
	if c.stored != nil {
		if err := c.stored.Close(); err != nil {
			c.fail(err)
		}
	}
	*c = cursor{err: c.err}
}
