package freshness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/wal"
)

func TestATornWriteLeavesTheRecordBeforeIt(t *testing.T) {
	first := standing{point{7, wal.Position{Segment: 3, Offset: 100}}, point{5, wal.Position{Segment: 9, Offset: 70}}}
	before := record{1, first, Cluster{Machines: 4, Drained: true}, interlude{true, first, point{Lineage: 8}, true, disputed}, forebears{3: first.point}}
	after := record{2, standing{point: point{7, wal.Position{Segment: 4, Offset: 44}}}, Cluster{Machines: 5}, interlude{open: true}, forebears{first.superseded}}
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
		switch {
		case torn < headSize:
			holds(before)
		case torn < middleEnd: // That is what a write by 0.4.0 leaves.
			holds(record{after.sequence, after.standing, after.cluster, interlude{}, after.forebears})
		default:
			holds(record{after.sequence, after.standing, after.cluster, after.interlude, forebears{}})
		}
	}
}
