package settlement

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	// The hub's change is split while its wallet has fewer than poolSize coins of wallet.PoolCoin or more,
	// so that several settlements can be open at once.
	poolSize = 4

	// hubRoom is kept free for the hub's own inputs and outputs, and for long counts.
	hubRoom ln.Weight = 16_000
	// An unsigned input takes this many bytes.
	inputBytes = 41
)

// fit leaves out the members that would make the transaction too big to relay or to send. Those with many
// payouts come last, so that they crowd out nobody else.
func (s *settlement) fit() {
	weight, size := hubRoom, int(hubRoom/4)
	payouts := func(m *member) int { return max(len(m.Part.Member.Outputs), splice.BasicOutputs) }
	members := s.present()
	slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(payouts(a), payouts(b)) })
	for _, m := range members {
		partSize := (1 + len(m.Part.Coins())) * inputBytes
		for _, out := range m.Part.Outputs() {
			partSize += out.SerializeSize()
		}
		if weight+m.Part.Weight() > splice.MaxWeight || size+partSize > lnwire.MaxDraftTx {
			s.leaveOut(m, "it did not fit", false)
			continue
		}
		weight, size = weight+m.Part.Weight(), size+partSize
	}
}

// draft builds the next round's transaction and sends it out.
func (s *settlement) draft() {
	if s.mustNotReplace() {
		s.giveUp(spoiledTooOften)
		return
	}
	if s.Asks >= splice.MaxCandidates && len(s.Released) > 0 && !s.Rescuing {
		// Another would hold only those that have sat rounds out.
		s.giveUp("its members hold as many transactions as they can; bump it by a child")
		return
	}
	s.fit()
	present := s.present()
	if len(present) == 0 {
		s.giveUp(noMembers)
		return
	}
	if s.Change == nil {
		// Only once, because a view of the wallet reads every input of every open settlement.
		s.Change, s.PoolShort = s.c.Wallet.NewScript(true), s.c.Wallet.PoolShort(poolSize, s.owner())
		s.Anchors, s.AnchorCoin = s.c.Wallet.AnchorsToAdd(s.c.Wallet.View().Spendable+wallet.Sum(s.Coins)-s.drawn()), s.c.Wallet.AnchorCoin()
	}
	d, short := s.build(present)
	if short > 0 && s.cover(short, splice.MaxCoins) == nil {
		d, short = s.build(present)
	}
	if short > 0 && s.Anchors > 0 {
		s.Anchors = 0 // the reserve can wait for the next settlement
		d, short = s.build(present)
	}
	if short > 0 && s.dropLargestDraw() {
		s.draft()
		return
	}
	if short > 0 {
		s.giveUp("the hub's wallet cannot pay the fee")
		return
	}
	if len(s.Released) == 0 && s.FeeRate > s.Quoted && d.HubFee > s.limit(s.Budget) {
		// A bump came before its cost could be known.
		most := feebump.Bid{Fee: max(0, s.limit(s.Budget)) + d.Fee - d.HubFee, Weight: d.Weight}.Rate()
		s.FeeRate = max(s.Quoted, min(most, s.FeeRate-1))
		s.draft()
		return
	}
	if s.overBudget(d.HubFee) {
		s.giveUp("it would cost the hub more than its fee budget")
		return
	}
	if len(s.Released) > 0 && !s.Rescuing && d.HubFee > s.unkept() {
		s.giveUp("its fee needs money that is kept for queued splices or owed to peers")
		return
	}
	var raw bytes.Buffer
	_ = d.tx.SerializeNoWitness(&raw) // a Buffer takes every write
	s.c.Env.Put(txKey(s.ID, d.TxID), raw.Bytes())
	s.Draft, d.Height = d, s.check.tip
	s.Rounds++
	for _, m := range present {
		m.Done, m.Witnesses, m.Objection, m.Recalled = letters.Call, nil, "", false
		s.saveMember(m)
	}
	s.enter(drafting)
}

// build lays out the hub's coins, each part's inputs and outputs in turn, and the hub's change. The
// members pay what they were quoted and the hub pays the rest, or says how much it is short.
func (s *settlement) build(members []*member) (d *draft, short ln.Sat) {
	tx := spend(s.Coins)
	// A member refuses a txid that it still holds, so each round gets its own.
	tx.TxIn[0].Sequence -= s.Rounds
	weight := bolt3.TxBaseWeight + 16 + ln.Weight(len(s.Coins))*bolt3.KeyInputWeight
	var paid ln.Sat
	for _, m := range members {
		tx.AddTxIn(&wire.TxIn{PreviousOutPoint: m.Part.Spends, Sequence: splice.Sequence})
		for _, coin := range m.Part.Coins() {
			tx.AddTxIn(&wire.TxIn{PreviousOutPoint: coin.OutPoint, Sequence: splice.Sequence})
		}
		for _, out := range m.Part.Outputs() {
			tx.AddTxOut(&out)
		}
		weight += m.Part.Weight()
		paid += m.Part.Member.Fee + m.Part.Hub.Fee
	}

	// The pool gets back as many coins as the draws have taken from it.
	funds, wanted := wallet.Sum(s.Coins)-s.drawn(), s.PoolShort
	if s.drawn() > 0 {
		wanted = max(wanted, len(s.Coins))
	}
	pieces := max(1, min(wanted, int(funds/(4*wallet.PoolCoin))))
	for range s.Anchors {
		tx.AddTxOut(wire.NewTxOut(int64(s.AnchorCoin), s.Change))
	}
	weight += ln.Weight(s.Anchors+pieces) * bolt3.OutputWeight(s.Change)
	rate := cmp.Or(s.RoundRate, s.FeeRate)
	fee := max(rate.Fee(weight), paid, s.outbid(weight))
	change := funds + paid - fee - ln.Sat(s.Anchors)*s.AnchorCoin
	if least := ln.Sat(pieces) * splice.MinOutput; change < least {
		return nil, least - change
	}
	for ; pieces > 0; pieces-- {
		piece := change / ln.Sat(pieces)
		tx.AddTxOut(wire.NewTxOut(int64(piece), s.Change))
		change -= piece
	}
	return &draft{TxID: tx.TxHash(), Members: len(members), FeeRate: rate, Fee: fee, HubFee: fee - paid, Weight: weight, tx: tx}, 0
}

// outbid is the least fee of a replacement. That may be smaller than the one that it replaces, but must still pay more than that and its child.
func (s *settlement) outbid(weight ln.Weight) (fee ln.Sat) {
	for _, old := range s.Released {
		if old.Fate.ConflictAt == 0 && !s.unopposed {
			alone, withChild := feebump.Bid{Fee: old.Fee, Weight: old.Weight}, feebump.Bid{Fee: old.Fee + old.Child.Fee}
			fee = max(fee, alone.Outbid(weight), withChild.Outbid(weight))
		}
	}
	return fee
}

// spend starts a transaction with coins of the hub's.
func spend(coins []wallet.Coin) *wire.MsgTx {
	tx := &wire.MsgTx{Version: 2}
	for _, coin := range coins {
		tx.AddTxIn(&wire.TxIn{PreviousOutPoint: coin.OutPoint, Sequence: splice.Sequence})
	}
	return tx
}

// signCoins signs the first inputs of tx, which spend the hub's coins.
func (c *Coordinator) signCoins(tx *wire.MsgTx, coins []wallet.Coin) {
	hasher := bolt3.NewHasher(tx)
	for i, coin := range coins {
		tx.TxIn[i].Witness = wallet.Sign(c.Env.Curve(), c.Ring, hasher, i, coin)
	}
}
