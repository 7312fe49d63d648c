package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/sys/bell"
)

func TestOnlyAClockThatIsOutvotedIsWrong(t *testing.T) {
	const far = 2 * time.Hour
	for _, c := range []struct {
		others []time.Duration // by how much each is ahead of this one
		skew   time.Duration
	}{
		{[]time.Duration{0, time.Second}, 0},
		{[]time.Duration{far}, 0},
		{[]time.Duration{0, far}, 0},
		{[]time.Duration{-far, far}, 0},
		{[]time.Duration{0, far, far}, 0},
		{[]time.Duration{far, far}, -far},
		{[]time.Duration{-far, 0, -far, -far}, far},
	} {
		now, h := time.Now(), new(Host)
		var others []reading
		for _, ahead := range c.others {
			others = append(others, reading{date: now.Round(0).Add(ahead), at: now})
		}
		h.clock.compare(now, others)
		require.Equal(t, c.skew, h.clock.skew(now), "%v", c.others)
		require.Equal(t, c.skew != 0, h.clock.wrong.Load())
		require.WithinDuration(t, now.Round(0).Add(-c.skew), h.Date(), far/2)
	}
}

func TestReportsThatWaitedOutAFreezeOutvoteNoClock(t *testing.T) {
	const freeze = 45 * time.Second
	for roundTrip, want := range map[time.Duration]time.Duration{freeze: 0, time.Millisecond: freeze} {
		now, h := time.Now(), &Host{cfg: Config{Log: slog.New(slog.DiscardHandler)}}
		old := hearsay{report: report{Date: now.Round(0).Add(-freeze)}, at: now.Add(time.Minute), roundTrip: roundTrip}
		old.Date = old.Date.Add(time.Minute) // so that a busy host cannot age them
		h.gossip.heard = map[int]hearsay{1: old, 2: old}
		h.compareClocks()
		require.Equal(t, want, h.clock.skew(now).Round(time.Second))
	}
}

func TestOfTwoClocksTheOneThatWasConfirmedIsBelieved(t *testing.T) {
	const far = 2 * time.Hour
	now := time.Now()
	other := []reading{{date: now.Round(0).Add(-far), at: now, credit: confirmed}}

	fresh := new(clock)
	fresh.compare(now, other)
	require.Equal(t, far, fresh.skew(now))
	require.True(t, fresh.wrong.Load())

	steady := new(clock)
	steady.compare(now, []reading{{date: now.Round(0), at: now}})
	require.Equal(t, confirmed, steady.credit(now), "two that agree confirm each other")
	steady.compare(now, other)
	require.Zero(t, steady.skew(now), "neither has jumped")
}

// One machine is down, and the clocks of the other two are hours apart.
func TestOfTwoClocksThatDifferOneGivesWayOrNeitherIsBelieved(t *testing.T) {
	now := time.Now()
	judge := func(mine, theirs credit, ahead time.Duration) *Host {
		h := new(Host)
		h.clock.sound.Store(&now)
		h.clock.earned.Store(uint32(mine))
		h.clock.compare(now, []reading{{date: now.Round(0).Add(-ahead), at: now, credit: theirs}})
		return h
	}
	for first := range contested + 1 {
		for second := range contested + 1 {
			fast, slow := judge(first, second, 2*time.Hour), judge(second, first, -2*time.Hour)
			decided := first == confirmed && second == unproven || first == unproven && second == confirmed
			require.Equal(t, decided && first == unproven, fast.clock.wrong.Load(), "%v and %v", first, second)
			require.Equal(t, decided && second == unproven, slow.clock.wrong.Load(), "%v and %v", first, second)
			require.Equal(t, !decided, fast.DateUnknown())
			require.Equal(t, !decided, slow.DateUnknown())

			fast.clock.compare(now, []reading{{date: now.Round(0), at: now}})
			require.False(t, fast.DateUnknown(), "once the other has been set")
		}
	}
}

