// Package keyspace is the one table of the keys that groups store. It says what each key's row holds, and what
// must become of the row when some of a group's slots move to another group.
package keyspace

import (
	"fmt"
	"slices"
	"strings"
)

// Class says what happens to a row when slots move.
type Class string

// The classes.
const (
	// Owned rows belong to the slot that their key names, and move with it.
	Owned Class = "owned"
	// Shared rows concern all of a group's slots, and are copied.
	Shared Class = "shared"
	// Local rows belong to the group itself, and stay.
	Local Class = "local"
)

// Table is the rows whose keys begin with Prefix, and with no longer prefix of another Table.
type Table struct {
	Prefix string
	Class  Class
	// Rows has a value of each type that was declared for the table, by the byte that follows the alias.
	// A table with one type of row has it under zero.
	Rows  map[byte]any
	owner ownerRule
	merge Merger
	// rejoin takes its place in Rejoin.
	rejoin Merger
}

// tables is indexed by the first byte of the prefix. Longer prefixes come first.
var tables [256][]*Table

// These say that a key's first byte, or its first two, show it to be in a table. They spare each write a search.
var (
	byteOfTable   [256]bool
	shortPrefixes [256][256]bool
)

func owned(prefix string, owner ownerRule) string { return add(prefix, Owned, owner) }
func shared(prefix string) string                 { return add(prefix, Shared, nil) }
func local(prefix string) string                  { return add(prefix, Local, nil) }

func add(prefix string, class Class, owner ownerRule) string {
	if t := TableOf([]byte(prefix)); t != nil && t.Prefix == prefix {
		panic(fmt.Sprintf("two tables have the prefix %q", prefix))
	}
	switch len(prefix) {
	case 1:
		byteOfTable[prefix[0]] = true
	case 2:
		shortPrefixes[prefix[0]][prefix[1]] = true
	}
	list := &tables[prefix[0]]
	*list = append(*list, &Table{Prefix: prefix, Class: class, Rows: map[byte]any{}, owner: owner})
	slices.SortStableFunc(*list, func(a, b *Table) int { return len(b.Prefix) - len(a.Prefix) })
	return prefix
}

// TableOf returns nil for a key that belongs to no table.
func TableOf(key []byte) *Table {
	for _, t := range tables[key[0]] {
		if n := len(t.Prefix); n == 1 || len(key) >= n && string(key[:n]) == t.Prefix {
			return t
		}
	}
	return nil
}

// Tables lists them all, in the order of their prefixes.
func Tables() []*Table {
	all := slices.Concat(tables[:]...)
	slices.SortFunc(all, func(a, b *Table) int { return strings.Compare(a.Prefix, b.Prefix) })
	return all
}

// Bytes describes a row that package codec does not encode.
type Bytes string

// Declare says what a table's rows hold: the type that row points to, or Bytes. The package that writes the
// table calls it from init, and the tests of package migrate compare the types with the committed schema.
func Declare(prefix string, row any) { DeclareKind(prefix, 0, row) }

// DeclareKind is Declare for a table whose keys go on with an alias and then a byte for the kind of row.
func DeclareKind(prefix string, kind byte, row any) {
	rows := TableOf([]byte(prefix)).Rows
	if rows[kind] != nil {
		panic(fmt.Sprintf("the rows of kind %q in table %q are declared twice", kind, prefix))
	}
	rows[kind] = row
}

// Row returns what was declared for a key of the table, or nil.
func (t *Table) Row(key []byte) any {
	if at := len(t.Prefix) + aliasSize; t.Rows[0] == nil && len(key) > at {
		return t.Rows[key[at]]
	}
	return t.Rows[0]
}
