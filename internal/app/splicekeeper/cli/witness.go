package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/keeper/vault/postgres"
)

// witnesses is what a vault keeps outside its store, to notice when that has been restored.
type witnesses struct {
	database postgres.Witness
	embedded uint64
}

func loadWitnesses(dir *store.Directory, path string) (w witnesses, _ error) {
	load := func(name string, into any) error {
		if err := dir.Load(name, into); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w; to go on, delete %s, and if the store may have been restored run `splicekeeper vault declare-rollback`", err, filepath.Join(path, name))
		}
		return nil
	}
	err := cmp.Or(load(witnessFile, &w.database), load(embeddedWitnessFile, &w.embedded))
	return w, err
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
