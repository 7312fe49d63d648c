package core_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// loseTwo has machine 2 go on from what it has, once the disks of the other founders are gone.
func (w *world) loseTwo() {
	tr := w.groups[0]
	w.isolate(3)
	w.run(10*time.Millisecond, nil) // for its last packets
	w.machines[0].restartEmpty()
	w.machines[1].restartEmpty()
	w.machines[2].restartOn(w.machines[2].copyDisk())
	tr.history, tr.longest = map[uint64]uint64{}, 0
	tr.memberships, tr.membership = map[uint32]core.Membership{}, core.Membership{}
	clear(w.cut)
	w.isolate(3)
	for range 2 {
		w.run(time.Second, nil)
		for _, m := range w.machines[:3] {
			m.life.core.Override(tr.id)
		}
	}
	w.put(2)
	w.run(time.Second, nil)
	clear(w.cut)
}

func TestAMachineWithNoReplicaForgetsAChangeThatAnOverrideLost(t *testing.T) {
	w := running(t, 1, 1)
	outsider := w.add()
	w.isolate(2)
	require.True(t, w.run(time.Minute, func() bool { return outsider.status().Membership.Sidelined() == 2 }))
	w.loseTwo()
	require.True(t, w.run(5*time.Second, func() bool { return outsider.status().Membership.Sidelined() == core.Nobody }))
	w.move(0, 3)
	w.put(3)
}

func TestAMachineKeepsAReplicaWhoseMoveAnOverrideLost(t *testing.T) {
	w := running(t, 1, 1)
	newcomer := w.add()
	w.isolate(2)
	w.move(2, 3)
	w.put(0)
	had := newcomer.status().Last
	w.loseTwo()
	w.run(time.Minute, nil)
	require.Equal(t, core.Elsewhere, newcomer.status().Role)
	require.GreaterOrEqual(t, newcomer.status().Last, had)
}
