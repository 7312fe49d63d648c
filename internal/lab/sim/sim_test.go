package sim

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/tier"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800) // a run keeps little and allocates much
	tier.Main(m)
}

func TestSeedsKeepThePromises(t *testing.T) {
	t.Parallel()
	// Half are ordinary storms, and three in eight long ones, which have a third of their events.
	seeds := uint64(280)
	if testing.Short() || raceEnabled {
		seeds = 12
	}
	reached := map[string]int{}
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --seed %d --trace: %v", r.Seed, r.Err)
		}
		for name, n := range r.Counts {
			reached[name] += n
		}
	})
	// A simulator that no longer reaches the hard cases would pass too.
	want := []string{"locks", "aborts", "crashes", "reorgs", "payments made", "payments refused in a pause", "cooperative closes"}
	if seeds >= 200 {
		want = append(want, "dead candidates", "penalties", "forced closes", "lies", "double spends", "replaced candidates mined",
			"third or later candidates", "writes lost in crashes", "snapshots copied", "moves to fixed keys", "rises of a bonded sum",
			"hub disks rolled back", "hub disks wiped", "peer disks rolled back", "peer disks wiped",
			"phones woken", "closes for a deadline", "payments left to the miners", "machines long dead",
			"chain servers stalled", "chain servers syncing", "chain servers lagging", "channels drained", "members asleep at a settlement")
	}
	for _, name := range want {
		require.Positive(t, reached[name], name)
	}
}

func TestFirstPaymentsKeepThePromises(t *testing.T) {
	t.Parallel()
	seeds := uint64(24)
	if testing.Short() || raceEnabled {
		seeds = 3
	}
	bought := 0
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "first-payments"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner first-payments --seed %d --trace: %v", r.Seed, r.Err)
		}
		bought += r.Counts["channels bought"]
	})
	require.Greater(t, bought, int(seeds))
}

func TestArrivalsKeepThePromises(t *testing.T) {
	t.Parallel()
	seeds := uint64(12)
	if testing.Short() || raceEnabled {
		seeds = 3
	}
	spliced := 0
	RunMany(t.Context(), 1, seeds, runtime.GOMAXPROCS(0), Options{Corner: "arrivals"}, func(r Result) {
		if r.Err != nil {
			t.Errorf("splicelab sim --corner arrivals --seed %d --trace: %v", r.Seed, r.Err)
		}
		spliced += r.Counts["payments spliced in"]
	})
	require.Positive(t, spliced)
}

func TestPayoutsAndAbsencesKeepThePromises(t *testing.T) {
	t.Parallel()
	playCorners(t, map[string][]string{"payouts": {"payouts locked", "swap-ins locked"}, "absences": {"long disconnections"}})
}

func TestRepeatsAndLossyOverridesKeepThePromises(t *testing.T) {
	t.Parallel()
	playCorners(t, map[string][]string{"repeats": {"failures on a closing channel", "second payers"}, "lossy-overrides": {"shards overridden"}})
}

func TestStandingPoliciesKeepThePromises(t *testing.T) {
	t.Parallel()
	playCorners(t, map[string][]string{"policies": {"standing orders that needed no room", "channels bought by policy", "payments spliced in"}})
}

