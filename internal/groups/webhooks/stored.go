package webhooks

import (
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/op"
)

func init() { keyspace.Declare(keyspace.Webhooks, new(op.Webhook)) }
