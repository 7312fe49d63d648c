package store_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

func smallFile(t *testing.T) (d *store.Directory, path string) {
	dir := t.TempDir()
	d, err := store.Claim(vfs.Default, dir, store.Label{Machines: 3})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d, filepath.Join(dir, "MACHINES")
}

func TestEveryFlippedBitOfASmallFileIsRefusedAndMended(t *testing.T) {
	d, path := smallFile(t)
	want := map[int]string{1: "10.0.0.2:9935"}
	require.NoError(t, d.Save("MACHINES", want))
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	var got map[int]string
	for bit := range 8 * len(sound) {
		flipped := bytes.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, flipped, 0o600))
		require.ErrorIs(t, d.Load("MACHINES", &got), wal.ErrCorrupt, "bit %d", bit)
	}
	damaged, err := d.Mend()
	require.NoError(t, err)
	require.Equal(t, []string{"MACHINES"}, damaged)
	require.NoError(t, d.Load("MACHINES", &got))
	require.Equal(t, want, got)
}

func TestASmallFileOfAnEarlierReleaseGainsAChecksumThatItIgnores(t *testing.T) {
	d, path := smallFile(t)
	require.NoError(t, os.WriteFile(path, []byte("[1,2]\n"), 0o600))
	var got []int
	require.NoError(t, d.Load("MACHINES", &got))
	damaged, err := d.Mend()
	require.NoError(t, err)
	require.Empty(t, damaged)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(bytes.NewReader(content)).Decode(&got), "this is how 0.5.0 reads it")
	require.Equal(t, []int{1, 2}, got)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte("2"), []byte("3"), 1), 0o600))
	require.ErrorIs(t, d.Load("MACHINES", &got), wal.ErrCorrupt)
}

func TestTheLabelIsWrittenAgainOnlyIfItIsDamaged(t *testing.T) {
	d, path := smallFile(t)
	path = filepath.Join(filepath.Dir(path), "FORMAT")
	sound, err := os.ReadFile(path)
	require.NoError(t, err)
	unchecked := sound[:bytes.IndexByte(sound, '\n')+1]
	mended := func(content []byte) ([]string, []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		damaged, err := d.Mend()
		require.NoError(t, err)
		content, err = os.ReadFile(path)
		require.NoError(t, err)
		return damaged, content
	}
	damaged, content := mended(unchecked)
	require.Empty(t, damaged)
	require.Equal(t, unchecked, content)
	damaged, content = mended(append([]byte{'z'}, sound[1:]...))
	require.Equal(t, []string{"FORMAT"}, damaged)
	require.Equal(t, sound, content)
}
