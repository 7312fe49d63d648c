package migrate

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
)

// splitChannel4 gives a channel of format 4 the rows that it has in formats 5 and 6.
func splitChannel4(s group.Store, key, value []byte) error {
	switch key[kindAt] {
	case 'b':
		return splitSplice4(s, key, value)
	case 'r':
		return splitCommitments4(s, key, value)
	}
	return nil
}

// sibling returns the key of another row of the same channel.
func sibling(key []byte, rest ...byte) []byte { return slices.Concat(key[:kindAt], rest) }

// splitSplice4 copies a splice out of its channel's main row. Numbering then drops it from there.
func splitSplice4(s group.Store, key, value []byte) error {
	var byName namedFields
	if err := codec.Unmarshal(value, &byName); err != nil {
		return err
	}
	// Null and an empty list take one byte.
	if len(byName["Part"]) > 1 || len(byName["Candidates"]) > 1 {
		splice := namedFields{}
		for _, name := range oldStructs()["channel.spliceRecord"].names() {
			if field, ok := byName[name]; ok {
				splice[name] = field
			}
		}
		s.Put(sibling(key, 'c'), codec.Marshal(splice))
	}
	return nil
}
