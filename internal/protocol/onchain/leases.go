package onchain

import (
	"maps"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/protocol/wallet"
)

// A coin is held only for a transaction that pays the market, and every loan ends whatever the peer does. In blocks:
const (
	// leftBehind is how long a claim keeps its coin once it cannot pay the market.
	leftBehind = 2
	// maxTries is how often one that is not pressing is offered. Something that we cannot see is then keeping it
	// out, so its lease goes without a coin for restBlocks.
	maxTries   = 24
	restBlocks = 144
)

// borrows reports whether a transaction may have coins in this block, and keeps them for it if so.
func (t *pass) borrows(q quote) bool {
	s, p := &t.state, q.id.Lease
	if !t.mayHaveCoins(q) {
		return false
	}
	for i := range s.Coins {
		held := &s.Coins[i]
		if held.Lease != p || held.SpentAt != 0 {
			continue
		}
		if held.UsedAt < t.Height && !q.pressing {
			held.Tries++
		}
		if held.Tries >= maxTries && !q.pressing {
			if s.Resting == nil {
				s.Resting = map[lease]int32{}
			}
			s.Resting[p] = t.Height + restBlocks
			if t.doubted() > q.tx(q.weightWith(1)).Reaches(q.credit) { // It may lack only its credit's next doubling.
				s.Resting[p] -= maxTries
			}
			return false
		}
		held.UsedAt = t.Height
	}
	t.inUse = append(t.inUse, p)
	return true
}

func (t *pass) mayHaveCoins(q quote) bool {
	return t.affordable(q) && (q.pressing || t.Height >= t.state.Resting[q.id.Lease])
}

// keepLeases frees the coins of all other leases.
func (t *pass) keepLeases(keep ...lease) {
	for i := range t.state.Coins {
		if held := &t.state.Coins[i]; !slices.Contains(keep, held.Lease) {
			t.free(held)
		}
	}
}

// free takes an unspent coin out of its lease, and notes what the lease had bid with it.
func (t *pass) free(held *heldCoin) {
	if held.SpentAt != 0 || held.Lease.Use == unused {
		return
	}
	dearest := t.dearestBid(held.Lease)
	held.Lease, held.Fee, held.Weight = lease{}, dearest.Fee, dearest.Weight
}

// dearestBid is the highest of a lease's transactions that could still be mined.
func (t *pass) dearestBid(p lease) (dearest bid) {
	for id, b := range t.state.Bids {
		live := t.state.Close.Kind == Unspent || id.Output.Hash == t.state.Close.TxID
		if id.Lease == p && live && (b.Fee > dearest.Fee || b.Fee == dearest.Fee && b.Weight > dearest.Weight) {
			dearest = b
		}
	}
	return dearest
}

// forgetBids has the next claims of some leases start afresh.
func (t *pass) forgetBids(of func(lease) bool) {
	maps.DeleteFunc(t.state.Bids, func(id claimID, _ bid) bool { return id.Lease.Use != unused && of(id.Lease) })
}

// freeIdle takes the coins from the leases that the market has left behind.
func (t *pass) freeIdle() {
	var idle []lease
	for i := range t.state.Coins {
		held := &t.state.Coins[i]
		if held.SpentAt == 0 && held.Lease.Use != unused && !slices.Contains(t.inUse, held.Lease) && t.Height > held.UsedAt+leftBehind {
			idle = append(idle, held.Lease)
			t.free(held)
		}
	}
	t.forgetBids(func(p lease) bool { return slices.Contains(idle, p) })
}

// returnCoins gives back each coin that this turn's transactions have no use for.
func (t *pass) returnCoins() {
	s := &t.state
	t.freeIdle()
	// Until the close and the spends of what we claimed are final, a reorg could call for the same coins again.
	if s.Close.Kind != Unspent && !t.final(s.Close.Height) {
		return
	}
	s.Coins = slices.DeleteFunc(s.Coins, func(held heldCoin) bool {
		done := t.final(held.SpentAt)
		if held.SpentAt == 0 {
			// A lease that the wallet refuses may have to make do with it.
			wanted := (len(t.shortages) > 0 || s.Asking > 0 || t.gathers) && !slices.Contains(t.toCut, held.Coin)
			done = held.Lease.Use == unused && !slices.ContainsFunc(held.Beside, t.justSpent) && !wanted
		}
		if done {
			t.result.Returned = append(t.result.Returned, wallet.Returned{Coin: held.Coin, Rival: t.rival(held)})
		}
		return done
	})
}

// rival returns the claim that could still spend a coin, or nil.
func (t *pass) rival(held heldCoin) *wallet.Rival {
	if held.Rival != nil && held.SpentAt == 0 {
		return held.Rival
	}
	for _, first := range slices.Backward(held.Beside) {
		if held.SpentAt == 0 && t.spendable(first) {
			return &wallet.Rival{Spends: first, Fee: held.Fee, Weight: held.Weight}
		}
	}
	return nil
}

func (t *pass) justSpent(at wire.OutPoint) bool {
	spent := t.state.spentAt(at)
	return spent != 0 && !t.final(spent)
}

// spendable reports whether a block could yet spend an output of one of the channel's commitments.
func (t *pass) spendable(at wire.OutPoint) bool {
	s := &t.state
	return s.Close.Kind == Unspent || at.Hash == s.Close.TxID && s.spentAt(at) == 0
}

func (s *state) spentAt(at wire.OutPoint) int32 {
	if i := slices.IndexFunc(s.Outputs, func(o output) bool { return o.OutPoint == at }); i >= 0 {
		return s.Outputs[i].SpentAt
	}
	return 0
}
