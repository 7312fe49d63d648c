package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
)

func TestALateReportProvesNoLineage(t *testing.T) {
	const first, second = 7, 9
	s := &raftGroup{replica: &replica{core: &Core{life: 100}}}
	w := &s.contact(1).witness
	answer := func() *rejoin.Report { return &rejoin.Report{Nonce: s.challenge(w), Lineage: first, Joined: true} }
	w.meet(first)
	late := answer()
	w.meet(second)
	for range 2 {
		s.witnessReport(1, late)
		require.False(t, w.proved, "the second may have joined since it was sent")
	}
	s.witnessReport(1, answer())
	require.True(t, w.proved)
}
