package onchain

import (
	"harborlane.example/spliced/internal/groups/keyspace"
)

// StateKind is the kind of a channel's row in which its caller stores a Closer's state.
const StateKind = 'y'

func init() {
	keyspace.DeclareKind(keyspace.Channels, StateKind, new(state))
}
