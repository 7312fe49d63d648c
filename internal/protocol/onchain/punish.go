package onchain

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// FallbackScript is where a close pays if the wallet cannot be asked. The wallet always watches its first change
// address, and the seed alone finds that.
func FallbackScript(ring *keys.Ring) []byte {
	return bolt3.KeyOutput(curve.Public(ring.Wallet(wallet.FirstChange.Change, wallet.FirstChange.Index)))
}

// sweepsTo reports whether a claim that pays a script has reached the wallet. It may come from a replica
// that never learned Snapshot.Sweep.
func (c *Monitor) sweepsTo(script []byte) bool {
	return bytes.Equal(script, c.snap.Sweep) || bytes.Equal(script, FallbackScript(c.cfg.Ring))
}

// Punish takes the place of Act for a Monitor whose snapshot may be old, and whose state nobody stores. It returns only what is
// safe from any state, and pays its fee from what it takes: penalties, whose secret proves the revocation, and the claims of
// received HTLCs whose preimages it has been given.
//
// searching is as in Result.
func (c *Monitor) Punish(view View) (claims []*wire.MsgTx, searching bool) {
	if c.state.Close.Kind == Unspent || view.Height < view.Tip {
		return nil, false
	}
	t := &pass{Monitor: c, View: view}
	c.notePrices(view)
	t.searchPast()
	for _, o := range t.unspent() {
		if c.isReceived(o) || c.state.Close.Kind == Revoked && (o.Role == roleTheirDelayed || o.Role == roleHTLC) {
			t.claimAlone(o)
		}
	}
	t.punishTogether()
	return t.result.Broadcast, t.result.Searching
}

// isReceived reports whether an output is an HTLC that only its preimage can bring us.
func (c *Monitor) isReceived(o *output) bool {
	return c.state.Close.Kind != Revoked && o.Role == roleHTLC && o.HTLC != noHTLC && !c.snap.HTLCs[o.HTLC].Offered
}

// LackedPreimages lists the ids of the received HTLCs on chain that Punish could claim after a Fulfil.
func (c *Monitor) LackedPreimages() (ids []uint64) {
	for i := range c.state.Outputs {
		if o := &c.state.Outputs[i]; o.SpentAt == 0 && c.isReceived(o) && c.state.HTLCs[o.HTLC].Preimage == nil {
			ids = append(ids, c.snap.HTLCs[o.HTLC].ID)
		}
	}
	return ids
}

// EachPaidForward visits the incoming HTLC of each offered one whose preimage the peer has shown.
func (c *Monitor) EachPaidForward(visit func(incoming htlc.PaymentID, preimage *ln.Preimage)) {
	for i := range c.snap.HTLCs {
		h, preimage := &c.snap.HTLCs[i], c.state.HTLCs[i].Preimage
		if racing, is := c.state.Racing[i]; is {
			preimage = &racing
		}
		if h.Offered && preimage != nil && len(h.Origin) > 0 && htlc.IsForward(h.Origin) {
			visit(htlc.Upstream(h.Origin), preimage)
		}
	}
}
