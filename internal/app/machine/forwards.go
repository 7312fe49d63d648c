package machine

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/forwards/archive"
	"harborlane.example/spliced/internal/groups/keyspace"
)

// newArchive returns a hub's archive of forwards, if it keeps one, and the Tap that feeds it.
func (s Setup) newArchive() (*archive.Archive, core.Tap) {
	if s.Config.Role != config.Hub || s.Config.History.KeepDays == 0 {
		return nil, core.Tap{}
	}
	a := archive.New()
	return a, core.Tap{Key: keyspace.LatestForwards[0], Take: func(id replica.GroupID, batch []byte) { a.Append(id.Index, batch) }}
}

// startArchive has the archive give up its space well before the machine would refuse payments for want of it.
func (s Setup) startArchive(m *Machine, log *slog.Logger) {
	if m.archive == nil {
		return
	}
	m.archive.Start(archive.Config{
		FS: vfs.Default, Dir: s.Dir.Forwards(), KeepFor: s.Config.History.KeepFor(), MaxBytes: s.Config.History.MaxMiB << 20,
		Now: time.Now, DateUnknown: m.Host.DateUnknown, TipDate: m.tipDate.get, Log: log,
		DiskLow: func() bool {
			space := m.Host.Space()
			return space.Free < 2*space.Needed
		},
	})
}

// tipDate asks the chain server for the date of its newest block, once for each block and never on the caller's goroutine.
type tipDate struct {
	client atomic.Pointer[chain.Client]
	asked  atomic.Int32
	date   atomic.Pointer[time.Time]
}

const tipDatePatience = 30 * time.Second

// get returns the last answer, or the zero time.
func (d *tipDate) get() (date time.Time) {
	if c := d.client.Load(); c != nil {
		if height := c.Tip().Height; d.asked.Swap(height) != height {
			go d.ask(c, height)
		}
	}
	if last := d.date.Load(); last != nil {
		date = *last
	}
	return date
}

func (d *tipDate) ask(c *chain.Client, height int32) {
	ctx, cancel := context.WithTimeout(context.Background(), tipDatePatience)
	defer cancel()
	if date, err := c.DateAt(ctx, height); err == nil { // Otherwise the next block's will do.
		d.date.Store(&date)
	}
}

// closeHost closes the archive last, since the Host feeds it.
func (m *Machine) closeHost() error {
	if m.archive != nil {
		defer m.archive.Close()
	}
	return m.Host.Close()
}
