package settlement

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// An earlier release's wallet gave a settlement up after 2,016 blocks, and with it the members' signatures.

// resendEvery is the blocks between tries, each of which may wake the members.
const resendEvery = 12

// unsent reports whether the newest transaction could be mined, but the wallet lacks it.
func (s *settlement) unsent() bool {
	return s.Phase == watching && s.confirmed() == nil && s.newest().Fate.ConflictAt == 0 && !s.c.Wallet.Sends(s.newest().TxID)
}

// seekUnsent has the mempool looked into, as for a child.
func (s *settlement) seekUnsent(b *chain.Block) (changed bool) {
	if b.Height < max(s.c.present(), s.resendAt) || !s.unsent() {
		return false
	}
	s.resendAt, s.ChildDue = b.Height+resendEvery, true
	return true
}

// resend gives the wallet the mempool's copy. If there is none, the members sign again.
func (s *settlement) resend(mempool []*wire.MsgTx) {
	for _, tx := range mempool {
		if s.released(tx) == s.newest() {
			s.publish(tx)
			return
		}
	}
	for _, d := range s.Released {
		if !s.c.Wallet.Sends(d.TxID) {
			s.c.Wallet.Forget(d.TxID) // for its children, which that release went on making
		}
	}
	s.replace()
	s.unopposed = len(mempool) == 0
}
