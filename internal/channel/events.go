package channel

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/wallet"
)

// Event is something that a channel needs its shard to do or know. The shard acts on it in the Step that
// stores its cause.
//
//sumtype:decl
type Event interface{ event() }

// The events, besides those that are declared with the code that raises them.
type (
	// Committed says that an incoming HTLC is irrevocably in both commitments.
	Committed htlc.Incoming
	// Reversed says that a close has taken back a part of a paid invoice.
	Reversed htlc.Reversal
	// Unclaimable says that a close would not bring us the money of an unanswered HTLC.
	Unclaimable htlc.Unclaimable
	// Ended says what became of an HTLC that we offered: once, or again after op.OutcomeUnknown.
	Ended struct {
		Origin  []byte
		Outcome Outcome
		// Unsigned is set if a disconnection took it back, so that it may be offered again instead.
		Unsigned *htlc.Offer
	}
	// NeedCoins asks the wallet for a script and, if the amount is positive, coins. Granted answers it.
	NeedCoins letters.CoinRequest
	// ReleaseCoins gives back all that the wallet holds for the channel's splice, or some coins of its claims.
	ReleaseCoins struct {
		Claims bool
		Only   []wallet.Returned
		// Signed has the coins of a splice that must be spent back first.
		Signed []wallet.Coin
	}
	// Earmark has the wallet keep an amount for the channel's splice-in, or with zero stop.
	Earmark struct{ Amount ln.Sat }
	// CheckInputs asks the chain about a draft's inputs. InputsChecked answers it.
	CheckInputs struct {
		TxID   chainhash.Hash
		Inputs []wire.OutPoint
	}
	// Publish hands over a complete transaction, to be broadcast until it or a conflict confirms.
	// Funding is the channel's output that it spends.
	Publish struct {
		Tx      *wire.MsgTx
		Funding wire.OutPoint
		Shared  *wallet.Shared
		Close   *wallet.Close
	}
	// Accepted says that the peer agreed to our proposal, and gives the output to fund.
	Accepted struct{ Output wire.TxOut }
	// OpenFailed says that our proposal came to nothing.
	OpenFailed struct{ Err *op.Error }
	// FundingSigned says that we hold our first commitment, so the funding may be broadcast.
	FundingSigned struct{}
	// Placed says that payments may name the channel by this place in the chain, as well as by its alias.
	Placed struct{ ShortID ln.ShortID }
	// Bumped ends a BumpSplice. Err is nil if the replacement is signed.
	Bumped struct{ Err *op.Error }
	// Report is for the coordinator of a settlement.
	Report letters.Report
	// Wake asks for the peer's app to be woken.
	Wake op.Wake
	// Paused tells of a pause that has ended.
	Paused op.Pause
	// SpliceChanged gives a request's new state.
	SpliceChanged op.Splice
	// Resized says that a splice has locked.
	Resized op.Resized
	// Booked is a movement of money for the ledger.
	Booked ledger.Posting
)

func (*Committed) event()     {}
func (*Ended) event()         {}
func (*Reversed) event()      {}
func (*Unclaimable) event()   {}
func (*NeedCoins) event()     {}
func (*ReleaseCoins) event()  {}
func (*Earmark) event()       {}
func (*CheckInputs) event()   {}
func (*Publish) event()       {}
func (*Accepted) event()      {}
func (*OpenFailed) event()    {}
func (*FundingSigned) event() {}
func (*Placed) event()        {}
func (*Bumped) event()        {}
func (*Report) event()        {}
func (*Wake) event()          {}
func (*Paused) event()        {}
func (*SpliceChanged) event() {}
func (*Resized) event()       {}
func (*Booked) event()        {}
func (*CameBack) event()      {}
func (*Tell) event()          {}
func (*Broadcast) event()     {}
func (*Peek) event()          {}
func (*FindClose) event()     {}
func (*Lost) event()          {}
func (*Owes) event()          {}
func (*Spent) event()         {}

// keptEvents is the room that a channel has for its events.
const keptEvents = 4

func (c *Channel) raise(event Event) {
	if c.events == nil {
		c.events = c.inline.events[:0]
	}
	c.events = append(c.events, event)
}

// Drain hands over what the channel has raised. What act makes it raise waits for the next call.
func (c *Channel) Drain(act func(Event)) {
	raised := len(c.events)
	if raised == 0 {
		return
	}
	for i := range raised {
		act(c.events[i])
	}
	later := c.events[raised:]
	c.events = append(c.inline.events[:0], later...)
	clear(c.inline.events[min(len(later), keptEvents):])
}
