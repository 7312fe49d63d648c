package liquidity

import (
	"time"

	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

func init() {
	keyspace.Declare(keyspace.TrustedPeers, new(time.Time))
	keyspace.Declare(keyspace.Orders, new(order))
	keyspace.Declare(keyspace.StandingOrders, new(standingOrder))
	keyspace.Declare(keyspace.StandingTrials, new(time.Time))
	keyspace.Declare(keyspace.PlacedOrders, new(placed))
	keyspace.Declare(keyspace.Receiving, new(op.Receiving))
	keyspace.Declare(keyspace.RequestedInvoices, new(requested))
	keyspace.Declare(keyspace.Offers, new(op.Offer))
	keyspace.Declare(keyspace.Acceptances, new(acceptance))
}
