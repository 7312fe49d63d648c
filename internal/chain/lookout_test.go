package chain_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// watch is a Lookout with a clock and a server.
type watch struct {
	*chain.Lookout
	now    time.Time
	report chain.Report
}

func newWatch(l *chain.Lookout) *watch {
	w := &watch{l, epoch, chain.Report{Height: 100, Stamp: epoch}}
	w.poll(0)
	return w
}

func (w *watch) poll(after time.Duration) {
	w.now = w.now.Add(after)
	w.Asked(w.now)
	w.Answered(w.now, w.report)
}

func (w *watch) mine(blocks int32, after time.Duration) {
	w.report.Height, w.report.Stamp = w.report.Height+blocks, w.now.Add(after)
	w.poll(after)
}

func (w *watch) blind() chain.UnsyncedCause { return w.Sight(w.now).ChainUnsynced }

func TestAServerIsSilentOnlyAfterAWhile(t *testing.T) {
	w := newWatch(&chain.Lookout{})
	w.Asked(w.now)
	require.Empty(t, w.Sight(w.now.Add(9*time.Second)).ChainUnsynced)
	require.Equal(t, chain.Silent, w.Sight(w.now.Add(10*time.Second)).ChainUnsynced)
	w.Failed(errors.New("refused"))
	require.Empty(t, w.Doubt(w.now))
	require.Contains(t, w.Doubt(w.now.Add(time.Second)), "refused")
	require.Empty(t, w.Sight(w.now.Add(3*time.Second)).ChainUnsynced)
	require.Equal(t, chain.Silent, w.Sight(w.now.Add(4*time.Second)).ChainUnsynced)
	w.mine(7, time.Minute)
	require.Equal(t, chain.Sight{Missed: 107}, w.Sight(w.now))
}

// bitcoind says so when it starts after a day or more, and has yet to find a peer.
func TestAnInitialDownloadBlindsHoweverOldTheTip(t *testing.T) {
	w := newWatch(&chain.Lookout{})
	w.report.Initial = true
	w.poll(0)
	require.Equal(t, chain.Syncing, w.blind())
	w.poll(48 * time.Hour)
	require.Equal(t, chain.Syncing, w.blind())
}

func TestAnIdleTestChainIsNotBlind(t *testing.T) {
	w := newWatch(&chain.Lookout{})
	w.poll(48 * time.Hour)
	require.Empty(t, w.blind())

	w = newWatch(&chain.Lookout{MaxTipAge: 2 * time.Hour})
	w.poll(2 * time.Hour)
	require.Empty(t, w.blind())
	w.poll(time.Second)
	require.Equal(t, chain.Stale, w.blind())
}

// dated returns the dates of n blocks.
func dated(n int, gap func(i int) time.Duration) []time.Time {
	stamps := []time.Time{epoch}
	for i := range n - 1 {
		stamps = append(stamps, stamps[i].Add(gap(i)))
	}
	return stamps
}

func TestBlocksOnCommandSetNoPace(t *testing.T) {
	require.Equal(t, 3*time.Second, chain.Pace(dated(40, func(int) time.Duration { return 3 * time.Second })))
	for name, gap := range map[string]func(i int) time.Duration{
		"in a loop":      func(int) time.Duration { return 250 * time.Millisecond },
		"now and again":  func(i int) time.Duration { return time.Duration(i%20/19) * time.Minute },
		"after one stop": func(i int) time.Duration { return 3*time.Second + time.Duration(i/98)*time.Minute },
	} {
		require.Zero(t, chain.Pace(dated(100, gap)), name)
	}
}

func TestBlocksAtRandomAreNoStall(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	stamps := dated(105_000, func(int) time.Duration { return time.Duration(random.ExpFloat64() * float64(10*time.Minute)) }) // two years
	w, paced := newWatch(&chain.Lookout{}), 0
	for i := 1; i < len(stamps); i++ {
		w.report.Stamp, w.report.Pace, w.now = stamps[i-1], chain.Pace(stamps[:i]), stamps[i]
		w.poll(0)
		require.Empty(t, w.blind())
		if w.report.Pace > 0 {
			paced++
		}
	}
	t.Logf("%d of %d blocks follow a pace", paced, len(stamps))
	require.Greater(t, paced, len(stamps)*9/10)
}

