package lastword_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/lastword"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/cluster/wal"
)

func TestATouchGoesOnlyToAnHeirAndAgesByBothClocks(t *testing.T) {
	const never = 100 * 365 * 24 * time.Hour
	disk, path, date, uptime := vfs.NewCrashableMem(), filepath.Join(t.TempDir(), "word"), time.Unix(1_800_000_000, 0), time.Hour
	restart := func(beforeBegin ...func(*lastword.Word)) (word *lastword.Word) {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		dir, err := store.Claim(disk, "/data", store.Label{Machines: 3})
		require.NoError(t, err)
		log, err := wal.OpenAfter(disk, dir.Log, 1<<20, func([]byte) error { return nil }, func(end wal.Position) (err error) {
			word, err = lastword.Read(vfs.Default, path, dir, end)
			return err
		})
		require.NoError(t, err)
		word.Uptime = func() time.Duration { return uptime }
		for _, f := range beforeBegin {
			f(word)
		}
		require.NoError(t, word.Begin(log, 1, func(err error) { t.Error(err) }))
		t.Cleanup(func() { require.NoError(t, word.Close()) })
		return word
	}
	restart().NoteTouch(3, date)

	word := restart()
	uptime += time.Second
	require.Equal(t, time.Minute, word.OutOfTouch(3, date.Add(time.Minute)), "the uptime missed a pause")
	require.Equal(t, time.Second, word.OutOfTouch(3, date), "the date was set back")
	require.Greater(t, word.OutOfTouch(2, date), never)
	word.NoteTouch(3, time.Time{})
	require.Greater(t, restart().OutOfTouch(3, date), never)

	restart().NoteTouch(3, date)
	require.Greater(t, restart((*lastword.Word).Disinherit).OutOfTouch(3, date), never)
	require.Greater(t, restart().OutOfTouch(3, date), never)

	restart().Note(3, true)
	require.NoError(t, os.Truncate(path, 4096))
	word = restart()
	require.True(t, word.Intact(3), "the word of 0.4.0 stands")
	require.Greater(t, word.OutOfTouch(3, date), never)
}
