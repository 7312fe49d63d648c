package daemon

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALogThatIsNotReadBlocksNobodyAndCountsWhatItDrops(t *testing.T) {
	const lines = 3 * queuedLogLines
	reader, file := io.Pipe()
	dropped := make(chan int64, 1)
	q := NewLogQueue(file, func(lines int64) {
		dropped <- lines
		file.Close()
	})
	for n := range lines {
		fmt.Fprintln(q, n)
	}
	read, last := 0, -1
	for in := bufio.NewScanner(reader); in.Scan(); read++ {
		var n int
		_, err := fmt.Sscan(in.Text(), &n)
		require.NoError(t, err)
		require.Greater(t, n, last)
		last = n
	}
	require.GreaterOrEqual(t, read, queuedLogLines)
	require.EqualValues(t, lines-read, <-dropped)
}
