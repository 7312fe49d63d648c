package replica_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica"
)

var seeds = flag.Uint64("seeds", 3, "how many random histories of a cluster's disks to play")

// estate is a cluster with its backups, and with spare hosts that its machines have run on. It knows all that the cluster has confirmed.
type estate struct {
	*cluster
	rand    *rand.Rand
	keys    int
	backups [][]string
	// states has each host's state directory.
	states [3]string
}

// serve waits until every machine has a new key, and is done with its start.
func (e *estate) serve() {
	e.fill(0, e.keys, e.keys+1)
	e.keys++
	e.allSettled()
	applied := e.hosts[e.settled(0)[0].Leader].Status()[0].Applied
	for _, h := range e.hosts {
		require.NoError(e.t, h.AcceptDisk())
		eventually(e.t, "it has heard of the request", h.Serving)
		eventually(e.t, "it has caught up", func() bool { return h.OwnsItsDirectory() && !h.HasFindings() && h.Status()[0].Applied >= applied })
	}
}

func (e *estate) frozen() bool { return e.settled(0)[0].Term>>44 != 0 }

// restart changes some machines' settings while all are stopped.
func (e *estate) restart(machines []int, change func(*replica.Config)) {
	for m := range e.hosts {
		e.stop(m)
	}
	for _, m := range machines {
		change(&e.configs[m])
	}
	e.restartFounders()
}

func (e *estate) backUp() {
	var dirs []string
	e.restart([]int{0, 1, 2}, func(cfg *replica.Config) { dirs = append(dirs, e.copyOf(cfg.Dir)) })
	e.backups = append(e.backups, dirs)
}

func (e *estate) someRestore() func(*replica.Config) {
	dirs := e.backups[e.rand.IntN(len(e.backups))]
	return func(cfg *replica.Config) { cfg.Dir = e.copyOf(dirs[cfg.Self]) }
}

func (e *estate) empty(cfg *replica.Config) { cfg.Dir = e.t.TempDir() }

// rehearse starts a backup on new hosts, and returns their state directory.
func (e *estate) rehearse() string {
	restore, state := e.someRestore(), e.t.TempDir()
	e.withFounders(func(cfg *replica.Config) {
		restore(cfg)
		cfg.StateDir = state
	}, e.allSettled)
	return state
}

// override goes on from one disk, after the other two have been lost.
func (e *estate) override(disk func(*replica.Config)) {
	order := e.rand.Perm(3)
	e.restart(order[:2], disk)
	e.waitsFor(order[0], "old or empty disks")
	require.True(e.t, e.hosts[order[0]].Override(shard(0)))
}

// acts are what the manual allows. None loses a record.
var acts = []struct {
	name string
	play func(*estate)
}{
	{"a backup", (*estate).backUp},
	{"a move", func(e *estate) {
		host := e.states[e.rand.IntN(len(e.states))]
		e.restart(e.rand.Perm(3)[e.rand.IntN(3):], func(cfg *replica.Config) { cfg.Dir, cfg.StateDir = e.copyOf(cfg.Dir), host })
	}},
	{"empty mounts", func(e *estate) { e.withFounders(e.empty, func() { e.waitsFor(0, "old or empty disks") }) }},
	{"a mistaken start", func(e *estate) {
		e.withFounders(e.someRestore(), func() { require.True(e.t, e.frozen(), "the restore is noticed") })
	}},
	{"a rehearsal", func(e *estate) { e.rehearse() }},
	{"a rehearsal on hosts that it later moves to", func(e *estate) {
		host := e.rehearse()
		e.serve()
		e.moveAfterRehearsal(host)
	}},
	{"a rehearsal on hosts that it moves to at once", func(e *estate) { e.moveAfterRehearsal(e.rehearse()) }},
	{"a look at a copy", func(e *estate) {
		e.withFounders(func(cfg *replica.Config) { cfg.Dir = e.copyOf(cfg.Dir) }, e.allSettled)
	}},
	{"one old disk", func(e *estate) { e.restart(e.rand.Perm(3)[:1], e.someRestore()) }},
	{"an override of empty disks", func(e *estate) { e.override(e.empty) }},
	{"an override of old disks", func(e *estate) { e.override(e.someRestore()) }},
}

func TestNoHistoryOfDisksFreezesTheOnesThatServedOrHidesARestore(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			e := &estate{rand: rand.New(rand.NewPCG(seed, 0)), states: [3]string{t.TempDir(), t.TempDir(), t.TempDir()}}
			e.cluster = newCluster(t, 3, 1, func(cfg *replica.Config) {
				smallLog(cfg)
				cfg.StateDir = e.states[0]
			})
			e.serve()
			e.backUp()
			e.serve()
			order := slices.Clone(acts)
			e.rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			for _, act := range order {
				t.Log(act.name)
				act.play(e)
				require.False(t, e.frozen())
				e.check(0, e.keys)
				e.serve()
			}
			e.restart([]int{0, 1, 2}, e.someRestore())
			require.True(t, e.frozen(), "the restore is noticed")
		})
	}
}
