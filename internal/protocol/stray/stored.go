package stray

import (
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.StrayCommitments, new(Commitment))
}
