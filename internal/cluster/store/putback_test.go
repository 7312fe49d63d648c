//go:build unix

package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTheImprintTellsALogThatWasPutBackBesideItsLabel(t *testing.T) {
	path := t.TempDir()
	imprint := func() uint64 {
		d, err := Claim(&WatchedFS{FS: vfs.Default}, path, Label{Machines: 1})
		require.NoError(t, err)
		defer d.Close()
		return d.Imprint()
	}
	write := func(name string, age time.Duration) {
		name = filepath.Join(path, logName, name)
		require.NoError(t, os.WriteFile(name, []byte("records"), 0o600))
		if age != 0 {
			require.NoError(t, os.Chtimes(name, time.Time{}, time.Now().Add(-age)))
		}
	}
	first := imprint()
	write("spare", 2*time.Hour)
	write("segment", 0)
	require.Equal(t, first, imprint(), "after a restart, with an old file that was renamed")

	write("segment", time.Hour)
	// A file system's clock may tick only every second or two.
	require.Eventually(t, func() bool { return imprint() != first }, 10*time.Second, 10*time.Millisecond)
	restored := imprint()
	write("segment", 0)
	require.Equal(t, restored, imprint(), "the sign outlasts the next write")
}
