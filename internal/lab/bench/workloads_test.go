package bench

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

var everyWorkload = flag.Bool("all", false, "run every file in workloads/, with its limits on speed")

func ownWorkloads(t *testing.T) map[string]string {
	paths, err := filepath.Glob("../../../workloads/*.toml")
	require.NoError(t, err)
	files := map[string]string{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		files[filepath.Base(path)] = string(data)
	}
	require.Contains(t, files, "quick.toml")
	return files
}

func TestWorkloads(t *testing.T) {
	t.Parallel()
	for name, file := range ownWorkloads(t) {
		t.Run(name, func(t *testing.T) {
			if !slices.Contains([]string{"quick.toml", "pocketed.toml", "outside.toml"}, name) && !*everyWorkload {
				t.Skip("needs -all")
			}
			takeTurn(t)
			b, err := newBench(t, file, Options{Shape: Shape{HubCores: runtime.NumCPU(), HubShards: 6, PeerProcesses: 2, Close: 8}, Keep: name == "outside.toml"})
			require.NoError(t, err)
			result := b.Run(t.Context())
			require.Empty(t, result.Failures)
			require.Equal(t, 8, result.Closed)
			faults := len(b.Plan.Faults)
			for _, f := range b.Plan.Faults {
				if f.Zone { // which is recorded for each of its machines
					faults += b.Plan.Hub.PerZone - 1
				}
			}
			require.Equal(t, faults, result.Faults)
			require.Positive(t, result.Reconnections)
			switch name {
			case "quick.toml":
				require.GreaterOrEqual(t, result.Pauses, len(b.Plan.Waves[0].Members)-1)
				return
			case "survivors.toml":
				require.Zero(t, result.Overrides)
			case "pocketed.toml":
				checkPocketed(t, b, result)
			case "outside.toml":
				checkOutside(t, b, result)
			case "newcomers.toml":
				require.Equal(t, 80, result.Newcomers.Paid)
			}
			// A misbehaviour whose step never came, or a reorg with nothing to swap, would prove nothing.
			bad := 0
			for _, w := range b.Plan.Splices {
				bad += len(w.Bad)
			}
			require.Equal(t, bad, result.Misbehaviours)
			if b.Plan.Chain.ReorgDepth > 0 {
				require.Equal(t, len(b.Plan.Waves), result.Reorgs)
				require.True(t, slices.ContainsFunc(b.Record.Chain.Reorgs, func(r record.Reorg) bool { return r.Won != r.Lost }))
			}
		})
	}
}

// checkPocketed sees that the run had phones which nothing but the hub's events can have woken.
func checkPocketed(t *testing.T, b *Bench, result *audit.Result) {
	asleep := map[int]bool{}
	for _, m := range b.Plan.Waves[0].Members {
		asleep[b.Plan.Channels[m.Channel].Peer] = m.Asleep
	}
	var fromSuspension, fromSleep int
	for _, s := range b.Record.Sleeps {
		if s.End < b.Plan.Waves[0].At || s.End >= b.Plan.Duration || b.Plan.Peers[s.Peer].InSession(s.End) {
			continue
		}
		if s.Suspended {
			fromSuspension++
		} else if asleep[s.Peer] {
			fromSleep++
		}
	}
	require.Positive(t, fromSuspension)
	require.Positive(t, fromSleep)
	require.LessOrEqual(t, fromSuspension+fromSleep, result.Wakes)
	require.Equal(t, len(b.Plan.Waves[0].Members), result.LargestSettlement)
}

func TestWorkloadsCoverTheFormat(t *testing.T) {
	covered := map[string]bool{}
	cover := func(words ...any) { covered[strings.TrimSpace(fmt.Sprintln(words...))] = true }
	for _, file := range ownWorkloads(t) {
		w, err := workload.Parse([]byte(file))
		require.NoError(t, err)
		cover("reorg", w.Chain.ReorgDepth)
		for _, f := range w.Faults {
			cover(f.Kind)
			cover(f.Target)
			cover(f.Target == workload.TargetAll, f.Step)
			cover("for ever", f.For == workload.Forever)
		}
		for _, s := range w.Splices {
			cover("pick", s.Pick)
			cover("winner", s.Winner, len(s.Bumps) > 0)
			for _, bad := range s.Bad {
				cover(bad.Act, bad.Step)
			}
		}
	}
	want := strings.Split("kill,pause,partition,slow_disk,wipe,rollback,drop,slow_cpu,slow_link,hung_disk,blind,one,settler,all,for ever true,reorg 1,reorg 2,"+
		"pick again,pick busiest,winner newest true,winner oldest true,winner random true", ",")
	for step := range strings.FieldsSeq("quiesce build commit_sig input_sig broadcast locked") {
		want = append(want, "false "+step, "stall "+step, "vanish "+step)
		if step != "locked" {
			want = append(want, "double_spend "+step)
		}
	}
	for _, what := range want {
		require.True(t, covered[what], what)
	}
}

// No file can roll back every disk at once, and no hub could survive it. To the peers it looks like a hub
// that sent before it flushed.
func TestAuditSeesAHubForgetWhatItSent(t *testing.T) {
	takeTurn(t)
	b, err := newBench(t, small, Options{Shape: Shape{HubShards: 3}, Dir: t.TempDir()})
	require.NoError(t, err)
	b.Plan.Limits.Converge = 20 * time.Second
	// The hub may forget a candidate that is final, so this one stays unmined however long the restart takes.
	b.Plan.Splices[0].Mine = time.Hour
	b.Plan.Faults = []workload.Fault{{At: 1500 * time.Millisecond, Step: workload.StepBroadcast, Kind: workload.Rollback, Target: workload.TargetAll, For: time.Second}}
	failures := strings.Join(b.Run(t.Context()).Failures, "\n")
	for _, want := range []string{"the hub was back at commitment", "the hub had no record of commitment", "the hub had lost candidate"} {
		require.Contains(t, failures, want)
	}
}

// A hub that sees that it has lost two disks waits for its operator, and answers nobody.
func TestRunSaysWhyAHubGaveNoAnswer(t *testing.T) {
	takeTurn(t)
	b, err := newBench(t, small, Options{Shape: Shape{HubShards: 3}, Dir: t.TempDir()})
	require.NoError(t, err)
	b.Plan.Limits.Converge = 20 * time.Second
	b.Plan.Faults = []workload.Fault{{At: time.Second, Kind: workload.Wipe, Target: workload.TargetAll, For: time.Second}}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	b.Progress = onLine{"reading every channel", giveUp}
	failures := strings.Join(b.Run(ctx).Failures, "\n")
	for _, want := range []string{"The run broke off", "The drain did not end", "Hub machine 2 had not caught up", "started with old or empty disks"} {
		require.Contains(t, failures, want)
	}
}
