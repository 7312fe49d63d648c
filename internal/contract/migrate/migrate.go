// Package migrate brings a group's rows from any released format to the present one. It has all the readers of
// the old formats, and knows them only by frozen descriptions, so that live types can be renamed and regrouped freely.
//
// A migration runs on the group's leader, and writes ordinary replicated records. Each record holds a batch of
// rewritten rows and the place to go on from, so a crash or a new leader loses nothing. The steps up to format.Oldest
// run before the App starts. The App can read that format, so the step to format.Newest runs while it serves.
package migrate

import (
	"bytes"
	"fmt"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// A step rewrites the rows of some tables.
type step struct {
	name string
	// prefixes are in order, and none begins another. They are spelled out, because the live ones may change.
	prefixes []string
	// rewrite is called once for each row. It may read and write others, but must not write one that the step
	// has yet to visit and would rewrite.
	rewrite func(s group.Store, key, value []byte) error
}

// steps are indexed by the version that they start from. Once released, a step never changes.
var steps = [...]step{
	// Formats 4, 5 and 6 are all at version 0. The roster is read outside the App, so it goes in the first batch.
	0: {"number the roster's fields", []string{"\xffmachines"}, rewriteValue(numbered("map:replica.listing"))},
	1: {"split the channels of format 4", []string{"c"}, splitChannel4},
	2: {"number all fields", namedPrefixes(), numberRow},
	3: {"post losses and opening fees to the ledger", []string{"Etl", "Eto"}, postToLedger},
	4: {"name owners in keys", []string{"R", "W", "hl"}, nameOwner},
	5: {"list the channels to load", []string{"c"}, listAsLoaded},
}

// version is a group's row in keyspace.Version.
type version struct {
	// Steps counts those that are done.
	Steps int `cbor:"1,keyasint"`
	// From is the first key that the next step has yet to rewrite.
	From []byte `cbor:"2,keyasint,omitempty"`
	// Assumed says that the group began with these Steps, and has never run one.
	Assumed bool `cbor:"3,keyasint,omitzero"`
}

var versionKey = []byte(keyspace.Version)

func init() { keyspace.Declare(keyspace.Version, new(version)) }

// batchBytes bounds what one record rewrites, so that the worker's other groups and Raft's timers go on meanwhile.
// A row counts for rowCost more than its own bytes.
const (
	batchBytes = 64 << 10
	rowCost    = 64
)

func versionOf(s group.Store) (v version) {
	if stored := s.Get(versionKey); stored != nil {
		codec.StoredIn(stored, &v)
	}
	return v
}

// FormatOf returns the newest format that all the rows of a running App are in.
func FormatOf(s group.Store) format.Number {
	// A new group has no version until its App has started.
	if v := versionOf(s); v.Steps > 0 && v.Steps < len(stepsTo(format.Newest)) {
		return format.Oldest
	}
	return format.Active()
}

// Advance rewrites a batch of a running App's rows in the active format. As in Before, a failure stops the process.
func Advance(s group.Store) {
	// A group that began in the new format can have got old rows, by a move that was open when the format rose.
	if versionOf(s).Assumed {
		s.Put(versionKey, codec.Marshal(&version{Steps: len(stepsTo(format.Oldest))}))
	}
	if _, err := advance(s, format.Active(), batchBytes); err != nil {
		panic(fmt.Errorf("migrating a group: %w", err))
	}
}

// Finish runs, at once, all the steps that a store needs before its App can start.
func Finish(s group.Store) error {
	for {
		if done, err := advance(s, format.Oldest, batchBytes); done || err != nil {
			return err
		}
	}
}

// advance rewrites about budget bytes, and stores how far it got.
func advance(s group.Store, target format.Number, budget int) (done bool, err error) {
	v, steps := versionOf(s), stepsTo(target)
	if known := len(stepsTo(format.Newest)); v.Steps > known {
		return false, fmt.Errorf("its rows are at version %d, and this program reads up to version %d", v.Steps, known)
	}
	if v.Steps >= len(steps) {
		return true, nil
	}
	for v.Steps < len(steps) && budget > 0 {
		step := &steps[v.Steps]
		rows, next := step.read(s, v.From, &budget)
		for _, r := range rows {
			if err := step.rewrite(s, r.key, r.value); err != nil {
				return false, fmt.Errorf("step %d (%s) cannot rewrite the row %q: %w", v.Steps, step.name, r.key, err)
			}
		}
		v.From, v.Assumed = next, false
		if next == nil {
			v.Steps++
		}
	}
	s.Put(versionKey, codec.Marshal(&v))
	return v.Steps == len(steps), nil
}

type row struct{ key, value []byte }

// read spends budget on the step's rows from a key on. next is nil if there are no more.
func (p *step) read(s group.Store, from []byte, budget *int) (rows []row, next []byte) {
	for _, prefix := range p.prefixes {
		start := max(prefix, string(from))
		if start[:min(len(start), len(prefix))] != prefix {
			continue
		}
		s.Scan([]byte(prefix), []byte(start), func(key, value []byte) bool {
			if *budget <= 0 {
				next = bytes.Clone(key)
				return false
			}
			*budget -= rowCost + len(value)
			rows = append(rows, row{bytes.Clone(key), bytes.Clone(value)})
			return true
		})
		if next != nil {
			break
		}
	}
	return rows, next
}

// A conversion returns the new form of a value.
type conversion func(old []byte) ([]byte, error)

// rewriteValue writes only the rows that convert changes.
func rewriteValue(convert conversion) func(group.Store, []byte, []byte) error {
	return func(s group.Store, key, old []byte) error {
		value, err := convert(old)
		if err == nil && !bytes.Equal(value, old) {
			s.Put(key, value)
		}
		return err
	}
}
