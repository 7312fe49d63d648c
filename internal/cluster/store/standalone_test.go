package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/wal"
)

const standalonePath = "/home/store"

// openStandalone never compacts, so that the files of each run are the same.
func openStandalone(files vfs.FS, accepted Loss) (*Standalone, error) {
	options := &pebble.Options{DisableAutomaticCompactions: true, DisableTableStats: true}
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // The read fails, and not the process.
	return OpenStandalone(files, standalonePath, options, accepted)
}

func rowKey(n int) []byte { return fmt.Appendf(nil, "row%02d", n) }

func (s *Standalone) putRow(t *testing.T, n int) {
	b := s.DB.NewBatch()
	defer b.Close()
	require.NoError(t, b.Set(rowKey(n), []byte("value"), nil))
	require.NoError(t, s.Commit(b))
	require.NoError(t, s.Sync())
}

func (s *Standalone) countRows(t *testing.T) (count int, _ error) {
	rows, err := s.DB.NewIter(&pebble.IterOptions{LowerBound: []byte("row")})
	require.NoError(t, err)
	for rows.First(); rows.Valid(); rows.Next() {
		count++
	}
	return count, rows.Close()
}

// unnumberedRun adds three rows as 0.6.0 did.
func unnumberedRun(t *testing.T, files vfs.FS, first int) {
	dir, err := Claim(files, standalonePath, Label{Machines: 1})
	require.NoError(t, err)
	defer dir.Close()
	db, err := pebble.Open(dir.State, standaloneOptions(dir, &pebble.Options{DisableAutomaticCompactions: true}))
	require.NoError(t, err)
	for n := range 3 {
		require.NoError(t, db.Set(rowKey(first+n), []byte("value"), pebble.Sync))
	}
	require.NoError(t, db.Close())
}

// usedStandalone has three rows from each run, of which the first ones are of 0.6.0.
func usedStandalone(t *testing.T, oldRuns, runs int) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	for run := range oldRuns + runs {
		if run < oldRuns {
			unnumberedRun(t, files, 3*run)
			continue
		}
		s, err := openStandalone(files, Whole)
		require.NoError(t, err)
		for n := range 3 {
			s.putRow(t, 3*run+n)
		}
		require.NoError(t, s.Close())
	}
	if oldRuns+runs > 0 { // A clone would bring the deleted logs back.
		require.NoError(t, wal.SyncDir(files, standalonePath+"/log"))
	}
	return files
}

