package stray

import (
	"harborlane.example/spliced/internal/groups/keyspace"
)

func init() {
	keyspace.Declare(keyspace.StrayCommitments, new(Commitment))
}
