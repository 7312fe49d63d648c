package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/keeper/vault/embedded"
	"harborlane.example/spliced/internal/keeper/vault/front"
	"harborlane.example/spliced/internal/keeper/vault/postgres"
)

const (
	// These are in the vault's directory. embeddedDir and witnessFile show which store it has used.
	embeddedDir         = "store"
	embeddedWitnessFile = "CHECKS"
	witnessFile         = "WITNESS"
	// openWithin bounds a start, whose first commit waits for good if the standby is down.
	openWithin = 30 * time.Second
)

type vaultFlags struct {
	postgres string
	quotaMiB uint32
}

type closingStore interface {
	vault.Store
	io.Closer
}

func vaultCommand() *cobra.Command {
	s, f := &service{name: "vault", port: "9811"}, new(vaultFlags)
	run := s.runCommand(f.serve)
	run.Flags().Uint32Var(&f.quotaMiB, "quota-mib", uint32(vault.DefaultQuota.Bytes>>20), "how much each wallet may keep")
	declare := &cobra.Command{
		Use: "declare-rollback", Short: "Say that the store may have lost writes, so that no present head counts as sealed",
		Args: cobra.NoArgs, RunE: s.inHome(f.declareRollback),
	}
	for _, c := range []*cobra.Command{run, declare} {
		c.Flags().StringVar(&f.postgres, "postgres", "", "the `URL` of a PostgreSQL database to keep the wallets in; its password can be in PGPASSWORD or ~/.pgpass")
	}
	return s.command("Keep wallets' encrypted state, and hubs' freshness marks", run, declare, s.tokenCommand(new(token.Terms), "wallets or hubs", 1))
}

// open refuses a change of store, after which every wallet would be missing.
func (f *vaultFlags) open(ctx context.Context, h *home, log *slog.Logger, witnessed witnesses) (closingStore, error) {
	has := func(name string) bool {
		_, err := vfs.Default.Stat(filepath.Join(h.dir, name))
		return err == nil
	}
	mainnet := h.network == consensus.Mainnet
	switch {
	case f.postgres != "" && has(embeddedDir):
		return nil, fmt.Errorf("this vault keeps its wallets in %s, so leave out --postgres", filepath.Join(h.dir, embeddedDir))
	case f.postgres != "":
		ctx, cancel := context.WithTimeoutCause(ctx, openWithin, errors.New("the database or its synchronous standby does not answer"))
		defer cancel()
		opened, err := postgres.Open(ctx, postgres.Config{URL: f.postgres, Owner: h.key(), NeedsStandby: mainnet, Witnessed: witnessed.database, Log: log})
		if err != nil {
			return nil, errors.Join(err, context.Cause(ctx))
		}
		return opened, nil
	case mainnet:
		return nil, errors.New("on mainnet a vault needs --postgres, with a synchronous standby")
	case has(witnessFile):
		return nil, errors.New("this vault keeps its wallets in PostgreSQL, so it needs --postgres")
	}
	return embedded.Open(vfs.Default, filepath.Join(h.dir, embeddedDir), witnessed.embedded, log)
}

func (f *vaultFlags) serve(ctx context.Context, r *running) (err error) {
	if f.quotaMiB == 0 {
		return errors.New("--quota-mib must be at least 1")
	}
	dir, err := store.LockDirectory(vfs.Default, r.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	witnessed, err := loadWitnesses(dir, r.dir)
	if err != nil {
		return err
	}
	listenAgain := r.stopListening() // Opening PostgreSQL takes seconds beside other fronts.
	opened, err := f.open(ctx, r.home, r.log, witnessed)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	if err := listenAgain(); err != nil {
		return err
	}
	var others front.Others
	var stop func()
	switch s := opened.(type) {
	case *postgres.Store:
		others = s
		stop, err = keepWitnessing(ctx, s.Check, func() error { return dir.Save(witnessFile, s.Witnessed()) }, r.log)
	case *embedded.Store:
		stop, err = keepWitnessing(ctx, s.Check, func() error { return dir.Save(embeddedWitnessFile, s.Witnessed()) }, r.log)
	}
	if err != nil {
		return err
	}
	defer stop()
	service := &vault.Service{Store: opened, Tokens: r.tokens, Quota: vault.DefaultQuota, Now: time.Now}
	service.Quota.Bytes = int64(f.quotaMiB) << 20
	front.Serve(ctx, r.listener, r.server(vault.Protocol, service), service, others, func(w front.Wake) { r.events.Raise("wake", w) })
	return nil
}

func (f *vaultFlags) declareRollback(c *cobra.Command, _ []string, h *home) error {
	opened, err := f.open(c.Context(), h, slog.New(slog.NewTextHandler(c.ErrOrStderr(), nil)), witnesses{})
	if err != nil {
		return err
	}
	if err := errors.Join(opened.DeclareRollback(c.Context()), opened.Close()); err != nil {
		return err
	}
	_, err = fmt.Fprintln(c.OutOrStdout(), "Each wallet now counts as open until it next writes.")
	return err
}
