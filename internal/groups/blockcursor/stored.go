package blockcursor

import (
	"harborlane.example/spliced/internal/groups/keyspace"
)

func init() {
	keyspace.Declare(keyspace.BlockCursor, new(Place))
}
