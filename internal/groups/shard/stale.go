package shard

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/op"
)

// errHalted refuses a new channel.
var errHalted = op.Errorf(op.Unavailable, "the node opens no channels just now")

// staleChannels is the operator's view of the channels that come from a stale backup.
type staleChannels struct {
	*host
	lost *lostChannels
}

func (s staleChannels) start(r *service.Registry, forgetful func() bool, recovered func()) {
	service.Answer(r, func(*op.GetRecovery) *op.Recovery {
		answer := s.progress()
		answer.Forgetful = format.Active() >= 8 && forgetful()
		return answer
	})
	service.Answer(r, func(*op.Recover) *op.Recovery { return s.recover(recovered) })
	s.shareWatched(r)
}

// shareWatched keeps a move, which starts a shard anew, from lengthening a channel's wait for its peer.
func (s staleChannels) shareWatched(r *service.Registry) {
	watched := s.Disk.Watched
	if watched == nil {
		return
	}
	s.shared.Watched = watched.Load()
	r.OnBlock(func(*chain.Block) (stored bool) {
		for was := watched.Load(); was < s.shared.Watched; was = watched.Load() {
			watched.CompareAndSwap(was, s.shared.Watched)
		}
		return false
	})
}

// recover has each of them ask its peer to close.
func (s staleChannels) recover(recovered func()) *op.Recovery {
	if s.trust.Halted {
		s.trust.Lift()
		recovered()
		for e := range s.table.All() {
			s.table.Touch(e)
		}
		s.lost.answerWithheld()
	}
	return s.progress()
}

func (s staleChannels) progress() *op.Recovery {
	r := &op.Recovery{Halted: s.trust.Halted}
	for _, e := range s.table.Active() {
		if balance, stale := channel.StaleBalance(e.Channel); stale {
			r.Add(&op.Recovery{Channels: 1, Balance: balance})
		}
	}
	return r
}
