package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/lab/sim"
)

func simCommand() *cobra.Command {
	var (
		options       sim.Options
		first, count  uint64
		parallel      int
		trace, asJSON bool
	)
	cmd := &cobra.Command{
		Use: "sim", Short: "Run the node under faults in simulated time, and check its promises", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range options.Without {
				if !slices.Contains(sim.Faults(), name) {
					return fmt.Errorf("--without: %q is not one of %s", name, strings.Join(sim.Faults(), ", "))
				}
			}
			switch {
			case options.Corner != "" && !slices.Contains(sim.Corners(), options.Corner):
				return fmt.Errorf("--corner: %q is not one of %s", options.Corner, strings.Join(sim.Corners(), ", "))
			case count == 0 || parallel < 1:
				return fmt.Errorf("--seeds and --parallel must be at least 1, not %d and %d", count, parallel)
			case trace && count > 1:
				return fmt.Errorf("--trace follows one seed, not %d", count)
			case trace:
				options.Trace = cmd.OutOrStdout()
			}
			totals := runSeeds(cmd.ErrOrStderr(), first, count, parallel, options)
			if !asJSON {
				totals.print(cmd.OutOrStdout(), count)
			} else if err := json.NewEncoder(cmd.OutOrStdout()).Encode(totals); err != nil {
				return fmt.Errorf("%w: %w", errFailed, err)
			}
			return totals.verdict(count)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&first, "seed", 1, "the first seed")
	flags.Uint64Var(&count, "seeds", 1, "how many seeds to run")
	flags.IntVar(&parallel, "parallel", runtime.GOMAXPROCS(0), "how many seeds run at once")
	flags.BoolVar(&trace, "trace", false, "print everything that happens")
	flags.BoolVar(&asJSON, "json", false, "print the totals as JSON")
	cmd.MarkFlagsMutuallyExclusive("trace", "json")
	flags.StringSliceVar(&options.Without, "without", nil, "`FAULTS` to leave out: "+strings.Join(sim.Faults(), ", "))
	flags.StringVar(&options.Corner, "corner", "", "the `CORNER` to dwell on: "+strings.Join(sim.Corners(), ", "))
	flags.BoolVar(&options.Light, "light", false, "make the phones light ones, whose servers show some transactions a block late")
	return cmd
}

// simTotals is what a run of seeds adds up to. Those of several runs can be added field by field.
type simTotals struct {
	Passed           uint64         `json:"passed"`
	Failed           []simFailure   `json:"failed"`
	SimulatedSeconds float64        `json:"simulated_seconds"`
	Counts           map[string]int `json:"counts"`
}

type simFailure struct {
	Seed  uint64 `json:"seed"`
	Error string `json:"error"`
}

// runSeeds reports failures as they come, and progress now and then.
func runSeeds(progress io.Writer, first, count uint64, parallel int, options sim.Options) simTotals {
	ctx, stop := interruptible()
	defer stop()
	// A run keeps little memory alive and makes much garbage, so by default it collects too often.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	t := simTotals{Failed: []simFailure{}, Counts: map[string]int{}}
	sim.RunMany(ctx, first, count, parallel, options, func(r sim.Result) {
		t.SimulatedSeconds += r.Simulated.Seconds()
		for name, n := range r.Counts {
			t.Counts[name] += n
		}
		if r.Err != nil {
			t.Failed = append(t.Failed, simFailure{r.Seed, r.Err.Error()})
			fmt.Fprintf(progress, "seed %d FAILED %v\n", r.Seed, r.Err)
			return
		}
		t.Passed++
		if t.Passed%1000 == 0 && t.Passed < count {
			fmt.Fprintf(progress, "%d passed so far\n", t.Passed)
		}
	})
	return t
}

func (t simTotals) print(out io.Writer, count uint64) {
	for _, name := range slices.Sorted(maps.Keys(t.Counts)) {
		fmt.Fprintf(out, "%12d %s\n", t.Counts[name], name)
	}
	fmt.Fprintf(out, "%d of %d seeds passed, in %v of simulated time\n", t.Passed, count, time.Duration(t.SimulatedSeconds)*time.Second)
}

func (t simTotals) verdict(count uint64) error {
	switch {
	case len(t.Failed) > 0:
		return fmt.Errorf("%d of the seeds %w; replay one with the same faults and --seed %d --trace", len(t.Failed), errFailed, t.Failed[0].Seed)
	case t.Passed < count:
		return fmt.Errorf("%w: interrupted after %d seeds", errFailed, t.Passed)
	}
	return nil
}
