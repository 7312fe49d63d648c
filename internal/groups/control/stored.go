package control

import (
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/letters"
)

func init() {
	keyspace.Declare(keyspace.Openings, new(openRecord))
	keyspace.Declare(keyspace.OpeningKeys, new(op.Opened))
	keyspace.Declare(keyspace.PublishedFundings, new([]letters.Abandon))
	keyspace.Declare(keyspace.SaleResults, new(saleResults))
	keyspace.Declare(keyspace.UnpaidChannels, new(unpaid))
}
