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
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/config"
	"harborlane.example/spliced/internal/keys"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/node"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/replica"
)

const (
	// chainTimeout is how long the chain server has to answer at start.
	chainTimeout = 30 * time.Second
	// drainTimeout is how long API callers have to read their last answers at a stop.
	drainTimeout = 5 * time.Second
)

// machine is all that a directory says about the process that runs it.
type machine struct {
	dir   config.Dir
	cfg   *config.Config
	seed  keys.Seed
	token string
	tls   *tls.Config
	log   *slog.Logger
}

func (a *app) runCommand() *cobra.Command {
	c := command("run", "Run this machine of the node until SIGINT or SIGTERM")
	check := c.Flags().Bool("check", false, "only check the settings, the secrets and whose data it is")
	c.RunE = func(c *cobra.Command, _ []string) error {
		m, err := a.loadMachine()
		if err != nil {
			return err
		}
		if *check {
			_, err := fmt.Fprintln(a.stdout, "The directory is in order.")
			return err
		}
		return m.run(c.Context())
	}
	return c
}

func (a *app) loadMachine() (m machine, err error) {
	if m.dir, err = a.dir(); err != nil {
		return m, err
	}
	if m.cfg, err = m.dir.Config(); err != nil {
		return m, err
	}
	if m.seed, err = m.dir.Seed(); err != nil {
		return m, err
	}
	if m.token, err = m.dir.Token(); err != nil {
		return m, err
	}
	if settings := m.cfg.API; settings.TLSCert != "" {
		pair, err := tls.LoadX509KeyPair(m.dir.Path(settings.TLSCert), m.dir.Path(settings.TLSKey))
		if err != nil {
			return m, fmt.Errorf("api.tls_cert and api.tls_key: %w", err)
		}
		m.tls = &tls.Config{Certificates: []tls.Certificate{pair}, NextProtos: []string{"h2", "http/1.1"}}
	}
	options := &slog.HandlerOptions{Level: m.cfg.Level()}
	m.log = slog.New(slog.NewTextHandler(a.stderr, options))
	if a.json {
		m.log = slog.New(slog.NewJSONHandler(a.stderr, options))
	}
	return m, m.dir.Claim(m.cfg, m.seed)
}

// run returns nil only after a stop that was asked for.
func (m *machine) run(ctx context.Context) (err error) {
	// The Host comes first, so that a second process hears of the directory's lock, not of a port.
	settings := m.dir.Replica(m.cfg, m.seed)
	settings.Log = m.log
	host, err := replica.Open(settings)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, host.Close()) }()

	source, err := m.dialChain(ctx)
	if err != nil {
		return err
	}
	defer source.Close()

	apiListener, err := net.Listen("tcp", m.cfg.API.Listen)
	if err != nil {
		return fmt.Errorf("api.listen: %w", err)
	}
	defer apiListener.Close()

	n, err := m.startNode(host, source)
	if err != nil {
		return err
	}
	defer n.Close()
	return m.serve(ctx, n, host, apiListener)
}

func (m *machine) dialChain(ctx context.Context) (*chain.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, chainTimeout)
	defer cancel()
	c := m.cfg.Chain
	source, err := chain.Dial(ctx, chain.Config{URL: c.URL, User: c.User, Password: c.Password, Fees: c.Fees, Poll: c.Poll.Duration(), Log: m.log})
	if err != nil {
		return nil, fmt.Errorf("chain.url %s: %w", c.URL, err)
	}
	if genesis := source.Genesis(); genesis != *m.cfg.Params().GenesisHash {
		source.Close()
		return nil, fmt.Errorf("wrong network: chain.url %s does not serve %s; its first block is %s", c.URL, m.cfg.Network, genesis)
	}
	return source, nil
}

func (m *machine) startNode(host *replica.Host, source chain.Source) (*node.Node, error) {
	cfg := node.Config{
		Seed: m.seed, Params: m.cfg.Params(), Host: host, Chain: source, Shards: m.cfg.Shards,
		Policy: m.cfg.Policy(), PeerAddrs: m.cfg.PeerAddrs(), Observer: logEvents(m.log), Log: m.log,
		Birth: int32(m.cfg.Wallet.RestoreHeight), AnchorReserve: ln.Sat(m.cfg.Wallet.AnchorReserveSat),
	}
	if m.cfg.Role == config.Hub {
		cfg.Coordinator, cfg.SettleEvery, cfg.MaxMembers = true, m.cfg.Settlement.Every.Duration(), m.cfg.Settlement.MaxMembers
	}
	if m.cfg.Peer.Listen != "" {
		var err error
		if cfg.Listener, err = net.Listen("tcp", m.cfg.Peer.Listen); err != nil {
			return nil, fmt.Errorf("peer.listen: %w", err)
		}
	}
	return node.Start(cfg)
}

// serve opens the API at once, so that a machine which waits for the others can say why.
func (m *machine) serve(ctx context.Context, n *node.Node, host *replica.Host, listener net.Listener) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if m.tls != nil {
		listener = tls.NewListener(listener, m.tls)
	}
	server := api.NewServer(ctx, n, m.token, m.log)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	m.log.Info("started", "node_id", n.ID().String(), "role", m.cfg.Role, "machine", m.cfg.Cluster.Self,
		"api", m.cfg.API.Listen, "listen", m.cfg.Peer.Listen)
	go func() {
		if n.Ready(ctx) == nil {
			m.log.Info("ready")
		}
	}()

	select {
	case <-ctx.Done():
		m.log.Info("stopping")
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
		case *op.Channel:
			log.Debug("channel", "channel", e.Alias.String(), "status", e.Status, "online", e.Online, "candidates", len(e.Candidates))
		}
	}
}
