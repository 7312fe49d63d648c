package workload

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"harborlane.example/spliced/internal/lab/sharedtest"
)

const smallest = `seed = 7
duration_s = 60
[phones]
count = 40
capacity_sat = 1_000_000
[merchants]
count = 10
capacity_sat = 2_000_000
[[flow]]
from = "phones"
to = "merchants"
rate = 20
amount_sat = 1000
`

func parse(t *testing.T, file string) *Workload {
	t.Helper()
	w, err := Parse([]byte(file))
	require.NoError(t, err)
	return w
}

func edited(old, with string) string { return strings.Replace(smallest, old, with, 1) }

func TestDefaults(t *testing.T) {
	w := parse(t, smallest+"[[splice]]\nat_s = 5\n[[splice.bad]]\nact = 'stall'\nstep = 'build'\n[[fault]]\nat_s = 1\nkind = 'kill'\n")
	require.Equal(t, &Workload{
		Seed: 7, Duration: time.Minute, Warmup: 10 * time.Second, ChannelCap: 50,
		Phones:    Population{Count: 40, Channels: 1, CapacitySat: 1_000_000, WakeSeconds: constant(2)},
		Merchants: Population{Count: 10, Channels: 1, CapacitySat: 2_000_000},
		Flows:     []Flow{{From: Phones, To: Merchants, Rate: Curve{{0, 20}}, AmountSat: constant(1000)}},
		Splices: []Splice{{
			At: 5 * time.Second, Requests: 300, Pick: PickRandom, InShare: 0.5, AmountSat: constant(200_000), Winner: WinnerNewest,
			Bad: []Bad{{Count: 1, Act: Stall, Step: StepBuild, For: 20 * time.Second}},
		}},
		Chain:  Chain{BlockEvery: 3 * time.Second, FeeRate: Curve{{0, 5}}},
		Faults: []Fault{{At: time.Second, Kind: Kill, Target: TargetOne, For: 10 * time.Second, Write: 40 * time.Millisecond, Delay: 60 * time.Millisecond, Share: 0.1}},
		Limits: Limits{P99: time.Second, OutsideP99: 2 * time.Second, SlowP99: 6 * time.Second, Pause: 2 * time.Second, Converge: time.Minute, HitP99: Forever, ZoneResume: Forever, SettledShare: 0.999, LockedShare: 1},
	}, w)
}

func TestFileReadsTheSameHoweverItIsSaved(t *testing.T) {
	require.Equal(t, parse(t, smallest), parse(t, "\ufeff"+strings.ReplaceAll(smallest, "\n", "\r\n")))
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(smallest)
	require.NoError(t, err)
	require.Equal(t, parse(t, smallest), parse(t, wide))
}

