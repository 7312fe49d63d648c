package mail

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// writeToAll has the first group send a note to each other in one Step.
func writeToAll(w *grouptest.World, groups []*grouptest.Group) {
	for to := 1; to < len(groups); to++ {
		groups[0].Submit(write{to: group.Index(to), count: 1, echo: true})
	}
	w.Run()
}

func TestAStepWithMailForManyGroupsWritesOneRow(t *testing.T) {
	w, _, groups := offices(t, 1, 9)
	for _, g := range groups[1:] {
		g.Stop()
	}
	writeToAll(w, groups)
	require.Len(t, groups[0].Keys("m"), 1)
}

func TestJointRowsWaitOnlyForTheirOwnLetters(t *testing.T) {
	w, _, groups := offices(t, 1, 5)
	groups[4].Stop()
	writeToAll(w, groups)
	for range 50 {
		writeToAll(w, groups[:4])
		w.Advance(100 * time.Millisecond)
	}
	w.Advance(time.Minute)
	require.Len(t, groups[0].Keys(keyspace.MailLetters), 1)

	// That row's counters are older than the links' own, and its other letters have arrived.
	groups[0].Crash()
	groups[4].Restart()
	writeToAll(w, groups)
	w.Advance(time.Minute)
	for i, want := range []uint64{1: 52, 52, 52, 2} {
		if i > 0 {
			require.Equal(t, []uint64{want, want}, []uint64{received(groups[i], 0), received(groups[0], i)}, "group %d", i)
		}
	}
	require.Empty(t, groups[0].Keys(keyspace.MailLetters))
}

func TestJointRowsKeepLettersInOrderDespiteFaults(t *testing.T) {
	const size = 5
	for seed := range uint64(60) {
		w, _, groups := offices(t, seed, size)
		w.Loss = 0.2
		for range 1500 {
			switch g, n := groups[w.Rand.IntN(size)], w.Rand.IntN(100); {
			case n < 12:
				for range 1 + w.Rand.IntN(4) {
					g.Submit(write{to: group.Index(w.Rand.IntN(size)), count: 1 + w.Rand.IntN(2), echo: n < 6})
				}
			case n < 14:
				g.CrashMidFlush()
			case n < 22:
				w.Skip(200 * time.Millisecond)
			default:
				w.Turn()
			}
		}
		w.Advance(time.Minute)
		for from, sender := range groups {
			for to, receiver := range groups {
				require.Equal(t, count(sender.Committed(fmt.Sprint("to", to))), received(receiver, from), "seed %d, from %d to %d", seed, from, to)
			}
			require.Empty(t, sender.Keys(keyspace.MailLetters), "seed %d", seed)
			require.Zero(t, sender.Wake(), "seed %d", seed)
		}
	}
}

// noteStub stands for a note.
type noteStub struct{ Number uint64 }

func (s *noteStub) Walk(w *codec.Walker) { codec.Number(w, &s.Number) }
func (*noteStub) StandsForLetter()       {}

func init() { codec.Register(codec.Messages{65000: &noteStub{}}) }

// clerk does to its Box what it is told.
type clerk struct{ office }

func (c *clerk) Step(events []any) time.Time {
	for _, event := range events {
		event.(func(*Box))(c.box)
	}
	return c.box.Flush()
}

func TestStoringInFullLeavesNoStubInAJointRow(t *testing.T) {
	w := grouptest.New(1)
	node := w.NewNode()
	node.Drop = func(_, _ group.Index, _ any) bool { return true }
	g := node.Add(1, func(env group.Env) group.App { return &clerk{office{t, env, Open(env)}} })
	g.Submit(func(b *Box) {
		b.SendDerived(2, &note{Number: 7}, &noteStub{7})
		b.SendDerived(3, &note{Number: 8}, &noteStub{8})
	})
	w.Run()
	g.Submit((*Box).StoreInFull)
	w.Run()
	g.Crash()
	var stored []any
	g.Submit(func(b *Box) {
		EachStored(b.env, func(body any) { stored = append(stored, body) })
		require.Equal(t, []int{1, 1}, []int{b.Backlog(2), b.Backlog(3)})
	})
	w.Run()
	require.Equal(t, []any{&note{Number: 7}, &note{Number: 8}}, stored)
}
