package mail

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
)

// note is a letter that carries its sender's own count of those before it.
type note struct {
	Number uint64
	Echo   bool
	Bulk   []byte
}

func init() {
	codec.Register(codec.Messages{
		319: &note{},
	})
}

// write is the event that has a group send notes.
type write struct {
	to           group.Index
	count, bytes int
	echo         bool
}

// office counts in its store the notes that it sends and receives, and fails on one out of turn.
type office struct {
	t   *testing.T
	env group.Env
	box *Box
}

func count(value []byte) uint64 {
	n, _ := binary.Uvarint(value)
	return n
}

func (o *office) take(key string) uint64 {
	n := count(o.env.Get([]byte(key)))
	o.env.Put([]byte(key), binary.AppendUvarint(nil, n+1))
	return n
}

func (o *office) send(w write) {
	for range w.count {
		o.box.Send(w.to, &note{Number: o.take(fmt.Sprint("to", w.to)), Echo: w.echo, Bulk: make([]byte, w.bytes)})
	}
}

func (o *office) read(from group.Index, body any) {
	n := body.(*note)
	if want := o.take(fmt.Sprint("from", from)); n.Number != want {
		o.t.Fatalf("group %d got letter %d from %d, want %d", o.env.Self(), n.Number, from, want)
	}
	if n.Echo {
		o.send(write{to: from, count: 1})
	}
}

func (o *office) Step(events []any) time.Time {
	for _, event := range events {
		if w, ok := event.(write); ok {
			o.send(w)
		} else if !o.box.Receive(event.(*group.Message), o.read) {
			o.t.Fatal("mail was not recognised")
		}
	}
	return o.box.Flush()
}

func (*office) Stop() {}

func offices(t *testing.T, seed uint64, n int) (*grouptest.World, *grouptest.Node, []*grouptest.Group) {
	w := grouptest.New(seed)
	node, groups := w.NewNode(), make([]*grouptest.Group, n)
	for i := range groups {
		groups[i] = node.Add(group.Index(i), func(env group.Env) group.App { return &office{t, env, Open(env)} })
	}
	return w, node, groups
}

func received(g *grouptest.Group, from int) uint64 {
	return count(g.Committed(fmt.Sprint("from", from)))
}

func TestExactlyOnceInOrderDespiteFaults(t *testing.T) {
	for seed := range uint64(100) {
		w, node, groups := offices(t, seed, 3)
		w.Loss = 0.2
		var replays []func()
		node.Drop = func(from, to group.Index, message any) bool {
			replays = append(replays, func() { groups[to].Submit(&group.Message{From: from, Body: message}) })
			return false
		}
		for range 1500 {
			switch g, n := groups[w.Rand.IntN(3)], w.Rand.IntN(100); {
			case n < 15:
				g.Submit(write{to: group.Index(w.Rand.IntN(3)), count: 1 + w.Rand.IntN(3), echo: n < 7})
			case n < 17:
				g.CrashMidFlush()
			case n < 20 && len(replays) > 0:
				replays[w.Rand.IntN(len(replays))]()
			case n < 25:
				w.Skip(50 * time.Millisecond)
			default:
				w.Turn()
			}
		}
		w.Advance(time.Minute)
		for from, sender := range groups {
			for to, receiver := range groups {
				if sent, got := count(sender.Committed(fmt.Sprint("to", to))), received(receiver, from); sent == 0 || got != sent {
					t.Fatalf("seed %d: %d sent %d letters to %d, which got %d", seed, from, sent, to, got)
				}
			}
			if left := sender.Keys("ml"); len(left) > 0 || !sender.Wake().IsZero() {
				t.Fatalf("seed %d: group %d still stores %d letters, and wakes at %v", seed, from, len(left), sender.Wake())
			}
		}
	}
}

func TestAcknowledgementsCostNoFlush(t *testing.T) {
	w, _, groups := offices(t, 1, 2)
	const trips = 100
	for range trips {
		groups[0].Submit(write{to: 1, count: 1, echo: true})
		w.Advance(500 * time.Millisecond)
	}
	// Asking, answering and reading the answer would each write even without mail.
	if records := groups[0].Records + groups[1].Records; records != 3*trips {
		t.Fatalf("%d records for %d round trips", records, trips)
	}
}

func TestLostLetterIsRepeatedPromptly(t *testing.T) {
	for name, test := range map[string]struct {
		then   func(sender, receiver *grouptest.Group)
		within time.Duration
	}{
		"nothing follows":   {func(_, _ *grouptest.Group) {}, pollEvery},
		"a letter follows":  {func(sender, _ *grouptest.Group) { sender.Submit(write{to: 1, count: 1}) }, 0},
		"sender restarts":   {func(sender, _ *grouptest.Group) { sender.Crash() }, 0},
		"receiver restarts": {func(_, receiver *grouptest.Group) { receiver.Crash() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, groups := offices(t, 1, 2)
			for _, w.Loss = range []float64{0, 1} {
				groups[0].Submit(write{to: 1, count: 1})
				w.Advance(0)
			}
			if got := received(groups[1], 0); got != 1 {
				t.Fatalf("%d letters arrived, want the first alone", got)
			}
			w.Loss = 0
			test.then(groups[0], groups[1])
			if w.Advance(test.within); received(groups[1], 0) < 2 {
				t.Fatalf("not repeated within %v", test.within)
			}
		})
	}
}

