package quarantine_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/quarantine"
	"harborlane.example/spliced/internal/network/peer"
)

type request struct{ N int }

func init() { codec.Register(codec.Messages{60000: &request{}}) }

type link struct {
	peer.Link
	id     ln.NodeID
	closed bool
}

func (l *link) Peer() ln.NodeID { return l.id }
func (l *link) Close()          { l.closed = true }

// bench runs a guarded App, and starts it again after each panic, as a Core does.
type bench struct {
	group.Env
	registry *quarantine.Registry
	app      group.App
	now      time.Time
	poison   func(event any) bool
	handled  []any
	panics   int
}

func newBench(poison func(any) bool) *bench {
	return &bench{registry: quarantine.NewRegistry(slog.New(slog.DiscardHandler)), now: time.Unix(1e9, 0), poison: poison}
}

func (b *bench) Self() group.Index { return 1 }
func (b *bench) Now() time.Time    { return b.now }
func (b *bench) Stop()             {}

func (b *bench) Step(events []any) time.Time {
	if slices.ContainsFunc(events, b.poison) {
		panic("a bug")
	}
	b.handled = append(b.handled, events...)
	return time.Time{}
}

// give runs Steps until the events are used up, or one panics.
func (b *bench) give(events ...any) {
	defer func() {
		if recover() != nil {
			b.app.Stop()
			b.app, b.panics = nil, b.panics+1
		}
	}()
	if b.app == nil {
		b.app = b.registry.Guard(func(group.Env) group.App { return b })(b)
	}
	for !b.app.Step(events).IsZero() {
		events = nil
	}
}

func from(n int, messages ...lnwire.Message) *peer.Received {
	return &peer.Received{Link: &link{id: ln.NodeID{2, byte(n), byte(n >> 8)}}, Messages: messages, Done: func() {}}
}

func hasPing(event any) bool {
	e, ok := event.(*peer.Received)
	return ok && len(e.Messages) > 0
}

func TestOnlyTheCulpritAmongManyPeersIsRefused(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		peers := 1 + random.IntN(512)
		b, culprit := newBench(hasPing), random.IntN(peers)
		var events []any
		for range 6 {
			events, b.handled = nil, nil
			for _, n := range random.Perm(peers) {
				if n == culprit {
					events = append(events, from(n, &lnwire.Ping{}))
				} else {
					events = append(events, from(n))
				}
			}
			b.give(slices.Clone(events)...)
		}
		require.LessOrEqual(t, b.panics, 4)
		require.Len(t, b.handled, peers-1)
		for _, e := range events {
			require.Equal(t, hasPing(e), e.(*peer.Received).Link.(*link).closed)
		}
	}
}

func TestATermEndsAndDoublesAtTheNextPanic(t *testing.T) {
	b := newBench(hasPing)
	refusedAfter := func(d time.Duration) int {
		b.now = b.now.Add(d)
		return b.registry.Refused(quarantine.Peer, b.now)
	}
	b.give(from(1, &lnwire.Ping{}))
	b.give(from(1, &lnwire.Ping{}))
	require.Equal(t, 1, refusedAfter(59*time.Second))
	require.Equal(t, 0, refusedAfter(time.Second))
	b.give(from(1))
	require.Len(t, b.handled, 1)
	b.give(from(1, &lnwire.Ping{}))
	require.Equal(t, 1, refusedAfter(119*time.Second))
	require.Equal(t, 0, refusedAfter(time.Second))
}

func TestMailAndCallsAreSetAsideToo(t *testing.T) {
	b := newBench(func(event any) bool {
		call, isCall := event.(*group.Call)
		letter, isMail := event.(*group.Message)
		return isCall && call.Request.(*request).N == 13 || isMail && letter.From == 7
	})
	var answer any
	good, letter := &group.Call{Request: &request{1}}, &group.Message{From: 2}
	for range 6 {
		b.handled = nil
		b.give(good, &group.Call{Request: &request{13}, Reply: func(a any) { answer = a }}, letter, &group.Message{From: 7})
	}
	require.ElementsMatch(t, []any{good, letter}, b.handled)
	require.Equal(t, op.NoAnswer, answer.(*op.Error).Code)
}

func TestANewLinkInAFailedStepIsClosed(t *testing.T) {
	up := &peer.Up{Link: new(link)}
	newBench(hasPing).give(from(1, &lnwire.Ping{}), up)
	require.True(t, up.Link.(*link).closed)
}

func TestSeveralCulpritsAreASiege(t *testing.T) {
	b := newBench(hasPing)
	for n := range 3 {
		require.False(t, b.registry.Besieged(1, b.now))
		b.give(from(n, &lnwire.Ping{}))
		b.give(from(n, &lnwire.Ping{}))
	}
	require.True(t, b.registry.Besieged(1, b.now))
	require.False(t, b.registry.Besieged(2, b.now))
}
