package wal

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestZerosInATornWriteAreNoFrameInASegmentWithNoSalt(t *testing.T) {
	shape := layout{number: 1, plain: true}
	for shape.placeSum(make([]byte, frameHead), 0) > 1<<16 {
		shape.number++
	}
	header := le.AppendUint64(le.AppendUint64(le.AppendUint32([]byte(plainMagic), version), shape.number), 0)
	frame := append(make([]byte, frameHead), 3, 'o', 'n', 'e')
	shape.seal(frame, headerSize)
	data := append(append(le.AppendUint32(header, checksum(header)), frame...), make([]byte, 1<<17)...)

	_, records, err := reopen(overwrite(t, vfs.NewMem(), fmt.Sprintf("/%016x.log", shape.number), data), 1<<20)
	require.NoError(t, err)
	require.Equal(t, []string{"one"}, records)
}

func TestAPeerCannotPutAFrameIntoATornWrite(t *testing.T) {
	fs, l := written(t, 1<<20, "one")
	forged := append(make([]byte, frameHead), 1, 'x')
	layout{number: 1}.seal(forged, l.offset+frameHead+1)
	require.NoError(t, commit(l, string(forged)+"the rest"))
	data := contents(t, fs, first)
	data[len(data)-1] = 0

	_, records, err := reopen(overwrite(t, vfs.NewMem(), first, data), 1<<20)
	require.NoError(t, err)
	require.Equal(t, []string{"one"}, records)
}
