package peer

import (
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestExpectationsAgreeWithAPlainList(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var e expectations
		random, list := rand.New(rand.NewPCG(1, 2)), map[ln.Hash]time.Time{}
		for range 20_000 {
			time.Sleep(time.Duration(random.Int64N(int64(expectFor))))
			maps.DeleteFunc(list, func(_ ln.Hash, until time.Time) bool { return !until.After(time.Now()) })
			payment, coming := ln.Hash{byte(random.IntN(4))}, random.IntN(2) == 0
			require.Equal(t, coming && len(list) == 0, e.set(payment, coming))
			if delete(list, payment); coming {
				list[payment] = time.Now().Add(expectFor)
			}
			require.Equal(t, len(list) > 0, e.any())
		}
		for i := range 1000 { // invoices that nobody pays
			e.set(ln.Hash{byte(i), byte(i >> 8)}, true)
			time.Sleep(expectFor / 10)
		}
		require.Less(t, len(e.until), 40)
	})
}

func TestAnAnswerPutsOffTheCheckThatAwaitedIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := NewManager(Config{Key: secret(phoneKey), Locate: leadsHere})
		s := &session{m: m, dialled: true, life: liveness{wary: newWariness(0, 0)}}
		s.watch()
		defer func() { s.life.timer.Stop() }()
		idle := s.life.due
		s.expectAnswer()
		require.Equal(t, time.Now().Add(s.probeLimit()), s.life.due)
		s.account(&input{delivery: new(delivery), work: 1})
		require.Equal(t, idle, s.life.due)

		s.life.due = time.Now().Add(-time.Minute)
		s.account(&input{delivery: new(delivery), work: 1})
		require.True(t, s.life.overslept(time.Now()), "a suspension is still noticed")
	})
}
