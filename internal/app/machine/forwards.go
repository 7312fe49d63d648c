package machine

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/forwards/archive"
)

// newArchive returns a hub's archive of forwards, if it keeps one, and the Tap that feeds it.
func (s Setup) newArchive() (*archive.Archive, core.Tap) {
	if s.Config.Role != config.Hub || s.Config.History.KeepDays == 0 {
		return nil, core.Tap{}
	}
	a := archive.New()
	return a, core.Tap{Key: keyspace.LatestForwards[0], Take: func(id replica.GroupID, batch []byte) { a.Append(id.Index, batch) }, Flush: a.Sync}
}

// startArchive has the archive stop growing well before the machine would refuse payments for want of space.
func (s Setup) startArchive(m *Machine, log *slog.Logger) {
	if m.archive == nil {
		return
	}
	m.archive.Start(archive.Config{
		FS: vfs.Default, Dir: s.Dir.Forwards(), KeepFor: s.Config.History.KeepFor(), MaxBytes: s.Config.History.MaxMiB << 20,
		Now: time.Now, DateUnknown: m.Host.GroupsUndated, Log: log,
		TipDate: func() time.Time { return m.lookout.Load().TipDate() },
		DiskLow: func() bool {
			space := m.Host.Space()
			return space.Free < 2*space.Needed
		},
	})
}

// closeHost closes the archive last, since the Host feeds it.
func (m *Machine) closeHost() error {
	if m.archive != nil {
		defer m.archive.Close()
	}
	return m.Host.Close()
}
