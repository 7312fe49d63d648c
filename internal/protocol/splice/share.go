// Package splice builds splice transactions: what one side puts in, BOLT 2's turns of additions and
// removals, and the checks on the result. It knows nothing of commitments.
package splice

import (
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	// Sequence lets an input's transaction be replaced, with no relative lock.
	Sequence = wire.MaxTxInSequenceNum - 2
	// MaxWeight is the heaviest transaction that relays.
	MaxWeight ln.Weight = 400_000
	// ChannelWeight is what moving a channel to a new funding output weighs.
	ChannelWeight = bolt3.FundingInputWeight + bolt3.FundingOutputWeight
	// MinOutput is the least that we put in an output. Some peers abort on one below the channel's
	// dust limit, which is at most this.
	MinOutput ln.Sat = 1100
)

// Share is what one side brings to a splice.
type Share struct {
	// Delta is the change in that side's channel balance.
	Delta   ln.Sat        `cbor:"1,keyasint"`
	Coins   []wallet.Coin `cbor:"2,keyasint"`
	Outputs []wire.TxOut  `cbor:"3,keyasint"`
	Fee     ln.Sat        `cbor:"4,keyasint"`
	// Drawn is what a hub's share takes from the settlement's own coins, in place of bringing any.
	Drawn ln.Sat `cbor:"5,keyasint,omitzero"`
}

// Received is what the side's balance gains from the other's, and not from its own coins.
func (s Share) Received() ln.Sat {
	received := s.Delta + s.Fee - wallet.Sum(s.Coins) - s.Drawn
	for _, out := range s.Outputs {
		received += ln.Sat(out.Value)
	}
	return received
}

// Plan works out a share that also pays for the common weight. A positive amount comes from coins,
// with change to script. Otherwise -amount goes to script, and the channel balance pays the fee.
// If the coins are not enough, short says how much more they must bring.
func Plan(amount ln.Sat, script []byte, coins []wallet.Coin, rate ln.FeeRate, common ln.Weight) (s Share, short ln.Sat) {
	if amount == 0 {
		fee := rate.Fee(common)
		return Share{Delta: -fee, Fee: fee}, 0
	}
	if amount < 0 {
		fee := rate.Fee(common + bolt3.OutputWeight(script))
		return Share{Delta: amount - fee, Fee: fee, Outputs: []wire.TxOut{{Value: int64(-amount), PkScript: script}}}, 0
	}
	weight := common + ln.Weight(len(coins))*bolt3.KeyInputWeight
	spare := wallet.Sum(coins) - amount
	if fee := rate.Fee(weight); spare < fee {
		return Share{}, fee - spare
	}
	s = Share{Delta: amount, Coins: coins, Fee: spare}
	if fee := rate.Fee(weight + bolt3.OutputWeight(script)); spare-fee >= MinOutput {
		s.Fee, s.Outputs = fee, []wire.TxOut{{Value: int64(spare - fee), PkScript: script}}
	}
	return s, 0
}

// PlanTotal is Plan for a splice-in that takes a total from the coins, and pays its fee out of that. So a change in the
// feerate changes what the channel gains, and never calls for more coins. Change that is too small to keep goes into the channel.
func PlanTotal(total ln.Sat, script []byte, coins []wallet.Coin, rate ln.FeeRate, common ln.Weight) (s Share, short ln.Sat) {
	change := wallet.Sum(coins) - total
	if change < 0 {
		return s, -change
	}
	s.Coins = coins
	if change >= MinOutput {
		s.Outputs = []wire.TxOut{{Value: int64(change), PkScript: script}}
	} else {
		total += change
	}
	s.Fee = rate.Fee(common + ShareWeight(s))
	s.Delta = total - s.Fee
	return s, 0
}

// Draw is Plan for a hub's splice-in in a settlement.
func Draw(amount ln.Sat, rate ln.FeeRate, common ln.Weight) Share {
	fee := rate.Fee(common)
	return Share{Delta: amount, Fee: fee, Drawn: amount + fee}
}

// Relays reports whether an output is one that every node relays. Data carriers are left out,
// since a transaction may hold only one.
func Relays(out wire.TxOut) bool {
	switch txscript.GetScriptClass(out.PkScript) {
	case txscript.PubKeyHashTy, txscript.ScriptHashTy, txscript.WitnessV0PubKeyHashTy,
		txscript.WitnessV0ScriptHashTy, txscript.WitnessV1TaprootTy:
		return ln.Sat(out.Value) >= bolt3.DustLimit(out.PkScript)
	}
	return false
}

// NextFeeRate is the least that a peer may propose for a replacement.
func NextFeeRate(last ln.FeeRate) ln.FeeRate { return max(last*25/24, last+25) }

// ReplacingFeeRate is the least that we propose: every peer accepts it, and so do mempools.
func ReplacingFeeRate(last ln.FeeRate) ln.FeeRate { return max(NextFeeRate(last), last+ln.MinFeeRate) }
