package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSystemFilesWriteInPlaceAndReportErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	f, err := System.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = f.Write([]byte("abcdef"))
	require.NoError(t, err)
	require.NoError(t, f.SyncData())
	require.NoError(t, f.Close())

	f, err = System.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer f.Close()
	n, err := f.WriteAt([]byte("XYZ"), 4)
	require.NoError(t, err)
	require.Equal(t, 3, n)
	require.NoError(t, f.SyncData())
	_, err = f.WriteAt([]byte("!"), -1)
	require.ErrorContains(t, err, path)

	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "abcdXYZ", string(stored))
}
