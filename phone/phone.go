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
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
	"harborlane.example/spliced/proto/spliced/v1/splicedv1connect"
)

// DeclareStale says that dir has been restored from a backup, which a new device cannot find out by itself. Call it
// before [Start]. The node then freezes its channels, and has them closed once the app calls Recover.
func DeclareStale(dir string) error { return config.Dir(dir).DeclareStale() }

// DismissUnread says that the user expects no money in the blocks before a restored node's height. From the next start on,
// the balance is not incomplete for that reason.
func DismissUnread(dir string) error { return config.Dir(dir).DismissUnread() }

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

// StartWith is Start for a secret that the app keeps. It refuses another node's.
func StartWith[S Secret](ctx context.Context, dir string, secret S, log *slog.Logger) (*Phone, error) {
	o := Options{Log: log}
	setup, err := o.loadWith(dir, func() (keys.Root, error) { return rootOf(secret) })
	if err != nil {
		return nil, err
	}
	return o.start(ctx, setup)
}

// Options are all the ways to start a node. Each may be left out.
type Options struct {
	// Phrase, or on regtest Seed, is for an app that keeps the secret itself.
	Phrase *Phrase
	Seed   *Seed
	// Password opens the seed of a directory that [CreateEncrypted] made.
	Password string
	// StateDir is a persistent folder that the system never backs up or restores, such as Android's noBackupFilesDir. The node keeps
	// a freshness mark there, by which it knows when its own directory has been restored from a stale backup. The default is that
	// of the setting state_dir. Android and iOS have none, so there Start fails without it.
	StateDir string
	Log      *slog.Logger
}

// Start is the function [Start] with these options.
func (o Options) Start(ctx context.Context, dir string) (*Phone, error) {
	setup, err := o.load(dir)
	if err != nil {
		return nil, err
	}
	return o.start(ctx, setup)
}

func (o Options) load(dir string) (machine.Setup, error) {
	switch {
	case o.Phrase != nil && o.Seed != nil:
		return machine.Setup{}, errors.New("the options have both a Phrase and a Seed")
	case config.Dir(dir).Contains(o.StateDir):
		return machine.Setup{}, errors.New("the state directory must be outside the node's, or a stale backup would bring back its freshness mark too")
	}
	return o.loadWith(dir, func() (keys.Root, error) { return o.seed(dir) })
}

func (o Options) seed(dir string) (keys.Root, error) {
	switch {
	case o.Phrase != nil:
		return rootOf(*o.Phrase)
	case o.Seed != nil:
		return rootOf(*o.Seed)
	}
	return unlock(dir, o.Password)
}

func (o Options) loadWith(dir string, seed func() (keys.Root, error)) (machine.Setup, error) {
	setup, err := machine.LoadWith(config.Dir(dir), seed)
	if err == nil {
		setup.InApp = true
		setup.Config.StateDir = cmp.Or(o.StateDir, setup.Config.StateDir)
	}
	return setup, err
}

func (o Options) start(ctx context.Context, setup machine.Setup) (*Phone, error) {
	log := cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	m, err := setup.Start(ctx, log, nil)
	if err != nil {
		return nil, err
	}
	if err := m.Node.Ready(ctx); err != nil {
		return nil, errors.Join(err, m.Close())
	}
	p := &Phone{machine: m}
	p.NodeServiceClient, p.server = api.Local(m.Node, log, api.UnlessStopped(p.whyStopped))
	return p, nil
}

// Close stops the node. Nothing that a call has reported is lost if the process ends without it.
func (p *Phone) Close() error {
	p.closed.Store(true)
	return errors.Join(p.server.Close(), p.machine.Close())
}

func (p *Phone) stopped() bool { return p.whyStopped() != "" }

// whyStopped is empty while the node runs. It stops itself if it cannot write, and nothing watches the chain until the app starts it again.
func (p *Phone) whyStopped() string {
	if p.closed.Load() {
		return "the node has been stopped"
	}
	select {
	case <-p.machine.Host.Done():
		return fmt.Sprintf("the node has stopped itself, and must be closed and started again: %v", p.machine.Host.Err())
	default:
		return ""
	}
}

// Failure gives the code of an error from one of the API's methods or from a vault, and says whether to retry. It
// returns nil for any other error.
func Failure(err error) *pb.Error {
	if errors.As(err, new(*op.Error)) {
		return api.Describe(err)
	}
	return api.Detail(err)
}
