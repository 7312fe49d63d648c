package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/splicekeeper/events"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/sys/descriptors"
)

// running is what either service is given while it runs.
type running struct {
	*home
	log      *slog.Logger
	listener net.Listener
	tokens   token.Issuer
	events   *events.Sink
	metrics  *prometheus.Registry
}

// runCommand has the flags that both services take. serve returns when its context ends.
func (s *service) runCommand(serve func(context.Context, *running) error) *cobra.Command {
	var listen, metrics, hook string
	var revoked []string
	c := &cobra.Command{Use: "run", Short: "Serve until a signal to stop", Args: cobra.NoArgs}
	c.Flags().StringVar(&listen, "listen", "127.0.0.1:"+s.port, "the `address` at which wallets connect")
	c.Flags().StringVar(&metrics, "metrics", "", "an `address` at which to serve /metrics, with no authentication")
	c.Flags().StringVar(&hook, "webhook", "", "a `URL` to which to post events")
	c.Flags().StringSliceVar(&revoked, "revoke", nil, "the `names` of tokens that enrol no more")
	c.RunE = s.inHome(func(c *cobra.Command, _ []string, h *home) (err error) {
		if u, err := url.Parse(hook); hook != "" && (err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https") {
			return errors.New("--webhook must be an http or https URL")
		}
		tokens := token.Issuer{Secret: h.secret}
		for _, name := range revoked {
			if err := tokens.Revoke(name); err != nil {
				return fmt.Errorf("--revoke: %w", err)
			}
		}
		ctx, stop := context.WithCancel(c.Context())
		defer stop()
		log := slog.New(slog.NewTextHandler(c.ErrOrStderr(), nil))
		if len(revoked) > 0 {
			log.Info("these names enrol no more", "names", tokens.Revoked)
		}
		r := &running{home: h, log: log, tokens: tokens, events: events.NewSink(log, hook, h.webhookSecret())}
		if r.metrics, err = serveMetrics(ctx, metrics); err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		if r.listener, err = net.Listen("tcp", listen); err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer func() { r.listener.Close() }()
		go r.events.Run(ctx)
		return serve(ctx, r)
	})
	return c
}

// stopListening is for a start that is slow. A balancer takes an open port for a service that answers.
func (r *running) stopListening() (listenAgain func() error) {
	r.listener.Close()
	return func() error {
		listener, err := net.Listen("tcp", r.listener.Addr().String())
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		r.listener = listener
		return nil
	}
}

// server returns one that has yet to Serve on the listener. It logs the address, so call it when the service is ready.
func (r *running) server(protocol *link.Protocol, service link.Service) *link.Server {
	s := &link.Server{
		Protocol: protocol, Service: measure(service, r.metrics), Network: r.network.ID(), Secret: r.secret,
		MaxConnections: descriptors.Ours().Peers, Log: r.log,
	}
	r.metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "splicekeeper_connections", Help: "Open connections of callers."},
		func() float64 { return float64(s.Connections()) }))
	r.log.Info("serving", "service", protocol.Name, "network", r.network.Name, "address", link.Address{Key: r.key(), Host: r.listener.Addr().String()})
	return s
}