// playCorners takes the counts that each corner must reach. Any change to the node's timing changes what a seed
// draws, so it plays more seeds while a count is missing. Every seed that it plays must keep the promises.
func playCorners(t *testing.T, corners map[string][]string) {
	const batch, most = 12, 48
	for corner, counts := range corners {
		missing := slices.Clone(counts)
		play := func(first, seeds uint64) {
			RunMany(t.Context(), first, seeds, runtime.GOMAXPROCS(0), Options{Corner: corner}, func(r Result) {
				if r.Err != nil {
					t.Errorf("splicelab sim --corner %s --seed %d --trace: %v", corner, r.Seed, r.Err)
				}
				missing = slices.DeleteFunc(missing, func(name string) bool { return r.Counts[name] > 0 })
			})
		}
		if testing.Short() || raceEnabled {
			play(1, 2)
			continue
		}
		for first := uint64(1); first == 1 || first <= most && len(missing) > 0; first += batch {
			play(first, batch)
		}
		require.Empty(t, missing, corner)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	digests := map[uint64]bool{}
	for seed := range uint64(3) {
		var first, second bytes.Buffer
		traced := Run(seed, Options{Trace: &first})
		require.Equal(t, traced, Run(seed, Options{Trace: &second}))
		require.True(t, bytes.Equal(first.Bytes(), second.Bytes()), "the traces of seed %d differ", seed)
		require.Equal(t, traced, Run(seed, Options{}), "tracing has changed the run")
		require.Contains(t, first.String(), "> hub CommitmentSigned{")
		digests[traced.Digest] = true
	}
	require.Len(t, digests, 3)
}

func TestFaultsCanBeLeftOut(t *testing.T) {
	t.Parallel()
	r := Run(1, Options{Without: Faults()})
	require.NoError(t, r.Err)
	require.Zero(t, r.Counts["crashes"]+r.Counts["reorgs"]+r.Counts["disconnections"])
	require.Positive(t, r.Counts["payments made"])
}

func TestACornerBringsItsFaults(t *testing.T) {
	t.Parallel()
	for corner, want := range map[string]struct{ fault, count string }{
		"late-payees": {"offline", "long disconnections"}, "hub-outages": {"long-death", "machines long dead"},
	} {
		f := where(longFaults, func(f fault) bool { return f.name == want.fault })[0]
		// One seed may draw no such fault, and any change to the node's timing changes the draws.
		struck := 0
		for seed := uint64(1); seed <= 12 && struck == 0; seed++ {
			often := false
			r := Run(seed, Options{Corner: corner, sabotage: func(w *world) { often = w.long && w.interval(f) < f.every }})
			require.NoError(t, r.Err, corner)
			require.True(t, often, corner)
			struck = r.Counts[want.count]
		}
		require.Positive(t, struck, corner)
	}
}

// Each of these breaks an assumption behind the promises, and a check must say so.
func TestTheChecksCanFail(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sabotage func(*world)
		want     string
	}{
		"a peer's disk reports flushes early": {
			func(w *world) { w.nodes[1].hasty = true }, "before",
		},
		"the hub's disks report flushes early": {
			func(w *world) { w.hub.hasty = true }, "before",
		},
		"an error comes that no honest node sent": {
			func(w *world) {
				w.tripwires = append(w.tripwires, &tripwire{types: []lnwire.Type{lnwire.TypeRevokeAndAck}, strike: func(k *link) {
					for _, c := range w.channels {
						k.transmit([][]byte{lnwire.Encode(nil, &lnwire.Error{On: lnwire.On{ID: c.id}})})
					}
				}})
			}, "nobody asked for that",
		},
		"the hub trusts chain servers that have died": {
			func(w *world) {
				w.hub.trusting = true
				w.inLongStorm(func() {
					for _, m := range w.hub.machines {
						m.sicken(dead, time.Minute, 0)
					}
					w.after(30*time.Second, func() { w.payEveryPhone(keysend) })
				})
			}, "its chain server has been dead",
		},
		"phones are not woken for their payments": {
			func(w *world) {
				w.inLongStorm(func() {
					w.payEveryPhone(holdThenCancel)
					for _, n := range w.peers() {
						n.unpushed = true
						w.tripwires = append(w.tripwires, &tripwire{
							types: []lnwire.Type{lnwire.TypeCommitmentSigned}, on: n, prompt: true,
							strike: func(*link) { n.putAway(w.calmAt-w.now, false) },
						})
					}
				})
			}, "had only to wake its peer",
		},
		"a deposit is smaller than the books say": {
			func(w *world) { w.nodes[1].deposited += 500_000 }, "less than its due",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.ErrorContains(t, Run(1, Options{Without: Faults(), sabotage: c.sabotage}).Err, c.want)
		})
	}
}

// inLongStorm makes the storm a long one, and does something as it begins.
func (w *world) inLongStorm(do func()) {
	w.pace, w.blockGap, w.long = 10, 2*time.Second, true
	if w.storming {
		do()
	} else {
		w.after(100*ms, func() { w.inLongStorm(do) })
	}
}

func (w *world) payEveryPhone(intent intent) {
	for _, e := range w.endsOf(w.hub) {
		for range 3 {
			w.start(e, e.other(), 5_000_000, intent)
		}
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		Run(seed, Options{})
	}
}

// A phone parks a payment, signs a cooperative close, and crashes before the answer. The close is mined meanwhile.
func TestAPaymentThatWaitedBesideASignedCloseIsNotCalledUnknown(t *testing.T) {
	t.Parallel()
	require.NoError(t, Run(860089, Options{Corner: "any"}).Err)
}

// In each, one of a phone's channels waits for the curve in the middle of its freeze, while another shares out the coins.
func TestAChannelFreezesInTheTurnInWhichAnotherCloses(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{138280000, 138281467} {
		require.NoError(t, Run(seed, Options{Corner: "any"}).Err, seed)
	}
}
