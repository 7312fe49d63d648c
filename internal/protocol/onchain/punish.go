package onchain

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// FallbackScript is where a close pays if the wallet cannot be asked. The wallet always watches its first change
// address, and the seed alone finds that.
func FallbackScript(ring *keys.Ring) []byte {
	return bolt3.KeyOutput(curve.Public(ring.Wallet(wallet.FirstChange.Change, wallet.FirstChange.Index)))
}

// sweepsTo reports whether a claim that pays a script has reached the wallet. A penalty may come from a replica
// that never learned Snapshot.Sweep.
func (c *Monitor) sweepsTo(script []byte) bool {
	return bytes.Equal(script, c.snap.Sweep) || c.state.Close.Kind == Revoked && bytes.Equal(script, FallbackScript(c.cfg.Ring))
}

// Punish takes the place of Act for a Monitor whose snapshot may be old, and whose state nobody stores. It returns only
// penalties, which are safe from any state: the secret proves the revocation, and each pays its fee from what it takes.
//
// searching is as in Result.
func (c *Monitor) Punish(view View) (penalties []*wire.MsgTx, searching bool) {
	if c.state.Close.Kind != Revoked || view.Height < view.Tip {
		return nil, false
	}
	t := &pass{Monitor: c, View: view}
	c.notePrices(view)
	t.searchPast()
	for _, o := range t.unspent() {
		if o.Role == roleTheirDelayed || o.Role == roleHTLC {
			t.claimAlone(o)
		}
	}
	t.punishTogether()
	return t.result.Broadcast, t.result.Searching
}
