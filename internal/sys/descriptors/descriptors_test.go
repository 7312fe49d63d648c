package descriptors

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharesAddUpToTheLimit(t *testing.T) {
	for files := 256; files < 70_000; files++ {
		b := Divide(files)
		require.Equal(t, files, b.Peers+b.Dials+b.API+b.Store+b.MeshHandshakes+b.Spare)
		require.GreaterOrEqual(t, min(b.Peers, b.Dials, b.API, b.MeshHandshakes), 8)
	}
	require.Greater(t, Divide(20_000).Peers, 50_000/3, "three machines hold a full hub")
}