func TestOutageIsNotFloodedAndDrainsAtOnce(t *testing.T) {
	const letters, bytes = 300, 60_000
	w, node, groups := offices(t, 1, 2)
	sent := 0
	node.Drop = func(_, _ group.Index, message any) bool {
		n := size(message.(*packet).Letters)
		if sent += n; n > packetBytes+bytes+100 {
			t.Errorf("a packet of %d bytes", n)
		}
		return false
	}
	groups[1].Stop()
	groups[0].Submit(write{to: 1, count: letters, bytes: bytes})
	w.Advance(time.Minute)
	box := groups[0].App().(*office).box
	if sent > windowBytes+bytes+100 || box.Backlog(1) != letters {
		t.Fatalf("%d bytes sent to a stopped group, backlog %d", sent, box.Backlog(1))
	}
	groups[1].Restart()
	w.Advance(pollEvery + ackDelay)
	if got := received(groups[1], 0); got != letters || box.Backlog(1) != 0 {
		t.Fatalf("%d letters arrived, backlog %d", got, box.Backlog(1))
	}
}

func TestASlowNetworkHasALossRepairedOnce(t *testing.T) {
	const letters, delay = 100, 12
	w, node, groups := offices(t, 1, 2)
	var flying [delay][]func()
	tick, sent := 0, 0
	node.Drop = func(from, to group.Index, message any) bool {
		sent += len(message.(*packet).Letters)
		if tick > 0 { // The first packet is lost.
			flying[tick%delay] = append(flying[tick%delay], func() { groups[to].Submit(&group.Message{From: from, Body: message}) })
		}
		return true
	}
	groups[0].Submit(write{to: 1, count: letters})
	for w.Run(); tick < 10*delay; w.Advance(pollEvery) {
		tick++
		for _, arrive := range flying[tick%delay] {
			arrive()
		}
		flying[tick%delay] = nil
	}
	if got := received(groups[1], 0); got != letters || sent >= 3*letters {
		t.Fatalf("%d letters arrived, of %d sent", got, sent)
	}
}

func TestIdleBoxCostsNothing(t *testing.T) {
	w, _, groups := offices(t, 1, 2)
	groups[0].Submit(write{to: 1, count: 1, echo: true})
	w.Advance(time.Minute)
	box := groups[0].App().(*office).box
	if allocs := testing.AllocsPerRun(10, func() { box.Flush() }); allocs != 0 || len(box.busy) != 0 || !box.Flush().IsZero() {
		t.Fatalf("%v allocations, %d busy links", allocs, len(box.busy))
	}
}

func TestADeposedLeaderReadsNoAnswerToItsSuccessor(t *testing.T) {
	l := &link{acked: 4, expected: 7}
	if got := l.receive(&packet{Expected: 5, First: 7, Letters: [][]byte{{1}}}, time.Time{}); len(got) > 0 || l.expected != 7 {
		t.Fatalf("it took %d letters, and expects number %d", len(got), l.expected)
	}
}

// settled returns two shards whose link has carried letters both ways, long ago.
func settled(t *testing.T) (w *grouptest.World, node *grouptest.Node, a, b *grouptest.Group) {
	w, node, groups := offices(t, 1, 3)
	groups[1].Submit(write{to: 2, count: 1, echo: true})
	w.Advance(time.Minute)
	return w, node, groups[1], groups[2]
}

func TestAcknowledgementsBetweenShardsRideOnLetters(t *testing.T) {
	w, node, a, b := settled(t)
	empty := 0
	node.Drop = func(_, _ group.Index, message any) bool {
		if len(message.(*packet).Letters) == 0 {
			empty++
		}
		return false
	}
	for range 100 {
		a.Submit(write{to: 2, count: 1})
		w.Advance(300 * time.Millisecond)
		b.Submit(write{to: 1, count: 1})
		w.Advance(600 * time.Millisecond)
	}
	if empty > 0 {
		t.Fatalf("%d packets had no letter", empty)
	}
}

func TestLostLetterBetweenShardsIsRepeated(t *testing.T) {
	nothing := func(_, _ *grouptest.Group) {}
	for name, test := range map[string]struct {
		before, then func(sender, receiver *grouptest.Group)
		within       time.Duration
	}{
		"nothing follows":      {nothing, nothing, pollEvery + leisure},
		"a letter follows":     {nothing, func(sender, _ *grouptest.Group) { sender.Submit(write{to: 2, count: 1}) }, 0},
		"sender restarts":      {nothing, func(sender, _ *grouptest.Group) { sender.Crash() }, 0},
		"receiver restarts":    {nothing, func(_, receiver *grouptest.Group) { receiver.Crash() }, 0},
		"the sender was new":   {func(sender, _ *grouptest.Group) { sender.Crash() }, nothing, pollEvery},
		"the receiver was new": {func(_, receiver *grouptest.Group) { receiver.Crash() }, nothing, pollEvery},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, sender, receiver := settled(t)
			test.before(sender, receiver)
			w.Advance(time.Second)
			w.Loss = 1
			sender.Submit(write{to: 2, count: 1})
			w.Advance(0)
			if got := received(receiver, 1); got != 1 {
				t.Fatalf("%d letters arrived, want the first alone", got)
			}
			w.Loss = 0
			test.then(sender, receiver)
			w.Advance(test.within)
			if received(receiver, 1) < 2 {
				t.Fatalf("not repeated within %v", test.within)
			}
		})
	}
}
