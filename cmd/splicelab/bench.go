package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/bench"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/op"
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
			for _, name := range []string{"hub-machines", "hub-cores", "hub-shards", "hub-workers", "peer-hosts", "peer-processes"} {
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
	flags.IntVar(&options.PeerProcesses, "peer-processes", 0, "processes that the peers share (default one per four other cores)")
	flags.IntVar(&options.LonePeers, "lone-peers", 0, "give `N` more processes one peer each")
	flags.StringVar((*string)(&options.Role), "role", "", "this host's part in a run across hosts: lead, hub or peers")
	flags.IntVar(&options.Index, "index", 0, "this host's number among those of its role, from 0")
	flags.IntVar(&options.PeerHosts, "peer-hosts", 0, "hosts with the role peers (default 1)")
	flags.StringVar(&options.Lead, "lead", "", "the `HOST:PORT` at which every host reaches the lead")
	flags.StringVar(&options.Listen, "listen", "", "the `HOST:PORT` at which the others reach the lead's chain, or this hub machine, which also takes the next port")
	flags.BoolVar(&options.Outside, "outside", false, "hub hosts will be failed from outside: record their outages as faults")
	flags.BoolVar(&options.NoForeground, "no-foreground", false, "let no peer say that it is in the foreground, so that all sign at once")
	flags.BoolVar(&options.FullOnions, "full-onions", false, "pay with the standard onion, not the short one")
	flags.IntVar(&options.Close, "force-close", 0, "end the audit by force-closing `N` channels and counting the coins")
	flags.StringVar(&files.json, "json", "", "write the result to this `PATH`")
	flags.StringVar(&files.history, "history", "", "write what every client sent and got back to this `PATH`, as JSON Lines")
	flags.StringVar(&options.Dir, "dir", "", "keep the logs and data in this new or empty `DIR`")
	flags.BoolVar(&options.Profile, "profile", false, "write each process's CPU and heap profiles beside its log")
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

func summarise(w io.Writer, r *audit.Result) {
	fmt.Fprintf(w, "\npayments     %.1f a second on %d channels, %.2f%% succeeded, %d retries; generator lag p99 %v\n",
		r.PaymentsPerS, r.Channels, 100*r.SettledShare, r.Retries, r.P99Lag)
	for _, class := range audit.Classes {
		if n := r.ClassPayments[class]; n > 0 {
			fmt.Fprintf(w, "  %-10s %d, p50 %v, p99 %v\n", class, n, r.P50[class], r.P99[class])
		}
	}
	if r.Refusals[op.Busy] > 0 {
		fmt.Fprintf(w, "  admitted   p99 %v; %.1f a second in the leanest 5 s\n", r.P99Admitted, r.LeastPerS)
	}
	if len(r.Refusals) > 0 {
		fmt.Fprintf(w, "  refusals   %s\n", strings.TrimSuffix(strings.TrimPrefix(fmt.Sprint(r.Refusals), "map["), "]"))
	}
	fmt.Fprintf(w, "settlements  %d confirmed, the largest of %d members; %d splices locked; up to %d candidates at once\n",
		r.Settlements, r.LargestSettlement, r.Locked, r.MaxCandidates)
	if len(r.Broadcasts) > 0 {
		slowest := slices.MaxFunc(r.Broadcasts, func(a, b audit.Broadcast) int { return cmp.Compare(a.Took, b.Took) })
		fmt.Fprintf(w, "  broadcast  %v after the first order, and %v at the most\n", r.Broadcasts[0].Took, slowest.Took)
	}
	if n := r.Newcomers; n.Paid > 0 {
		fmt.Fprintf(w, "new users    %d paid within %.1f s, by %d fundings; each in p50 %v, p99 %v; %d retries\n", n.Paid, n.Took, n.Fundings, n.P50, n.P99, n.Retries)
	}
	fmt.Fprintf(w, "pauses       longest %v, p99 %v; longest convergence %.1f s; drain %.1f s\n", r.MaxPause, r.P99Pause, r.MaxConverge, r.Drain)
	fmt.Fprintf(w, "hub          %.0f us of CPU and %.0f bytes written per payment; peak memory %d MB; ran %.0f s and waited %.0f s for a core\n",
		r.HubCPUPerPayment, r.HubBytesPerPayment, r.HubPeakRSS>>20, r.HubCPUSeconds, r.HubWaitSeconds)
	fmt.Fprintf(w, "  each       %.0f bytes of records on a replica; %.0f allocations of %.0f bytes in all\n", r.HubRecordBytes, r.HubAllocations, r.HubAllocatedBytes)
	fmt.Fprintf(w, "peers        %.0f us of CPU per payment; their channels took %.1f s to open\n", r.PeerCPUPerPayment, r.Opening)
	fmt.Fprintf(w, "audit        %d payments, %d signed commitments, every balance and wallet: %s\n", r.Scheduled, r.CommitmentsChecked, r.Balances)
	fmt.Fprintf(w, "events       %d from the hub's stream, %d of them wakes; %d suspensions of a phone\n", r.Events, r.Wakes, r.Suspensions)
	if r.Faults+r.Misbehaviours+r.Reorgs > 0 {
		fmt.Fprintf(w, "faults       %d, with %d misbehaviours and %d reorgs; %d unflushed bytes lost; %d restarts and %d reconnections of a channel checked\n",
			r.Faults, r.Misbehaviours, r.Reorgs, r.UnflushedBytes, r.Recounts, r.Reconnections)
	}
	for _, o := range r.Outages {
		whom, until := "every machine", "for good"
		if o.Machine != nil {
			whom = fmt.Sprint("machine ", *o.Machine)
		}
		if o.End != nil {
			until = fmt.Sprintf("to %.1f s", *o.End)
		}
		fmt.Fprintf(w, "  %-10s %s, from %.1f s %s; converged in %.1f s\n", o.Kind, whom, o.Start, until, o.Converge)
	}
	if r.LonePeers > 0 {
		fmt.Fprintf(w, "lone peers   %d, resident in %d MB at the median, of which %d MB is private, and %d MB at the most\n",
			r.LonePeers, r.LoneRSS.Median/1e6, r.LonePrivate.Median/1e6, r.LoneRSS.Max/1e6)
	}
	if r.Closed > 0 {
		fmt.Fprintf(w, "closes       %d channels force-closed, and their coins counted\n", r.Closed)
	}
}
