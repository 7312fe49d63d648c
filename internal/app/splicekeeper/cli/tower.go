package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower"
	towerservice "harborlane.example/spliced/internal/keeper/tower/service"
)

// chainPasswordVariable keeps the Bitcoin node's password off the command line.
const chainPasswordVariable = "SPLICEKEEPER_CHAIN_PASSWORD" //nolint:gosec // It is only the name.

// towerFlags are the [chain] settings of a node.
type towerFlags struct{ chain config.Chain }

func towerCommand() *cobra.Command {
	s, f := &service{name: "tower", port: "9812"}, new(towerFlags)
	run := s.runCommand(f.serve)
	run.Flags().StringVar(&f.chain.URL, "chain-url", "", "the `URL` of a Bitcoin node's JSON-RPC server")
	run.Flags().StringVar(&f.chain.User, "chain-user", "", "the `user` for that server, whose password is in "+chainPasswordVariable)
	run.Flags().StringVar(&f.chain.CookieFile, "chain-cookie", "", "the `path` of bitcoind's cookie, in place of a user")
	run.Flags().StringVar(&f.chain.Fees, "fees", "estimatesmartfee", "estimatesmartfee (bitcoind), estimatefee (btcd), or a `rate` in sat/vB")
	run.Flags().BoolVar(&f.chain.TrustedLink, "trusted-link", false, "allow plain HTTP to a server that has no loopback or private address")
	_ = run.MarkFlagRequired("chain-url") // It fails only for an unknown flag.
	terms := new(token.Terms)
	issue := s.tokenCommand(terms, "channels", 16)
	issue.Flags().Int64Var((*int64)(&terms.Budget), "budget-sat", 0, "the most that you will give its wallet in all, to pay for its closes")
	accept := &cobra.Command{
		Use: "accept-loss", Short: "Let a tower whose store has lost writes start again with what is left", Args: cobra.NoArgs, RunE: s.inHome(acceptLoss),
	}
	return s.command("Punish and claim for wallets that are away", run, issue, accept)
}

func acceptLoss(c *cobra.Command, _ []string, h *home) error {
	lost, err := towerservice.AcceptLoss(vfs.Default, filepath.Join(h.dir, embeddedDir))
	if err != nil {
		return err
	}
	outcome := "The store has lost nothing."
	if lost {
		outcome = "The tower can start. It may not guard a wallet until that has next run, so wake them all."
	}
	_, err = fmt.Fprintln(c.OutOrStdout(), outcome)
	return err
}

// settings are those of a hub, since a tower too must trust its own clock over its server's.
func (f *towerFlags) settings(h *home) (*config.Config, error) {
	c := config.DefaultOn(h.network.Name, config.Hub)
	c.SignetChallenge = h.challenge
	c.Chain.URL, c.Chain.User, c.Chain.Password = f.chain.URL, f.chain.User, os.Getenv(chainPasswordVariable)
	c.Chain.CookieFile, c.Chain.Fees, c.Chain.TrustedLink = f.chain.CookieFile, f.chain.Fees, f.chain.TrustedLink
	return c, c.CheckChain()
}

func (f *towerFlags) serve(ctx context.Context, r *running) (err error) {
	settings, err := f.settings(r.home)
	if err != nil {
		return err
	}
	source, err := machine.DialChain(ctx, settings, r.log)
	if err != nil {
		return err
	}
	defer source.Close()
	s, err := towerservice.Open(towerservice.Config{
		FS: vfs.Default, Dir: filepath.Join(r.dir, embeddedDir), Chain: source, Tokens: r.tokens, Raise: r.raiseTowerEvent, Log: r.log,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	gauge := func(name, help string, value func() float64) {
		r.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value))
	}
	gauge("splicekeeper_tower_height", "The last block that the tower has read.", func() float64 { return float64(s.At().Height) })
	gauge("splicekeeper_tower_chain_unsynced", "1 while the Bitcoin node is silent, stalled or behind.", func() float64 {
		return float64(min(1, len(source.Lookout().Sight(time.Now()).ChainUnsynced)))
	})
	ctx, stop := context.WithCancel(ctx)
	var following sync.WaitGroup
	following.Go(func() { s.Follow(ctx) })
	following.Go(func() { r.readPast(ctx, s, settings) })
	r.server(tower.Protocol, s).Serve(ctx, r.listener)
	stop()
	following.Wait()
	return nil
}

// readPast tries until it has succeeded, in this run or an earlier one.
func (r *running) readPast(ctx context.Context, s *towerservice.Service, settings *config.Config) {
	const retryAfter = 5 * time.Second
	for s.LacksPast() && ctx.Err() == nil {
		source, err := machine.DialChain(ctx, settings, r.log)
		if err == nil {
			err = s.ReadPast(ctx, source.(*chain.Client))
			source.Close()
		}
		if err != nil && ctx.Err() == nil {
			r.log.Warn("the past blocks will be read again", "error", err)
			select {
			case <-ctx.Done():
			case <-time.After(retryAfter):
			}
		}
	}
}

func (r *running) raiseTowerEvent(event any) {
	switch e := event.(type) {
	case *tower.Breach:
		r.events.Raise("breach", map[string]any{"token": e.Token, "txid": e.Commitment.String(), "height": e.Height})
	case *tower.Sponsorship:
		_, addresses, _, _ := txscript.ExtractPkScriptAddrs(e.Payout, r.network.Params)
		if len(addresses) != 1 {
			r.log.Warn("a wallet asks for a coin at a script that has no address", "token", e.Token, "script", hex.EncodeToString(e.Payout))
			return
		}
		r.events.Repeat("sponsor", e.Key, map[string]any{"token": e.Token, "key": e.Key, "address": addresses[0].String(), "amount_sat": int64(e.Amount)})
	default:
		panic(fmt.Sprintf("%T is no event of a tower", event))
	}
}
