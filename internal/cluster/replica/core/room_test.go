package core

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two logs pass blocks to each other as they grow, lose their ends and are trimmed.
func TestALogKeepsItsRecordsWhileTheirNeighboursAreReused(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var logs [2]memoryLog
	var want [2][][]byte
	for step := range 3000 {
		i := random.IntN(2)
		l := &logs[i]
		n := random.IntN(len(l.entries) + 1)
		if random.IntN(8) == 0 {
			l.trim(l.base.Index+uint64(n), 0)
			want[i] = want[i][n:]
		} else {
			if random.IntN(8) > 0 {
				n = len(l.entries)
			}
			lent := bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(mostBlockBits+2)))
			want[i] = append(want[i][:n], bytes.Clone(lent))
			l.replace(l.base.Index+uint64(n), []entry{{Data: lent}})
			clear(lent)
		}
		require.Len(t, l.entries, len(want[i]))
		for j, e := range l.entries {
			require.True(t, bytes.Equal(want[i][j], e.Data), "step %d", step)
		}
	}
	logs[0].replace(logs[0].lastIndex(), make([]entry, 100)) // to pass the indexes of those that were lost
	logs[0].trim(logs[0].lastIndex(), 0)
	require.Empty(t, logs[0].room.blocks)
}
