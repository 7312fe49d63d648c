package mail

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
)

// post is the event that has a group send one note.
type post struct {
	to     group.Index
	number uint64
}

// diarist stores each note that it sends or gets, and fails on one that it has.
type diarist struct{ office }

func (d *diarist) Step(events []any) time.Time {
	for _, event := range events {
		if p, ok := event.(post); ok {
			d.box.Send(p.to, &note{Number: p.number})
			d.take(fmt.Sprint("sent", p.number))
			continue
		}
		d.box.Receive(event.(*group.Message), func(_ group.Index, body any) {
			if n := body.(*note).Number; d.take(fmt.Sprint("got", n)) != 0 {
				d.t.Fatalf("group %d got letter %d twice", d.env.Self(), n)
			}
		})
	}
	return d.box.Flush()
}

func TestMailGoesOnAfterOverridesThatTakeSomeGroupsBack(t *testing.T) {
	mailAfterOverrides(t, func(_ *grouptest.World, g *grouptest.Group) { g.Overrides++ })
}

// The count is in the term, and so is lost with the last disk that had it.
func TestMailGoesOnAfterAnOverrideThatForgetsAnEarlierOne(t *testing.T) {
	mailAfterOverrides(t, func(w *grouptest.World, g *grouptest.Group) {
		w.Skip(time.Second)
		g.Overrides = 1
		g.SetDisk(grouptest.Disk{})
	})
}

func mailAfterOverrides(t *testing.T, override func(*grouptest.World, *grouptest.Group)) {
	for seed := range uint64(300) {
		w := grouptest.New(seed)
		node, groups, copies := w.NewNode(), make([]*grouptest.Group, 3), make([]grouptest.Disk, 3)
		for i := range groups {
			groups[i] = node.Add(group.Index(i), func(env group.Env) group.App { return &diarist{office{t, env, Open(env)}} })
		}
		var replays []func()
		node.Drop = func(from, to group.Index, message any) bool {
			replays = append(replays, func() { groups[to].Submit(&group.Message{From: from, Body: message}) })
			return false
		}
		w.Loss = 0.2
		// Only a letter that is sent after the last override must arrive.
		var serial uint64
		var due [][2]*grouptest.Group
		send := func(from, to int) {
			groups[from].Submit(post{group.Index(to), serial})
			serial, due = serial+1, append(due, [2]*grouptest.Group{groups[from], groups[to]})
		}
		for turn := range 1500 {
			switch i, n := w.Rand.IntN(3), w.Rand.IntN(300); {
			case n < 45:
				send(i, w.Rand.IntN(3))
			case n < 50:
				groups[i].CrashMidFlush()
			case n < 53:
				copies[i] = groups[i].Disk()
			case n < 56 && turn < 1000:
				groups[i].Stop()
				groups[i].SetDisk(copies[i])
				override(w, groups[i])
				groups[i].Restart()
				due = nil
			case n < 65 && len(replays) > 0:
				replays[w.Rand.IntN(len(replays))]()
			case n < 80:
				w.Skip(50 * time.Millisecond)
			default:
				w.Turn()
			}
		}
		w.Loss = 0
		w.Advance(time.Minute)
		for i, ends := range due {
			n := serial - uint64(len(due)-i)
			require.Equal(t, ends[0].Committed(fmt.Sprint("sent", n)), ends[1].Committed(fmt.Sprint("got", n)), "seed %d, letter %d", seed, n)
		}
		before := len(replays)
		w.Advance(time.Minute)
		require.Len(t, replays, before, "seed %d: the links have come to rest", seed)
	}
}