// Its virtual machine may have been paused meanwhile.
func TestAClockThatHasBeenAloneOutvotesNoOther(t *testing.T) {
	now, alone, started := time.Now(), new(Host), new(Host)
	alone.clock.compare(now, []reading{{date: now.Round(0), at: now}})
	alone.clock.compare(now, nil)
	require.False(t, alone.DateUnknown())
	started.clock.compare(now, []reading{{date: now.Round(0).Add(-time.Hour), at: now, credit: alone.clock.credit(now)}})
	require.False(t, started.clock.wrong.Load())
	require.True(t, started.DateUnknown())
}

func TestAStartingMachineComparesClocksBeforeItHearsOfGroups(t *testing.T) {
	h := &Host{cfg: Config{Log: slog.New(slog.DiscardHandler)}}
	h.gossip.due, h.gossip.heard, h.gossip.born = bell.New(), map[int]hearsay{}, time.Now().Add(-time.Second)
	for machine := 1; machine <= 2; machine++ {
		require.True(t, h.awaitsClock(machine))
		theirs := report{Date: time.Now().Add(-2 * time.Hour), Echoes: map[int]time.Duration{0: time.Since(h.gossip.born) - time.Millisecond}}
		h.receiveRoster(machine, codec.Marshal(theirs))
		require.False(t, h.awaitsClock(machine))
		heard := h.gossip.heard[machine]
		heard.at, heard.Date = heard.at.Add(time.Minute), heard.Date.Add(time.Minute) // so that a busy host cannot age it
		h.gossip.heard[machine] = heard
	}
	require.True(t, h.clock.wrong.Load())
}

// A pause of a virtual machine stops both of its clocks, so it shows no jump.
func TestAClockThatFellBehindOutvotesNoRightOne(t *testing.T) {
	now := time.Now()
	agreeing := reading{date: now.Round(0), at: now, credit: confirmed}
	ahead := reading{date: now.Round(0).Add(time.Hour), at: now, credit: confirmed}
	for _, witnesses := range [][]reading{{ahead, ahead}, {ahead}} {
		paused, restarted := new(clock), new(clock)
		paused.compare(now, []reading{agreeing, agreeing})
		paused.compare(now, witnesses)
		behind := reading{date: now.Round(0).Add(-time.Hour), at: now, credit: paused.credit(now)}
		restarted.compare(now, []reading{behind})
		require.False(t, restarted.wrong.Load())

		restarted.compare(now, []reading{behind, agreeing})
		require.Equal(t, confirmed, restarted.credit(now), "two of three agree")
	}
}

func TestAnOutvotedClockStaysWrongUntilItIsSetOrAgreedWith(t *testing.T) {
	now, c := time.Now(), new(clock)
	ahead := reading{date: now.Round(0).Add(time.Hour), at: now}
	c.compare(now, []reading{ahead, ahead})
	c.compare(now, []reading{ahead}) // One is down, and the other has restarted.
	require.Equal(t, -time.Hour, c.skew(now))
	c.compare(grouptest.Slept(t, now, time.Hour), nil)
	require.False(t, c.wrong.Load())
}

func TestOpenBugTwoClocksThatDifferLeaveTheDateUnknown(t *testing.T) {
	now, h := time.Now(), new(Host)
	h.clock.compare(now, []reading{{date: now.Round(0).Add(-time.Hour), at: now}})
	openbugs.Expect(t, "unlisted-33", !h.DateUnknown(), "a machine whose clock is right makes invoices beside one whose clock is wrong")
}

func TestGroupsHaveNoDateOnAMachineThatStartedWithAnOutvotedClock(t *testing.T) {
	now, h := time.Now(), new(Host)
	behindBy := func(d time.Duration) []reading {
		return []reading{{date: now.Round(0).Add(-d), at: now}, {date: now.Round(0).Add(-d), at: now}}
	}
	h.clock.compare(now, behindBy(2*time.Hour))
	require.False(t, h.DateUnknown(), "the machine dates invoices by the others")
	require.True(t, h.GroupsUndated())
	h.clock.compare(now, behindBy(0))
	require.False(t, h.GroupsUndated())
}
