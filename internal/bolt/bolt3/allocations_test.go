// Under the race detector a sync.Pool drops values at random, so allocations cannot be counted.

//go:build !race

package bolt3

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHashingACommitmentAllocatesNothing(t *testing.T) {
	r := newRound(1, 5, 1)
	template := NewTemplate(r.b, r.spec)
	require.Zero(t, testing.AllocsPerRun(5, func() {
		template.htlcs, template.scripts = template.htlcs[:0], template.scripts[:0]
		template.addHTLCs(r.spec.HTLCs, len(r.spec.HTLCs), [20]byte{})
		template.digests(&r.fundings[0])
	}))
}
