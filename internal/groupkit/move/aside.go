package move

import (
	"bytes"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
)

// A group can need two sets of shared rows: its shard's, and those that belong with moving slots. The second set is
// kept under keyspace.SetAside. The source of a split puts a row there before its shard first changes it after the
// handover, and the target of a merge keeps the source's rows there until it adopts.

func isShared(key []byte, dir *slot.Directory) bool {
	class, _ := keyspace.Place(key, dir)
	return class == keyspace.Shared
}

func asideKey(key []byte) []byte { return append([]byte(keyspace.SetAside), key...) }

func isAside(key []byte) bool { return bytes.HasPrefix(key, []byte(keyspace.SetAside)) }

// setAside takes an empty value for a row that does not exist.
func setAside(s group.Store, key, value []byte) { s.Put(asideKey(key), append([]byte{0}, value...)) }

func fromAside(key, value []byte) (_, _ []byte) { return key[len(keyspace.SetAside):], value[1:] }
