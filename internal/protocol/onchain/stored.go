package onchain

import (
	"harborlane.example/spliced/internal/contract/keyspace"
)

// StateKind is the kind of a channel's row in which its caller stores a Monitor's state.
const StateKind = 'y'

func init() {
	keyspace.DeclareKind(keyspace.Channels, StateKind, new(state))
}
