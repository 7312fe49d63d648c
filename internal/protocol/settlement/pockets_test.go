package settlement_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

var (
	pocketMembers = flag.Int("pocket-members", 20, "members in TestMembersThatAreSuspendedAtRandom")
	pocketWait    = flag.Duration("pocket-wait", wait, "the hub's wait in it")
	pocketSpan    = flag.Duration("pocket-span", 20*time.Second, "the mean time for which a member runs in it")
)

// Nine members in ten are offline for each order. Any that runs may be suspended at any moment, with
// its socket open, and only a wake brings it back.
func TestMembersThatAreSuspendedAtRandom(t *testing.T) {
	t.Parallel()
	const tick = 50 * time.Millisecond
	for seed := range uint64(3) {
		h := newHarbor(t, *pocketMembers, rig.Options{Shards: 2, SettleWait: *pocketWait})
		h.request(h.phones...)
		random := rand.New(rand.NewPCG(seed, 17))
		for _, p := range h.phones {
			p.Wire.Delay = 30 * time.Millisecond
		}
		// A median of 2 s, a 99th percentile of 8 s, and 15 s at most.
		delay := func() time.Duration {
			return min(15*time.Second, time.Duration(2*math.Exp(0.596*random.NormFloat64())*float64(time.Second)))
		}
		suspend := func() {
			for _, p := range h.phones {
				if random.Float64() < float64(tick)/float64(*pocketSpan) {
					p.Out.Hold()
					p.Far.Out.Hold()
				}
			}
		}
		for n, order := range []func(){func() { h.settle(tick * 8) }, func() { h.bump(2*market, 0) }} {
			putAway(h.phones[len(h.phones)/10:]...)
			began, drafts := h.Now(), len(rig.Sent[*lnwire.Draft](h.phones[0].Far.Out))
			order()
			for len(h.last().Released) == n && h.Now().Sub(began) < 2*time.Minute {
				suspend()
				h.deliverWakes(delay, h.phones)
				h.Advance(tick)
			}
			out := h.last().Released
			if len(out) == n {
				t.Fatalf("seed %d: order %d gave no transaction in two minutes", seed, n)
			}
			t.Logf("seed %d, order %d: %d members after %v and %d drafts", seed, n, out[len(out)-1].Members, h.Now().Sub(began),
				len(rig.Sent[*lnwire.Draft](h.phones[0].Far.Out))-drafts)
			if out[n].Members != len(h.phones) {
				t.Errorf("seed %d: order %d lost members", seed, n)
			}
		}
		h.Mine(3)
		h.push(time.Minute, 2*time.Second, h.phones...)
		for _, p := range h.phones {
			if s := p.Splice(); s.Status != op.SpliceLocked && !t.Failed() {
				t.Errorf("seed %d: %s has not locked: %+v", seed, p.Name, s)
			}
		}
	}
}
