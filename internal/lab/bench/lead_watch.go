package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

const (
	// lostAfter is the silence after which the lead does not wait for a hub host that may have been failed from outside.
	lostAfter = 5 * time.Second
	// deadAfter is the silence of any other host that ends the run.
	deadAfter = time.Minute
)

// machineView is what the lead has heard from a hub host, and when it last did.
type machineView struct {
	status
	heard   time.Duration
	lives   lives
	peakRSS int64
	used    []usage
}

type crowdView struct {
	peers.Progress
	heard time.Duration
}

func (l *lead) takePulses(ctx context.Context) error {
	return pulses.Follow(ctx, l.board, func(p pulse) error {
		l.locked(func() {
			if l.isFinal {
				return
			}
			m := &l.machines[p.Machine]
			for len(m.lives) <= p.Start {
				m.lives = append(m.lives, nil)
			}
			m.status, m.heard, m.lives[p.Start] = p.Status, l.clock.Now(), append(m.lives[p.Start], p.Beats...)
			if !l.isDrained {
				m.peakRSS = max(m.peakRSS, p.Status.PeakRSS)
			}
			l.run.Watched.Add(p.Watched)
			l.run.Overrides += p.Overrides
			l.run.Scrapes += p.Scrapes
			l.run.Growth.Scrape = max(l.run.Growth.Scrape, p.SlowestScrape)
			l.use(p.Usage)
			m.used = append(m.used, p.Usage...)
		})
		for _, line := range p.News {
			l.say("%s", line)
		}
		return nil
	})
}

func bySecond(seconds []usage) record.HostUsage {
	all := record.HostUsage{}
	for _, u := range seconds {
		all[u.Second-1] = u.Usage
	}
	return all
}

// use needs mu.
func (l *lead) use(seconds []usage) {
	for _, u := range seconds {
		for len(l.used) <= u.Second {
			l.used = append(l.used, record.Usage{})
		}
		l.used[u.Second].Add(u.Usage)
	}
}

// statuses returns the last status of each hub host, but for any that has been lost.
func (l *lead) statuses() map[int]status {
	all := map[int]status{}
	l.locked(func() {
		for n, m := range l.machines {
			if !l.Outside || l.clock.Now()-m.heard < lostAfter {
				all[n] = m.status
			}
		}
	})
	return all
}

func (l *lead) takeTallies(ctx context.Context) error {
	said := map[record.Episode]bool{}
	return tallies.Follow(ctx, l.board, func(t tally) error {
		l.locked(func() { l.crowds[t.Host] = crowdView{t.Progress, l.clock.Now()} })
		for _, e := range t.Episodes {
			if !said[e] {
				said[e] = true
				l.say("peer %d misbehaves: %s before %s, for %.0f s", e.Peer, e.Act, e.Step, e.Length().Seconds())
			}
		}
		return nil
	})
}

func (l *lead) progress() (sum peers.Progress) {
	l.locked(func() {
		for _, c := range l.crowds {
			sum.Add(c.Progress)
		}
	})
	return sum
}

// keepTotals posts and reports the peers' progress, and looks out for hosts that fall silent.
func (l *lead) keepTotals(ctx context.Context) error {
	every, lost := max(5, int(l.Plan.Duration.Seconds())/30), map[int]bool{}
	for second := 1; l.clock.Until(ctx, time.Duration(second)*time.Second-tallyEvery/2); second++ {
		p, heard := l.progress(), l.statuses()
		var over bool
		var silent error
		l.locked(func() {
			over = l.isDrained
			dead := func(heard time.Duration) bool { return l.clock.Now()-heard > deadAfter }
			if n := slices.IndexFunc(l.crowds, func(c crowdView) bool { return dead(c.heard) }); n >= 0 {
				silent = fmt.Errorf("peers host %d has been silent for %v", n, deadAfter)
			} else if n := slices.IndexFunc(l.machines, func(m machineView) bool { return dead(m.heard) }); n >= 0 && !l.Outside {
				silent = fmt.Errorf("hub host %d has been silent for %v", n, deadAfter)
			}
		})
		if over || silent != nil {
			return silent
		}
		for n := range l.HubMachines {
			if _, back := heard[n]; back == lost[n] {
				lost[n] = !back
				l.say("hub host %d %s", n, map[bool]string{true: "is back", false: "has fallen silent"}[back])
			}
		}
		if second%every == 0 {
			l.say("%d paid, %d not; %d peers connected; %d splices open, %d locked", p.Paid, p.Unpaid, p.Connections, p.Splicing, p.Locked)
		}
		p.Episodes = nil
		if err := totals.Post(ctx, l.board, second, p); err != nil {
			return err
		}
	}
	return nil
}

func (l *lead) tellOrders(ctx context.Context) error {
	return intents.Follow(ctx, l.board, func(o order) error {
		switch rate := o.FeeRate.SatPerVByte(); {
		case o.Round > 0:
			l.say("bumping settlement %d to %.3g sat/vB", o.Settlements[0], rate)
		case o.Wave == record.FollowUp:
			l.say("ordering a settlement for members who were left out")
		default:
			members := l.Plan.Waves[o.Wave].Members
			outs := len(slices.DeleteFunc(slices.Clone(members), func(m workload.Member) bool { return m.Amount > 0 }))
			l.say("ordering %s and %s settled at %.3g sat/vB", count(len(members)-outs, "splice-in"), count(outs, "splice-out"), rate)
		}
		return nil
	})
}

// allowReleases tells the miner which wave each candidate belongs to.
func (l *lead) allowReleases(ctx context.Context) error {
	return releases.Follow(ctx, l.board, func(r release) error {
		_, err := miner.Allow.Call(ctx, l.chain, map[chainhash.Hash]miner.Origin{r.TxID: r.Origin})
		return err
	})
}
