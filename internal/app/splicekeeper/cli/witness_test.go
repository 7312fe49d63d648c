package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/store"
)

func TestADamagedWitnessIsNamedWithItsRemedy(t *testing.T) {
	path := t.TempDir()
	dir, err := store.Claim(vfs.Default, path, store.Label{Machines: 1})
	require.NoError(t, err)
	defer dir.Close()
	file := filepath.Join(path, embeddedWitnessFile)
	require.NoError(t, os.WriteFile(file, []byte("?"), 0o600))
	_, err = loadWitnesses(dir, path)
	require.ErrorContains(t, err, "delete "+file)
	require.NoError(t, os.Remove(file))
	_, err = loadWitnesses(dir, path)
	require.NoError(t, err)
}
