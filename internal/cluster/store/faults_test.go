package store

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/wal"
)

func TestADirectoryInUseIsRefusedByAnyPath(t *testing.T) {
	root, label := t.TempDir(), Label{Machines: 1}
	path, link := filepath.Join(root, "data"), filepath.Join(root, "link")
	d, err := Claim(vfs.Default, path, label)
	require.NoError(t, err)
	require.NoError(t, os.Symlink(path, link))
	_, err = Claim(vfs.Default, link, label)
	require.ErrorContains(t, err, "is another process using it?")
	require.NoError(t, d.Close())
	d, err = Claim(vfs.Default, link, label)
	require.NoError(t, err)
	require.NoError(t, d.Close())
}

// ran returns a disk whose directory has a log and a saved state.
func ran(t *testing.T) (*vfs.MemFS, Label) {
	files, label := labelled(t, FormatVersion)
	d, err := Claim(files, "/d", label)
	require.NoError(t, err)
	db, err := Open(files, d.State, 1<<20)
	require.NoError(t, err)
	log, err := wal.Open(files, d.Log, 1<<20, nil)
	require.NoError(t, err)
	for _, err := range []error{d.Begin(), db.SetLogStart(1), db.Sync(), db.Close(), log.Close(), d.Close()} {
		require.NoError(t, err)
	}
	return files, label
}

func TestAManifestsNameIsDurableBeforeItsMarkersChange(t *testing.T) {
	files, _ := ran(t)
	var mu sync.Mutex
	var unflushed []string
	markers := 0
	db, err := Open(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		switch name := filepath.Base(op.Path); {
		case op.Kind == errorfs.OpFileSync && name == stateName:
			unflushed = nil
		case op.Kind != errorfs.OpCreate && op.Kind != errorfs.OpRemove:
		case strings.HasPrefix(name, "marker."):
			if markers++; len(unflushed) > 0 {
				t.Errorf("%s is changed while %v may still be lost", name, unflushed)
			}
			fallthrough
		case strings.HasPrefix(name, "MANIFEST") && op.Kind == errorfs.OpCreate:
			unflushed = append(unflushed, name)
		}
		return nil
	})), "/d/state", 1<<20)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	require.GreaterOrEqual(t, markers, 2)
}

// failing fails the nth operation of some kinds, and reports whether it came to that.
func failing(files vfs.FS, n int, kinds ...errorfs.OpKind) (_ vfs.FS, failed func() bool) {
	var mu sync.Mutex
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if slices.Contains(kinds, op.Kind) {
				if n--; n == -1 {
					return syscall.EIO
				}
			}
			return nil
		})), func() bool {
			mu.Lock()
			defer mu.Unlock()
			return n < 0
		}
}

func TestAFailedFlushInAStartIsAnErrorAndNoPanic(t *testing.T) {
	for n := 0; ; n++ {
		files, _ := ran(t)
		faulty, failed := failing(files, n, errorfs.OpFileSync)
		db, err := Open(faulty, "/d/state", 1<<20)
		if err == nil {
			require.False(t, failed())
			require.Positive(t, n)
			require.NoError(t, db.Close())
			return
		}
		require.ErrorContains(t, err, syscall.EIO.Error())
	}
}

func TestAFailedReadIsNotCalledCorruption(t *testing.T) {
	files, label := ran(t)
	d, err := Claim(files, "/d", label)
	require.NoError(t, err)
	d.files, _ = failing(files, 0, errorfs.OpOpen)
	err = d.Verify()
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, wal.ErrCorrupt)
}

func TestANewLabelDoesNotHideALostLog(t *testing.T) {
	files, label := ran(t)
	require.NoError(t, files.RemoveAll("/d/log"))
	copied := &Directory{Label: label, use: use{New: true}, files: files, path: "/d"}
	require.NoError(t, copied.saveLabel())
	d, err := Claim(files, "/d", label)
	require.NoError(t, err)
	require.ErrorIs(t, d.Verify(), wal.ErrCorrupt)
}

func TestTheFirstStartOfAnOldDirectoryMayEndBeforeItHasALog(t *testing.T) {
	files, label := labelled(t, oldestFormat)
	for range 2 {
		d, err := Claim(files, "/d", label)
		require.NoError(t, err)
		require.NoError(t, d.Verify())
		require.NoError(t, d.Upgrade())
		db, err := Open(files, d.State, 1<<20)
		require.NoError(t, err)
		require.NoError(t, db.Close())
		require.NoError(t, d.Close())
	}
}
