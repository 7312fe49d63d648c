package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/noise"
)

func strangerKey(i int) int { return 100 + i }

func TestPeersThatDoNotReadAreBoundedInSum(t *testing.T) {
	t.Parallel()
	const limit, strangers, each = 24 << 20, 12, 12 << 20 // each is more than the kernel buffers, and less than a link may have
	hub := start(t, hubKey, limited(Limits{AllOutput: limit}))
	var links []*session
	for i := range strangers {
		hub.visit(strangerKey(i))
		links = append(links, next[Up](hub).Link.(*session))
	}
	for _, link := range links {
		for range each / 60_000 {
			link.Send(numbered(1, 60_000)...)
		}
	}
	require.Eventually(t, func() bool {
		held := 0
		for _, link := range links {
			link.mu.Lock()
			if link.out.writing {
				held += link.out.size
			}
			link.mu.Unlock()
		}
		return held <= limit
	}, time.Minute, time.Millisecond)
	links[0].mu.Lock()
	defer links[0].mu.Unlock()
	require.ErrorIs(t, links[0].reason, errBacklog)
}

func TestABurstOutlastsSmallerBacklogsThatAreOld(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	b := backlog{limit: 1000, links: map[*session]stuck{}}
	link := func(i int) *session {
		hub.visit(strangerKey(i))
		return next[Up](hub).Link.(*session)
	}
	for i := range 9 {
		b.links[link(i)], b.sum = stuck{100, time.Now().Add(-time.Minute)}, b.sum+100
	}
	reader := link(9)
	b.note(reader, 500)
	// Contains would compare the fields of sessions that are running.
	_, kept := b.links[reader]
	require.True(t, kept)
	require.Equal(t, 700, b.sum)
}

func TestUnreadInputIsBoundedInSumAndLetsANewcomerIn(t *testing.T) {
	t.Parallel()
	const strangers, size = 8, 1000
	limits := Limits{UnreadInput: 64 * size, AllInput: 100 * size}
	hub := start(t, hubKey, limited(limits))
	var phones []*machine
	var links []Link
	for i := range strangers {
		phone := start(t, strangerKey(i))
		near, _ := connect(phone, hub, hub.addr)
		phones, links = append(phones, phone), append(links, near)
	}
	heard, held := map[Link]bool{}, 0
	for _, link := range links {
		link.Send(numbered(200, size)...)
		for known := len(heard); len(heard) == known; {
			r := next[Received](hub)
			heard[r.Link], held = true, held+len(r.Messages)*size
		}
	}
	phones[0].quiet(moment)
	for range len(hub.events) {
		held += len(next[Received](hub).Messages) * size
	}
	require.Less(t, held, limits.AllInput+2*limits.UnreadInput+noise.MaxMessage)
}
