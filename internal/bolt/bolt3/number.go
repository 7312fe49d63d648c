package bolt3

import "github.com/btcsuite/btcd/wire/v2"

// Obscured is a commitment's number as its transaction shows it.
type Obscured uint64

// ObscuredNumber returns false if tx is not shaped like a commitment.
func ObscuredNumber(tx *wire.MsgTx) (Obscured, bool) {
	if len(tx.TxIn) != 1 || tx.TxIn[0].Sequence>>24 != sequenceTag || tx.LockTime>>24 != lockTimeTag {
		return 0, false
	}
	return Obscured(tx.TxIn[0].Sequence&low24)<<24 | Obscured(tx.LockTime&low24), true
}

// Reveal returns the number, if the commitment is of the channel between a and b.
func (o Obscured) Reveal(a, b *Party, aOpened bool) uint64 {
	return uint64(o) ^ obscurer(a, b, aOpened)
}

// Number returns the number of a commitment of either side of the channel between a and b. It
// returns false if tx is not shaped like a commitment.
func Number(tx *wire.MsgTx, a, b *Party, aOpened bool) (uint64, bool) {
	obscured, ok := ObscuredNumber(tx)
	if !ok {
		return 0, false
	}
	return obscured.Reveal(a, b, aOpened), true
}

// Hint is the top 12 bits of an obscured number. All of a channel's commitments have the same, until
// there have been 2^36: two years' worth, at a thousand a second.
type Hint uint16

// Hint returns that of the commitment's channel.
func (o Obscured) Hint() Hint { return Hint(o >> 36) }

// First returns how commitment 0 of the channel between a and b shows its number.
func First(a, b *Party, aOpened bool) Obscured { return Obscured(obscurer(a, b, aOpened)) }

// Follows reports whether the commitment is among the 2^24 from first. Another channel's is by a chance of 2^-24.
func (o Obscured) Follows(first Obscured) bool { return o^first < 1<<24 }
