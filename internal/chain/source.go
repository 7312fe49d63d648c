package chain

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// Output is what the best chain says of an output. The mempool is ignored. An output that is spent
// or was never confirmed is the zero value.
type Output struct {
	// Unknown says that no server would show what has become of it. Only a LightSource sets it.
	Unknown       bool
	Unspent       bool
	Amount        ln.Sat
	Script        []byte
	Confirmations int
	Coinbase      bool
}

// Gone reports whether the output is known to be spent, or not to be confirmed.
func (o Output) Gone() bool { return !o.Unspent && !o.Unknown }

// Source is how state machines reach the chain. Nothing blocks. A callback may run on any
// goroutine, even before the call returns, and must not block: it should only Post. Next, Outputs
// and Mempool never refuse, so each caller bounds how many of them it has open.
type Source interface {
	// Tip is the best block known.
	Tip() Cursor
	// Lookout judges whether Tip is the present. It is nil for a Source that cannot be behind.
	Lookout() *Lookout
	// FeeRate is the market's, and at least ln.MinFeeRate.
	FeeRate() ln.FeeRate
	// Next delivers one block, the one that follows after, when there is one. If after has left
	// the best chain it delivers the first block of the new branch, so a Height at or below
	// after.Height means that all from that Height up is undone. With a zero Hash, the height is
	// trusted. If no server knows after's branch the fork is a guess, which the reader must check.
	Next(after Cursor, deliver func(*Block))
	// Outputs looks outputs up, trying until it works. The answer is never older than a block
	// that Next has delivered.
	Outputs(outpoints []wire.OutPoint, done func([]Output))
	// Mempool finds the unconfirmed transactions that spend any of the outputs. It tries until the server
	// answers, and finds none if no server will show its mempool.
	Mempool(outpoints []wire.OutPoint, done func([]*wire.MsgTx))
	// Broadcast reports nil if the transaction is accepted or already known. done may be nil.
	Broadcast(tx *wire.MsgTx, done func(error))
}
