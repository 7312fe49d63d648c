package channels

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// A channel that was never funded leaves no record, but its peer may still hold our backup of it. That must not pass for
// the backup of a channel that is younger than this disk.

// maxForgotten bounds what one peer can make us keep.
const maxForgotten = 64

// forgottenChannels are those of one peer.
type forgottenChannels struct {
	IDs []ln.ChannelID `cbor:"1,keyasint"`
}

// mayHave is true of every channel once the list is full. Such a peer is no witness, as it would be none if it withheld the backup.
func (f *forgottenChannels) mayHave(id ln.ChannelID) bool {
	return len(f.IDs) >= maxForgotten || slices.Contains(f.IDs, id)
}

func forgottenKey(peer ln.NodeID) []byte {
	return append([]byte(keyspace.ForgottenChannels), peer[:]...)
}

func (s *lostChannels) forgottenWith(peer ln.NodeID) *forgottenChannels {
	if stored := s.Env.Get(forgottenKey(peer)); stored != nil {
		return codec.Stored[forgottenChannels](stored)
	}
	return new(forgottenChannels)
}

// noteRemoval stores nothing for a stranger's unfunded channel, which gets no backup.
func (s *lostChannels) noteRemoval(e *Channel) {
	s.archive.noteRemoval(e.Alias)
	if s.search == nil || e.Listed() || !e.isVouched() {
		return
	}
	if f := s.forgottenWith(e.Peer); !f.mayHave(e.ID) {
		f.IDs = append(f.IDs, e.ID)
		s.Env.Put(forgottenKey(e.Peer), codec.Marshal(f))
	}
}
