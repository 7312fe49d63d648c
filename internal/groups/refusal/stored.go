package refusal

import (
	"harborlane.example/spliced/internal/groups/keyspace"
)

func init() {
	keyspace.Declare(keyspace.Refusals, keyspace.Bytes("a uvarint"))
	keyspace.Declare(keyspace.PaymentRefusals, keyspace.Bytes("a uvarint"))
}
