package letters

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/splice"
)

// Muster asks a shard which of its channels could join a settlement now.
type Muster struct {
	ID uint64
	// Sleepers includes those that are offline, which the roll call wakes.
	Sleepers bool `cbor:",omitempty"`
}

// Forewarn has a shard wake the members that wait for the timer's next settlement.
type Forewarn struct{ Wait time.Duration }

// Mustered answers Muster.
type Mustered struct {
	ID       uint64
	Shard    int `cbor:",omitempty"`
	Channels []Waiter
}

// Waiter is a channel with a request.
type Waiter struct {
	Channel ln.ShortID
	Peer    ln.NodeID
	// Asleep says that it was offline at the muster.
	Asleep bool `cbor:",omitempty"`
}

// Waiting tells the coordinator how many Waiters a shard has.
type Waiting struct{ Count int }

// Step is something that the coordinator has channels do.
type Step uint8

// Channels report on the first four.
const (
	// Call asks for the channel's Part.
	Call Step = iota + 1
	// Draft has the member check a transaction.
	Draft
	// Commit exchanges commitment signatures for it.
	Commit
	// Ask fetches input signatures for it.
	Ask
	// Abort drops it. It is never ordered after Ask.
	Abort
	// Sent says that it has been broadcast.
	Sent
	// End says that no more drafts will come.
	End
	// Echo has the shard report at once, for one channel and without it, to show how long the hub's own mail takes.
	Echo
)

// Order has some channels of one shard take a step.
type Order struct {
	Step Step
	// Roll names the roll call. Settlements that were split share one.
	Roll     uint64
	Channels []ln.ShortID
	FeeRate  ln.FeeRate     `cbor:",omitempty"`
	TxID     chainhash.Hash `cbor:",omitzero"`
	Tx       []byte         `cbor:",omitempty"`
	Reason   string         `cbor:",omitempty"`
	// Wait is how long the step waits for a member that has to be woken, and zero if none is. It is no
	// time of day, since the shard has another clock.
	Wait time.Duration `cbor:",omitempty"`
	// Height goes with Draft. The inputs were in the chain at that height, and unspent.
	Height int32 `cbor:",omitempty"`
	// Missed goes with End, for a member that did not come.
	Missed bool `cbor:",omitempty"`
}

// Report says that a channel has taken a step, and that this is durable; or that it cannot go on.
type Report struct {
	Step    Step
	Roll    uint64
	Channel ln.ShortID
	TxID    chainhash.Hash `cbor:",omitzero"`
	// Draw takes no step. It asks the settlement for that much of its coins, and Granted answers it under Ticket.
	Draw   ln.Sat `cbor:",omitempty"`
	Ticket uint64 `cbor:",omitempty"`
	// Part answers Call, or a later step if the member had to be called again.
	Part *splice.Part `cbor:",omitempty"`
	// Witnesses answer Ask: the funding's, then one for each of Part.Coins.
	Witnesses []wire.TxWitness `cbor:",omitempty"`
	// Refusal says why the channel is out of this round. If it is only Offline, it may be in a later one.
	Refusal string `cbor:",omitempty"`
	Offline bool   `cbor:",omitempty"`
	// Late goes with a Refusal for pauses that ran out of time, which either end may have caused.
	Late bool `cbor:",omitempty"`
	// Absent says that the member is offline or silent, and that the channel takes the step once it is back.
	Absent bool `cbor:",omitempty"`
	// Back says that a member which was Absent, or left out as Missed, is running again.
	Back bool `cbor:",omitempty"`
	// Failover says that it may be offline only because its shard has just changed leader.
	Failover bool `cbor:",omitempty"`
	// Objection answers Draft when the member's chain shows a bad input, which may be anyone's.
	Objection string `cbor:",omitempty"`
}

func init() {
	codec.Register(400, &Muster{}, &Mustered{}, &Waiting{}, &Order{}, &Report{}, &Forewarn{})
}
