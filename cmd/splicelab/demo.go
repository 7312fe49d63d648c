package main

import (
	_ "embed"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/lab/bench"
	"harborlane.example/spliced/internal/lab/workload"
)

//go:embed demo.toml
var demoFile []byte

func demoCommand() *cobra.Command {
	options := bench.Options{Shape: bench.Shape{Scale: 1, Load: 1, HubMachines: 3, HubShards: 6}}
	cmd := &cobra.Command{
		Use: "demo", Short: "Pay, settle, bump twice, kill a hub process, lock and audit, in about a minute", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			w, err := workload.Parse(demoFile)
			if err != nil {
				return err
			}
			// The machine that drives the settlement dies after the last bump and before the lock.
			wave := w.Splices[0]
			w.Faults = []workload.Fault{{
				At: wave.At + wave.Mine + 500*time.Millisecond, Kind: workload.Sigkill, Target: workload.TargetSettler, For: 6 * time.Second,
			}}
			// The demo measures nothing, so every process may use every core.
			options.HubCores = runtime.NumCPU()
			options.LonePeers, options.Progress = w.Phones.Count+w.Merchants.Count, cmd.OutOrStdout()
			ctx, stop := interruptible()
			defer stop()
			err = runWorkload(ctx, w, options, outputs{})
			if errors.Is(err, errInterrupted) {
				fmt.Fprintln(options.Progress, "Stopped, with nothing left running.")
				return nil
			}
			return err
		},
	}
	cmd.Flags().StringVar(&options.Dir, "dir", "", "keep the logs and data in this new or empty `DIR`")
	return cmd
}
