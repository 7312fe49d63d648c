package auditlog

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

// control stands in for the group.
type control struct {
	down   bool
	stored []op.AuditRecord
	logged bytes.Buffer
}

// open returns a Spool that sends only when it is told to.
func (c *control) open(folder string) *Spool {
	stopped, stop := context.WithCancel(context.Background())
	stop()
	return Open(stopped, folder, func(_ context.Context, records []op.AuditRecord) error {
		if c.down {
			return errors.New("no leader")
		}
		c.stored = append(c.stored, records...)
		return nil
	}, slog.New(slog.NewTextHandler(&c.logged, nil)))
}

func TestRecordsOutlastAnOutageAndACrash(t *testing.T) {
	folder, c := t.TempDir(), &control{down: true}
	ended, begun := op.AuditRecord{ID: 1, Outcome: op.Succeeded}, op.AuditRecord{ID: 2}
	crashed := c.open(folder)
	crashed.Add(op.AuditRecord{ID: 1})
	require.Error(t, crashed.Flush(t.Context()))
	crashed.Add(ended)
	crashed.Add(begun)
	require.NoError(t, crashed.write([]byte{0, 0, 0, 9, 1}))

	c.down = false
	require.NoError(t, c.open(folder).Flush(t.Context()))
	require.ElementsMatch(t, []op.AuditRecord{ended, begun}, c.stored)
	left, err := os.ReadDir(folder)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestAFullSpoolLogsWhatItCannotKeep(t *testing.T) {
	c := &control{}
	s := c.open("")
	for id := range uint64(MaxWaiting) {
		s.Add(op.AuditRecord{ID: id})
	}
	s.Add(op.AuditRecord{ID: MaxWaiting, Token: "admin", Method: "Withdraw"})
	require.Contains(t, c.logged.String(), "token=admin method=Withdraw")
	require.NoError(t, s.Flush(t.Context()))
	require.Equal(t, MaxWaiting, len(c.stored))
}

func TestCallsThatWaitTogetherShareAFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flush = 10 * time.Millisecond
		var stored sync.Map
		s := Open(t.Context(), "", func(_ context.Context, records []op.AuditRecord) error {
			time.Sleep(flush)
			for _, r := range records {
				stored.Store(r.ID, true)
			}
			return nil
		}, slog.New(slog.DiscardHandler))

		var calls sync.WaitGroup
		waits := make([]time.Duration, 500)
		for id := range uint64(len(waits)) {
			calls.Go(func() {
				began := time.Now()
				s.Add(op.AuditRecord{ID: id})
				assert.NoError(t, s.Flush(t.Context()))
				_, safe := stored.Load(id)
				assert.True(t, safe)
				waits[id] = time.Since(began)
			})
			time.Sleep(flush / 10)
		}
		calls.Wait()
		require.LessOrEqual(t, slices.Max(waits), 2*flush, "the one under way, and its own")
	})
}

func FuzzSpoolFile(f *testing.F) {
	f.Add([]byte{0, 0, 0, 3, 0xa1, 1, 7, 0, 0, 0, 0})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		folder := t.TempDir()
		require.NoError(t, os.WriteFile(folder+"/1", data, 0o600))
		require.NoError(t, new(control).open(folder).Flush(t.Context()))
		require.NoFileExists(t, folder+"/1")
	})
}
