package freshness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/wal"
)

func TestATornWriteLeavesTheRecordBeforeIt(t *testing.T) {
	before := record{1, point{7, wal.Position{Segment: 3, Offset: 100}}, point{5, wal.Position{Segment: 9, Offset: 70}}, Cluster{Machines: 4, Drained: true}}
	after := record{2, point{7, wal.Position{Segment: 4, Offset: 44}}, point{}, Cluster{Machines: 5}}
	for torn := range int64(slotSize) {
		files := vfs.NewMem()
		holds := func(want record) {
			got, err := readRecord(files, "/mark")
			require.NoError(t, err)
			require.Equal(t, want, got)
		}
		f, err := openFile(files, "/mark")
		require.NoError(t, err)
		holds(record{})
		require.NoError(t, f.put(before))
		require.NoError(t, f.put(after))
		holds(after)
		_, err = f.WriteAt([]byte{^f.slot[torn]}, torn)
		require.NoError(t, err)
		holds(before)
	}
}
