package commitments

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// One more word would put it in a size class that is not aligned, and a pass would read three cache lines of each.
func TestAnHTLCFitsFiveCacheLines(t *testing.T) {
	require.LessOrEqual(t, unsafe.Sizeof(HTLC{}), uintptr(5*64))
	require.LessOrEqual(t, passSize, uintptr(2*64))
}
