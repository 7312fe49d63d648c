package channel

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/settlement"
	"harborlane.example/spliced/internal/wallet"
)

// Env is what a shard's channels share. The shard keeps Now, Height, Tip and FeeRate current.
type Env struct {
	Store  group.Store
	Curve  *curve.Batch
	Rand   *rand.ChaCha8
	Ring   *keys.Ring
	Ledger *Ledger
	Pruner *Pruner
	Chain  chainhash.Hash
	Policy ln.Policy
	Accept Acceptance
	// Coordinator says that this node runs settlements.
	Coordinator bool
	// KeepsReserve says that the wallet keeps coins for the fees of closes.
	KeepsReserve bool
	// Schedule says when.
	Schedule settlement.Schedule
	// Alone says that no other replica can tell whether the store is current.
	Alone bool
	// PaymentKeys are those that new channels draw from.
	PaymentKeys PaymentKeys
	// Delay is the blocks that a new channel leaves us to punish the peer. Zero means ServerDelay.
	Delay uint16

	Now time.Time
	// Late is how long a Step has recently had to wait past its time.
	Late time.Duration
	// Height is the last block that the channels were given, and Tip the best one known.
	Height, Tip int32
	FeeRate     ln.FeeRate
	Hearing     Hearing
	// watched counts the blocks that have been found while these channels were running, and missed is
	// how far the last block has raised Height without being one of them.
	watched, missed int32

	key    [32]byte
	record codec.Walker
}

// Conn is one connection to a peer, shared by all its channels.
type Conn struct {
	Init *lnwire.Init
	// Out holds the messages to send, in order.
	Out []lnwire.Message
	// HangUp, once set, says why the connection must end after Out is sent.
	HangUp string
}

// Urgent reports whether Out holds anything but new HTLCs. Those are of no use to the peer until the
// signature that follows them, so they can share its socket write.
func (c *Conn) Urgent() bool {
	return slices.ContainsFunc(c.Out, func(m lnwire.Message) bool {
		return m.Type() != lnwire.TypeUpdateAddHTLC && m.Type() != lnwire.TypeUpdateAddShort
	})
}

// The events that a channel raises. Besides these it raises *router.Incoming when an HTLC is
// irrevocably ours, *router.Reversal when the chain takes one back, *settlement.Report for the
// coordinator, and *op.Splice, *op.Resized, *op.Pause and *op.Loss for observers and the books.
type (
	// Ended says what became of an HTLC that we offered: once, or again after op.OutcomeUnknown.
	Ended struct {
		Origin  []byte
		Outcome Outcome
	}
	// NeedCoins asks the wallet for a script and, if the amount is positive, coins. Granted answers it.
	NeedCoins struct {
		Ticket uint64
		Need   wallet.Need
		// Script is false if the channel has one already.
		Script bool
		// Claims says that the coins pay the fees of a close. They are held apart from a splice's.
		Claims bool
	}
	// ReleaseCoins gives back all that the wallet holds for the channel's splice, or for its claims.
	ReleaseCoins struct{ Claims bool }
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
)
