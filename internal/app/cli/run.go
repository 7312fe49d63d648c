package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"harborlane.example/spliced/internal/app/daemon"
)

func (a *app) runCommand() *cobra.Command {
	c := command("run", "Run this machine of the node until SIGINT or SIGTERM")
	check := c.Flags().Bool("check", false, "only check the settings, the secrets and whose data it is")
	c.RunE = func(c *cobra.Command, _ []string) error {
		dir, err := a.dir()
		if err != nil {
			return err
		}
		setup, err := daemon.Load(dir, a.seedPassword(c.Context()))
		if err != nil {
			return err
		}
		if *check {
			if err := setup.Config.CheckStateDir(); err != nil {
				return err
			}
			_, err := fmt.Fprintln(a.stdout, "The directory is in order.")
			return err
		}
		log, drain := a.logger(setup.Config.Level())
		defer drain()
		d, err := setup.Start(c.Context(), log, nil)
		if err != nil {
			return err
		}
		return d.Serve(c.Context())
	}
	return c
}

func (a *app) logger(level slog.Level) (log *slog.Logger, drain func()) {
	queue := daemon.NewLogQueue(a.stderr, func(lines int64) { log.Warn("the log's reader stalled, and lines were dropped", "lines", lines) })
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: spellOut}
	if a.json {
		return slog.New(slog.NewJSONHandler(queue, options)), queue.Drain
	}
	return slog.New(slog.NewTextHandler(queue, options)), queue.Drain
}

// spellOut logs an id as people read it. As JSON it would be a list of bytes.
func spellOut(_ []string, attr slog.Attr) slog.Attr {
	if id, ok := attr.Value.Any().(fmt.Stringer); ok && attr.Value.Kind() == slog.KindAny {
		return slog.String(attr.Key, fmt.Sprint(id))
	}
	return attr
}
