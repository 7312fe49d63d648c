package migrate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
)

// laterFormat is one that a cluster reaches by a rolling upgrade.
type laterFormat struct {
	number  format.Number
	changes []change
}

// change is a new encoding of one type.
type change struct {
	// types has its name as in schema.txt, and that of any other type which decodes the same bytes. They and down are
	// needed only while format.Oldest is before the change.
	types []string
	down  func(value []byte) []byte
	// up is kept for good. It must return a value that is in the new form already as it is.
	up conversion
	// rows says where the type is stored, and message is its number if it is a registered one.
	rows    []rowType
	message uint16
}

// rowType names the rows of a table, or with a kind those that keyspace.DeclareKind would.
type rowType struct {
	prefix string
	kind   byte
}

func init() {
	for _, f := range laterFormats {
		if f.number <= format.Oldest {
			continue
		}
		for _, c := range f.changes {
			for _, name := range c.types {
				codec.Convert(name, codec.Conversion{Since: f.number, Up: c.up, Down: c.down})
			}
		}
	}
}

// stepsTo lists all the steps that lead to a format.
func stepsTo(target format.Number) []step {
	all := slices.Clone(steps[:])
	for _, f := range laterFormats {
		if f.number <= target {
			all = append(all, f.step())
		}
	}
	return all
}

// step rewrites every stored value of the changed types. A group can serve meanwhile, since its App reads both forms.
func (f laterFormat) step() step {
	r := newRewriter(f.changes)
	rewrite := func(s group.Store, key, value []byte) error { return rewriteValue(r.forKey(key))(s, key, value) }
	return step{fmt.Sprint("rewrite in format ", f.number), outermost(r.byRow), rewrite}
}

// outermost returns the prefixes in order, without those that begin with another.
func outermost(byRow map[rowType]conversion) (prefixes []string) {
	for _, r := range slices.SortedFunc(maps.Keys(byRow), func(a, b rowType) int { return strings.Compare(a.prefix, b.prefix) }) {
		if n := len(prefixes); n == 0 || !strings.HasPrefix(r.prefix, prefixes[n-1]) {
			prefixes = append(prefixes, r.prefix)
		}
	}
	return prefixes
}

// inTurn applies one conversion and then another, which may be nil.
func inTurn(first, second conversion) conversion {
	if second == nil {
		return first
	}
	return func(old []byte) ([]byte, error) {
		value, err := first(old)
		if err != nil {
			return nil, err
		}
		return second(value)
	}
}

// inMessage converts a message that has its number in front.
func inMessage(byNumber map[uint16]conversion) conversion {
	return func(old []byte) ([]byte, error) {
		if len(old) < 2 {
			return nil, errors.New("a message has no number")
		}
		convert := byNumber[binary.BigEndian.Uint16(old)]
		if convert == nil {
			return old, nil
		}
		body, err := convert(old[2:])
		return slices.Concat(old[:2], body), err
	}
}
