package core

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
)

// waiting returns a cluster's Core whose groups have so many events each, which take so long.
func waiting(threads int, each time.Duration, events ...int) *Core {
	c := &Core{Config: Config{Machines: 3, Threads: threads}}
	for range 100 {
		c.cost.add(1000*each, 1000)
	}
	for _, n := range events {
		r := &replica{core: c}
		r.leadership = &leadership{replica: r, ready: true, inbox: make([]any, n)}
		r.schedule()
	}
	return c
}

func TestATurnEndsByTheTimeThatItWillTake(t *testing.T) {
	for name, test := range map[string]struct {
		core *Core
		want int
	}{
		"cheap events all fit":         {waiting(2, 10*time.Microsecond, 30, 30, 30, 30, 30, 30), 6},
		"dear ones do not":             {waiting(2, turnTime/26, 30, 30, 30, 30, 30, 30), 2},
		"each thread takes its part":   {waiting(4, turnTime/26, 30, 30, 30, 30, 30, 30), 4},
		"a long Step takes one thread": {waiting(2, turnTime/26, 120, 20, 20, 20, 20, 20), 3},
	} {
		turn, _ := test.core.nextTurn(test.core.Threads)
		require.Len(t, turn, test.want, name)
	}
}

func TestSharesAreEvenAndWorthAThread(t *testing.T) {
	weights := func(threads, least int) (weights []int) {
		c := waiting(threads, time.Microsecond, 10, 50, 20, 10, 30, 20, 10)
		turn, _ := c.nextTurn(threads)
		for _, s := range c.deal(turn, least, threads, (*leadership).work) {
			weights = append(weights, s.weight)
		}
		return weights
	}
	require.Equal(t, []int{150}, weights(8, 100))
	require.Equal(t, []int{150}, weights(1, 10))
	require.Equal(t, []int{50, 50, 50}, weights(8, 50))
	require.Equal(t, []int{50, 40, 30, 30}, weights(4, 10))
}

func TestATurnTakesTheThreadsThatItsCostRepays(t *testing.T) {
	threads := func(each time.Duration, events int) (sent int) {
		c := waiting(3, each, slices.Repeat([]int{events}, 8)...)
		c.rand, c.Go = rand.NewChaCha8([32]byte{}), func(func()) { sent++ }
		for _, r := range c.runnable.drain() {
			r.id.Index, r.queued = group.Control+1, false
			r.schedule()
		}
		turn, _ := c.nextTurn(c.Threads)
		c.runTurn(turn, c.Threads)
		return sent
	}
	require.Equal(t, 1, threads(guessedCost, 4))
	require.Equal(t, 3, threads(guessedCost, 400))
	require.Equal(t, 3, threads(10*guessedCost, 4), "the host is slow")
}

// counter counts what a Core hands over.
type counter struct {
	Outside
	appends, sends int
}

func (c *counter) Append([][]byte, func()) { c.appends++ }
func (c *counter) Send(int, [][]byte)      { c.sends++ }

func TestRecordsWaitALittleForStepsThatAreRunning(t *testing.T) {
	requireGathering(t, false, gatherTime)
	requireGathering(t, true, rushedGatherTime)
}

func requireGathering(t *testing.T, rushed bool, gatherTime time.Duration) {
	began, out, running := time.Unix(1e9, 0), new(counter), new(errand)
	c := New(Config{Machines: 3, Threads: 2, DB: new(store.DB), Outside: out})
	c.errands, c.gathered = []*errand{running}, began
	c.SetRushed(rushed)
	handsOver := func(after time.Duration, own bool) bool {
		*out = counter{}
		c.outbox.add(1, []byte("record"))
		if w := c.nextWrite(); !own {
			w.packets.add(2, []byte("acknowledgement"))
		}
		if wake := c.Run(began.Add(after)); out.appends == 0 {
			require.Equal(t, c.gathered.Add(gatherTime), wake)
		}
		require.Equal(t, out.appends, out.sends)
		return out.appends > 0
	}
	require.False(t, handsOver(gatherTime/2, true))
	require.True(t, handsOver(gatherTime, true))
	require.False(t, handsOver(gatherTime+1, true), "each wait counts from the last write")
	require.True(t, handsOver(gatherTime+2, false), "an acknowledgement never waits")
	require.True(t, handsOver(-time.Hour, true), "the clock has been set back")
	c.errands = nil
	require.True(t, handsOver(-time.Hour, true), "no Step is running")
}
