package shard

import (
	"math"
	"slices"

	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/protocol/channel"
)

// PrepareHandover implements move.Preparer.
func (s *shard) PrepareHandover() {
	for _, e := range s.table.Active() {
		s.htlcSwitch.Recovery.Bequeath(channel.SettledBetween(e.Channel, math.MinInt32, math.MaxInt32))
	}
}

// Release implements move.Releaser. It follows the Step in which some of the shard's slots were handed to another
// group, and drops them from memory without writing or sending anything for them. The other peers notice nothing.
//
// A shard that is salvaging lost state declines, and is started again from its rows instead.
func (s *shard) Release() bool {
	if s.recovery.Salvaging() || s.htlcSwitch.Salvaging() || slices.ContainsFunc(s.table.Active(), (*entry).Recovers) {
		return false
	}
	var links []peer.Link
	for _, id := range slices.DeleteFunc(s.peers.ids(), s.owns) {
		r := s.peers[id]
		if r.link != nil {
			links = append(links, r.link)
			s.byLink.Take(r.link)
			s.admitter.disconnect(r)
			s.evictor.links--
		}
		s.releasePeer(r)
	}
	s.turnAway(links...)
	s.table.DropReleased()
	s.shared.Pruner.Keep(s.slots.OwnsID)
	s.htlcSwitch.Release()
	s.services.Release()
	s.outbox = nil
	return true
}

// releasePeer leaves a peer with no link and no channels, which is how the services' queues know to pass over it.
func (s *shard) releasePeer(r *remote) {
	for _, e := range r.unread {
		s.finish(e)
	}
	for _, account := range r.accounts {
		account.Release()
	}
	for _, e := range r.channels {
		s.noteSplicing(e, false)
		s.notePause(e, false)
		s.waitlist.note(e, false)
		e.gone, e.isEvicted, e.watch.needed = true, true, false
	}
	delete(s.peers, r.id)
	payer := r.payer
	r.reset(r.id)
	r.payer = payer
}

// turnedAway is the event that says that some links have been closed.
type turnedAway map[peer.Link]bool

// turnAway ends the links of peers that are another shard's. That shard is the one that hears of their end.
func (s *shard) turnAway(links ...peer.Link) {
	env := s.env
	s.leaving = append(s.leaving, links...)
	env.After(func() {
		closed := make(turnedAway, len(links))
		for _, link := range links {
			link.Close()
			closed[link] = true
		}
		env.Post(closed)
	})
}
