package onchain

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/protocol/wallet"
)

// A claim of one HTLC voids the transaction that times out all the others with it. A payee that had one mined in
// each block could so keep 483 HTLCs open for as many blocks, long after their payers were refunded. So timeouts
// that are voided again are split into parts, and the payee must then give up one HTLC of each part in every block.
const (
	// voidingsBeforeSplit spares the usual case, an honest payee that claims what it can in one block.
	voidingsBeforeSplit = 2
	// maxParts ends 483 HTLCs within 61 blocks. Each part takes a coin.
	maxParts = 8
	// leastPart keeps the cost of a part's coin from pricing out its HTLCs.
	leastPart = 4
	// cutTakes allows for a coin's return, its refund, and the ripening of its pieces.
	cutTakes = 12
)

// timeoutLease returns the lease of an offered HTLC's timeout.
func (t *pass) timeoutLease(o *output) lease {
	expiry := o.Terms.Expiry
	members, known := t.splits[expiry]
	if !known {
		if t.splits == nil {
			t.splits = map[uint32][]*output{}
		}
		members = t.state.splitTimeouts(expiry)
		t.splits[expiry] = members
	}
	rank := slices.Index(members, o)
	if rank < 0 {
		return lease{Use: forTimeouts, Expiry: expiry}
	}
	parts := min(maxParts, len(members)/leastPart)
	return lease{Use: forTimeoutParts + use(rank*parts/len(members)), Expiry: expiry}
}

// splitTimeouts returns the offered HTLCs of an expiry that were open when their timeouts were split, the largest
// first, or nil if they have not been. It goes by that block alone, since parts that traded HTLCs later would
// have to outbid each other in the mempool.
func (s *state) splitTimeouts(expiry uint32) (members []*output) {
	var voidedAt []int32
	for i := range s.Outputs {
		o := &s.Outputs[i]
		if o.Role != roleHTLC || !o.Terms.Offered || o.Terms.Delayed() || o.Terms.Expiry != expiry {
			continue
		}
		members = append(members, o)
		if o.SpentAt != 0 && !o.TimedOut && s.TimingOut.has(o.HTLC) {
			voidedAt = append(voidedAt, o.SpentAt)
		}
	}
	slices.Sort(voidedAt)
	voidedAt = slices.Compact(voidedAt)
	if len(voidedAt) < voidingsBeforeSplit {
		return nil
	}
	splitAt := voidedAt[voidingsBeforeSplit-1]
	members = slices.DeleteFunc(members, func(o *output) bool { return o.SpentAt != 0 && o.SpentAt <= splitAt })
	if len(members) < 2*leastPart {
		return nil
	}
	slices.SortStableFunc(members, func(a, b *output) int { return cmp.Compare(b.Amount, a.Amount) })
	return members
}

// awaitsCut reports whether the timeouts of some expiry are in parts, and no open forward's payer is about to run out.
func (t *pass) awaitsCut() bool {
	split := false
	for _, members := range t.splits {
		split = split || members != nil
	}
	return split && !slices.ContainsFunc(t.state.Outputs, func(o output) bool {
		if o.SpentAt != 0 || o.HTLC == noHTLC || !o.Terms.Offered {
			return false
		}
		h := &t.snap.HTLCs[o.HTLC]
		return !h.Own && h.upstreamExpiry()-t.Height < cutTakes
	})
}

// leavesToCut reports whether a part passes over a coin that the close has used before, and has it returned. It may be
// the wallet's only one. A transaction that is voided never spends it, so no other part would ever get a coin.
func (t *pass) leavesToCut(held heldCoin, n wallet.Need) bool {
	leaves := n.Part && len(held.Beside) > 0 && n.Cuttable(held.Coin.Amount)
	if leaves {
		t.toCut = append(t.toCut, held.Coin)
	}
	return leaves
}

// whole returns the lease that this one's HTLCs were in before they left it, or itself.
func (p lease) whole() lease {
	switch {
	case p.Use == forSuccesses:
		return lease{Use: forSuccesses}
	case p.Use >= forTimeoutParts:
		return lease{Use: forTimeouts, Expiry: p.Expiry}
	}
	return p
}
