package letters

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/splice"
)

// Muster asks a shard which of its channels could join a settlement now.
type Muster struct {
	ID uint64 `cbor:"1,keyasint"`
	// Sleepers includes those that are offline, which the roll call wakes.
	Sleepers bool `cbor:"2,keyasint,omitempty"`
	// Slots are those that it asks about.
	Slots slot.Set `cbor:"3,keyasint,omitempty"`
}

// Forewarn has a shard wake the members that wait for the timer's next settlement.
type Forewarn struct {
	Wait time.Duration `cbor:"1,keyasint"`
}

// Mustered answers Muster, for its Slots.
type Mustered struct {
	ID       uint64   `cbor:"1,keyasint"`
	Channels []Waiter `cbor:"3,keyasint"`
	Slots    slot.Set `cbor:"4,keyasint,omitempty"`
}

// Waiter is a channel with a request.
type Waiter struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	Peer    ln.NodeID  `cbor:"2,keyasint"`
	// Asleep says that it was offline at the muster.
	Asleep bool `cbor:"3,keyasint,omitempty"`
}

// Waiting tells the coordinator how many Waiters a shard has.
type Waiting struct {
	Count int `cbor:"1,keyasint"`
}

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
	// Sent says that it has been broadcast. It ends every round, and also goes to the channels that it lacks.
	Sent
	// End says that no more drafts will come.
	End
	// Echo has the shard report at once, for one channel and without it, to show how long the hub's own mail takes.
	Echo
)

// Order has some channels of one shard take a step.
type Order struct {
	Step Step `cbor:"1,keyasint"`
	// Roll names the roll call. Settlements that were split share one.
	Roll     uint64         `cbor:"2,keyasint"`
	Channels []ln.ShortID   `cbor:"3,keyasint"`
	FeeRate  ln.FeeRate     `cbor:"4,keyasint,omitempty"`
	TxID     chainhash.Hash `cbor:"5,keyasint,omitzero"`
	Tx       []byte         `cbor:"6,keyasint,omitempty"`
	Reason   string         `cbor:"7,keyasint,omitempty"`
	// Wait is how long the step waits for a member that has to be woken, and zero if none is. It is no
	// time of day, since the shard has another clock.
	Wait time.Duration `cbor:"8,keyasint,omitempty"`
	// Height goes with Draft. The inputs were in the chain at that height, and unspent.
	Height int32 `cbor:"9,keyasint,omitempty"`
	// Missed goes with End, for a member that did not come.
	Missed bool `cbor:"10,keyasint,omitempty"`
	// Half is the settlement's number, if that is not Roll.
	Half uint64 `cbor:"11,keyasint,omitempty"`
}

// Report says that a channel has taken a step, and that this is durable; or that it cannot go on.
type Report struct {
	Step    Step           `cbor:"1,keyasint"`
	Roll    uint64         `cbor:"2,keyasint"`
	Channel ln.ShortID     `cbor:"3,keyasint"`
	TxID    chainhash.Hash `cbor:"4,keyasint,omitzero"`
	// Draw takes no step. It asks the settlement for that much of its coins, and Granted answers it under Ticket.
	Draw   ln.Sat `cbor:"5,keyasint,omitempty"`
	Ticket uint64 `cbor:"6,keyasint,omitempty"`
	// MaxCoins, if set, is how many more coins the settlement may take for that.
	MaxCoins int `cbor:"16,keyasint,omitempty"`
	// Part answers Call, or a later step if the member had to be called again.
	Part *splice.Part `cbor:"7,keyasint,omitempty"`
	// Witnesses answer Ask: the funding's, then one for each of Part.Coins.
	Witnesses []wire.TxWitness `cbor:"8,keyasint,omitempty"`
	// Refusal says why the channel is out of this round. If it is only Offline, it may be in a later one.
	Refusal string `cbor:"9,keyasint,omitempty"`
	Offline bool   `cbor:"10,keyasint,omitempty"`
	// Late goes with a Refusal for pauses that ran out of time, which either end may have caused.
	Late bool `cbor:"11,keyasint,omitempty"`
	// Absent says that the member is offline or silent, and that the channel takes the step once it is back.
	Absent bool `cbor:"12,keyasint,omitempty"`
	// Back says that a member which was Absent, or left out as Missed, is running again.
	Back bool `cbor:"13,keyasint,omitempty"`
	// Failover says that it may be offline only because its shard has just changed leader.
	Failover bool `cbor:"14,keyasint,omitempty"`
	// Objection answers Draft when the member's chain shows a bad input, which may be anyone's.
	Objection string `cbor:"15,keyasint,omitempty"`
}

func init() {
	codec.Register(codec.Messages{
		400: &Muster{},
		401: &Mustered{},
		402: &Waiting{},
		403: &Order{},
		404: &Report{},
		405: &Forewarn{},
	})
}
