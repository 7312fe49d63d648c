package channel

import (
	"cmp"
	"math"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/sweep"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// A payer that has our preimage can publish a commitment with its HTLC, and take that back after the claim window. So a phone
// leaves signed claims with its tower. Their fees rise with their relative timelocks, so that the tower cannot begin with the dearest.
const (
	// maxRungs is the most versions of one claim. The last of them is valid after lastRung blocks, or lastBlocks before the payer's timeout.
	maxRungs   = 8
	lastRung   = 112
	lastBlocks = 8
	// claimBytes bounds the first version of a sealed claim and rungBytes each other. boxesBytes bounds their wrapping.
	claimBytes, rungBytes, boxesBytes = 420, 90, 4096
)

// TowerClaims signs the claims of the settled payments on every commitment that could be mined.
// leftOut counts the payments with a claim that has found no room.
func (c Warded) TowerClaims(payout []byte) (sealed []tower.SealedClaims, leftOut int) {
	// A commitment that only we can publish, or that only a reorg can bring back, gets just the room that is left over.
	var needed, spare []commitments.Settled
	closed, onOurs := c.Progress(), c.closesOnOurs()
	for _, o := range c.commits.SettledOutputs() {
		if o.Ours && !onOurs || closed.Height != 0 && o.Commitment != closed.TxID || !c.unclaimed(c.commits.Find(true, o.ID)) {
			spare = append(spare, o)
		} else {
			needed = append(needed, o)
		}
	}
	// Those that the payer could steal come first, and then the largest. One payment's claims stay together, or the payer
	// would publish the commitment that has the fewest.
	mostAtRisk := func(a, b commitments.Settled) int {
		switch {
		case a.Revealed && !b.Revealed:
			return -1
		case b.Revealed && !a.Revealed:
			return 1
		}
		return cmp.Or(cmp.Compare(b.Terms.Amount, a.Terms.Amount), cmp.Compare(a.ID, b.ID))
	}
	slices.SortStableFunc(needed, mostAtRisk)
	slices.SortStableFunc(spare, mostAtRisk)
	rungs, free := maxRungs, tower.MaxClaimBytes
	if onOurs {
		// Each is a box of its own, which stays when a later child has other change, since a miner may still prefer the earlier.
		for _, tx := range c.resolver().monitor.SignForTower() {
			box := tower.Seal(tx.TxIn[0].PreviousOutPoint.Hash, []tower.Ladder{{tx}})
			sealed, free = append(sealed, box), free-box.Size()
		}
	}
	for rungs > 2 && roomFor(rungs, free) < len(needed) {
		rungs--
	}
	outputs, room := slices.Concat(needed, spare), roomFor(rungs, free)
	var order []chainhash.Hash
	ladders := map[chainhash.Hash][]tower.Ladder{}
	for _, o := range outputs[:min(len(outputs), room)] {
		ladder := c.ladder(&o, payout, rungs)
		if ladder == nil {
			continue
		}
		if ladders[o.Commitment] == nil {
			order = append(order, o.Commitment)
		}
		ladders[o.Commitment] = append(ladders[o.Commitment], ladder)
	}
	for _, id := range order {
		box := tower.Seal(id, ladders[id])
		box.Rank = tower.Spare
		if slices.ContainsFunc(needed, func(o commitments.Settled) bool { return o.Commitment == id }) {
			box.Rank = tower.Needed
		}
		sealed = append(sealed, box)
	}
	return sealed, len(slices.CompactFunc(needed[min(len(needed), room):], func(a, b commitments.Settled) bool { return a.ID == b.ID }))
}

// roomFor is how many claims of that many versions a tower takes in so many bytes.
func roomFor(rungs, bytes int) int {
	return min(tower.MaxClaims, (bytes-boxesBytes)/(claimBytes+(rungs-1)*rungBytes))
}

// ladder returns nil for an output whose claim needs a coin, or would cost over half of it.
func (c Warded) ladder(o *commitments.Settled, payout []byte, rungs int) (ladder tower.Ladder) {
	b, owner, other := c.env.Curve, &c.Remote.Basepoints, &c.Local.Basepoints
	if o.Ours {
		owner, other = other, owner
	}
	keys := bolt3.DeriveKeys(b, owner, other, o.Point)
	path := claim.HTLCSuccess(bolt3.DeriveSecret(c.secrets().HTLC, c.Local.HTLC, o.Point), keys.HTLCScript(o.Terms), o.Preimage, claim.NoDeadline)
	spend := claim.Claim{OutPoint: o.OutPoint(), Amount: o.Terms.Amount.Sat(), Path: &path}
	if o.Ours && o.Terms.HasSecondStage() {
		if o.PrepaidSig == nil {
			return nil
		}
		stage := sweep.SecondStage{Keys: &keys, Delay: c.Local.Delay}
		return tower.Ladder{stage.Prepaid(b, sweep.HTLC{Claim: spend, Terms: o.Terms, PeersSignature: *o.PrepaidSig})}
	}
	weight, most := path.WeightAlone(payout), min(feebump.ClaimBudget(spend.Amount), sweep.MaxFee(spend.Amount, payout))
	if most < ln.MinFeeRate.Fee(weight) {
		return nil
	}
	first := min(most, c.env.Market().Fee(weight))
	depth, span := c.climbFor(o)
	for rung, last := 0, (feebump.Bid{}); rung < rungs; rung++ {
		growth := math.Pow(float64(most)/float64(first), float64(rung)/float64(rungs-1))
		fee := min(most, ln.Sat(math.Round(float64(first)*growth)))
		if fee >= last.Outbid(weight) {
			path.Sequence, last = bolt3.HTLCSequence, feebump.Bid{Fee: fee, Weight: weight}
			if rung > 0 {
				path.Sequence = uint32(depth + rung*span/(rungs-1))
			}
			ladder = append(ladder, sweep.Alone(b, spend, payout, fee))
		}
	}
	return ladder
}

// climbFor returns the commitment's depth from which a claim's fee may rise, and the blocks in which it reaches its highest.
// On one that is mined already, the timelocks count from now, or the dearest version would be valid at once.
func (c Warded) climbFor(o *commitments.Settled) (depth, span int) {
	closed := c.Progress()
	if closed.TxID != o.Commitment {
		return bolt3.HTLCSequence, lastRung
	}
	timeout := int(o.Terms.Expiry) - int(closed.Height)
	if o.Terms.Windowed {
		timeout = max(timeout, bolt3.ClaimWindow)
	}
	depth = min(chain.Depth(closed.Height, max(c.env.Height, c.env.Tip)), math.MaxUint16-lastRung)
	return depth, min(lastRung, max(maxRungs-1, timeout-lastBlocks-depth))
}
