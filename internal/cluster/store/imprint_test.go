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

func TestTheImprintTellsACopyFromARestart(t *testing.T) {
	imprint := func(path string) uint64 {
		d, err := Claim(vfs.Default, path, Label{Machines: 1})
		require.NoError(t, err)
		defer d.Close()
		return d.Imprint()
	}
	path, copied := t.TempDir(), t.TempDir()
	first := imprint(path)
	require.Equal(t, first, imprint(path), "after a restart")
	require.NoError(t, os.CopyFS(copied, os.DirFS(path)))
	require.NotEqual(t, first, imprint(copied), "of a copy")

	label, err := os.ReadFile(filepath.Join(path, labelName))
	require.NoError(t, err)
	// A file system's clock may tick only every second or two.
	require.Eventually(t, func() bool {
		return os.WriteFile(filepath.Join(path, labelName), label, 0o600) == nil && imprint(path) != first
	}, time.Minute, 10*time.Millisecond, "after an overwrite in place")
}
