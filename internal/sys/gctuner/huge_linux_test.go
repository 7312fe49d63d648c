package gctuner

import (
	"bytes"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGatheringKeepsTheDataAndMakesNothingResident(t *testing.T) {
	room, err := unix.Mmap(-1, 0, 2*arena, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(room)) }()
	memory := room[-uintptr(unsafe.Pointer(&room[0]))%arena:][:arena]
	start, used := uintptr(unsafe.Pointer(&memory[0])), memory[:5*block/4]
	for i := range used {
		used[i] = byte(i / 1000)
	}
	want, resident := bytes.Clone(used), make([]byte, arena/os.Getpagesize())

	require.True(t, gatherArena(start, resident))
	before := bytes.Clone(resident)
	require.True(t, gatherArena(start, resident))
	require.True(t, bytes.Equal(before, resident))
	require.True(t, bytes.Equal(want, used))
	gather() // It must come to an end on the real heap.
}

func TestMappingAheadTakesNoMemory(t *testing.T) {
	residentBytes := func() (sum int) {
		resident := make([]byte, arena/os.Getpagesize())
		eachArena(func(start uintptr) bool {
			clear(resident)
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, start, arena, uintptr(unsafe.Pointer(&resident[0])))
			sum += bytes.Count(resident, []byte{1}) * os.Getpagesize()
			return errno == 0
		})
		return sum
	}
	const size = 1 << 30
	preferHuge(false)
	before := residentBytes()
	mapAhead(size)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	require.GreaterOrEqual(t, stats.HeapSys, uint64(size))
	require.Less(t, residentBytes()-before, size/16)
	require.Less(t, Read().Held, int64(size/4))
}
