package replica

import (
	"harborlane.example/spliced/internal/groups/keyspace"
)

func init() {
	keyspace.Declare(keyspace.Machines, new(roster))
}
