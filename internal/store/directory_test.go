package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func FuzzLabel(f *testing.F) {
	for _, seed := range []string{
		`{"version":2,"machine":1,"machines":3,"founder":true}`, `{"version":1,"machine":1,"machines":3}`,
		`{"version":2,"machine":2,"machines":3}`, `{"version":2,`, "null", "",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, label []byte) {
		files := vfs.NewMem()
		file, err := files.Create("/"+labelName, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(label)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		d, err := Claim(files, "/", Label{Machine: 1, Machines: 3})
		if err == nil {
			require.False(t, d.Fresh, "a damaged label is not an empty directory")
			require.Equal(t, Label{Version: formatVersion, Machine: 1, Machines: 3, Founder: d.Founder}, d.Label)
			require.NoError(t, d.Close())
		}
		lock, err := files.Lock("/" + lockName)
		require.NoError(t, err, "a refusal leaves no lock behind")
		require.NoError(t, lock.Close())
	})
}
