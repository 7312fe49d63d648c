package webhooks

import (
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

func init() { keyspace.Declare(keyspace.Webhooks, new(op.Webhook)) }
