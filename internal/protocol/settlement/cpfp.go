package settlement

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// child is the hub's latest spend of a released transaction's change, which pays for both.
type child struct {
	TxID chainhash.Hash `cbor:"1,keyasint"`
	// FeeRate is that of the two together.
	FeeRate ln.FeeRate `cbor:"2,keyasint"`
	Fee     ln.Sat     `cbor:"3,keyasint"`
	// Weight is zero in formats 4 and 5.
	Weight ln.Weight `cbor:"4,keyasint,omitzero"`
}

// mempoolSeen is the event that says which of a settlement's transactions the mempool holds.
type mempoolSeen struct {
	settlement *settlement
	txs        []*wire.MsgTx
}

// highest is the highest rate that has been ordered, by either method.
func (s *settlement) highest() ln.FeeRate { return max(s.FeeRate, s.ChildRate) }

// refused hears that the mempool did not take a transaction. A member may have spent its input. Or, if
// it was a replacement, others may have hung more on the one that it replaces than it can outbid.
func (s *settlement) refused(id chainhash.Hash) {
	if slices.ContainsFunc(s.Released, func(d *draft) bool { return d.Child.TxID == id }) {
		s.Refusal, s.dirty = "the mempool has refused its child, which is sent again after each block", true
	}
	if len(s.Released) == 0 || s.standing().TxID != id {
		return
	}
	s.Refusal, s.dirty = "the mempool has refused its newest transaction, which is sent again after each block", true
	s.seekRivals()
	if len(s.Released) > 1 && !s.ChildDue {
		s.ChildDue, s.dirty = true, true
	}
}

// loseChildCoins has a child made again if a block has spent one of its coins, and left out its parent.
func (s *settlement) loseChildCoins() (changed bool) {
	if s.confirmed() != nil || !slices.ContainsFunc(s.ChildCoins, s.c.Wallet.Spent) {
		return false
	}
	s.ChildCoins, s.ChildDue = slices.DeleteFunc(s.ChildCoins, s.c.Wallet.Spent), true
	for _, d := range s.Released {
		d.Child.FeeRate = 0 // its fee stays, since a child from before that coin may be back in the mempool
	}
	return true
}

// seekParent asks which transaction a child must spend. They all spend the hub's first coin.
func (s *settlement) seekParent() {
	if s.ChildDue && !s.seeking {
		s.seeking = true
		env := s.c.Env
		s.c.Chain.Mempool([]wire.OutPoint{s.Coins[0].OutPoint}, func(txs []*wire.MsgTx) { env.Post(&mempoolSeen{s, txs}) })
	}
}

// mempoolSeen brings the transaction that is in the mempool up to the highest rate ordered.
func (s *settlement) mempoolSeen(txs []*wire.MsgTx) {
	// A round that is under way has set its fee by the children that there are.
	s.seeking = false
	if s.Phase != watching {
		return
	}
	s.ChildDue, s.dirty = false, true
	if s.unsent() {
		if s.resend(txs); s.Phase != watching {
			return
		}
	}
	if len(txs) == 0 && s.rivalled { // A child would only add to what the replacement must outbid.
		s.ChildRate = s.standing().Child.FeeRate
		return
	}
	parent := s.standing()
	for _, tx := range txs {
		parent = cmp.Or(s.released(tx), parent)
	}
	paid := feebump.Bid{Fee: parent.Fee, Weight: parent.Weight}.Rate() // a replacement can pay far more than was ordered
	if s.confirmed() == nil && parent.Fate.ConflictAt == 0 && s.highest() > max(paid, parent.FeeRate, parent.Child.FeeRate) {
		s.payFor(parent)
	}
}

func (s *settlement) payFor(parent *draft) {
	tx, coins, fee, short := s.buildChild(parent)
	if short > 0 {
		more, _ := s.c.Wallet.Reserve(s.owner(), wallet.Need{Amount: short + short/4, FeeRate: s.highest(), MaxCoins: splice.MaxCoins})
		s.ChildCoins = append(s.ChildCoins, more...)
		tx, coins, fee, short = s.buildChild(parent)
	}
	if short > 0 || parent.HubFee+fee > s.limit(s.Budget) {
		s.c.Log.Warn("the hub's wallet or fee budget cannot pay for a settlement's child", "settlement", s.ID, "short_sat", short, "budget_sat", s.Budget)
		s.ChildRate = parent.Child.FeeRate
		return
	}
	s.c.Wallet.SignBuilt(tx, coins)
	s.c.Wallet.Publish(tx, coins[0].OutPoint)
	parent.Child = child{TxID: tx.TxHash(), FeeRate: s.highest(), Fee: fee, Weight: s.childWeight(len(coins))}
	s.c.Log.Info("settlement bumped by a child", "settlement", s.ID, "parent", parent.TxID, "txid", parent.Child.TxID, "fee_sat", fee)
}

// buildChild spends the parent's last output, which is the hub's change, or says how much it is short.
func (s *settlement) buildChild(parent *draft) (tx *wire.MsgTx, coins []wallet.Coin, fee, short ln.Sat) {
	last := len(parent.tx.TxOut) - 1
	coins = append(coins, s.c.Wallet.OwnCoin(wire.OutPoint{Hash: parent.TxID, Index: uint32(last)}, parent.tx.TxOut[last]))
	coins = append(coins, s.ChildCoins...)
	fee = feebump.Tx{
		Weight:   s.childWeight(len(coins)),
		Parent:   feebump.Bid{Fee: parent.Fee, Weight: parent.Weight},
		Replaces: feebump.Bid{Fee: parent.Child.Fee, Weight: cmp.Or(parent.Child.Weight, s.childWeight(1))},
	}.Fee(s.highest())
	change := wallet.Sum(coins) - fee
	if change < splice.MinOutput {
		return nil, nil, 0, splice.MinOutput - change
	}
	tx = spend(coins)
	tx.AddTxOut(wire.NewTxOut(int64(change), s.Change))
	return tx, coins, fee, 0
}

func (s *settlement) childWeight(coins int) ln.Weight {
	return bolt3.TxBaseWeight + ln.Weight(coins)*bolt3.KeyInputWeight + bolt3.OutputWeight(s.Change)
}

// replaceForChild turns an automatic bump into a replacement, within the budget, when payees have hung so much on the
// newest transaction that it can have no child of ours.
func (s *settlement) replaceForChild(child chainhash.Hash) {
	if s.c.Fees.Deadline == 0 || s.Phase != watching || s.confirmed() != nil || !slices.ContainsFunc(s.Released, func(d *draft) bool { return d.Child.TxID == child }) {
		return
	}
	if rate := min(s.ChildRate, s.affordable(s.limit(s.Budget), op.BumpReplace)); rate >= splice.ReplacingFeeRate(s.FeeRate) {
		s.FeeRate, s.dirty = rate, true
	}
}
