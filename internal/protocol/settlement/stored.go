package settlement

import (
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

func init() {
	keyspace.Declare(keyspace.Coordinator, new(head))
	keyspace.Declare(keyspace.Settlements, new(record))
	keyspace.Declare(keyspace.SettlementMembers, new(member))
	keyspace.Declare(keyspace.SettlementDrafts, keyspace.Bytes("an unsigned transaction"))
	keyspace.Declare(keyspace.FinishedSettlements, new(op.Settlement))
	keyspace.Declare(keyspace.SettlementKeys, new([]uint64))
	keyspace.Declare(keyspace.SuspectMembers, keyspace.Bytes("a one"))
}
