package core

import (
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.RaftForks, new(position))
}