func TestBadFilesAreRefusedByKey(t *testing.T) {
	wave, fault := smallest+"[[splice]]\nat_s = 20\n", smallest+"[[fault]]\nat_s = 20\n"
	for file, want := range map[string]string{
		"":                                         "seed: is required",
		"seed =\u00a01":                            `"seed =\u00a01": "U+00A0 may`,
		"seed = \n":                                "line 1",
		strings.Repeat(" ", MaxFileBytes+1):        "larger than",
		"colour = 1\n" + smallest:                  "colour: is not a known key",
		"\"\\u001b\" = 1\n" + smallest:             `\x1b: is not a known key`,
		"warmup_s = 60\n" + smallest:               "warmup_s:",
		"chain = 3\n" + smallest:                   "chain: must be a table",
		"splice = [1]\n" + smallest:                "splice[1]: must be a table",
		edited("seed = 7", "seed = 7.5"):           "seed:",
		edited("= 60", "= nan"):                    "duration_s:",
		edited("count = 40", "count = 40.0"):       "phones.count:",
		edited("count = 40", "count = 0"):          "phones.count:",
		edited("count = 10", "wake_s = 1"):         "merchants.wake_s: is not a known key",
		edited("count = 40", "session_s = [1]"):    "phones.session_s:",
		edited("[[flow]]", "[flow]"):               "flow: must be a list of tables",
		edited(`"phones"`, `"Phones"`):             "flow[1].from:",
		edited("= 20\n", "= []\n"):                 "flow[1].rate:",
		edited("= 20\n", "= [[5, 1], [5, 2]]\n"):   "flow[1].rate:",
		edited("= 20\n", "= -1\n"):                 "flow[1].rate:",
		edited("= 1000\n", "= [9, 5, 20]\n"):       "flow[1].amount_sat:",
		smallest[:strings.Index(smallest, "[[fl")]: "flow: is required",
		smallest + "even = true":                   "flow[1].even: needs from equal to to",
		smallest + "reject_share = 1.5":            "flow[1].reject_share:",
		smallest + "[chain]\nreorg_depth = 3":      "chain.reorg_depth:",
		smallest + "[limits]\np99 = 3":             "limits.p99: is not a known key",
		wave + "bumps_s = [5]\nmine_s = 5":         "splice[1].mine_s:",
		wave + "bumps_s = [5, 4]\nmine_s = 9":      "splice[1].bumps_s:",
		wave + "amount_sat = 9999":                 "splice[1].amount_sat:",
		wave + "pick = 'again'":                    "splice[1].pick:",
		wave + "[[splice]]\nat_s = 19":             "splice[2].at_s: is earlier",
		wave + "[[splice]]\nat_s = 60":             "splice[2].at_s: must be before",
		wave + "[[splice.bad]]\nact = 'stall'":     "splice[1].bad[1].step: is required",

		wave + "[[splice.bad]]\nact = 'stall'\nstep = 'build'\nround = 1":   "splice[1].bad[1].round:",
		wave + "[[splice.bad]]\nact = 'stall'\nstep = 'build'\ncount = 301": "splice[1].bad[1].count:",
		wave + "[[splice.bad]]\nact = 'double_spend'\nstep = 'locked'":      "splice[1].bad[1].step:",

		fault + "kind = 'sigkill'":               "fault[1].kind:",
		fault + "kind = 'pause'\nfor_s = inf":    "fault[1].for_s:",
		fault + "kind = 'kill'\nfor_s = [1]":     "fault[1].for_s:",
		fault + "kind = 'pause'\ntarget = 'all'": "fault[1].target:",
	} {
		_, err := Parse([]byte(file))
		require.ErrorContains(t, err, want)
	}
}

// The repository's copies let a clone repeat the figures, so they must not drift.
func TestTheBenchmarksAreThoseOfTheBrief(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/benchmark/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		ours, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, string(sharedtest.Read(t, "workloads/"+filepath.Base(path))), string(ours), path)
	}
}

func TestSharedWorkloadsArePlanned(t *testing.T) {
	for name, scale := range map[string]float64{"harbor": 0.01, "pockets": 0.01, "gray": 0.01, "restart-storm": 0.01, "slow-disk": 0.01, "saturate": 0.0004, "three-candidates": 0.0004} {
		plan, err := parse(t, string(sharedtest.Read(t, "workloads/"+name+".toml"))).Plan(scale, 1)
		require.NoError(t, err, name)
		var want float64
		for _, f := range plan.Flows {
			want += f.Rate.area(plan.Duration.Seconds()) * scale
		}
		require.InEpsilon(t, want, plan.Count, 0.05, name)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(smallest))
	f.Add([]byte(edited("count = 40", "count = 40\nsession_s = [5, 9]\nrtt_ms = [1, 2, 3]") +
		"[[splice]]\nat_s = 5\nbumps_s = [1]\nmine_s = 2\n[[splice.bad]]\nact = 'vanish'\nstep = 'locked'\n" +
		"[[fault]]\nat_s = 1\nkind = 'slow_disk'\nbacklog = 9\n[chain]\nfeerate = [[0, 1], [9, 2]]\n"))
	f.Fuzz(func(t *testing.T, file []byte) {
		w, err := Parse(file)
		if err != nil {
			require.NotContains(t, err.Error(), "\x1b")
			return
		}
		small := w.Duration < 100*time.Second && w.Phones.Count*w.Phones.Channels+w.Merchants.Count*w.Merchants.Channels < 1000
		for _, flow := range w.Flows {
			small = small && flow.Rate.Peak() < 100
		}
		if !small || w.Phones.On > 0 && w.Phones.On < time.Second {
			return
		}
		if plan, err := w.Plan(1, 1); err == nil {
			checkPlan(t, plan)
		}
	})
}
