package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/lab/bench"
	"harborlane.example/spliced/internal/lab/phases"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// errInterrupted is the failure of a run that a signal stopped.
var errInterrupted = fmt.Errorf("the run was interrupted, so it has %w", errFailed)

// outputs names the files that a run writes, if any.
type outputs struct{ json, history string }

func benchCommand() *cobra.Command {
	var options bench.Options
	var files outputs
	cmd := &cobra.Command{
		Use: "bench FILE", Short: "Run a workload on this host, or play this host's part in it; audit it and measure it", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, name := range []string{"hub-machines", "hub-cores", "hub-shards", "hub-workers", "hub-link-kbs", "peer-hosts", "peer-processes", "turn-size"} {
				if n, _ := cmd.Flags().GetInt(name); n < 1 && cmd.Flags().Changed(name) {
					return fmt.Errorf("%s: must be at least 1", name)
				}
			}
			if options.Profile && options.Dir == "" {
				return errors.New("profile: needs --dir, to keep the profiles in")
			}
			if files != (outputs{}) && (options.Role == bench.Hub || options.Role == bench.Peers) {
				return errors.New("json, history: only the lead writes these")
			}
			w, err := readWorkload(args[0])
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			options.Progress = cmd.OutOrStdout()
			ctx, stop := interruptible()
			defer stop()
			return runWorkload(ctx, w, options, files)
		},
	}
	flags := cmd.Flags()
	flags.Float64Var(&options.Scale, "scale", 1, "multiplies peer counts, rates and splice requests")
	flags.Float64Var(&options.Load, "load", 1, "multiplies rates only")
	flags.IntVar(&options.HubMachines, "hub-machines", 0, "hub processes (default 3)")
	flags.IntVar(&options.HubCores, "hub-cores", 0, "cores for the whole hub, enforced by CPU affinity (default three eighths of them)")
	flags.IntVar(&options.HubShards, "hub-shards", 0, "shards of the hub (default that of spliced init)")
	flags.IntVar(&options.HubWorkers, "hub-workers", 0, "the most threads that share a turn on each hub machine (default what spliced run would choose)")
	flags.IntVar(&options.HubLinkKBs, "hub-link-kbs", 0, "cap what each hub machine sends to the others at `N` kB a second")
	flags.IntVar(&options.PeerProcesses, "peer-processes", 0, "processes that the peers share (default one per four other cores)")
	flags.IntVar(&options.LonePeers, "lone-peers", 0, "give `N` more processes one peer each")
	flags.IntVar(&options.TurnSize, "turn-size", 0, "open and audit the channels of `N` peers at a time, and stop offline phones (default if phones are online under 10% of the time)")
	flags.StringVar((*string)(&options.Role), "role", "", "this host's part in a run across hosts: lead, hub or peers")
	flags.IntVar(&options.Index, "index", 0, "this host's number among those of its role, from 0")
	flags.IntVar(&options.PeerHosts, "peer-hosts", 0, "hosts with the role peers (default 1)")
	flags.StringVar(&options.Lead, "lead", "", "the `HOST:PORT` at which every host reaches the lead")
	flags.StringVar(&options.Listen, "listen", "", "the `HOST:PORT` at which the others reach the lead's chain, or this hub machine, which also takes the next port")
	flags.BoolVar(&options.Outside, "outside", false, "hub hosts will be failed from outside: record their outages as faults")
	flags.BoolVar(&options.NoForeground, "no-foreground", false, "let no peer say that it is in the foreground, so that all sign at once")
	flags.BoolVar(&options.FullOnions, "full-onions", false, "pay with the standard onion, not the short one")
	flags.BoolVar(&options.AboveDust, "above-dust", false, "raise each payment of dust to the least amount that has an output on the commitments")
	flags.StringVar(&options.HubProgram, "hub-program", "", "the splicelab `program` of another release, which the hub's machines run in place of this one")
	flags.StringVar(&options.NextProgram, "next-program", "", "the splicelab `program` of the next release, which a hub machine runs after an upgrade")
	flags.BoolVar(&options.OwnCores, "own-cores", false, "give each hub machine cores of its own, as a workload with a fault of one machine does")
	flags.BoolVar(&options.IgnoreRetryAfter, "ignore-retry-after", false, "let the payers retry sooner than an overloaded hub asks")
	flags.IntVar(&options.Close, "force-close", 0, "end the audit by force-closing `N` channels and counting the coins")
	flags.StringVar(&files.json, "json", "", "write the result to this `PATH`")
	flags.StringVar(&files.history, "history", "", "write what every client sent and got back to this `PATH`, as JSON Lines")
	flags.StringVar(&options.Dir, "dir", "", "keep the logs and data in this new or empty `DIR`")
	flags.BoolVar(&options.Profile, "profile", false, "write each process's CPU and heap profiles, and a trace of each fault, beside its log")
	flags.BoolVar(&options.Phases, "phases", false, "print what the typical payment and the slowest 1% waited for, and what the machines did meanwhile")
	flags.BoolVar(&options.Listings, "listings", false, "time the API's lists and the status page during the run")
	return cmd
}

func readWorkload(path string) (*workload.Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, workload.MaxFileBytes+1))
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	return workload.Parse(data)
}

func runWorkload(ctx context.Context, w *workload.Workload, options bench.Options, files outputs) error {
	options.Keep = files.history != ""
	b, err := bench.New(w, options)
	if err != nil {
		return err
	}
	// A path that cannot be written is found now, not after the run, and an old result there is kept until then.
	for name, path := range map[string]string{"json": files.json, "history": files.history} {
		if err := writeFile(path, 0, func(io.Writer) error { return nil }); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	result := b.Run(ctx)
	interrupted := b.Record == nil && ctx.Err() != nil
	if b.Record != nil {
		summarise(options.Progress, result)
		phases.Print(options.Progress, b.Tables)
	}
	if result.Pass {
		fmt.Fprintln(options.Progress, "PASS")
	} else if !interrupted {
		fmt.Fprintln(options.Progress, "FAIL", strings.Join(result.Failures, "\nFAIL "))
	}
	jsonErr := writeFile(files.json, os.O_TRUNC, func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	})
	historyErr := writeFile(files.history, os.O_TRUNC, func(w io.Writer) error {
		if b.Record == nil {
			return nil
		}
		return record.WriteHistory(w, b.Plan, b.Record)
	})
	if err := errors.Join(jsonErr, historyErr); err != nil {
		return fmt.Errorf("writing the result %w: %w", errFailed, err)
	} else if interrupted {
		return errInterrupted
	} else if !result.Pass {
		return fmt.Errorf("the run %w", errFailed)
	}
	return nil
}

// writeFile does nothing if path is empty.
func writeFile(path string, flag int, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
