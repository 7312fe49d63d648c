package hub

import (
	"context"
	"errors"
	"log/slog"
	"os"

	"harborlane.example/spliced/internal/app/daemon"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/lab/proc"
)

// The operator's commands in a rolling upgrade.
const (
	// CheckSettled fails unless a machine may be stopped.
	CheckSettled proc.Method[proc.None, proc.None] = "check settled"
	// Stop stops the daemon as SIGTERM does, and leaves the process running.
	Stop     proc.Method[proc.None, proc.None] = "stop"
	Finalize proc.Method[proc.None, proc.None] = "finalize"
)

// serve runs the daemon until it is stopped. The process ends if it fails.
func serve(ctx context.Context, d *daemon.Daemon, log *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stopped := make(chan struct{})
	go func() {
		if err := d.Serve(ctx); err != nil {
			log.Error("the machine has stopped", "err", err)
			os.Exit(1)
		}
		close(stopped)
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func (m *machine) handleUpgrades(s *proc.Server, n *node.Node) {
	CheckSettled.Handle(s, func(context.Context, proc.None) (_ proc.None, err error) {
		if why := n.Cluster().Unsettled; why != "" {
			err = errors.New(why)
		}
		return proc.None{}, err
	})
	Stop.Handle(s, func(context.Context, proc.None) (proc.None, error) {
		m.stop()
		return proc.None{}, nil
	})
	Finalize.Handle(s, func(ctx context.Context, _ proc.None) (proc.None, error) {
		_, err := n.FinalizeUpgrade(ctx)
		return proc.None{}, err
	})
}
