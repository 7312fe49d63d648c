package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestACrowdReturnsToItsUsualPingsByDegreesAfterALongOverload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		crowd := make([]overload, 1000)
		tell := func(active bool) {
			for i := range crowd {
				crowd[i].note(active)
			}
		}
		sparing := func() (count int) {
			for i := range crowd {
				if crowd[i].lasts() {
					count++
				}
			}
			return count
		}
		tell(true)
		time.Sleep(briefOverload)
		require.Equal(t, len(crowd), sparing())
		tell(false)
		require.Zero(t, sparing(), "a brief one leaves nothing behind")

		tell(true)
		time.Sleep(time.Hour)
		tell(true)
		tell(false)
		time.Sleep(longestSparing / 2)
		require.InDelta(t, len(crowd)/2, sparing(), 200)
		time.Sleep(longestSparing / 2)
		require.Zero(t, sparing())
	})
}

func TestAPongFromAnOverloadedHubMayBeLostTwiceBeforeThePhoneDialsOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m, now := NewManager(Config{Key: secret(phoneKey)}), time.Now()
		doubts := func(overloaded bool, after time.Duration) bool {
			w := newWariness(0, 0)
			w.served = true
			w.overload.note(overloaded)
			s := &session{m: m, dialled: true, life: liveness{wary: w, pinged: now, due: now}}
			s.doubtInTime(now.Add(after))
			return w.dispel != nil
		}
		require.True(t, doubts(false, time.Second))
		require.False(t, doubts(true, time.Second))
		require.True(t, doubts(true, 2*time.Second))
	})
}

func TestOnANetworkThatWasFullWordOfAnOverloadRidesWithTheNextWrite(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	phone := hub.visit(phoneKey)
	link := next[Up](hub).Link.(*session)
	link.Send(&lnwire.Overload{Active: true})
	require.True(t, hear[*lnwire.Overload](phone).Active)

	hub.throttle.thinned.Store(new(time.Now().Add(time.Hour))) // however slow this host is, that was just now
	link.Send(&lnwire.Overload{})
	link.mu.Lock()
	waits := link.out.next != nil
	link.mu.Unlock()
	require.True(t, waits)
	phone.say(&lnwire.Ping{})
	require.False(t, hear[*lnwire.Overload](phone).Active)
	hear[*lnwire.Pong](phone)
}
