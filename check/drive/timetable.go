package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// On several hosts, nothing tells a host what to do. Each works the same timetable out from the seed,
// and plays every fault in it on its own processes and proxies.
const (
	turn       = 6 * time.Second // for one fault of the hub, or half of one that spoils a disk
	setUpTime  = 6 * turn
	calmTime   = 11 * turn // over the 60 s that the nodes have to converge
	drainTime  = 9 * turn  // and to pay the sleepers
	auditTime  = 5 * turn
	spliceTime = 2 * turn // to leave every channel in the middle of a splice
	closeTime  = 5 * time.Minute
)

func (c Config) roundAt(round int) time.Duration {
	return setUpTime + time.Duration(round)*(c.Round.Truncate(turn)+calmTime)
}

func (c Config) auditAt() time.Duration      { return c.roundAt(c.Rounds) + drainTime }
func (c Config) lastBlackout() time.Duration { return c.auditAt() + auditTime + spliceTime }

// at waits for a moment of the timetable, if there is one, and reports whether this host was there for it.
func (r *run) at(moment time.Duration) bool {
	return r.config.Hosts == nil || moment >= r.joined && sleep(r.ctx, time.Until(r.began.Add(moment)))
}

func (c client) blackoutAt(moment time.Duration) {
	if c.at(moment) {
		c.blackout()
	}
}

// harmOnTime does this host's part of a round's faults, and returns when the calm begins.
func (c client) harmOnTime(round int) {
	calm := c.config.roundAt(round+1) - calmTime
	phones, stop := context.WithDeadline(c.ctx, c.began.Add(calm-turn-2*time.Second))
	defer stop()
	c.harm(phones, func(client) {
		dealer := client{c.run, rand.New(rand.NewPCG(c.config.Seed, uint64(1+round))), ""}
		c.deck = nil
		for next := c.config.roundAt(round) + turn; next+2*turn < calm; next += turn {
			c.keepDisk.Store(true)
			fault, v := dealer.draw(), victim{dealer.fork(next.String()), c.rig.Hub, pick(dealer, c.serving(c.rig.Hub))}
			if fault.disk && !v.process().Elsewhere && c.at(next-time.Second) {
				c.keepDisk.Store(slices.ContainsFunc(c.serving(v.node), func(i int) bool { return !c.whole(i, 200*time.Millisecond) }))
			}
			if c.at(next) {
				fault.play(v)
			}
			if fault.disk {
				next += turn
			}
		}
	})
	if blacksOut(round) {
		c.blackoutAt(calm - 2*time.Second)
	}
	c.at(calm)
}

// Lay makes the directories of a run on several hosts.
func Lay(config Config) error {
	config.Here = -1
	r, err := newRun(context.Background(), config)
	if err == nil {
		r.close()
	}
	return err
}

// Host plays the part of a host without clients. After a power cut it can be called again: it starts
// its processes at the next turn, so that it takes part in all of a cut or in none.
func Host(ctx context.Context, config Config) error {
	r, err := newRun(ctx, config)
	if err != nil {
		return err
	}
	defer r.close()
	if late := time.Since(r.began); late > 0 {
		r.joined = late.Truncate(turn) + turn
	}
	r.at(r.joined)
	c := client{r, rand.New(rand.NewPCG(config.Seed, uint64(r.joined)+uint64(config.Here)<<8)), ""}
	next := 0
	for ; next <= config.Rounds && config.roundAt(next) < r.joined; next++ {
		c.begin(next)
	}
	r.await("the chain", setUpTime, func() bool { _, err := r.rig.Chain.Height(); return err == nil })
	r.startAll()
	for ; next <= config.Rounds && r.ctx.Err() == nil; next++ {
		if next > 0 {
			c.harmOnTime(next - 1)
		}
		c.begin(next)
	}
	c.blackoutAt(config.auditAt())
	c.blackoutAt(config.lastBlackout())
	if r.at(config.lastBlackout()+closeTime) || errors.Is(context.Cause(r.ctx), context.Canceled) {
		return nil
	}
	return fmt.Errorf("host %d: %w", config.Here, context.Cause(r.ctx))
}
