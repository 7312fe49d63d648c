package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// A stale node may have lost the link between the two HTLCs of a forward. A timeout shows its HTLC's hash, so the closes
// tell each other of theirs. The payer's lets us find our offer to the payee, and ours shows that the payer's refund cost us nothing.

// Timeout is an HTLC of a stale channel that the chain has given back to the side that offered it.
type Timeout struct {
	Output  wire.OutPoint `cbor:"1,keyasint"`
	Offered bool          `cbor:"2,keyasint,omitzero"` // by us
	// ShortHash is the RIPEMD-160 of its hash.
	ShortHash [20]byte `cbor:"3,keyasint"`
	Amount    ln.Sat   `cbor:"4,keyasint"`
	// LockTime is no lower than its expiry, unless LatestExpiry is set.
	LockTime uint32 `cbor:"5,keyasint"`
	// LatestExpiry bounds that of a delayed refund, whose payer can choose any LockTime.
	LatestExpiry uint32 `cbor:"6,keyasint,omitzero"`
}

// toldTimeout is one of this close's that has been reported.
type toldTimeout struct {
	Timeout `cbor:"1,keyasint"`
	// Harmless says that we have taken back what we had forwarded of it, or have booked that as a loss.
	Harmless bool `cbor:"2,keyasint,omitzero"`
}

// stale reports whether a lost state may have dealt with the channel's HTLCs. Anybody can pay us in the shape
// of a commitment, so a Found one needs another reason.
func (t *pass) stale() bool {
	return t.Stale || t.state.Behind && (t.snap.Found == nil || t.Identified)
}

func (c *Monitor) told(o *output) *toldTimeout {
	for i := range c.state.Timeouts {
		if k := &c.state.Timeouts[i]; k.Output == o.OutPoint {
			return k
		}
	}
	return nil
}

// timeoutOf describes an output that was spent without a preimage. It leaves out an HTLC whose preimage we have.
func (c *Monitor) timeoutOf(o *output) (k Timeout, ok bool) {
	k = Timeout{Output: o.OutPoint, Amount: o.Amount}
	switch u := c.unreadAt(o); {
	case o.HTLC != noHTLC:
		h := &c.snap.HTLCs[o.HTLC]
		k.Offered, k.ShortHash, k.LockTime = h.Offered, hashes.RIPEMD160(h.Hash), h.Expiry
		return k, !h.Own && c.state.HTLCs[o.HTLC].Preimage == nil
	case u == nil || u.Preimage != nil:
	case u.TimedOut != nil:
		k.ShortHash, k.LockTime = [20]byte(u.TimedOut), u.LockTime
		if u.Delayed { // We admitted it only if no refund could be mined before its expiry.
			k.LatestExpiry = uint32(o.SpentAt)
		}
		return k, true
	case u.TakenBack != nil:
		k.Offered, k.ShortHash, k.LockTime = true, [20]byte(u.TakenBack), u.LockTime
		return k, true
	}
	return k, false
}

func (t *pass) shareTimeouts() {
	s := &t.state
	if t.cfg.Timeouts == nil || !t.stale() || s.Close.Kind == Revoked {
		return
	}
	for i := range s.Outputs {
		o := &s.Outputs[i]
		if !o.TimedOut || !t.final(o.SpentAt) || t.told(o) != nil {
			continue
		}
		if k, ok := t.timeoutOf(o); ok {
			t.share(k)
		}
	}
	for _, i := range s.Forfeited { // each is a loss here, so its payer's refund must not be a possible one too
		h, none := &t.snap.HTLCs[i], output{OutPoint: wire.OutPoint{Hash: s.Close.TxID, Index: ^uint32(i)}}
		if !h.Own && t.final(s.Close.Height) && t.told(&none) == nil {
			t.share(Timeout{Output: none.OutPoint, Offered: true, ShortHash: hashes.RIPEMD160(h.Hash), Amount: h.Amount.Sat()})
		}
	}
	all := t.cfg.Timeouts()
	if len(all) != t.weighedTimeouts {
		t.weighedTimeouts = len(all)
		for i := range s.Timeouts {
			k := &s.Timeouts[i]
			k.Harmless = k.Harmless || !k.Offered && cancelOut(all, k.ShortHash)
		}
	}
	t.searchExpiries(all)
}

func (t *pass) share(k Timeout) {
	t.state.Timeouts, t.result.Timeouts = append(t.state.Timeouts, toldTimeout{Timeout: k}), append(t.result.Timeouts, k)
}

