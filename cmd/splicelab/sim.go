package main

import (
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
		options      sim.Options
		first, count uint64
		parallel     int
		trace        bool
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
			case count == 0 || parallel < 1:
				return fmt.Errorf("--seeds and --parallel must be at least 1, not %d and %d", count, parallel)
			case trace && count > 1:
				return fmt.Errorf("--trace follows one seed, not %d", count)
			case trace:
				options.Trace = cmd.OutOrStdout()
			}
			return runSeeds(cmd.OutOrStdout(), first, count, parallel, options)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&first, "seed", 1, "the first seed")
	flags.Uint64Var(&count, "seeds", 1, "how many seeds to run")
	flags.IntVar(&parallel, "parallel", runtime.GOMAXPROCS(0), "how many seeds run at once")
	flags.BoolVar(&trace, "trace", false, "print everything that happens")
	flags.StringSliceVar(&options.Without, "without", nil, "`FAULTS` to leave out: "+strings.Join(sim.Faults(), ", "))
	return cmd
}

func runSeeds(out io.Writer, first, count uint64, parallel int, options sim.Options) error {
	ctx, stop := interruptible()
	defer stop()
	// A run keeps a few megabytes alive, so by default it would spend a third of its time collecting.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var (
		ran, failed uint64
		simulated   time.Duration
		counts      = map[string]int{}
		start       = time.Now()
	)
	sim.RunMany(ctx, first, count, parallel, options, func(r sim.Result) {
		ran, simulated = ran+1, simulated+r.Simulated
		for name, n := range r.Counts {
			counts[name] += n
		}
		if r.Err != nil {
			failed++
			fmt.Fprintf(out, "seed %d FAILED %v\n", r.Seed, r.Err)
		}
		if ran%5000 == 0 && ran < count {
			fmt.Fprintf(out, "%d seeds so far, %d failed\n", ran, failed)
		}
	})
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(out, "%12d %s\n", counts[name], name)
	}
	fmt.Fprintf(out, "%d of %d seeds passed: %v of simulated time in %v\n", ran-failed, count, simulated.Round(time.Second), time.Since(start).Round(time.Millisecond))
	switch {
	case failed > 0:
		return fmt.Errorf("%d of the seeds %w; replay one with --seed N --trace", failed, errFailed)
	case ran < count:
		return fmt.Errorf("the run was interrupted, and so %w", errFailed)
	}
	return nil
}
