package keyspace

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

// When slots move to a shard that has others, the Shared rows of both must become one set. By default that is their
// union, and the target's row stays if both have a key. The package that writes a table can declare another rule.

// ErrNotNow says that two shards' rows cannot be merged until one has caught up with the other.
var ErrNotNow = errors.New("the shards are not in step")

// A Merger returns the row that stands for two different ones under one key. Both exist, except that for a table of a
// single row, whose key is the prefix, either may be nil.
type Merger func(ours, theirs []byte) ([]byte, error)

// DeclareMerger is called from init, like Declare.
func DeclareMerger(prefix string, merge Merger) { TableOf([]byte(prefix)).merge = merge }

// DeclareRejoiner gives Rejoin another rule than the table's Merger.
func DeclareRejoiner(prefix string, rejoin Merger) { TableOf([]byte(prefix)).rejoin = rejoin }

// MergerOf returns the Merger for rows of a type. merge changes ours, and is given the zero value for a missing row.
func MergerOf[T any](merge func(ours, theirs *T) error) Merger {
	decode := func(row []byte) *T {
		if row == nil {
			return new(T)
		}
		return codec.Stored[T](row)
	}
	return func(ours, theirs []byte) ([]byte, error) {
		merged := decode(ours)
		err := merge(merged, decode(theirs))
		return codec.Marshal(merged), err
	}
}

// SameHistory is the Merger for a row by which channels are trusted. No one value would be right for both shards' channels.
func SameHistory(_, _ []byte) ([]byte, error) { return nil, ErrOtherHistory }

// ErrOtherHistory is its refusal.
var ErrOtherHistory = errors.New("the shards have been through different recoveries")

// Union is for a Merger's lists. It adds to ours what only theirs has.
func Union[T comparable](ours, theirs []T) []T {
	for _, v := range theirs {
		if !slices.Contains(ours, v) {
			ours = append(ours, v)
		}
	}
	return ours
}

// Write is a row to store.
type Write struct{ Key, Value []byte }

// MergeShared returns what the target of a move must write, given all the Shared rows of the source.
func MergeShared(ours group.Store, theirs iter.Seq2[[]byte, []byte]) (writes []Write, _ error) {
	var rows []Write
	single := map[*Table]bool{}
	for key, value := range theirs {
		rows = append(rows, Write{bytes.Clone(key), bytes.Clone(value)})
		if t := TableOf(key); len(key) == len(t.Prefix) {
			single[t] = true
		}
	}
	for _, t := range Tables() {
		if t.merge != nil && !single[t] {
			rows = append(rows, Write{Key: []byte(t.Prefix)})
		}
	}
	var notNow error
	for _, row := range rows {
		have := ours.Get(row.Key)
		switch merged, err := mergeRow(row.Key, have, row.Value); {
		case errors.Is(err, ErrNotNow):
			notNow = err
		case err != nil:
			return nil, err
		case !bytes.Equal(merged, have):
			writes = append(writes, Write{row.Key, merged})
		}
	}
	if notNow != nil {
		return nil, notNow
	}
	return writes, nil
}

func mergeRow(key, ours, theirs []byte) ([]byte, error) {
	switch t := TableOf(key); {
	case t.merge != nil && !bytes.Equal(ours, theirs) && (ours != nil || len(key) == len(t.Prefix)):
		return t.merge(ours, theirs)
	case ours == nil:
		return theirs, nil
	}
	return ours, nil
}

// MergeEarly takes one of the source's writes while the target still serves, and reports whether that needs no
// staging for MergeShared. It does so for the large tables, whose rows do no harm if the move is cancelled. A nil value is a delete.
func MergeEarly(ours group.Store, key, value []byte) bool {
	t := TableOf(key)
	if t.Prefix != TwinBindings && t.Prefix != Refusals && t.Prefix != PaidParts {
		return false
	}
	if value != nil { // Otherwise the target drops its copy when that is old.
		Rejoin(ours, key, value)
	}
	return true
}

// Rejoin takes one Shared row where no merge can be refused or put off, as of slots whose only copy is from another moment
// than the group's own rows. Our row stays if the two cannot be merged.
func Rejoin(ours group.Store, key, theirs []byte) {
	have, merged := ours.Get(key), theirs
	var err error
	if rejoin := TableOf(key).rejoin; have != nil && rejoin != nil {
		merged, err = rejoin(have, theirs)
	} else if have != nil {
		merged, err = mergeRow(key, have, theirs)
	}
	if err == nil && !bytes.Equal(merged, have) {
		ours.Put(key, merged)
	}
}
