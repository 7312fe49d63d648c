package grouptest

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// keeper stores the key of each BindKey, and then answers.
func keeper(env group.Env) group.App {
	return Func(func(events []any) time.Time {
		for _, event := range events {
			c := event.(*group.Call)
			env.Put([]byte(c.Request.(*op.BindKey).Key), []byte{1})
			c.Reply(&op.Done{})
		}
		return time.Time{}
	})
}

func TestCrashDropsUncommittedStepsAndRepeatsTheirCalls(t *testing.T) {
	w := New(1)
	g := w.NewNode().Add(group.Control, keeper)
	g.Ask(&op.BindKey{Key: "kept"})
	c := g.Call(&op.BindKey{Key: "lost"})
	g.Step()
	if g.Env().Get([]byte("lost")) == nil || c.Answer != nil {
		t.Fatal("a write must show at once, and its answer only after the commit")
	}
	g.Crash()
	if g.Env().Get([]byte("lost")) != nil {
		t.Fatal("an uncommitted write survived")
	}
	w.Run()
	if keys := g.Keys(""); c.Answer == nil || !slices.Equal(keys, []string{"kept", "lost"}) || g.Records != 2 {
		t.Fatalf("answer %v, keys %v, %d records", c.Answer, keys, g.Records)
	}
}

func TestAdvanceStopsAtEachWakeTime(t *testing.T) {
	w := New(1)
	start := w.Now()
	var woken []time.Duration
	w.NewNode().Add(group.Control, func(env group.Env) group.App {
		return Func(func([]any) time.Time {
			woken = append(woken, env.Now().Sub(start))
			return env.Now().Add(2 * time.Second)
		})
	})
	w.Advance(5 * time.Second)
	if !slices.Equal(woken, []time.Duration{0, 2 * time.Second, 4 * time.Second}) || w.Now().Sub(start) != 5*time.Second {
		t.Fatalf("woken at %v, and the clock reads %v", woken, w.Now().Sub(start))
	}
}
