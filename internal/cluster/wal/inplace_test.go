package wal

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func openInPlace(t testing.TB, fs vfs.FS, dir string, segmentBytes int64) *Log {
	l, err := OpenAfter(fs, dir, segmentBytes, func([]byte) error { return nil }, func(Position) error { return nil }, InPlace)
	require.NoError(t, err)
	require.True(t, l.layout.recycled)
	return l
}

func TestPowerCutAnywhereWithoutASpare(t *testing.T) {
	random, cuts := rand.New(rand.NewPCG(7, 8)), rand.New(rand.NewPCG(7, 8))
	disk := vfs.NewCrashableMem()
	var all []string
	confirmed := 0
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		for _, percent := range []int{0, 50, 100} {
			_, records, err := reopen(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: cuts}), 1<<20)
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(records), confirmed)
			for i, record := range records {
				require.Equal(t, all[i], record)
			}
		}
		return nil
	}))
	for range 2 {
		l := openInPlace(t, fs, "/", 30000)
		for range 15 {
			all = append(all, fmt.Sprintf("%0*d", 1+random.IntN(10000), len(all)))
			l.Append([][]byte{[]byte(all[len(all)-1])}, func() { confirmed++ })
			require.NoError(t, l.Flush())
		}
	}
}
