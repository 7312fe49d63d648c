package control

import (
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/op"
)

func init() {
	keyspace.Declare(keyspace.Openings, new(openRecord))
	keyspace.Declare(keyspace.OpeningKeys, new(op.Opened))
	keyspace.Declare(keyspace.PublishedFundings, new([]letters.Abandon))
	keyspace.Declare(keyspace.SaleResults, new(saleResults))
	keyspace.Declare(keyspace.UnpaidChannels, new(unpaid))
}
