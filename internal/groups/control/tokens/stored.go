package tokens

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

func init() {
	keyspace.Declare(keyspace.Tokens, new(op.Token))
	keyspace.Declare(keyspace.Charges, new(charge))
	keyspace.Declare(keyspace.ChargeTimes, keyspace.Bytes("a 1"))
	keyspace.Declare(keyspace.Outflows, new(op.Outflow))
	keyspace.Declare(keyspace.AuditLog, new(op.AuditRecord))
}

func load[T any](s group.Store, key []byte) *T {
	data := s.Get(key)
	if data == nil {
		return nil
	}
	return codec.Stored[T](data)
}
