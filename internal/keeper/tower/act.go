package tower

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/sweep"
)

// bid is the last fee that a penalty has offered, and the height at which it was raised.
type bid struct {
	Fee    ln.Sat `cbor:"1,keyasint"`
	Height int32  `cbor:"2,keyasint"`
}

// offer is a transaction, and the amount that it rescues.
type offer struct {
	tx     *wire.MsgTx
	amount ln.Sat
}

// revoked returns the penalty and the output script that a suspect has if it is a revoked commitment of the channel.
// The script is nil if the channel has no such secret.
func (c *channel) revoked(s *suspect) (claim.Revoked, []byte) {
	revealed, ok := c.Revoked.Secret(uint64(s.Number ^ c.Mask))
	if !ok {
		return claim.Revoked{}, nil
	}
	keys := bolt3.RevokedKeys(c.Revocation, c.Delayed, c.Key, revealed)
	return claim.Revoked{Keys: &keys, Secret: c.Secret, Revealed: revealed}, bolt3.ScriptOutput(keys.DelayedScript(c.Delay))
}

// Act returns every penalty and then every claim that the next block could hold, each the largest first. Call it when the
// Tower has read the tip. It repeats those that have not been mined, so an evicted or refused one needs no handling.
//
// None is for two channels, since a registrant can spend its own outputs, and would otherwise void a sweep of others'.
func (t *Tower) Act(market ln.FeeRate) (txs []*wire.MsgTx) {
	var penalties, claims []offer
	climbs := map[claimID]climb{}
	for _, s := range t.suspects {
		if !slices.ContainsFunc(s.Outputs, func(o output) bool { return !o.spent() }) {
			continue
		}
		for _, id := range s.Channels {
			c := t.channel(id)
			penalties, claims = append(penalties, t.penalties(s, c, market)...), append(claims, t.claims(s, c, market, climbs)...)
		}
	}
	t.climbs = climbs
	for _, offers := range [][]offer{penalties, claims} {
		slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.amount, a.amount) })
		for _, o := range offers {
			txs = append(txs, o.tx)
		}
	}
	return txs
}

func (t *Tower) penalties(s *suspect, c *channel, market ln.FeeRate) (offers []offer) {
	revoked, script := c.revoked(s)
	raised := false
	for i := range s.Outputs {
		o := &s.Outputs[i]
		if o.spent() || !bytes.Equal(o.Script, script) {
			continue
		}
		path := revoked.Late(c.Delay, o.At)
		if t.height() < path.From(o.At) {
			continue
		}
		raised = o.raiseBid(&path, c.Payout, market, t.height()) || raised
		if o.Bid.Fee > 0 {
			penalty := claim.Claim{OutPoint: o.OutPoint, Amount: o.Amount, Path: &path}
			offers = append(offers, offer{sweep.Alone(t.curve, penalty, c.Payout, o.Bid.Fee), o.Amount})
		}
	}
	if raised {
		t.save(s)
	}
	return offers
}

// raiseBid starts at the market. A penalty that blocks pass over doubles toward half of its amount, which it reaches before
// the cheat can sweep, whatever the estimate says. It reports whether the fee has changed.
func (o *output) raiseBid(path *claim.Path, payout []byte, market ln.FeeRate, height int32) bool {
	weight := path.WeightAlone(payout)
	next, rate := feebump.Tx{Weight: weight}, market
	if o.Bid.Fee > 0 {
		if height == o.Bid.Height {
			return false
		}
		next.Replaces = feebump.Bid{Fee: o.Bid.Fee, Weight: weight}
		due := feebump.Bid{Fee: feebump.SleepersDue(o.Amount, path.From(o.At), path.Deadline, height), Weight: weight}
		rate = feebump.ClaimRate(next.Replaces.Rate(), market, due.Rate(), false)
	}
	fee, ok := next.Next(rate.Fee(weight), min(feebump.ClaimBudget(o.Amount), sweep.MaxFee(o.Amount, payout)))
	if ok {
		o.Bid = bid{Fee: fee, Height: height}
	}
	return ok
}

// claims leaves out those that could be no HTLC's, since anybody who knows a mask can leave claims on its commitments.
// Another channel's claim on the same output displaces none: the cheat could leave one that is valid and never final.
func (t *Tower) claims(s *suspect, c *channel, market ln.FeeRate, climbs map[claimID]climb) (offers []offer) {
	depth := chain.Depth(s.Tx.Height, t.height())
	for _, ladder := range openClaims(c.Claims, s.Tx.ID) {
		id := claimID{c.id, ladder[0].TxIn[0].PreviousOutPoint}
		i := slices.IndexFunc(s.Outputs, func(o output) bool { return o.OutPoint == id.output && !o.spent() })
		if i < 0 {
			continue
		}
		o, climb := &s.Outputs[i], t.climbs[id]
		if tx := climb.next(ladder, o.Amount, depth, market); tx != nil && o.fits(tx) {
			offers, climbs[id] = append(offers, offer{tx, o.Amount}), climb
		}
	}
	return offers
}

// fits reports whether a claim has the output's script, and would be cheap for the Bitcoin node to check.
// The tower runs no script itself. That would hold up its callers, and a registrant can make valid junk as easily.
func (o *output) fits(tx *wire.MsgTx) bool {
	// maxSigOps is more than any HTLC's script has.
	const maxSigOps = 8
	dear := func(in *wire.TxIn) bool {
		// A coin's witness is a signature and a key, whose bytes could pass for a script of any cost. Any script of that length is cheap enough.
		short := len(bolt3.WitnessScript(in.Witness)) <= len(curve.Point{}) && in != tx.TxIn[0]
		return len(in.SignatureScript) > 0 || len(in.Witness) == 0 || !short && txscript.GetWitnessSigOpCount(nil, o.Script, in.Witness) > maxSigOps
	}
	return bytes.Equal(bolt3.ScriptOutput(bolt3.WitnessScript(tx.TxIn[0].Witness)), o.Script) && !slices.ContainsFunc(tx.TxIn, dear)
}
