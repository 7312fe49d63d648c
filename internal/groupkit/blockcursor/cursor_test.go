package blockcursor_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
	"harborlane.example/spliced/internal/lab/simchain"
)

const start = simchain.StartHeight

// reader is a group that notes the heights that it is given, and 0 for any other event.
type reader struct {
	*grouptest.Group
	t      *testing.T
	world  *grouptest.World
	chain  *simchain.Chain
	source chain.Source
	seen   []int32
	// matters is the height of a block that changes something.
	matters int32
	// stale has the heights at which it would have called its figures out of date.
	stale []int32
	news  int
}

func newReader(t *testing.T, birth int32) *reader {
	r := &reader{t: t, world: grouptest.New(1)}
	r.chain = simchain.New(r.world.Now())
	r.source = r.chain.Source()
	r.Group = r.world.NewNode().Add(0, func(env group.Env) group.App {
		f := blockcursor.Open(env, r.source, birth)
		return grouptest.Func(func(events []any) time.Time {
			f.Look()
			f.Deliver(events, func(event any) {
				if b, ok := event.(*chain.Block); ok {
					r.seen = append(r.seen, b.Height)
					if f.News(b) {
						r.news++
					}
					f.Done(b, b.Height == r.matters)
					if f.Stale() != "" {
						r.stale = append(r.stale, b.Height)
					}
				} else {
					r.seen = append(r.seen, 0)
					if event == "payment" {
						f.Piggyback()
					}
				}
			})
			return time.Time{}
		})
	})
	return r
}

func (r *reader) mine(n int) {
	for range n {
		r.chain.Mine(r.world.Now())
	}
}

func (r *reader) sees(want ...int32) {
	r.t.Helper()
	if r.world.Run(); !slices.Equal(r.seen, want) {
		r.t.Fatalf("saw %v, want %v", r.seen, want)
	}
	r.seen = nil
}

func TestOtherEventsWaitUntilTheGroupHasCaughtUp(t *testing.T) {
	r := newReader(t, start-2)
	r.Submit("request")
	r.sees(start-2, start-1, start, 0)
}

func TestARestartReplaysOnlyBlocksThatChangedNothing(t *testing.T) {
	r := newReader(t, 0)
	r.matters = start + 2
	r.mine(4)
	r.sees(start+1, start+2, start+3, start+4)
	r.Crash()
	r.sees(start+3, start+4)
}

func TestABusyGroupsNextLeaderReplaysNoBlock(t *testing.T) {
	r := newReader(t, 0)
	r.mine(4)
	r.sees(start+1, start+2, start+3, start+4)
	r.Submit("payment")
	r.sees(0)
	r.Crash()
	r.sees()
}

func TestHazard35QuietBlocksCostFewWrites(t *testing.T) {
	r := newReader(t, 0)
	r.mine(100)
	r.world.Run()
	r.seen = nil
	r.Crash()
	if r.world.Run(); r.Records > 10 || len(r.seen) > 16 {
		t.Errorf("%d records, and %d blocks replayed", r.Records, len(r.seen))
	}
}

func TestAReorgWhileStoppedIsReadFromTheFork(t *testing.T) {
	r := newReader(t, 0)
	r.matters = start + 2
	r.mine(2)
	r.sees(start+1, start+2)
	r.Stop()
	if err := r.chain.Reorg(r.world.Now(), 2); err != nil {
		t.Fatal(err)
	}
	r.Restart()
	r.sees(start+1, start+2, start+3)
}

func TestFiguresAreStaleUpToTheLastBlockOfACatchUp(t *testing.T) {
	r := newReader(t, start-3)
	r.sees(start-3, start-2, start-1, start)
	r.mine(2)
	r.sees(start+1, start+2)
	if want := []int32{start - 3, start - 2, start - 1}; !slices.Equal(r.stale, want) {
		t.Errorf("stale at %v, want %v", r.stale, want)
	}
}

func TestQuickBlocksAreNewsUnderAClockThatIsAheadButABacklogIsNot(t *testing.T) {
	const blocks, gap = 100, 700 * time.Millisecond
	for datedApart, want := range map[time.Duration]int{gap: blocks - 15, 0: 0, 3 * gap: 0, 10 * time.Minute: 0} {
		r := newReader(t, 0)
		first := r.world.Now()
		r.world.Advance(24 * time.Hour)
		r.Crash()
		r.world.Run()
		for i := range blocks {
			r.chain.Mine(first.Add(time.Hour + time.Duration(i)*datedApart))
			r.world.Advance(gap)
		}
		if r.news != want {
			t.Errorf("%d blocks dated %v apart are news, want %d", r.news, datedApart, want)
		}
	}
}
