package replica_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groupkit/quarantine"
)

// fragile is a dictionary that panics a number of times over one key, after it has written, answered and sent.
type fragile struct {
	dictionary
	panics  *atomic.Int32
	escaped *atomic.Bool
}

func (f fragile) Step(events []any) time.Time {
	wake := f.dictionary.Step(events)
	if f.env.Get([]byte("poison")) != nil && f.panics.Add(-1) >= 0 {
		f.env.Put([]byte("half"), []byte("made"))
		f.env.After(func() { f.escaped.Store(true) })
		panic("a bug")
	}
	return wake
}

func TestAPanicRestartsOneGroupAndLetsNothingOut(t *testing.T) {
	for _, machines := range []int{1, 3} {
		t.Run(fmt.Sprint(machines, " machines"), func(t *testing.T) {
			c := newCluster(t, machines, 2, func(cfg *replica.Config) { cfg.ContainPanics = true })
			var panics atomic.Int32
			var escaped atomic.Bool
			panics.Store(3)
			for _, h := range c.hosts {
				h.Add(shard(2), func(env group.Env) group.App { return fragile{dictionary{env}, &panics, &escaped} })
			}
			c.fill(0, 0, 16)
			h := c.hosts[0]
			call(t, h, shard(2), &put{[]byte("before"), []byte("kept")})
			call(t, h, shard(2), &put{[]byte("poison"), []byte("taken")})

			var counted int64
			for _, h := range c.hosts {
				require.NoError(t, h.Err())
				counted += h.Meter().Panics.Load()
			}
			require.EqualValues(t, 3, counted)
			require.False(t, escaped.Load())
			require.Nil(t, call(t, h, shard(2), &get{[]byte("half")}))
			require.Equal(t, []byte("kept"), call(t, h, shard(2), &get{[]byte("before")}))
			c.check(0, 16)
		})
	}
}

// faulty is a dictionary that meets a fault whenever it is asked for the key "faulty", after it has written.
type faulty struct {
	dictionary
	fault func(group.Env)
}

func (f faulty) Step(events []any) time.Time {
	for _, event := range events {
		if call, ok := event.(*group.Call); ok {
			if read, ok := call.Request.(*get); ok && string(read.Key) == "faulty" {
				f.env.Put([]byte("half"), []byte("made"))
				f.fault(f.env)
			}
		}
	}
	return f.dictionary.Step(events)
}

func TestOnlyTheCallThatMeetsAFaultIsRefused(t *testing.T) {
	for name, fault := range map[string]func(group.Env){
		"a row that cannot be decoded": func(group.Env) { codec.Stored[value]([]byte{0xff}) },
		"a panic of the curve": func(env group.Env) {
			env.Curve().Public(curve.Scalar{1}, nil)
			env.Curve().Wait()
		},
	} {
		for _, machines := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " on ", machines), func(t *testing.T) {
				c := newCluster(t, machines, 2, func(cfg *replica.Config) { cfg.ContainPanics = true })
				for _, h := range c.hosts {
					h.Add(shard(2), quarantine.NewRegistry(slog.New(slog.DiscardHandler)).Guard(func(env group.Env) group.App {
						return faulty{dictionary{env}, fault}
					}))
				}
				h := c.hosts[0]
				call(t, h, shard(2), &put{[]byte("before"), []byte("kept")})

				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				answer, err := h.Call(ctx, shard(2), &get{[]byte("faulty")})
				require.NoError(t, err)
				require.Equal(t, op.NoAnswer, answer.(*op.Error).Code)
				require.Nil(t, call(t, h, shard(2), &get{[]byte("half")}))
				require.Equal(t, []byte("kept"), call(t, h, shard(2), &get{[]byte("before")}))
			})
		}
	}
}

// stumbling is a dictionary that has one effect panic, ahead of that Step's others.
type stumbling struct {
	dictionary
	stumbled, escaped *atomic.Bool
}

func (s stumbling) Step(events []any) time.Time {
	wake := s.dictionary.Step(events)
	if s.env.Get([]byte("poison")) != nil && !s.stumbled.Load() {
		s.env.After(func() {
			s.stumbled.Store(true)
			panic("a bug")
		})
		s.env.After(func() { s.escaped.Store(true) })
	}
	return wake
}

func TestAnEffectThatPanicsRestartsOneGroupAndLetsNoLaterOneOut(t *testing.T) {
	for _, machines := range []int{1, 3} {
		t.Run(fmt.Sprint(machines, " machines"), func(t *testing.T) {
			c := newCluster(t, machines, 2, func(cfg *replica.Config) { cfg.ContainPanics = true })
			var stumbled, escaped atomic.Bool
			for _, h := range c.hosts {
				h.Add(shard(2), func(env group.Env) group.App { return stumbling{dictionary{env}, &stumbled, &escaped} })
			}
			h := c.hosts[0]
			call(t, h, shard(2), &put{[]byte("poison"), []byte("taken")})
			eventually(t, "the effect has panicked", stumbled.Load)

			require.Equal(t, []byte("taken"), call(t, h, shard(2), &get{[]byte("poison")}), "its record was committed")
			require.False(t, escaped.Load())
			c.fill(0, 0, 16)
			c.check(0, 16)
		})
	}
}
