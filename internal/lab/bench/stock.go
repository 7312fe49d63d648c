package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

func (s *stock) add(o stock) {
	s.Busy, s.Example, s.Settling = s.Busy+o.Busy, cmp.Or(s.Example, o.Example), s.Settling+o.Settling
	s.HubWallet, s.Wallets, s.Doubt = cmp.Or(s.HubWallet, o.HubWallet), append(s.Wallets, o.Wallets...), max(s.Doubt, o.Doubt)
	s.Onboarding, s.Fundings, s.Balance = cmp.Or(s.Onboarding, o.Onboarding), append(s.Fundings, o.Fundings...), max(s.Balance, o.Balance)
	s.Metrics, s.InMemory = max(s.Metrics, o.Metrics), s.InMemory+o.InMemory
	s.addBeyond(o.Beyond)
}

func (s *stock) addBeyond(channels map[int]record.Channel) {
	if s.Beyond == nil {
		s.Beyond = map[int]record.Channel{}
	}
	maps.Copy(s.Beyond, channels)
}

// notIdle takes stock of the ends that have something under way.
func notIdle(ends []op.Channel) (s stock) {
	for _, c := range ends {
		if record.Idle(c) {
			continue
		}
		s.Busy++
		if s.Busy == 1 {
			s.Example = fmt.Sprintf("%v (%s, online %t, synced %t, paused %t, settled %t, fee update due %t, %d payments, %d candidates, %q)",
				c.ID, c.Status, c.Online, c.Synced, c.Paused, c.Settled, c.FeeUpdateDue, c.HTLCs, len(c.Candidates), cmp.Or(c.CloseReason, c.Alarm))
		}
	}
	return s
}

// notClosed takes stock of the ends of the picked channels that are still to be closed.
func notClosed(ends []op.Channel, picked []int, all []record.Channel) (s stock) {
	for _, c := range ends {
		if i := slices.IndexFunc(picked, func(n int) bool { return all[n].ID == c.ID }); i >= 0 && c.Status != op.ChannelClosed {
			s.add(stock{Busy: 1, Example: fmt.Sprintf("channel %d is %s with %d sat to recover", picked[i], c.Status, c.Recovering)})
		}
	}
	return s
}

// pickToClose takes first the channels that have been through the most: those of members that
// misbehaved, then of other members. The hub closes those at even places, and their peers the rest.
func pickToClose(plan *workload.Schedule, n int) []int {
	if n == 0 {
		return nil
	}
	rank := map[int]int{}
	for _, w := range plan.Waves {
		for _, m := range w.Members {
			rank[m.Channel]++
			if m.Bad != nil {
				rank[m.Channel] += len(plan.Waves)
			}
		}
	}
	all := rand.New(rand.NewPCG(uint64(plan.Seed), 0)).Perm(plan.PrivateChannels())
	slices.SortStableFunc(all, func(x, y int) int { return rank[y] - rank[x] })
	return all[:min(n, len(all))]
}

// sampleSize is how many members of each released transaction have their commitments read.
const sampleSize = 16

// sample draws them, alike on every host.
func (r release) sample() []int {
	members := slices.Clone(r.Members)
	rand.New(rand.NewChaCha8(r.TxID)).Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:min(sampleSize, len(members))]
}
