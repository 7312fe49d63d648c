// Package phone runs a Lightning node inside a wallet's own process. It opens no port.
//
// A [Phone] has every method of the node's API, with the requests and answers of package
// [harborlane.example/spliced/proto/spliced/v1], and adds waits for a channel to open, an invoice to be
// paid and a splice to lock. The program in the folder example uses them in order.
package phone

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/backup"
	"harborlane.example/spliced/internal/keys"
	pb "harborlane.example/spliced/proto/spliced/v1"
	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// Chain is the JSON-RPC server of a Bitcoin node on regtest.
type Chain struct {
	URL, User, Password string
	// Fees is "estimatesmartfee" (bitcoind, and the default), "estimatefee" (btcd), or a rate in sat/vB.
	Fees string
}

// Create makes a new node in dir, which must be empty or absent. It is the directory that
// `spliced init` makes. Have the user keep a copy of the file "seed" in it.
func Create(dir string, chain Chain) error { return create(dir, chain, config.NewSecrets(), 0) }

// CreateWith is Create for a new seed that the app keeps. It is written nowhere, so start the node with
// [StartWith]. A seed that has been used before needs [Restore].
func CreateWith(dir string, chain Chain, seed Seed) error { return createWith(dir, chain, seed, 0) }

// Restore is CreateWith for the seed of a node whose directory is lost. The node reads the chain from a
// height before its first coin or channel, or from the start if that is zero. Its old channels close.
func Restore(dir string, chain Chain, seed Seed, height int32) error {
	return createWith(dir, chain, seed, cmp.Or(height, 1))
}

// RestoreBackup is Restore from a file that the method Backup wrote. That also brings back the node's history, and lets it
// punish commitments that were revoked by then. Its old channels close once the app calls Recover.
func RestoreBackup(dir string, chain Chain, seed Seed, file string) error {
	verified, err := backup.Verify(file, keys.Seed(seed))
	if err != nil {
		return err
	}
	if verified.Hub || verified.Shards != 1 {
		return errors.New("the backup is not a phone's")
	}
	secrets := config.NewSecrets()
	secrets.Seed, secrets.KeptElsewhere, secrets.Backup = keys.Seed(seed), true, verified.Groups
	return create(dir, chain, secrets, 0)
}

func createWith(dir string, chain Chain, seed Seed, restoreHeight int32) error {
	if seed == (Seed{}) {
		return errors.New("the seed is all zeros")
	}
	secrets := config.NewSecrets()
	secrets.Seed, secrets.KeptElsewhere = keys.Seed(seed), true
	return create(dir, chain, secrets, restoreHeight)
}

func create(dir string, chain Chain, secrets config.Secrets, restoreHeight int32) error {
	c := config.Default(config.Phone)
	c.Wallet.RestoreHeight = int64(restoreHeight)
	c.Chain.URL, c.Chain.User, c.Chain.Password = chain.URL, chain.User, chain.Password
	c.Chain.Fees = cmp.Or(chain.Fees, c.Chain.Fees)
	c.Trim()
	if err := c.Check(); err != nil {
		return err
	}
	return config.Dir(dir).Create(c, secrets)
}

// DeclareStale says that dir has been restored from a backup, which a new device cannot find out by itself. Call it
// before [Start]. The node then freezes its channels, and has them closed once the app calls Recover.
func DeclareStale(dir string) error { return config.Dir(dir).DeclareStale() }

// Phone is a running node. It is safe for concurrent use.
type Phone struct {
	splicedv1connect.NodeServiceClient
	server  io.Closer
	machine *machine.Machine
	closed  atomic.Bool
}

// Start runs the node in dir, and returns once it can show its balance, with or without a network. It then
// reads the chain, reconnects to its peers and goes on with whatever was under way. ctx bounds only the
// start, and log may be nil.
func Start(ctx context.Context, dir string, log *slog.Logger) (*Phone, error) {
	return Options{Log: log}.Start(ctx, dir)
}

// StartWith is Start for a seed that the app keeps. It refuses another node's.
func StartWith(ctx context.Context, dir string, seed Seed, log *slog.Logger) (*Phone, error) {
	return Options{Seed: &seed, Log: log}.Start(ctx, dir)
}

// Options are all the ways to start a node. Each may be left out.
type Options struct {
	// Seed is for an app that keeps the seed itself.
	Seed *Seed
	// StateDir is a persistent folder that the system never backs up or restores, such as Android's noBackupFilesDir. The node keeps
	// a freshness mark there, by which it knows when its own directory has been restored from a stale backup. The default is that
	// of the setting state_dir. Android and iOS have none, so an app should always set it.
	StateDir string
	Log      *slog.Logger
}

// Start is the function [Start] with these options.
func (o Options) Start(ctx context.Context, dir string) (*Phone, error) {
	log, seed := cmp.Or(o.Log, slog.New(slog.DiscardHandler)), config.Dir(dir).Seed
	if o.Seed != nil {
		seed = func() (keys.Seed, error) { return keys.Seed(*o.Seed), nil }
	}
	setup, err := machine.LoadWith(config.Dir(dir), seed)
	if err != nil {
		return nil, err
	}
	setup.InApp = true
	setup.Config.StateDir = cmp.Or(o.StateDir, setup.Config.StateDir)
	m, err := setup.Start(ctx, log, nil)
	if err != nil {
		return nil, err
	}
	if err := m.Node.Ready(ctx); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	p := &Phone{machine: m}
	p.NodeServiceClient, p.server = api.Local(m.Node, log)
	return p, nil
}

// Close stops the node. Nothing that a call has reported is lost if the process ends without it.
func (p *Phone) Close() error {
	p.closed.Store(true)
	return errors.Join(p.server.Close(), p.machine.Close())
}

func (p *Phone) stopped() bool { return p.closed.Load() || p.machine.Host.Err() != nil }

// Failure gives the code of an error from one of the API's methods, and says whether to retry. It
// returns nil for any other error.
func Failure(err error) *pb.Error { return api.Detail(err) }
