package replica

import (
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.Machines, new(roster))
}