func cloneWhole(files *vfs.MemFS) *vfs.MemFS {
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func contentsUnder(t *testing.T, files vfs.FS, folders ...string) map[string]string {
	contents := map[string]string{}
	for _, folder := range folders {
		names, err := files.List(folder)
		require.NoError(t, err)
		for _, name := range names {
			f, err := files.Open(files.PathJoin(folder, name))
			require.NoError(t, err)
			content, err := io.ReadAll(f)
			require.NoError(t, err)
			require.NoError(t, f.Close())
			contents[files.PathJoin(folder, name)] = string(content)
		}
	}
	delete(contents, standalonePath+"/state/LOCK")
	return contents
}

func pebblesFiles(t *testing.T, files vfs.FS) map[string]string {
	return contentsUnder(t, files, standalonePath+"/state", standalonePath+"/log")
}

// eachHarm passes judge copies of a disk, each of which lacks one of pebble's files, or has a bit flipped in a log or manifest.
func eachHarm(t *testing.T, files *vfs.MemFS, judge func(harmed vfs.FS, harm string)) {
	for path, content := range pebblesFiles(t, files) {
		harmed := cloneWhole(files)
		require.NoError(t, harmed.Remove(path))
		judge(harmed, "lost "+path)
		if !strings.HasSuffix(path, ".log") && !strings.Contains(path, "/MANIFEST") {
			continue
		}
		for at := 0; at < len(content); at += 7 {
			harmed, flipped := cloneWhole(files), []byte(content)
			flipped[at] ^= 1 << (at % 8)
			require.NoError(t, replaceFile(harmed, path, flipped))
			judge(harmed, fmt.Sprintf("flipped byte %d of %s", at, path))
		}
	}
}

// requireWholeOrRefused also requires that a refusal leaves the evidence.
func requireWholeOrRefused(t *testing.T, files vfs.FS, rows int, harm string) (refused bool) {
	before := pebblesFiles(t, files)
	s, err := openStandalone(files, Whole)
	if err != nil {
		require.Equal(t, before, pebblesFiles(t, files), harm)
		return true
	}
	defer s.Close()
	count, err := s.countRows(t)
	require.NoError(t, err, harm)
	require.Equal(t, rows, count, harm)
	return false
}

func TestAStandaloneThatLacksAnyWriteIsRefused(t *testing.T) {
	for _, c := range []struct{ oldRuns, runs int }{{0, 1}, {0, 2}, {0, 3}, {2, 1}, {2, 2}} {
		files, refusals := usedStandalone(t, c.oldRuns, c.runs), 0
		require.False(t, requireWholeOrRefused(t, cloneWhole(files), 3*(c.oldRuns+c.runs), "none"))
		eachHarm(t, files, func(harmed vfs.FS, harm string) {
			if requireWholeOrRefused(t, harmed, 3*(c.oldRuns+c.runs), harm) {
				refusals++
			}
		})
		require.Greater(t, refusals, 20)
	}
}

func TestAStandaloneOfTheLastReleaseIsRefusedForItsManifestOrALostLog(t *testing.T) {
	files := usedStandalone(t, 3, 0)
	require.False(t, requireWholeOrRefused(t, cloneWhole(files), 9, "none"))
	eachHarm(t, files, func(harmed vfs.FS, harm string) {
		if !strings.HasPrefix(harm, "flipped") || !strings.HasSuffix(harm, ".log") {
			requireWholeOrRefused(t, harmed, 9, harm)
		}
	})
}

func TestAStandaloneThatIsBehindIsAsItOnceWas(t *testing.T) {
	behind := 0
	eachHarm(t, usedStandalone(t, 0, 3), func(harmed vfs.FS, harm string) {
		s, err := openStandalone(harmed, Behind)
		if err != nil {
			return
		}
		defer s.Close()
		count, err := s.countRows(t)
		require.NoError(t, err, harm)
		_, _, err = s.DB.Get(rowKey(count))
		require.ErrorIs(t, err, pebble.ErrNotFound, "%s has left a hole", harm)
		if s.Loss == Behind {
			behind++
		}
	})
	require.Positive(t, behind)
}

func TestALossIsFoundAtEachStartUntilItIsAccepted(t *testing.T) {
	files := usedStandalone(t, 0, 2)
	require.NoError(t, files.RemoveAll(standalonePath))
	for _, accepts := range []bool{false, true} {
		_, err := openStandalone(files, Whole)
		require.ErrorIs(t, err, ErrLostWrites)
		s, err := openStandalone(files, Behind)
		require.NoError(t, err)
		require.Equal(t, Behind, s.Loss)
		if accepts {
			require.NoError(t, s.AcceptLoss())
		}
		require.NoError(t, s.Close())
	}
	require.False(t, requireWholeOrRefused(t, files, 0, "none"))
}

func TestAcceptingALossAlwaysLeadsToAStoreThatStarts(t *testing.T) {
	eachHarm(t, usedStandalone(t, 0, 3), func(harmed vfs.FS, harm string) {
		before := pebblesFiles(t, harmed)
		s, err := openStandalone(harmed, Holed)
		if err != nil {
			require.NotContains(t, harm, "marker")
			require.Subset(t, pebblesFiles(t, harmed), before, harm)
			require.NoError(t, harmed.RemoveAll(standalonePath))
			s, err = openStandalone(harmed, Holed)
		}
		require.NoError(t, err, harm)
		rows, err := s.countRows(t)
		require.NoError(t, errors.Join(err, s.AcceptLoss(), s.Close()), harm)
		require.True(t, rows == 9 || !strings.Contains(harm, "marker"), harm)
		require.False(t, requireWholeOrRefused(t, harmed, rows, harm), harm)
	})
}

func TestAPowerCutAnywhereInAStandalonesRunLosesNothing(t *testing.T) {
	for _, c := range []struct{ oldRuns, runs int }{{0, 0}, {0, 2}, {2, 0}} {
		type cut struct {
			files *vfs.MemFS
			rows  int
		}
		files, random := usedStandalone(t, c.oldRuns, c.runs), rand.New(rand.NewPCG(1, 0))
		var mu sync.Mutex
		var cuts []cut
		rows := 3 * (c.oldRuns + c.runs)
		s, err := openStandalone(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				for range 3 {
					cuts = append(cuts, cut{files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), rows})
				}
			}
			return nil
		})), Whole)
		require.NoError(t, err)
		for range 3 {
			s.putRow(t, rows)
			mu.Lock()
			rows++
			mu.Unlock()
		}
		require.NoError(t, s.Close())
		for i, cut := range cuts {
			s, err := openStandalone(cut.files, Whole)
			require.NoError(t, err, "cut %d", i)
			count, err := s.countRows(t)
			require.NoError(t, err)
			require.Contains(t, []int{cut.rows, cut.rows + 1}, count, "cut %d", i)
			require.NoError(t, s.Close())
		}
	}
}

func TestOneSoundReceiptIsEnough(t *testing.T) {
	files := usedStandalone(t, 0, 1)
	f, err := files.OpenReadWrite(standalonePath+receiptsSuffix, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer f.Close()
	for page := range 2 {
		_, err := f.WriteAt([]byte("rot"), int64(page*receiptsPage))
		require.NoError(t, err)
		require.Equal(t, page == 1, requireWholeOrRefused(t, cloneWhole(files), 3, "receipts"))
	}
}
