package curve

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// counting notes the size of each call to the back end.
type counting struct {
	libsecp
	calls []int
}

func (c *counting) run(jobs []job) {
	c.calls = append(c.calls, len(jobs))
	c.libsecp.run(jobs)
}

func countingBatch() (*Batch, *counting) {
	c := new(counting)
	return &Batch{&batchState{engine: c}}, c
}

// roundTrip waits for one operation and checks that the result is its own.
func roundTrip(t *testing.T, b *Batch, i int) {
	secret := Scalar{0: 1, 30: byte(i >> 8), 31: byte(i)}
	var p Point
	b.Public(secret, &p)
	b.Wait()
	require.Equal(t, Public(secret), p)
}

func TestEachSharesCallsInAFixedOrder(t *testing.T) {
	for range 3 { // with new coroutines, then with reused ones
		b, c := countingBatch()
		var trace string
		b.Each(4, func(i int) {
			for range i {
				trace += fmt.Sprint(i)
				roundTrip(t, b, i)
			}
			trace += fmt.Sprintf("(%d)", i)
		})
		require.Equal(t, "(0)123(1)23(2)3(3)", trace)
		require.Equal(t, []int{3, 2, 1}, c.calls)
	}
}

func TestEachNests(t *testing.T) {
	b, c := countingBatch()
	b.Each(4, func(i int) {
		b.Each(i, func(j int) {
			b.Each(2, func(k int) { roundTrip(t, b, i*100+j*10+k) })
		})
		roundTrip(t, b, i)
	})
	require.Equal(t, []int{1 + 2*(1+2+3), 3}, c.calls)
}

func TestEachBoundsTasksUnderWay(t *testing.T) {
	b, c := countingBatch()
	started, ended := 0, 0
	b.Each(2*maxWaiting+5, func(i int) {
		require.Equal(t, started, i)
		started++
		require.LessOrEqual(t, started-ended, maxWaiting)
		roundTrip(t, b, i)
		ended++
	})
	require.Equal(t, []int{passSize, maxWaiting - passSize, passSize, maxWaiting - passSize, 5}, c.calls)
}

func TestWaitWithNothingQueuedCostsNoCall(t *testing.T) {
	b, c := countingBatch()
	b.Wait()
	b.Each(3, func(int) { b.Wait() })
	b.Each(0, nil)
	require.Empty(t, c.calls)
}

func explode() { panic("boom") }

func TestPanicReachesCallerWithTaskStack(t *testing.T) {
	b := NewBatch()
	unwound, finished := 0, 0
	caught := func() (p any) {
		defer func() { p = recover() }()
		b.Each(3, func(i int) {
			b.Each(2, func(j int) {
				defer func() { unwound++ }()
				roundTrip(t, b, i)
				if i == 1 && j == 1 {
					explode()
				}
				roundTrip(t, b, i)
				finished++
			})
		})
		return nil
	}()
	require.IsType(t, &TaskPanic{}, caught)
	require.Equal(t, "boom", caught.(*TaskPanic).Value)
	require.Contains(t, caught.(error).Error(), "curve.explode")
	require.Equal(t, 6, unwound, "waiting tasks must not leak")
	require.Zero(t, finished)

	b.Each(3, func(i int) { roundTrip(t, b, i) })
}

func TestNothingIsWrittenForATaskAfterAPanicHasUnwoundIt(t *testing.T) {
	b := NewBatch()
	pending := true
	require.Panics(t, func() {
		b.Each(2, func(i int) {
			if i == 1 {
				explode()
			}
			b.Valid(Point{}, new(bool))
			ticket := b.Ticket()
			defer func() { pending = ticket.Pending() }()
			b.Wait()
		})
	})
	require.False(t, pending)
}

func TestGoexitReachesCaller(t *testing.T) {
	returned := make(chan bool)
	go func() {
		normally, b := false, NewBatch()
		defer func() { returned <- normally }()
		b.Each(2, func(int) {
			b.Wait()
			runtime.Goexit()
		})
		normally = true
	}()
	require.False(t, <-returned)
}

func TestABatchPausesBetweenTasksAndPasses(t *testing.T) {
	b, pauses := NewBatch(), 0
	b.PauseWith(func() { pauses++ })
	var seen []int
	b.Each(2, func(int) {
		seen = append(seen, pauses)
		for range passSize {
			b.Public(Scalar{1}, new(Point))
		}
		b.Wait()
		seen = append(seen, pauses)
	})
	require.Equal(t, []int{1, 2, 5, 6}, seen)
}

func TestResumingIsToldOfTheTasksThatHaveWaited(t *testing.T) {
	b, _ := countingBatch()
	var told []string
	b.EachResuming(5, func(i int) {
		for range i % 3 {
			roundTrip(t, b, i)
		}
	}, func(tasks []int) { told = append(told, fmt.Sprint(tasks)) })
	require.Equal(t, []string{"[1 2 4]", "[2]"}, told)
}

// failing panics at its first call.
type failing struct{ counting }

func (f *failing) run(jobs []job) {
	if f.counting.run(jobs); len(f.calls) == 1 {
		panic("a bug")
	}
}

func TestAPanicOfTheBackEndReachesEveryTaskThatWaits(t *testing.T) {
	b := &Batch{&batchState{engine: new(failing)}}
	causes := make([]any, 3)
	b.Each(len(causes), func(i int) {
		defer func() { causes[i] = recover() }()
		b.Each(1+i, func(int) { roundTrip(t, b, i) })
	})
	for _, cause := range causes {
		require.Equal(t, "a bug", cause.(*TaskPanic).Value)
	}
	b.Each(3, func(i int) { roundTrip(t, b, i) })
}
