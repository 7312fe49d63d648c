package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/network/destination"
)

// chainFlags says where the chain is, to the server and to the commands that work it.
type chainFlags struct{ listen, user, password string }

func chainCommand() *cobra.Command {
	var at chainFlags
	var every time.Duration
	var feeRate, network string
	var policy simchain.Policy
	var electrum []string
	cmd := &cobra.Command{
		Use: "chain", Short: "Serve a simulated regtest chain or signet over bitcoind's JSON-RPC, until stopped", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			rate, err := parseFeeRate(feeRate)
			if err != nil {
				return err
			}
			if every < 0 || every > 0 && every < 10*time.Millisecond {
				return errors.New("block-every: must be 0, or at least 10ms")
			}
			if network != consensus.Regtest.Name && network != simchain.Signet.Name {
				return errors.New("network: must be regtest or signet")
			}
			if policy != simchain.Core28 && policy != simchain.Core31 {
				return errors.New("core: must be 28 or 31")
			}
			listener, err := at.open()
			if err != nil {
				return fmt.Errorf("listen: %w", err)
			}
			chain := simchain.New(time.Now())
			if network == simchain.Signet.Name {
				chain = simchain.NewOn(simchain.Signet, time.Now())
				fmt.Fprintf(cmd.OutOrStdout(), "make nodes with --network signet --signet-challenge %x\n", simchain.Signet.Challenge)
			}
			chain.SetFeeRate(rate)
			chain.SetPolicy(policy)
			for _, spec := range electrum {
				url, err := serveElectrum(cmd.Context(), chain, spec)
				if err != nil {
					return fmt.Errorf("electrum: %w", err)
				}
				fmt.Fprintln(cmd.OutOrStdout(), "serving Electrum at", url)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "serving a %s chain at http://%v\n", network, listener.Addr())
			return at.serve(chain, listener, every)
		},
	}
	cmd.PersistentFlags().StringVar(&at.listen, "listen", "127.0.0.1:18443", "the chain's address")
	cmd.PersistentFlags().StringVar(&at.user, "user", "", "the JSON-RPC user")
	cmd.PersistentFlags().StringVar(&at.password, "password", "", "the JSON-RPC password, which any address but loopback needs")
	cmd.Flags().DurationVar(&every, "block-every", 3*time.Second, "time between blocks; 0 mines only on command")
	cmd.Flags().StringVar(&network, "network", consensus.Regtest.Name, "regtest, or signet, whose blocks each take about a second of CPU")
	cmd.Flags().IntVar((*int)(&policy), "core", int(simchain.Core28), "the release of Bitcoin Core whose mempool rules apply: 28 or 31")
	cmd.Flags().StringVar(&feeRate, "feerate", "5", "market feerate in sat/vB")
	cmd.Flags().StringSliceVar(&electrum, "electrum", nil, fmt.Sprintf("also serve Electrum at this loopback `address`; ADDRESS=LIE has it behave as one of %v", simchain.Lies))
	cmd.AddCommand(
		at.command("fund ADDRESS SAT", "Pay an address from a running chain's faucet, in the next block", 2, parseFund),
		at.command("mine BLOCKS", "Make a running chain mine now", 1, parseMine),
		at.command("mempool", "Say how many transactions a running chain's mempool has", 0, parseMempool),
		at.command("feerate SAT_PER_VB", "Set a running chain's market feerate", 1, parseSetFeeRate),
		at.command("minfee SAT_PER_VB", "Make a running chain's mempool evict and refuse what pays less, as a full one does; 0 undoes it", 1, parseMinFee),
	)
	return cmd
}

func (f *chainFlags) open() (net.Listener, error) {
	addr, err := net.ResolveTCPAddr("tcp", f.listen)
	if err != nil {
		return nil, err
	}
	if !addr.IP.IsLoopback() && f.password == "" {
		return nil, errors.New("an address other than loopback needs --password")
	}
	return net.ListenTCP("tcp", addr)
}

