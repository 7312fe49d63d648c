package mesh

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// writer stands in for a machine's links, in simulated time.
type writer struct {
	*Mesh
	writes, bytes atomic.Int64
}

func newWriter(t *testing.T, links int) *writer {
	w := &writer{Mesh: &Mesh{allowance: newAllowance()}}
	ctx, cancel := context.WithCancel(context.Background())
	t.Cleanup(cancel)
	for machine := range links {
		l := w.link(machine)
		l.setUp(new(net.TCPConn))
		go func() {
			for turn := time.NewTimer(0); l.awaitWrite(ctx, turn) == nil; {
				w.writes.Add(1)
				w.bytes.Add(int64(len(slices.Concat(l.take(nil)...))))
			}
		}()
	}
	return w
}

// letter takes two bytes on a link.
var letter = [][]byte{{1}}

func (w *writer) gatherForAll(links int) {
	for machine := range links {
		w.Gather(machine, letter)
	}
	synctest.Wait()
}

func TestLettersOfASmallHubNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const links = 5
		w := newWriter(t, links)
		for turn := 1; turn <= 200; turn++ {
			w.gatherForAll(links)
			require.EqualValues(t, turn*links, w.writes.Load())
			time.Sleep(5 * time.Millisecond)
		}
	})
}

func TestWritesDoNotGrowWithTheCluster(t *testing.T) {
	for _, links := range []int{24, 96} {
		synctest.Test(t, func(t *testing.T) {
			const turns = 200
			w := newWriter(t, links)
			for range turns {
				w.gatherForAll(links)
				time.Sleep(time.Second / turns)
			}
			require.LessOrEqual(t, w.writes.Load(), int64(gatheredWritesPerSecond+gatheredBurst))
			// No link waits for longer than one turn of each other link.
			time.Sleep(time.Duration(links) * time.Second / gatheredWritesPerSecond)
			synctest.Wait()
			require.EqualValues(t, 2*turns*links, w.bytes.Load())
		})
	}
}

func TestASendTakesGatheredLettersAlong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWriter(t, gatheredBurst+1)
		w.gatherForAll(gatheredBurst)
		w.Gather(gatheredBurst, letter)
		synctest.Wait()
		require.EqualValues(t, gatheredBurst, w.writes.Load(), "the last link waits for its turn")
		w.Send(gatheredBurst, letter)
		synctest.Wait()
		require.EqualValues(t, 2*(gatheredBurst+2), w.bytes.Load())
		time.Sleep(time.Second)
		require.EqualValues(t, gatheredBurst+1, w.writes.Load())
	})
}
