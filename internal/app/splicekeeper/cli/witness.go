package cli

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/keeper/vault/postgres"
)

// witnesses is what a vault keeps outside its store, to notice when that has been restored.
type witnesses struct {
	database postgres.Witness
	embedded uint64
}

func loadWitnesses(dir *store.Directory) (w witnesses, _ error) {
	for _, err := range []error{dir.Load(witnessFile, &w.database), dir.Load(embeddedWitnessFile, &w.embedded)} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return w, err
		}
	}
	return w, nil
}

// keepWitnessing checks the store and saves its witness each second, and once more at stop.
func keepWitnessing(ctx context.Context, check func(context.Context) error, save func() error, log *slog.Logger) (stop func(), _ error) {
	if err := save(); err != nil {
		return nil, err
	}
	witness := func() {
		checking, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		defer cancel()
		if err := check(checking); err != nil {
			log.Error("cannot check the store", "error", err)
		}
		if err := save(); err != nil {
			log.Warn("cannot write to the directory, so a restore of the store may go unnoticed at the next start", "error", err)
		}
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for due := time.Tick(time.Second); ; witness() {
			select {
			case <-due:
			case <-stopping:
				witness()
				return
			}
		}
	}()
	return func() {
		close(stopping)
		<-stopped
	}, nil
}