func (f *chainFlags) serve(chain *simchain.Chain, listener net.Listener, every time.Duration) error {
	ctx, stop := interruptible()
	defer stop()
	server := &http.Server{
		Handler:           simchain.NewServer(chain, simchain.ServerConfig{User: f.user, Password: f.password}),
		ReadHeaderTimeout: 10 * time.Second,
	}
	ended := make(chan error, 1)
	go func() { ended <- server.Serve(listener) }()
	for blocks := time.Tick(every); ; {
		select {
		case now := <-blocks:
			chain.Mine(now)
		case err := <-ended:
			return fmt.Errorf("serving %w: %w", errFailed, err)
		case <-ctx.Done():
			return server.Close()
		}
	}
}

// chainOrder is a checked command for a running chain. It returns the line to print.
type chainOrder func(context.Context, *simchain.Control) (string, error)

func (f *chainFlags) command(use, short string, args int, parse func(args []string) (chainOrder, error)) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(args),
		RunE: func(cmd *cobra.Command, args []string) error {
			order, err := parse(args)
			if err != nil {
				return err
			}
			control := simchain.NewControl("http://"+f.listen, f.user, f.password)
			defer control.Close()
			line, err := order(cmd.Context(), control)
			if err != nil {
				return fmt.Errorf("%s %w: %w", cmd.Name(), errFailed, err)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), line)
			return err
		},
	}
}

func parseFund(args []string) (chainOrder, error) {
	network := consensus.Regtest
	if strings.HasPrefix(strings.ToLower(args[0]), simchain.Signet.Bech32HRPSegwit+"1") {
		network = simchain.Signet
	}
	script, err := destination.AddressScript(args[0], network.Params)
	if err != nil {
		return nil, fmt.Errorf("address: %w", err)
	}
	sat, err := strconv.ParseInt(args[1], 10, 64)
	if err != nil || sat < 1 || sat > int64(ln.MaxMoney) {
		return nil, fmt.Errorf("sat: must be a whole number from 1 to %d", ln.MaxMoney)
	}
	return func(ctx context.Context, c *simchain.Control) (string, error) {
		paid, err := c.Fund(ctx, wire.NewTxOut(sat, script))
		if err != nil {
			return "", err
		}
		return paid[0].String(), nil
	}, nil
}

func parseMine(args []string) (chainOrder, error) {
	blocks, err := strconv.Atoi(args[0])
	if err != nil || blocks < 1 {
		return nil, errors.New("blocks: must be a whole number, at least 1")
	}
	return func(ctx context.Context, c *simchain.Control) (string, error) {
		tip, err := c.Mine(ctx, blocks)
		return fmt.Sprint("height ", tip.Height), err
	}, nil
}

func parseMempool([]string) (chainOrder, error) {
	return func(ctx context.Context, c *simchain.Control) (string, error) {
		ids, err := c.Mempool(ctx)
		return fmt.Sprint(len(ids), " in the mempool"), err
	}, nil
}

func parseSetFeeRate(args []string) (chainOrder, error) {
	rate, err := parseFeeRate(args[0])
	return func(ctx context.Context, c *simchain.Control) (string, error) {
		return fmt.Sprint(rate.SatPerVByte(), " sat/vB"), c.SetFeeRate(ctx, rate)
	}, err
}

func parseMinFee(args []string) (order chainOrder, err error) {
	var rate ln.FeeRate
	if args[0] != "0" {
		rate, err = parseFeeRate(args[0])
	}
	return func(ctx context.Context, c *simchain.Control) (string, error) {
		return fmt.Sprint(rate.SatPerVByte(), " sat/vB"), c.SetMempoolMinFee(ctx, rate)
	}, err
}

func parseFeeRate(text string) (ln.FeeRate, error) {
	if rate, err := strconv.ParseFloat(text, 64); err == nil && rate >= 1 && rate <= 10_000 {
		return max(ln.MinFeeRate, ln.SatPerVByte(rate)), nil
	}
	return 0, errors.New("feerate: must be from 1 to 10000 sat/vB")
}
