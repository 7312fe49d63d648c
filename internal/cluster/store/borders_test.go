package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyALargeGroupHasTablesToItself(t *testing.T) {
	db, err := Open(vfs.NewMem(), "state", 64<<20)
	require.NoError(t, err)
	defer db.Close()
	for id := range uint64(100) {
		g, _ := db.Group(id)
		rows := 1
		if id == 10 || id == 50 {
			rows = worthATable / 1000
		}
		for i := range rows {
			require.NoError(t, g.Apply(record(fmt.Sprint(i), strings.Repeat("v", 1000))))
		}
		require.NoError(t, g.Freeze(nil).Save())
	}
	require.NoError(t, db.Sync())
	levels, err := db.pebble.SSTables()
	require.NoError(t, err)
	var firstGroups []byte
	for _, table := range levels[0] {
		firstGroups = append(firstGroups, table.Smallest.UserKey[8])
	}
	require.ElementsMatch(t, []byte{0, 10, 11, 50, 51}, firstGroups)
}
