package liquidity

import (
	"time"

	"harborlane.example/spliced/internal/groups/keyspace"
)

func init() {
	keyspace.Declare(keyspace.TrustedPeers, new(time.Time))
	keyspace.Declare(keyspace.Orders, new(order))
	keyspace.Declare(keyspace.Acceptances, new(acceptance))
}
