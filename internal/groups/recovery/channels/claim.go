package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/stray"
)

// A commitment that the search has found is ours if it pays a key of the pool, the key for a known peer, or fits a returned backup.

// smallPool is the part of the pool that a node uses if it is no hub. It has few channels to tell apart,
// and derives all of its part whenever it starts.
const smallPool = 64

// paymentKeys returns the whole pool, or the small one.
func (s *lostChannels) paymentKeys(whole bool) channel.PaymentKeys {
	size := smallPool
	if whole {
		size = keys.PoolSize
	}
	return channel.PaymentKeys{Layout: s.Slots.Layout, Size: size}
}

// claimStrays compares what is new in the index with all that we know.
func (s *lostChannels) claimStrays() {
	x := s.search
	if x == nil || !x.due || !s.searchIsCurrent() {
		return
	}
	x.due = false
	for _, c := range x.strays.News() {
		s.noteClosed(c)
		s.claim(c)
	}
	if !x.strays.Empty() {
		for _, id := range s.PeerIDs() {
			s.claimFrom(s.Peer(id))
		}
		for _, id := range s.evictedPayees() {
			s.claimFrom(s.LoadPeer(id))
		}
	}
}

// evictedPayees lists the evicted peers for which claimFrom would find something.
func (s *lostChannels) evictedPayees() (peers []ln.NodeID) {
	for peer, payout := range s.Evicted {
		if *payout == (stray.Script{}) {
			*payout = onchain.Payout(s.Ring, peer, keys.ByPeer)
		}
		if slices.ContainsFunc(s.search.strays.Paying(*payout), func(c *stray.Commitment) bool { return c.Owes(*payout) }) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// claimFrom is all that a stranger's connection costs the search: one key, and one look-up.
func (s *lostChannels) claimFrom(r *Peer) {
	switch x := s.search; {
	case x == nil || r.id == ln.NodeID{}:
	case chain.IsLight(s.Chain) && s.Birth > 0 && x.leads.byPeer[r.id] == nil && r.Dialled():
		x.leads.suspect(r.id, s.payout(r))
		s.searchAgain()
	case !s.searchIsCurrent():
		x.due = true
	case !x.strays.Empty():
		for _, c := range x.strays.Paying(s.payout(r)) {
			if c.Owes(s.payout(r)) {
				s.recover(c, onchain.FindTheirs(r.id, keys.ByPeer, c))
			}
		}
	}
}

func (s *lostChannels) deriving() onchain.Config {
	return onchain.Config{Ring: s.Ring, Curve: s.Shared.Curve}
}

func (s *lostChannels) payout(r *Peer) stray.Script {
	if r.payout == nil {
		r.payout = new(onchain.Payout(s.Ring, r.id, keys.ByPeer))
	}
	return *r.payout
}

// pool has the keys of each founding shard that has slots here.
func (s *lostChannels) pool() map[stray.Script]keys.PaymentKey {
	if x := s.search; x.pool == nil {
		all := s.paymentKeys(s.Coordinator || s.Birth > 0 && !chain.IsLight(s.Chain))
		x.pool = map[stray.Script]keys.PaymentKey{}
		for _, shard := range all.Layout.ShardsOf(s.Slots.Mine()) {
			for n := range all.Count(shard) {
				x.pool[onchain.Payout(s.Ring, ln.NodeID{}, all.Key(shard, n))] = all.Key(shard, n)
			}
		}
	}
	return s.search.pool
}

// claim makes a recovered channel for a commitment, if it owes us anything, or may hold an HTLC.
func (s *lostChannels) claim(c *stray.Commitment) {
	leads, cfg := s.search.leads, s.deriving()
	for _, o := range c.Outputs {
		if o.SpentAt != 0 {
			continue
		}
		if key, ours := s.pool()[o.Script]; ours {
			s.claims.begin(c, key)
			return
		}
		if d := leads.byPayout[o.Script]; d != nil {
			s.recover(c, onchain.FindTheirs(d.Peer, keys.ByPeer, c))
			return
		}
	}
	for _, lost := range leads.byHint[c.Number.Hint()] {
		found := onchain.FindOurs(cfg, lost.peer, &lost.Backup, c)
		if found == nil && lost.fits(cfg, c) {
			found = onchain.FindHTLCs(cfg, lost.peer, &lost.Backup, c)
		}
		if found != nil {
			s.recoverAs(c, found, lost)
			return
		}
	}
}
