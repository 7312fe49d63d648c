package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/lab/devnet"
	"harborlane.example/spliced/internal/lab/simchain"
)

func devnetCommand() *cobra.Command {
	var options devnet.Options
	var blockEvery time.Duration
	cmd := &cobra.Command{
		Use: "devnet DIR", Short: "Start a chain, a hub of three machines and phones with channels, and leave them up", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			options.Dir = args[0]
			switch {
			case options.Phones < 1 || options.Phones > devnet.MaxPhones:
				return fmt.Errorf("phones: must be from 1 to %d", devnet.MaxPhones)
			case blockEvery < 10*time.Millisecond:
				return errors.New("block-every: must be at least 10ms")
			}
			options.Program, err = exec.LookPath("spliced")
			if err != nil {
				return fmt.Errorf("devnet runs spliced, so install that too: %w", err)
			}
			if err := cmp.Or(config.Dir(options.Dir).CheckUnused(), os.MkdirAll(options.Dir, 0o700)); err != nil {
				return err
			}
			if err := runDevnet(options, blockEvery, cmd.OutOrStdout()); err != nil {
				return fmt.Errorf("devnet %w: %w", errFailed, err)
			}
			return nil
		},
	}
	cmd.Flags().IntVar(&options.Phones, "phones", 2, "how many phones")
	cmd.Flags().BoolVar(&options.Light, "light", false, "have the phones read the chain through the devnet's two Electrum servers")
	cmd.Flags().StringVar(&options.SettleEvery, "settle-every", "30s", "the `period` of the hub's settlement timer, or never")
	cmd.Flags().DurationVar(&blockEvery, "block-every", 3*time.Second, "time between blocks")
	return cmd
}

func runDevnet(options devnet.Options, blockEvery time.Duration, out io.Writer) error {
	ctx, stop := interruptible()
	defer stop()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	options.Chain, options.ChainAddr = simchain.New(time.Now()), listener.Addr().String()
	for _, url := range []*string{&options.Electrum, &options.HubElectrum} {
		*url, err = serveElectrum(ctx, options.Chain, "127.0.0.1:0")
		if err != nil {
			return err
		}
	}
	chainEnded := make(chan error, 1)
	go func() { chainEnded <- new(chainFlags).serve(options.Chain, listener, blockEvery) }()

	network, err := devnet.Start(ctx, options)
	if errors.Is(ctx.Err(), context.Canceled) && err != nil {
		return errInterrupted
	}
	if err != nil {
		return err
	}
	defer network.Stop()
	fmt.Fprintf(out, devnetHelp, options.Dir, network.Page)
	return <-chainEnded
}

const devnetHelp = `The devnet is up, until Ctrl-C. Each phone has a channel to the hub and a coin. Logs are in %[1]s.
The hub's page is at %[2]s

In another terminal:

  . %[1]s/env
  spliced -d $PHONE0 channels
  spliced -d $PHONE1 invoice create 2500sat
  spliced -d $PHONE0 pay INVOICE
  spliced -d $HUB cluster status
`
