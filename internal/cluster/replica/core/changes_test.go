package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// upheaval is a storm in which replicas and leaders move at random, with no regard for what is wise.
type upheaval struct {
	storm
	raging        bool
	lastSidelined int
	backups       map[*machine][]*vfs.MemFS
}

func (u *upheaval) wish() {
	m := u.anyMachine()
	if m.life == nil {
		return
	}
	s := m.life.core.Status()[u.rand.IntN(len(u.groups))]
	w := core.Wish{Group: s.ID, Epoch: s.Membership.Epoch, From: s.Membership.Voters.List()[u.rand.IntN(s.Membership.Voters.Len())], To: u.anyMachine().number}
	w.Kind = []core.WishKind{core.MoveReplica, core.MoveReplica, core.MoveReplica, core.MoveReplica, core.MoveLead, core.CancelMove}[u.rand.IntN(6)]
	if len(s.Behind) > 0 && u.rand.IntN(2) == 0 {
		w.From = s.Behind[0] // It may come back later, thinking that it has a replica.
	}
	if u.resizing && u.rand.IntN(3) == 0 {
		*[]*int{&w.From, &w.From, &w.From, &w.To}[u.rand.IntN(4)] = core.Nobody
	}
	m.life.Resume(core.Do(func(c *core.Core) { c.Steer(w) }))
}

func (u *upheaval) backUp(m *machine) {
	u.backups[m] = append(u.backups[m], m.copyDisk())
}

// forget gives a machine an empty disk, or any that it has had.
func (u *upheaval) forget(m *machine) {
	if n := u.rand.IntN(len(u.backups[m]) + 1); n > 0 {
		u.spoil(m, u.backups[m][n-1], "rollbacks")
	} else {
		u.spoil(m, vfs.NewCrashableMem(), "wipes")
	}
}

// ambush strikes a membership in the few milliseconds that each step of a move takes.
func (u *upheaval) ambush(membership core.Membership) {
	members := slices.Clone(membership.Members())
	u.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	m, other, lasts := u.machines[members[0]], u.machines[members[1]], u.upTo(4*time.Second)
	u.after(u.upTo([]time.Duration{0, 10 * time.Millisecond, 200 * time.Millisecond}[u.rand.IntN(3)]), func() {
		if !u.raging {
			return
		}
		switch u.rand.IntN(16) {
		case 0:
			u.powerCut(m)
		case 1:
			u.forget(m)
		case 2:
			u.split(members[:1], lasts)
		case 3:
			u.split(members[:2], lasts)
		case 4:
			u.backUp(m)
		case 5: // Records are on two disks alone. One forgets them, and the other is out of reach.
			u.split(members[2:3], lasts/2)
			u.after(lasts/2, func() {
				u.forget(m)
				u.split([]int{other.number}, lasts/2)
			})
		}
	})
}

// haunt rolls a machine back, and leaves it with the membership that it had then.
func (u *upheaval) haunt(m *machine) {
	if m.life == nil {
		return
	}
	membership := m.life.core.Status()[u.rand.IntN(len(u.groups))].Membership
	old, ghost, lasts := m.copyDisk(), membership.Voters.List()[u.rand.IntN(membership.Voters.Len())], 2*time.Second+u.upTo(5*time.Second)
	u.split([]int{ghost}, lasts)
	u.after(lasts, func() {
		if u.raging {
			u.spoil(m, old, "rollbacks")
			u.split(append(membership.Members()[:u.rand.IntN(4)], m.number, ghost), 4*time.Second)
		}
	})
}

func (u *upheaval) strike() {
	switch m := u.anyMachine(); u.rand.IntN(8) {
	case 0:
		u.haunt(m)
	case 1:
		u.backUp(m)
	case 2:
		u.forget(m)
	default:
		u.storm.strike()
	}
}

func changeableWeather(t *testing.T, seed uint64) *world {
	return upheave(newWorld(t, seed, 3+int(seed%4/3), 2), (*upheaval).strike, (*upheaval).ambush, true)
}

func upheave(w *world, strike func(*upheaval), ambush func(*upheaval, core.Membership), grows bool) *world {
	const length = 30 * time.Second
	t := w.t
	w.retain = []int{0, 8 << 10, 1 << 20}[w.rand.IntN(3)]
	require.True(t, w.run(10*time.Second, w.whole))
	u := &upheaval{storm: storm{world: w}, raging: true, backups: map[*machine][]*vfs.MemFS{}}
	w.onMembership = func(membership core.Membership) { ambush(u, membership) }
	if grows {
		for range 1 + w.rand.IntN(3) {
			w.after(w.upTo(5*time.Second), func() { w.add() })
		}
	}
	w.load(length, []int{10, 100, 1500}[w.rand.IntN(3)])
	calm := time.Second + w.upTo(6*time.Second)
	for at := w.upTo(calm); at < length; at += w.upTo(calm) {
		w.after(at, func() { strike(u) })
	}
	for at := time.Duration(0); at < length; at += w.upTo(300 * time.Millisecond) {
		w.after(at, u.wish)
	}
	w.run(length, nil)
	u.raging = false
	w.run(8*time.Second, nil)
	w.recover()
	require.True(t, w.run(20*time.Second, w.tidy), "every move ends, and only members keep a group's state")
	return w
}

func (w *world) tidy() bool {
	for _, m := range w.machines {
		if m.life == nil {
			continue
		}
		for _, s := range m.life.core.Status() {
			if s.Membership != w.groups[s.ID.Index].membership || s.Membership.Moving() || s.Reason != "" || len(s.Behind) > 0 || s.Role == core.Elsewhere && s.Last > 0 {
				return false
			}
		}
	}
	return true
}

func TestNothingReleasedIsLostWhileReplicasMove(t *testing.T) { sweep(t, changeableWeather) }

func TestSeedWithMovesReplaysExactly(t *testing.T) {
	t.Parallel()
	first, second := changeableWeather(t, 1), changeableWeather(t, 1)
	require.Equal(t, first.digest, second.digest)
	require.Equal(t, first.seen, second.seen)
	require.Positive(t, first.seen["moved a replica"])
}
