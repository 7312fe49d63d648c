package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/api"
	"harborlane.example/spliced/internal/config"
	"harborlane.example/spliced/internal/machine"
	"harborlane.example/spliced/internal/monitor"
	"harborlane.example/spliced/internal/node"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/replica"
	"harborlane.example/spliced/internal/statuspage"
)

// drainTimeout is how long API callers have to read their last answers at a stop.
const drainTimeout = 5 * time.Second

// daemon is all that a directory says about the process that runs it.
type daemon struct {
	machine.Setup
	token string
	tls   *tls.Config
	log   *slog.Logger
}

func (a *app) runCommand() *cobra.Command {
	c := command("run", "Run this machine of the node until SIGINT or SIGTERM")
	check := c.Flags().Bool("check", false, "only check the settings, the secrets and whose data it is")
	c.RunE = func(c *cobra.Command, _ []string) error {
		d, err := a.loadDaemon()
		if err != nil {
			return err
		}
		if *check {
			_, err := fmt.Fprintln(a.stdout, "The directory is in order.")
			return err
		}
		return d.run(c.Context())
	}
	return c
}

func (a *app) loadDaemon() (d daemon, err error) {
	dir, err := a.dir()
	if err != nil {
		return d, err
	}
	if d.Setup, err = machine.Load(dir); err != nil {
		return d, err
	}
	if d.token, err = dir.ScopedToken(config.Admin); err != nil {
		return d, err
	}
	options := &slog.HandlerOptions{Level: d.Config.Level(), ReplaceAttr: spellOut}
	d.log = slog.New(slog.NewTextHandler(a.stderr, options))
	if a.json {
		d.log = slog.New(slog.NewJSONHandler(a.stderr, options))
	}
	d.tls, err = dir.TLS(d.Config.API)
	return d, err
}

// spellOut logs an id as people read it. As JSON it would be a list of bytes.
func spellOut(_ []string, attr slog.Attr) slog.Attr {
	if id, ok := attr.Value.Any().(fmt.Stringer); ok && attr.Value.Kind() == slog.KindAny {
		return slog.String(attr.Key, fmt.Sprint(id))
	}
	return attr
}

// run returns nil only after a stop that was asked for.
func (d *daemon) run(ctx context.Context) (err error) {
	metrics, log := monitor.NewMetrics(), logEvents(d.log)
	m, err := d.Start(ctx, d.log, func(event any) {
		metrics.Observe(event)
		log(event)
	})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, m.Close()) }()
	listener, err := net.Listen("tcp", d.Config.API.Listen)
	if err != nil {
		return fmt.Errorf("api.listen: %w", err)
	}
	defer listener.Close()
	return d.serve(ctx, m.Node, m.Host, listener, d.routes(m.Node, metrics))
}

// routes is what the API's port serves besides the API.
func (d *daemon) routes(n *node.Node, metrics *monitor.Metrics) []api.Route {
	routes := []api.Route{
		{Pattern: "GET /healthz", Handler: monitor.Health(), Public: true},
		{Pattern: "GET /readyz", Handler: monitor.Readiness(n), Public: true},
		{Pattern: "GET /metrics", Handler: metrics.Handler(n)},
	}
	if d.Config.Role != config.Hub {
		return routes
	}
	return append(routes,
		api.Route{Pattern: "GET /{$}", Handler: statuspage.Shell(), Public: true},
		api.Route{Pattern: "GET /page.css", Handler: statuspage.Shell(), Public: true},
		api.Route{Pattern: "GET /page.js", Handler: statuspage.Shell(), Public: true},
		api.Route{Pattern: "GET /status", Handler: statuspage.Body(n)},
	)
}

// serve opens the API at once, so that a machine which waits for the others can say why.
func (d *daemon) serve(ctx context.Context, n *node.Node, host *replica.Host, listener net.Listener, routes []api.Route) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if d.tls != nil {
		listener = tls.NewListener(listener, d.tls)
	}
	server := api.NewServer(ctx, n, d.token, d.log, routes...)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	d.log.Info("started", "node_id", n.ID().String(), "role", d.Config.Role, "machine", d.Config.Cluster.Self,
		"api", d.Config.API.Listen, "listen", d.Config.Peer.Listen)
	go func() {
		if n.Ready(ctx) == nil {
			d.log.Info("ready")
		}
	}()

	select {
	case <-ctx.Done():
		d.log.Info("stopping")
	case <-host.Done():
		err = fmt.Errorf("the node stopped: %w", cmp.Or(host.Err(), errors.New("its host was closed")))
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

// logEvents reports what an operator follows. It leaves payments out: there are too many.
func logEvents(log *slog.Logger) op.Observer {
	return func(event any) {
		switch e := event.(type) {
		case *op.Settlement:
			log.Info("settlement", "id", e.ID, "status", e.Status, "called", len(e.Members), "reason", e.Reason)
		case *op.Splice:
			log.Info("splice", "channel", e.Channel.String(), "status", e.Status, "amount_sat", e.Amount, "reason", e.Reason)
		case *op.Wake:
			log.Debug("wake", "node_id", e.Peer.String(), "channel", e.Channel.String(), "until", e.Until)
		case *op.Channel:
			log.Debug("channel", "channel", e.Alias.String(), "status", e.Status, "online", e.Online, "candidates", len(e.Candidates))
		}
	}
}
