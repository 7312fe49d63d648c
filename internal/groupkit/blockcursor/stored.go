package blockcursor

import (
	"fmt"

	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.BlockCursor, new(Place))
	// A channel must be given each block once, so two shards' channels can be joined only at the same block.
	keyspace.DeclareMerger(keyspace.BlockCursor, keyspace.MergerOf(func(ours, theirs *Place) error {
		if ours.Cursor != theirs.Cursor {
			return fmt.Errorf("%w: their last blocks, at heights %d and %d, differ", keyspace.ErrNotNow, ours.Height, theirs.Height)
		}
		if len(theirs.Trail) > len(ours.Trail) {
			ours.Trail = theirs.Trail
		}
		return nil
	}))
	// Where the other choice is to lose them, those that are ahead take the blocks again, as after a reorg.
	keyspace.DeclareRejoiner(keyspace.BlockCursor, keyspace.MergerOf(func(ours, theirs *Place) error {
		if theirs.Height < ours.Height {
			*ours = *theirs
		}
		return nil
	}))
}
