package channels

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/recovery/restore"
)

// unconfirmed tells package restore what the peers have said of a state that a vault had as open.
type unconfirmed struct{ *Host }

func (s unconfirmed) start(r *service.Registry) {
	if s.Vault != nil || s.Switch.Restore.Unconfirmed() {
		r.OnStep(service.Review, s.judge)
	}
}

// await takes the news that the rows have come from the vault. They show a sign of a restore only if its state was open.
func (s unconfirmed) await() {
	if !s.Switch.Restore.Copied() || s.Gate.RolledBack {
		return
	}
	var awaited []ln.ShortID
	for _, alias := range channel.Aliases(s.Env) {
		if e := s.Get(alias); e != nil && channel.MayHaveGoneOn(e.Channel) {
			awaited = append(awaited, alias)
		}
	}
	s.Switch.Restore.Await(awaited)
}

func (s unconfirmed) judge() (wake time.Time) {
	judged := s.Switch.Restore.Judge(func(alias ln.ShortID) restore.Verdict {
		switch e := s.Get(alias); {
		case e == nil || !channel.OffChain(e.Channel):
			return restore.Ended
		case e.Guard.InDoubt() || channel.InheritsArrivals(e.Channel):
			return restore.Unheard
		}
		return restore.Agreed
	})
	if judged { // What has waited for it goes on.
		return s.Env.Now()
	}
	return wake
}

// giveUp takes the user's word that the peers are gone.
func (s unconfirmed) giveUp() {
	s.Switch.Restore.Judge(func(ln.ShortID) restore.Verdict { return restore.Ended })
}
