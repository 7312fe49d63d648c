// Package daemon is the process of one machine: its node, with the API, the metrics and the status page.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
	"harborlane.example/spliced/internal/app/monitor"
	"harborlane.example/spliced/internal/app/statuspage"
	"harborlane.example/spliced/internal/contract/op"
)

// drainTimeout is how long API callers have to read their last answers at a stop.
const drainTimeout = 5 * time.Second

// noticeTimeout is how long a server waits for its peers at a stop.
const noticeTimeout = 3 * time.Second

// A machine that fails within shortRun of its start may do so at every start, and never read the chain.
const shortRun = time.Minute

// Setup is all that a directory says about the process that runs it.
type Setup struct {
	machine.Setup
	tokens      []string
	certificate *config.Certificate
}

// Load checks the settings, the secrets and whose data it is.
func Load(dir config.Dir, password config.Password) (s Setup, err error) {
	s.Setup, err = machine.Load(dir, password)
	if err != nil {
		return s, err
	}
	s.tokens, err = dir.AdminTokens()
	if err != nil {
		return s, err
	}
	s.certificate, err = dir.Certificate(s.Config.API)
	return s, err
}

// Daemon is a machine that has started, and has its API's port. Serve must follow.
type Daemon struct {
	*machine.Machine
	setup    Setup
	metrics  *monitor.Metrics
	listener net.Listener
	log      *slog.Logger
}

// Start starts the machine. The observer, which may be nil, sees its events too.
func (s Setup) Start(ctx context.Context, log *slog.Logger, observer op.Observer) (_ *Daemon, err error) {
	d := &Daemon{setup: s, metrics: monitor.NewMetrics(), log: log}
	d.metrics.NoteUnchosen(len(s.Config.Unchosen()))
	s.Locked = func() (err error) {
		d.listener, err = api.Listen(s.Config.API.Listen, s.certificate.TLS())
		if err != nil {
			return fmt.Errorf("api.listen: %w", err)
		}
		return nil
	}
	d.Machine, err = s.Setup.Start(ctx, log, func(event any) {
		d.metrics.Observe(event)
		logEvent(log, event)
		if observer != nil {
			observer(event)
		}
	})
	if err != nil {
		if d.listener != nil {
			d.listener.Close()
		}
		s.PunishOnce(ctx, log)
		return nil, err
	}
	return d, nil
}

// Addr is where the API listens.
func (d *Daemon) Addr() net.Addr { return d.listener.Addr() }

// routes is what the API's port serves besides the API.
func (d *Daemon) routes() []api.Route {
	n := d.Node
	routes := []api.Route{
		{Pattern: "GET /healthz", Handler: monitor.Health(), Public: true},
		{Pattern: "GET /readyz", Handler: monitor.Readiness(n), Public: true},
		{Pattern: "GET /metrics", Handler: d.metrics.Handler(n, d.setup.certificate)},
	}
	if d.setup.Config.Role != config.Hub {
		return routes
	}
	return append(routes,
		api.Route{Pattern: "GET /{$}", Handler: statuspage.Shell(), Public: true},
		api.Route{Pattern: "GET /page.css", Handler: statuspage.Shell(), Public: true},
		api.Route{Pattern: "GET /page.js", Handler: statuspage.Shell(), Public: true},
		api.Route{Pattern: "GET /status", Handler: statuspage.Body(n)},
		api.Route{Pattern: "GET /funds", Handler: statuspage.Funds(n)},
		api.Route{Pattern: "GET /report", Handler: statuspage.Report(n, api.AwaitExportTurn)},
		api.Route{Pattern: "GET /search", Handler: statuspage.Search(n, api.CheckForwardsRight)},
	)
}

// Serve opens the API at once, so that a machine which waits for the others can say why. It stops the
// machine before it returns, and returns nil only if that was because ctx ended.
func (d *Daemon) Serve(ctx context.Context) (err error) {
	defer func(ctx context.Context, began time.Time) {
		err = cmp.Or(err, d.Close())
		if d.Host.Err() != nil && time.Since(began) < shortRun {
			d.setup.PunishOnce(ctx, d.log)
		}
	}(ctx, time.Now())
	defer d.listener.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	c := d.setup.Config
	server := api.NewServer(ctx, d.Node, d.setup.tokens, d.log, d.routes()...)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(d.listener) }()
	go monitor.WarnOfMemory(ctx, d.log)
	go d.setup.certificate.Watch(ctx, d.log)
	go api.ReviewOutflows(ctx, d.Node)
	go api.DeliverWebhooks(ctx, d.Node, d.setup.tokens...)
	d.log.Info("started", "node_id", d.Node.ID().String(), "role", c.Role, "machine", c.Cluster.Self, "api", c.API.Listen, "listen", c.Peer.Listen)
	go func() {
		if d.Node.Ready(ctx) == nil {
			d.log.Info("ready")
		}
	}()

	select {
	case <-ctx.Done():
		d.log.Info("stopping", "cause", context.Cause(ctx))
		d.endHolds(context.WithoutCancel(ctx))
		d.giveNotice(context.WithoutCancel(ctx))
	case <-d.Host.Done():
		err = fmt.Errorf("the node stopped: %w", cmp.Or(d.Host.Err(), errors.New("its host was closed")))
	case cause := <-failed:
		err = fmt.Errorf("the API stopped: %w", cause)
	}
	stop()
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if server.Shutdown(drain) != nil {
		server.Close()
	}
	return err
}

// logEvent reports what an operator follows. It leaves payments out: there are too many.
func logEvent(log *slog.Logger, event any) {
	debugging := log.Enabled(context.Background(), slog.LevelDebug) // A hub has thousands of those events a second.
	switch e := event.(type) {
	case *op.Settlement:
		log.Info("settlement", "id", e.ID, "status", e.Status, "called", len(e.Members), "reason", e.Reason)
	case *op.Splice:
		log.Info("splice", "channel", e.Channel.String(), "status", e.Status, "amount_sat", e.Amount, "reason", e.Reason)
	case *op.Wake:
		if debugging {
			log.Debug("wake", "node_id", e.Peer.String(), "channel", e.Channel.String(), "until", e.Until)
		}
	case *op.Channel:
		if debugging {
			log.Debug("channel", "channel", e.Alias.String(), "status", e.Status, "online", e.Online, "candidates", len(e.Candidates))
		}
	}
}

// endHolds spares payers a wait for their payees. A cluster's holds outlast a restart.
func (d *Daemon) endHolds(ctx context.Context) {
	if d.setup.Config.Role != config.Hub || d.Host.Machines() > 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	if err := d.Node.EndHolds(ctx); err != nil {
		d.log.Warn("any payment that waits for its payee will wait until that is back", "error", err)
	}
}

// holdsTimeout is short, since a hub that is catching up answers no call.
const holdsTimeout = 2 * time.Second

// giveNotice keeps the promise of peer.always_on. A node of several machines goes on without this one.
func (d *Daemon) giveNotice(ctx context.Context) {
	if !d.setup.Config.Peer.AlwaysOn || d.Host.Machines() > 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	if err := d.Node.GiveNotice(ctx); err != nil {
		d.log.Warn("some payments are still in their channels, and are finished at the next start", "error", err)
	}
}
