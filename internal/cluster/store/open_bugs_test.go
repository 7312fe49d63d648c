package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugABadBlockHidesTheOlderRowsInItsRange(t *testing.T) {
	files := vfs.NewMem()
	db, err := Open(files, "/d", 1<<20)
	require.NoError(t, err)
	other, _ := db.Group(0)
	g, _ := db.Group(1)
	require.NoError(t, g.Apply(record("c", "a channel that is idle")))
	checkpoint(t, g, "mark")
	require.NoError(t, db.Sync())
	require.NoError(t, g.Apply(record("a", "before it", "p", "after it", "z", strings.Repeat("the marks are in another block ", 200))))
	checkpoint(t, other, "mark")
	checkpoint(t, g, "mark")
	require.NoError(t, db.Sync())
	require.NoError(t, db.Close())
	damaged := 0
	for path, content := range contentsUnder(t, files, "/d") {
		if strings.Contains(content, "before it") {
			require.NoError(t, replaceFile(files, path, []byte(strings.Replace(content, "before it", "before at", 1))))
			damaged++
		}
	}
	require.Equal(t, 1, damaged)

	db, err = OpenReadOnly(files, "/d", 1<<20)
	require.NoError(t, err)
	defer db.Close()
	g, mark := db.Group(1)
	require.NotNil(t, mark)
	rows := g.Pin()
	defer rows.Close()
	func() {
		defer codec.CatchUnreadable(&err)
		rows.Get([]byte("c"))
	}()
	openbugs.Expect(t, "grit-4", err == nil, "a watch can read every row that is not in a bad block", err)
}

func TestOpenBugAFlippedBitInTheLastReleasesLogIsTakenForItsEnd(t *testing.T) {
	files := usedStandalone(t, 1, 0)
	for path, content := range pebblesFiles(t, files) {
		if strings.HasSuffix(path, ".log") {
			require.NoError(t, replaceFile(files, path, []byte(strings.Replace(content, "row01", "row11", 1))))
		}
	}
	s, err := openStandalone(files, Whole)
	if err == nil {
		require.NoError(t, s.Close())
	}
	openbugs.Expect(t, "grit-2", err != nil, "the first start after 0.6.0 refuses a log with a flipped bit")
}
