package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThievesGainOnlyWhatIsInherent(t *testing.T) {
	t.Parallel()
	for corner, want := range map[string][]string{
		"thieving-hub": {
			"claims that the window saved", "lies at reestablish", "penalties", "settlements left open",
			"channels censored", "spikes in fees", "short runs of a phone", "seeds with differing estimates",
		},
		"thieving-peers": {
			"late claims by thieves", "lies at reestablish", "signatures with over half of the strangers' limit at stake",
			"forwards decided on chain, plain to plain", "forwards decided on chain, plain to windowed",
			"forwards decided on chain, windowed to plain", "forwards decided on chain, windowed to windowed",
		},
	} {
		t.Run(corner, func(t *testing.T) {
			t.Parallel()
			seeds := uint64(32)
			if testing.Short() || raceEnabled {
				seeds, want = 2, nil
			}
			reached := map[string]int{}
			RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: corner}, func(r Result) {
				if r.Err != nil {
					t.Errorf("splicelab sim --corner %s --seed %d --trace: %v", corner, r.Seed, r.Err)
				}
				for name, n := range r.Counts {
					reached[name] += n
				}
			})
			for _, name := range want {
				require.Positive(t, reached[name], name)
			}
		})
	}
}

// Each of these has the judge believe in a protection that the victims never had.
func TestTheJudgeOfTheftsCanFail(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		corner  string
		pretend func(*node)
		want    string
	}{
		"a claim window":       {"thieving-hub", func(n *node) { n.plain = false }, "was claimed, and then taken back"},
		"a limit on strangers": {"thieving-peers", func(n *node) { n.strangerLimit = 1000 }, "strangers have cost the hub"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sabotage := func(w *world) {
				for _, n := range w.peers() {
					n.plain = true
					w.afterStorm(func() { c.pretend(n) })
				}
			}
			// Not every thief succeeds, even so.
			var err error
			for seed := uint64(1); seed <= 20 && err == nil; seed++ {
				err = Run(seed, Options{Corner: c.corner, Without: []string{"old-phone"}, sabotage: sabotage}).Err
			}
			require.ErrorContains(t, err, c.want)
		})
	}
}

func (w *world) afterStorm(do func()) {
	if w.calmAt > 0 && !w.storming {
		do()
	} else {
		w.after(100*ms, func() { w.afterStorm(do) })
	}
}