// cancelOut reports whether we have taken back an offer for each refund of a hash.
func cancelOut(all []Timeout, short [20]byte) bool {
	var unmatched int
	var in, out ln.Sat
	for i := range all {
		switch k := &all[i]; {
		case k.ShortHash != short:
		case k.Offered:
			unmatched, out = unmatched-1, out+k.Amount
		default:
			unmatched, in = unmatched+1, in+k.Amount
		}
	}
	return unmatched <= 0 && mayBeForward(in, out)
}

// mayBeForward allows for any fee that a payer would bear, since the policy of that day may be lost too.
func mayBeForward(in, out ln.Sat) bool { return out <= in && in <= 2*out }

// Our offer's script holds its expiry, which lies less than maxExpiryGap below the payer's. A hub can have thousands of
// closes and of refunds, so each close tries only expiriesPerBlock. No deadline binds our timeout once the payer has its refund.
const (
	maxExpiryGap     = 2016
	expiriesPerBlock = 256
)

// expirySearch gives the refunds one try each in turn. It starts anew after a restart.
type expirySearch struct {
	// queue goes by lock times. unlikely has the delayed refunds for which that has failed, and gets the tries that are left over.
	queue, unlikely []guess
	// seen counts the Timeouts that have been considered, and height is that of the last tries.
	seen   int
	height int32
}

// guess is a refund, and how many expiries have been tried for it.
type guess struct {
	Timeout
	tries uint32
}

// searchExpiries looks for our offers in a commitment whose owner has not given their terms.
func (t *pass) searchExpiries(all []Timeout) {
	s, x := &t.state, &t.expiries
	if !s.Close.Named || t.Height < t.Tip || t.Height == x.height {
		return
	}
	x.height = t.Height
	open, amounts := t.unexplainedByScript()
	for _, k := range all[x.seen:] {
		if !k.Offered && slices.ContainsFunc(amounts, func(out ln.Sat) bool { return mayBeForward(k.Amount, out) }) {
			x.queue = append(x.queue, guess{Timeout: k})
		}
	}
	x.seen = len(all)
	for n := 0; n < expiriesPerBlock && len(x.queue)+len(x.unlikely) > 0 && len(open) > 0; n++ {
		if len(x.queue) > 0 {
			t.guessByLockTime(open)
		} else {
			t.guessAnyExpiry(open)
		}
	}
}

func (t *pass) guessByLockTime(open map[string][]*output) {
	x := &t.expiries
	g := x.queue[0]
	gap := (uint32(t.ExpiryDelta) + g.tries) % maxExpiryGap
	x.queue, g.tries = x.queue[1:], g.tries+1
	switch {
	case t.tryExpiry(open, g.ShortHash, g.LockTime-min(gap, g.LockTime)):
	case g.tries < maxExpiryGap:
		x.queue = append(x.queue, g)
	case g.LatestExpiry != 0:
		x.unlikely = append(x.unlikely, guess{Timeout: g.Timeout})
	}
}

// guessAnyExpiry counts down from the furthest expiry that the commitment can hold, to a height that the snapshot has seen.
func (t *pass) guessAnyExpiry(open map[string][]*output) {
	x, oldest := &t.expiries, uint32(0)
	if len(t.snap.Fundings) > 0 {
		oldest = uint32(t.snap.Fundings[0].ConfirmedAt)
	}
	g := x.unlikely[0]
	expiry := min(g.LatestExpiry, uint32(t.minedAt())+maxExpiryGap) - g.tries
	x.unlikely, g.tries = x.unlikely[1:], g.tries+1
	if !t.tryExpiry(open, g.ShortHash, expiry) && expiry > oldest {
		x.unlikely = append(x.unlikely, g)
	}
}

// tryExpiry explains the outputs that are our offer with that hash and expiry, and takes them out of open.
func (t *pass) tryExpiry(open map[string][]*output, shortHash [20]byte, expiry uint32) (found bool) {
	for _, terms := range (bolt3.HTLC{ShortHash: &shortHash, Expiry: expiry}).ReceivedKinds() {
		script := string(bolt3.ScriptOutput(t.state.Close.Keys.HTLCScript(terms)))
		for _, o := range open[script] {
			t.explain(o, terms, noPeerReport)
			found = true
		}
		delete(open, script)
	}
	return found
}
