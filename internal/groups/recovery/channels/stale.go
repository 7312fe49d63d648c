package channels

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
)

// staleChannels is the operator's view of the channels that come from a stale backup.
type staleChannels struct {
	*Host
	lost *lostChannels
}

func (s staleChannels) start(r *service.Registry) {
	service.Answer(r, func(*op.GetRecovery) *op.Recovery {
		answer := s.progress()
		answer.Forgetful = s.Switch.Restore.Forgetful()
		return answer
	})
	service.Answer(r, s.recover)
	s.shareWatched(r)
}

// shareWatched keeps a move, which starts a shard anew, from lengthening a channel's wait for its peer.
func (s staleChannels) shareWatched(r *service.Registry) {
	watched := s.Disk.Watched
	if watched == nil {
		return
	}
	s.Shared.Watched = watched.Load()
	r.OnBlock(func(*chain.Block) (stored bool) {
		for was := watched.Load(); was < s.Shared.Watched; was = watched.Load() {
			watched.CompareAndSwap(was, s.Shared.Watched)
		}
		return false
	})
}

// heedVault comes before any event, since a vault's word alone must not publish a commitment.
func (s *Host) heedVault() {
	if s.Vault == nil {
		return
	}
	news := s.Vault()
	s.Shared.SetDetached(news.Detached)
	s.Shared.VaultFull = news.Full
	if !news.Restored && !news.Forgetful {
		return
	}
	if news.Restored {
		unconfirmed{s}.await()
	}
	for _, alias := range channel.Aliases(s.Env) {
		if e := s.Use(alias); e != nil {
			e.Unconfirm()
			if news.Restored {
				e.Guard.AwaitWitness()
			}
			if news.Forgetful {
				e.Recall(news.Acknowledged)
			}
			if news.Copied {
				e.YieldToBranch()
			}
		}
	}
}

// recover has each of them ask its peer to close.
func (s staleChannels) recover(order *op.Recover) *op.Recovery {
	unconfirmed{s.Host}.giveUp()
	if s.Gate.Halted {
		s.Gate.Lift()
		s.Switch.Restore.Recovered()
		for _, e := range s.Loaded() {
			s.Touch(e)
		}
		s.lost.answerWithheld()
	}
	if order.RetriesEnded {
		s.Switch.Restore.EndRetries()
	}
	return s.progress()
}

func (s staleChannels) progress() *op.Recovery {
	r := &op.Recovery{Halted: s.Gate.Halted, Unconfirmed: s.Switch.Restore.Unconfirmed(), AwaitsRetries: s.Switch.Restore.AwaitsRetries()}
	for _, e := range s.Active() {
		if balance, stale := channel.StaleBalance(e.Channel); stale {
			r.Add(&op.Recovery{Channels: 1, Balance: balance})
		}
	}
	return r
}
