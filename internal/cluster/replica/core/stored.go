package core

import (
	"harborlane.example/spliced/internal/groups/keyspace"
)

func init() {
	keyspace.Declare(keyspace.RaftForks, new(position))
}
