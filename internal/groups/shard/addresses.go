package shard

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// whereabouts is where a hub last said its machines were. It outlasts a disconnection, so that a phone
// finds a hub whose first machines are all gone. Given is what we dialled the hub with at that time.
type whereabouts struct {
	Given []string `cbor:"1,keyasint"`
	Told  []string `cbor:"2,keyasint"`
	// Served is the address of the machine that served us then.
	Served string `cbor:"3,keyasint,omitzero"`
}

func addressesKey(id ln.NodeID) []byte { return append([]byte(keyspace.PeerAddresses), id[:]...) }

func (s *dialer) whereabouts(r *remote) *whereabouts {
	if stored := s.env.Get(addressesKey(r.id)); stored != nil {
		return codec.Stored[whereabouts](stored)
	}
	return nil
}

// learnAddresses listens only to a peer that we dial.
func (s *dialer) learnAddresses(r *remote, told []string) {
	if w := s.whereabouts(r); len(r.addrs) > 0 && (w == nil || !slices.Equal(w.Told, told) || w.Served != r.dialled) {
		s.env.Put(addressesKey(r.id), codec.Marshal(whereabouts{r.addrs, told, r.dialled}))
		s.passOnAddresses(r, told)
	}
}

// recallMachine comes before the Dialer is told to keep the peer.
func (s *dialer) recallMachine(r *remote) {
	if w := s.whereabouts(r); w != nil && w.Served != "" && s.Recall != nil {
		s.env.Emit(group.Free{}, func() { s.Recall(r.id, w.Given, w.Served) })
	}
}

// recallAddresses lets new addresses from our user overrule what the hub once said.
func (s *dialer) recallAddresses(r *remote) {
	switch w := s.whereabouts(r); {
	case w == nil:
	case slices.Equal(w.Given, r.addrs):
		s.passOnAddresses(r, w.Told)
	default:
		s.forgetAddresses(r)
	}
}

func (s *dialer) forgetAddresses(r *remote) {
	if s.whereabouts(r) != nil {
		s.env.Delete(addressesKey(r.id))
		s.passOnAddresses(r, nil)
	}
}

func (s *dialer) passOnAddresses(r *remote, told []string) {
	if s.Learn != nil {
		s.env.Emit(group.Free{}, func() { s.Learn(r.id, told) })
	}
}