func TestAServerMayTrailAWitnessButNotStop(t *testing.T) {
	w := newWatch(&chain.Lookout{})
	for range 100 {
		w.Witness(w.now, "machine 1", w.report.Height+10)
		w.mine(5, 250*time.Millisecond)
		require.Empty(t, w.Doubt(w.now))
	}
	w.poll(time.Second)
	require.NotEmpty(t, w.Doubt(w.now), "in time for the leads to move")
	require.Empty(t, w.blind())
	w.poll(3 * time.Second)
	require.Equal(t, "the chain server is at block 600, and machine 1 at 605", w.Sight(w.now).Reason)
	w.mine(3, time.Second)
	require.Empty(t, w.blind())
}

func TestPeersAreBelievedOnlyTogetherAndNotForLong(t *testing.T) {
	w := newWatch(&chain.Lookout{Quorum: 2})
	say := func(peer byte, height int32) chain.UnsyncedCause {
		w.Hearsay(w.now, ln.NodeID{peer}, height)
		w.poll(4 * time.Second)
		return w.blind()
	}
	require.Empty(t, say(1, 900))
	require.Empty(t, say(2, 100))
	require.Empty(t, say(3, 0))
	require.Empty(t, say(4, 900), "half are not most")
	require.Equal(t, chain.Behind, say(3, 110))
	require.Contains(t, w.Sight(w.now).Reason, "at 110")
	w.poll(time.Minute)
	require.Empty(t, w.blind())
}

func TestAnAnswerFromBeforeASuspensionIsNotThePresent(t *testing.T) {
	w := newWatch(&chain.Lookout{Period: time.Second})
	w.Beat(w.now)
	asked := w.now
	w.now = w.now.Add(time.Hour)
	require.Equal(t, chain.Sight{Waking: true, Awake: w.now}, w.Sight(w.now), "before any goroutine has run")
	w.Answered(asked, w.report)
	require.True(t, w.Sight(w.now).Waking)
	w.mine(6, 0)
	require.Equal(t, chain.Sight{Missed: 106, Awake: w.now}, w.Sight(w.now))
}

func TestARateIsUnknownAfterASleepOrOnceItIsOld(t *testing.T) {
	w := newWatch(&chain.Lookout{Floating: true, MaxTipAge: time.Hour})
	require.False(t, w.Sight(w.now.Add(9*time.Minute)).Unpriced)
	require.True(t, w.Sight(w.now.Add(10*time.Minute)).Unpriced)

	w.Woke(w.now.Add(time.Second))
	w.Answered(w.now, w.report)
	require.True(t, w.Sight(w.now.Add(time.Second)).Unpriced, "that answer is from before the sleep")
	w.poll(time.Second)
	require.False(t, w.Sight(w.now).Unpriced)

	w.poll(2 * time.Hour)
	require.True(t, w.Sight(w.now).Unpriced, "a stalled server's estimate is as old as its tip")
	w.mine(1, time.Second)
	require.False(t, w.Sight(w.now).Unpriced)

	fixed := newWatch(&chain.Lookout{})
	fixed.Woke(fixed.now)
	require.False(t, fixed.Sight(fixed.now.Add(time.Hour)).Unpriced)
}

func TestAStalledServerDoesNotPriceAWakingNode(t *testing.T) {
	w := newWatch(&chain.Lookout{Floating: true, MaxTipAge: time.Hour})
	w.now = w.now.Add(7 * 24 * time.Hour)
	w.Woke(w.now)
	w.poll(time.Second)
	require.NotEmpty(t, w.blind())
	require.True(t, w.Sight(w.now).Unpriced)
}

func TestAnEstimateStopsCountingOnceItsServerProvesToBeBehind(t *testing.T) {
	w := newWatch(&chain.Lookout{Floating: true})
	w.Witness(w.now, "machine 1", w.report.Height+1000)
	w.poll(4 * time.Second)
	require.Equal(t, chain.Behind, w.blind())
	require.True(t, w.Sight(w.now).Unpriced)
	w.mine(1000, time.Second)
	require.False(t, w.Sight(w.now).Unpriced)
}
