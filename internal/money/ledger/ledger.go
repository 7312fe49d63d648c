// Package ledger says how each movement of money is booked, by double entry.
//
// A movement is stored once, in the record of the step that makes it. A payment, an invoice, an hour's forwards, an
// opening and a splice already have a row that says what moved, and rows.go turns each into its entry. Whatever has no such row is
// stored as a Posting. Package books reads both back, and matches them with the wallet's transactions.
package ledger

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// Account is a place that money leaves or reaches. The numbers are stored.
type Account uint8

// Wallet and Channels are the node's own money. Others stands for payers and payees, and Fees for miners and other nodes' services.
const (
	Wallet Account = iota + 1
	Channels
	Others
	Fees
)

// Sums are the columns of money. Wallet + Channels = Amount - Fee, in each entry and so in all.
type Sums struct {
	// Wallet and Channels are the changes in the node's two accounts.
	Wallet, Channels ln.Msat
	// Amount came from others or, if negative, went to them. Fee went to miners or other nodes.
	Amount, Fee ln.Msat
}

// Move books an amount from one account to another. A negative amount goes the other way.
func Move(amount ln.Msat, from, to Account) Sums { return Sums{}.And(amount, from, to) }

// And adds a further Move.
func (s Sums) And(amount ln.Msat, from, to Account) Sums {
	s.debit(from, -amount)
	s.debit(to, amount)
	return s
}

func (s *Sums) debit(a Account, amount ln.Msat) {
	switch a {
	case Wallet:
		s.Wallet += amount
	case Channels:
		s.Channels += amount
	case Others:
		s.Amount -= amount
	case Fees:
		s.Fee += amount
	}
}

// Change is what the node's own money has grown by.
func (s Sums) Change() ln.Msat { return s.Wallet + s.Channels }

// Add adds to each column.
func (s *Sums) Add(o Sums) {
	s.Wallet += o.Wallet
	s.Channels += o.Channels
	s.Amount += o.Amount
	s.Fee += o.Fee
}

// Minus returns what must be added to o to make s.
func (s Sums) Minus(o Sums) Sums {
	return Sums{Wallet: s.Wallet - o.Wallet, Channels: s.Channels - o.Channels, Amount: s.Amount - o.Amount, Fee: s.Fee - o.Fee}
}

// Posting is a movement of an HTLC's money that no other row records.
type Posting struct {
	At      time.Time  `cbor:"1,keyasint"`
	Kind    Kind       `cbor:"2,keyasint"`
	Channel ln.ShortID `cbor:"3,keyasint"`
	Hash    ln.Hash    `cbor:"4,keyasint"`
	From    Account    `cbor:"5,keyasint"`
	To      Account    `cbor:"6,keyasint"`
	Amount  ln.Msat    `cbor:"7,keyasint"`
	// Filed is as in an op.Payment.
	Filed time.Time `cbor:"8,keyasint,omitzero"`
}

// Lost books an HTLC that has left a channel with less than its payment, invoice or forward was booked at.
// A negative amount is a gain.
func Lost(at time.Time, channel ln.ShortID, hash ln.Hash, amount ln.Msat) *Posting {
	return &Posting{At: at, Kind: LossOrGain(amount), Channel: channel, Hash: hash, From: Channels, To: Others, Amount: amount}
}

// Guessed is Lost for an amount that a restored node had only guessed at. It corrects the rows of the lost state's closes.
func Guessed(at time.Time, channel ln.ShortID, hash ln.Hash, amount ln.Msat) *Posting {
	return &Posting{At: at, Kind: Close, Channel: channel, Hash: hash, From: Channels, To: Others, Amount: amount}
}

// FeeKept books what a hub has taken from a payment, as the price of the channel that carries it.
func FeeKept(at time.Time, channel ln.ShortID, hash ln.Hash, amount ln.Msat) *Posting {
	return &Posting{At: at, Kind: OpeningFee, Channel: channel, Hash: hash, From: Others, To: Channels, Amount: amount}
}

// Owed books a payment that a hub has collected and will deliver as a push. For the payee the amount is negative, and offsets
// its receipt. At both ends, the row of the splice or opening that delivers the push has the opposite amount.
func Owed(at time.Time, channel ln.ShortID, hash ln.Hash, amount ln.Msat) *Posting {
	return &Posting{At: at, Kind: Arrival, Channel: channel, Hash: hash, From: Others, To: Channels, Amount: amount}
}

// Entry is the posting's line in the books.
func (p *Posting) Entry() Entry {
	return Entry{At: p.At, Kind: p.Kind, Channel: p.Channel, Reference: p.Hash.String(), Hash: p.Hash, Sums: Move(p.Amount, p.From, p.To)}
}
