package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
)

func FuzzLabel(f *testing.F) {
	for _, seed := range []string{
		`{"version":2,"machine":1,"machines":3,"founder":true}`, `{"version":1,"machine":1,"machines":3}`,
		`{"version":2,"machine":2,"machines":3}`, `{"version":2,`, "null", "",
		`{"version":4,"machine":1,"machines":3}`, `{"version":5,"machine":1,"machines":3}`, `{"version":6,"machine":1,"machines":3}`,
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
			require.NoError(t, d.Upgrade())
			require.Equal(t, Label{Version: FormatVersion, Machine: 1, Machines: 3, Founder: d.Founder}, d.Label)
			require.NoError(t, d.Close())
		}
		lock, err := files.Lock("/" + lockName)
		require.NoError(t, err, "a refusal leaves no lock behind")
		require.NoError(t, lock.Close())
	})
}

// labelled returns a disk whose directory has the given format version.
func labelled(t *testing.T, version int) (*vfs.MemFS, Label) {
	files := vfs.NewCrashableMem()
	d, err := Claim(files, "/d", Label{Machine: 1, Machines: 3, Founder: true})
	require.NoError(t, err)
	d.Version, d.use = version, use{}
	require.NoError(t, d.saveLabel())
	require.NoError(t, d.Close())
	return files, d.Label
}

func TestANewerFormatIsRefused(t *testing.T) {
	files, label := labelled(t, int(format.Newest)+1)
	_, err := Claim(files, "/d", label)
	require.ErrorContains(t, err, "run the newer release")
}

func TestAnUpgradeSurvivesAPowerCutAtEveryStep(t *testing.T) {
	files, label := labelled(t, oldestFormat)
	var cuts []*vfs.MemFS
	draws := rand.New(rand.NewPCG(1, 1))
	d, err := Claim(errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, kept := range []int{0, 50, 50, 50, 100} {
			cuts = append(cuts, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: draws}))
		}
		return nil
	})), "/d", label)
	require.NoError(t, err)
	require.NoError(t, d.Upgrade())
	require.NoError(t, d.Close())

	versionOn := func(disk vfs.FS) int {
		d, err := Claim(disk, "/d", label)
		require.NoError(t, err)
		defer d.Close()
		require.Equal(t, Label{Version: d.Version, Machine: 1, Machines: 3, Founder: true}, d.Label)
		return d.Version
	}
	seen := map[int]bool{}
	for _, cut := range cuts {
		seen[versionOn(cut)] = true
	}
	require.Equal(t, map[int]bool{oldestFormat: true, FormatVersion: true}, seen)
	require.Equal(t, FormatVersion, versionOn(files.CrashClone(vfs.CrashCloneCfg{})))
}
