package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
	"harborlane.example/spliced/internal/contract/group"
)

const rowBytes, rowsPerCall = 256, 4096

// hoard stores more rows at each call that has a number, and counts them at any other.
type hoard struct{ group.Env }

func (hoard) Stop() {}

func (h hoard) Step(events []any) (wake time.Time) {
	for _, event := range events {
		call, rows := event.(*group.Call), 0
		if batch, ok := call.Request.(int); ok {
			for i := range rowsPerCall {
				h.Put(binary.BigEndian.AppendUint32(nil, uint32(batch*rowsPerCall+i)), make([]byte, rowBytes))
			}
		} else {
			h.Scan(nil, nil, func(_, _ []byte) bool {
				rows++
				return true
			})
		}
		call.Reply([2]int{rows, int(h.Rollbacks())})
	}
	return wake
}

// roundTrip backs up so many MiB, of which some are checkpointed and some not, and restores them.
func roundTrip(t testing.TB, mebibytes int) (backingUp, restoring time.Duration) {
	open := func(cfg replica.Config) *replica.Host {
		host, err := replica.Open(cfg)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, host.Close()) })
		host.Add(replica.GroupID{}, func(env group.Env) group.App { return hoard{env} })
		return host
	}
	n := Node{Host: open(replica.Config{Dir: t.TempDir(), SegmentBytes: 3 << 20}), Ring: keys.NewRing(seed), Switching: func(*store.Pinned) bool { return false }}
	n.Confirm = func(context.Context) ([]group.Index, error) { return []group.Index{0}, nil }
	for batch := range mebibytes {
		_, err := n.Host.Call(t.Context(), replica.GroupID{}, batch)
		require.NoError(t, err)
	}
	out, err := os.Create(filepath.Join(t.TempDir(), "backup"))
	require.NoError(t, err)
	defer out.Close()
	began := time.Now()
	require.NoError(t, n.Write(t.Context(), out))
	backingUp = time.Since(began)

	file, err := Verify(out.Name(), n.Ring)
	require.NoError(t, err)
	restored := replica.Config{Dir: t.TempDir()}
	require.NoError(t, replica.Format(restored))
	require.NoError(t, replica.Restore(restored, file.Groups))
	restoring = time.Since(began) - backingUp
	require.ErrorIs(t, replica.Restore(restored, file.Groups), replica.ErrFormatted)
	found, err := open(restored).Call(t.Context(), replica.GroupID{}, "count")
	require.NoError(t, err)
	require.Equal(t, [2]int{mebibytes * rowsPerCall, 1}, found)
	return backingUp, restoring
}

func TestEveryRowIsRestoredAndLabelledStale(t *testing.T) {
	t.Parallel()
	roundTrip(t, 8)
}

func BenchmarkRoundTrip(b *testing.B) {
	const mebibytes = 512
	for b.Loop() {
		backingUp, restoring := roundTrip(b, mebibytes)
		b.ReportMetric(mebibytes/backingUp.Seconds(), "backup-MiB/s")
		b.ReportMetric(mebibytes/restoring.Seconds(), "restore-MiB/s")
	}
}

func TestARestoredDirectoryThatLosesAnyOfItsStateDoesNotStart(t *testing.T) {
	t.Parallel()
	rows := store.NewDraft(nil)
	rows.Put([]byte("key"), []byte("value"))
	record := rows.Seal()
	harms := map[string]func(state string) error{"the marker": func(state string) error {
		markers, _ := filepath.Glob(filepath.Join(state, "marker.manifest.*"))
		return os.Remove(markers[0])
	}}
	for _, fromEnd := range []int{10, 150, 300} {
		harms[fmt.Sprint("the manifest, at ", fromEnd)] = func(state string) error {
			manifests, _ := filepath.Glob(filepath.Join(state, "MANIFEST-*"))
			content, err := os.ReadFile(manifests[0])
			require.NoError(t, err)
			content[len(content)-fromEnd] ^= 4
			return os.WriteFile(manifests[0], content, 0o600)
		}
	}
	for name, harm := range harms {
		cfg := replica.Config{Dir: t.TempDir()}
		require.NoError(t, replica.Format(cfg))
		require.NoError(t, replica.Restore(cfg, func(visit func(replica.Origin, replica.Rows) error) (err error) {
			for g := range group.Index(3) {
				err = errors.Join(err, visit(replica.Origin{Group: g, Index: 1}, func(write func([]byte) error) error { return write(record) }))
			}
			return err
		}))
		require.NoError(t, harm(filepath.Join(cfg.Dir, "state")))
		_, err := replica.Open(cfg)
		require.ErrorIs(t, err, wal.ErrCorrupt, name)
	}
}
