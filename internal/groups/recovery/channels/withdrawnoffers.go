package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// A BOLT 12 offer follows from the seed, so it outlasts any restore, and only its row says that it is withdrawn. So our backups
// name the withdrawn ones. Requests come by way of the hub, which returns its backup first.

func (s *peerStorage) loadWithdrawn() {
	s.withdrawn = nil
	if !format.Has(format.WithdrawnOffers) {
		return
	}
	for _, o := range group.All[op.Offer](s.Env, []byte(keyspace.Offers)) {
		if o.Withdrawn && (o.Expires.IsZero() || o.Expires.After(s.Env.Now())) {
			s.withdrawn = append(s.withdrawn, o.ID)
		}
	}
}

func (s *peerStorage) owesWithdrawn(r *Peer) bool {
	return !slices.Equal(r.custody.withdrawn, s.withdrawn)
}

// backUpWithdrawn tells the connected peers at once, since the app may stop next.
func (s *peerStorage) backUpWithdrawn(service.OfferWithdrawn) {
	s.loadWithdrawn()
	for _, id := range s.PeerIDs() {
		if r := s.Peer(id); r.Conn() != nil {
			for _, e := range r.Channels() {
				s.backUp(e)
			}
			s.Flush(r)
		}
	}
}

// recallWithdrawn takes a backup that a peer has returned. An offer that the disk lacks gets a row with no text.
func (s *peerStorage) recallWithdrawn(r *Peer) {
	changed := false
	for _, id := range r.custody.withdrawn {
		key, row := append([]byte(keyspace.Offers), id[:]...), &op.Offer{ID: id}
		if data := s.Env.Get(key); data != nil {
			row = codec.Stored[op.Offer](data)
		}
		if !row.Withdrawn {
			row.Withdrawn, changed = true, true
			s.Env.Put(key, codec.Marshal(row))
		}
	}
	if changed {
		s.loadWithdrawn()
	}
}
