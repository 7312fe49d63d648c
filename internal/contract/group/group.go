// Package group is the contract between a node's state machines and whatever runs them.
//
// A node is one control group and one or more shards. Each is an App that runs only on its group's
// leader, ahead of the log. An App has no sockets, disks, clocks or goroutines of its own: given the
// same events and the same Env it does the same things, so it must not let map order show.
//
// All the writes of one Step become one record. Whatever the Step sends, answers or defers waits at
// the gate until that record and every earlier one are flushed on a majority of disks, and then
// leaves in order. When leadership is lost the App is stopped and all that it held is discarded; the
// next leader starts a fresh App from the stored records.
package group

import (
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/crypto/curve"
)

// Index names a group within one node.
type Index uint16

// Control is the group that holds the wallet and coordinates settlements.
const Control Index = 0

// Shard returns the group of shard n, counted from 0.
func Shard(n int) Index { return Index(n + 1) }

// Reader reads a group's ordered keys and values.
type Reader interface {
	// Get returns nil if there is no such key. The caller must not change the result.
	Get(key []byte) []byte
	// Scan visits the keys that begin with prefix and are not below from, in order, until visit
	// returns false. visit must not write, and must copy what it keeps.
	Scan(prefix, from []byte, visit func(key, value []byte) bool)
}

// Store can also write them. Reads see earlier writes at once.
type Store interface {
	Reader
	// Put copies key and value, which must not be empty.
	Put(key, value []byte)
	// Create is Put for a key that is known to be absent. Deleting it soon then costs next to nothing.
	Create(key, value []byte)
	Delete(key []byte)
}

// Env is all that an App can reach. Only Post may be called outside Start and Step.
type Env interface {
	Store
	Self() Index
	// Overrides grows whenever the group goes on from disks that may lack confirmed records: at the operator's word, or from copies.
	// It never falls, and stays the same for one App's life. What an App stored under a lower
	// count may be older than what the node had told its peers.
	Overrides() uint32
	// Rollbacks counts those of the Overrides in which a freshness mark had proved one of the disks stale.
	Rollbacks() uint32
	// Overrulings changes with each of the Overrides that took the operator's word. A move to new hosts takes none.
	Overrulings() uint32
	// Now is the time at which this Step began.
	Now() time.Time
	// Rand is good enough for keys.
	Rand() *rand.ChaCha8
	Curve() *curve.Batch
	// Send passes a registered message through the gate to the leader of another group of this
	// node. It may be lost. Nobody may change it afterwards, since it may travel as a pointer.
	Send(to Index, message any)
	// After runs effect once it has passed the gate. effect must not block or touch the App.
	After(effect func())
	// Ahead is After without the gate: effect runs when the Step ends, even if its record is never committed, and overtakes
	// what waits at the gate. It is only for news that another group has made durable.
	Ahead(effect func())
	// Emit is After for an effect that need not always wait for a phone's vault. about is Free, the event that it reports, the
	// *[]lnwire.Message that it sends, the *wire.MsgTx that it publishes, or the []*wire.TxIn of a claim or a penalty.
	// Package shipping has the rules, and does not keep about.
	Emit(about any, effect func())
	// Fence makes this Step commit a record even if it wrote nothing, which proves to its effects
	// that this replica still leads.
	Fence()
	// Replication returns the number that this Step's record will have, and a number up to which every replica, not only a
	// majority, has flushed the records. No Step is taken when the second grows.
	Replication() (next, everywhere uint64)
	// Post queues an event for this App from any goroutine. It is dropped if the App has stopped.
	Post(event any)
}

// Free describes an effect that commits the node to nothing, such as a line in the log.
type Free struct{}

// App is a group's state machine.
type App interface {
	// Step handles events, which may be none, and returns the time at which it wants to run again
	// even without any, or the zero time. It may keep the events, but not the list.
	Step(events []any) (wake time.Time)
	// Stop says that leadership is over. The App closes what it holds open, without using Env.
	Stop()
}

// Priority says how soon an App needs its Steps, when it shares a busy worker with others.
type Priority uint8

const (
	// Normal is that of an App which is not Prioritized.
	Normal Priority = iota
	// Hurried is for deadlines of some seconds, and for catching up with the chain.
	Hurried
	// Urgent is for a channel's pause, which must end within 2 s of its start.
	Urgent
)

// Prioritized is an App that is asked for its Priority after each Step.
type Prioritized interface {
	Priority() Priority
}

// Start builds an App from its stored records. The first Step follows at once, and commits
// whatever Start wrote.
type Start func(Env) App

// Message is the event for another group's Send.
type Message struct {
	From Index
	Body any
}

// Call is the event for a request from outside the groups. The caller repeats it if the leader
// changes before it is answered, so every request must be safe to repeat.
type Call struct {
	Request any
	// Reply answers once, in this Step or a later one. It fences, and passes through the gate.
	Reply func(answer any)
}

// Droppable is an event that must know if no App will ever see it.
type Droppable interface {
	Dropped()
}
