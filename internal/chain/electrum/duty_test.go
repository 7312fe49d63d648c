package electrum

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

// link wraps the connections to one server. It must come before start.
func (w *world) link(server int, wrap func(net.Conn) net.Conn) {
	dial := w.cfg.Dial
	w.cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		link, err := dial(ctx, addr)
		if err == nil && addr == fmt.Sprint(server) {
			link = wrap(link)
		}
		return link, err
	}
}

func (w *world) delay(server int, method string, by time.Duration) {
	w.link(server, func(c net.Conn) net.Conn { return delaying{c, method, by} })
}

// runUntilOffDuty reads as an app's daily run does, and returns how long that took.
func (f *follower) runUntilOffDuty() time.Duration {
	began := time.Now()
	for {
		f.read(200 * time.Millisecond)
		if sight := f.sight(); sight.ChainUnsynced == "" && !sight.Waking && f.query.After == f.client.Tip() && f.client.Lookout().Duty(time.Now()) == "" {
			return time.Since(began)
		}
		require.Less(f, time.Since(began), 10*time.Minute)
	}
}

// stop lets the sleeps of the delaying links end.
func (w *world) stop() {
	w.client.Close()
	time.Sleep(time.Minute)
}

func TestARunLastsUntilTheHonestServerHasBeenHeard(t *testing.T) {
	for _, lie := range []simchain.Lie{simchain.Hide, simchain.Stall} {
		for _, latency := range []time.Duration{0, 100 * time.Millisecond, 700 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprint(lie, " ", latency), func(t *testing.T) {
				inWorld(t, func(w *world) {
					f, funding := w.watchFunding()
					cheat := spend(funding, 0, 90_000)
					require.NoError(w, w.sim.Submit(cheat))
					w.mine(144)
					w.cfg.Servers[hubs].Independent = true
					w.fronts[hubs].Tell(lie)
					w.delay(independent, "", latency)
					w.start()
					defer w.stop()
					f.runUntilOffDuty()
					f.requireOnly(cheat)
				})
			})
		}
	}
}

func TestARunDoesNotWaitLongForAServerThatIsOff(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		w.cfg.Servers[hubs].Independent = true
		w.down[hubs].Store(true)
		w.start()
		require.Less(w, f.runUntilOffDuty(), redialFor+time.Second)
	})
}

func TestAServerThatIsSlowInItsTurnsSlowsNoOther(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		slow, honest := w.client.servers[hubs].session, w.client.servers[independent].session
		var waited time.Duration
		for range 20 {
			done := slow.takeTurn()
			began := time.Now()
			honest.takeTurn()()
			waited += time.Since(began)
			done()
		}
		require.Less(w, waited, 2*turnPatience)
	})
}

// renaming is a link on which the server has another name, as long, for a field.
type renaming struct {
	net.Conn
	from, to string
}

func (r renaming) Read(into []byte) (int, error) {
	n, err := r.Conn.Read(into)
	for line := range bytes.Lines(into[:n]) {
		if bytes.Contains(line, []byte(`"merkle"`)) {
			copy(line, bytes.ReplaceAll(line, []byte(r.from), []byte(r.to)))
		}
	}
	return n, err
}

func TestTheProofsOfAnOldElectrsAreAccepted(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(3)
		w.fronts[hubs].Tell(simchain.Hide)
		w.link(independent, func(c net.Conn) net.Conn { return renaming{c, `"tx_hash"`, `  "tx_id"`} })
		w.start()
		f.read(time.Minute)
		f.requireOnly(cheat)
	})
}

func TestALostNetworkEndsNoWait(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		w.start()
		f.runUntilOffDuty()
		w.down[independent].Store(true)
		w.client.servers[independent].session.end(io.EOF)
		w.fronts[hubs].Tell(simchain.Hide)
		w.client.Broadcast(spend(funding, 0, 90_000), nil)
		for range 100 {
			f.read(200 * time.Millisecond)
			require.NotEmpty(w, w.client.Lookout().Duty(time.Now()))
		}
		w.down[independent].Store(false)
		f.runUntilOffDuty()
		require.Len(w, w.sim.Mempool(), 1)
	})
}

func TestOneLostConnectionDoesNotExcuseTheHonestServer(t *testing.T) {
	for _, asleep := range []bool{false, true} {
		inWorld(t, func(w *world) {
			f, funding := w.watchFunding()
			w.cfg.Servers[hubs].Independent = true
			w.fronts[hubs].Tell(simchain.Hide)
			w.delay(independent, "", time.Second)
			w.start()
			defer w.stop()
			f.runUntilOffDuty()
			w.client.servers[independent].session.end(io.EOF)
			if asleep {
				w.client.Lookout().Woke(time.Now())
			}
			cheat := spend(funding, 0, 90_000)
			require.NoError(w, w.sim.Submit(cheat))
			w.mine(144)
			f.runUntilOffDuty()
			f.requireOnly(cheat)
		})
	}
}

func TestOldHeadersComeFromOneServer(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		w.mine(12 * int(w.cfg.Network.Period()))
		w.delay(independent, "block.headers", time.Second)
		w.delay(hubs, "block.headers", time.Second)
		w.start()
		defer w.stop()
		time.Sleep(time.Minute)
		w.traffic()
		old := int64(w.client.headers().Base())
		await(func(done func(*chain.Block)) { w.client.NextMatching(f.query, done) })
		require.Less(w, w.traffic(), old*2*headerSize*5/4)
	})
}

func TestALiarDoesNotCoverUpTheHonestServersGap(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		w.fund(output(0))
		w.mine(1)
		w.fronts[independent].MaxHistory, w.cfg.Servers[hubs].Independent = 1, true
		w.fronts[hubs].Tell(simchain.Hide)
		w.start()
		f.read(time.Minute)
		require.Contains(w, w.client.Lookout().Duty(time.Now()), "too long")
	})
}

func TestAnOutageOfThePhoneExcusesNoServer(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		w.cfg.Servers[hubs].Independent, w.cfg.Offline = true, &chain.Offline{After: time.Second}
		w.fronts[independent].Tell(simchain.Stall)
		w.fronts[hubs].Tell(simchain.Stall)
		w.delay(independent, "scripthash", time.Second)
		w.start()
		defer w.stop()
		time.Sleep(silence - 2*time.Second)
		w.fronts[independent].Tell(simchain.Honest)
		w.fronts[hubs].Tell(simchain.Hide)
		f.runUntilOffDuty()
		f.requireOnly(cheat)
	})
}

func TestAnOutageAfterTheLiarHasAnsweredExcusesNoServer(t *testing.T) {
	for _, lasts := range []time.Duration{silence - 2*time.Second, time.Minute} {
		inWorld(t, func(w *world) {
			f, funding := w.watchFunding()
			cheat := spend(funding, 0, 90_000)
			require.NoError(w, w.sim.Submit(cheat))
			w.mine(1)
			w.cfg.Servers[hubs].Independent = true
			w.fronts[independent].Tell(simchain.Stall)
			w.fronts[hubs].Tell(simchain.Hide)
			begins, ends := time.Now().Add(700*time.Millisecond), time.Now().Add(lasts)
			w.link(hubs, func(c net.Conn) net.Conn { return tunnel{c, begins, ends} })
			w.delay(independent, "scripthash", time.Second)
			w.start()
			defer w.stop()
			time.AfterFunc(lasts, func() { w.fronts[independent].Tell(simchain.Honest) })
			f.runUntilOffDuty()
			f.requireOnly(cheat)
		})
	}
}

// tunnel is a link that holds back what is written between two times.
type tunnel struct {
	net.Conn
	begins, ends time.Time
}

func (t tunnel) Write(data []byte) (int, error) {
	if time.Now().After(t.begins) {
		time.Sleep(time.Until(t.ends))
	}
	return t.Conn.Write(data)
}

func TestResetsOfEveryConnectionExcuseNoServer(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		w.cfg.Servers[hubs].Independent, w.cfg.Offline = true, &chain.Offline{After: time.Second}
		w.fronts[hubs].Tell(simchain.Hide)
		ends := time.Now().Add(17 * time.Second)
		for _, server := range []int{independent, hubs} {
			w.link(server, func(c net.Conn) net.Conn {
				if time.Now().Before(ends) {
					c.Close()
				}
				return c
			})
		}
		w.delay(independent, "scripthash", time.Second)
		w.start()
		defer w.stop()
		f.runUntilOffDuty()
		f.requireOnly(cheat)
	})
}

func TestOneBusyAnswerExcusesNoServer(t *testing.T) {
	var one server
	one.Independent, one.failure = true, errThrottled
	one.excuse.note(errThrottled, true, time.Minute, time.Now())
	require.True(t, new(Client).expects(&one, time.Now().Add(throttledRetry)))
}

func TestDustDoesNotOutlastAShortRun(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		for range 250 {
			w.fund(output(0))
		}
		w.mine(1)
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		w.cfg.Servers = w.cfg.Servers[:1]
		w.delay(independent, "", 300*time.Millisecond)
		w.start()
		defer w.stop()
		require.Less(w, f.runUntilOffDuty(), 10*time.Second)
		f.requireOnly(cheat)
	})
}

func TestAShortOutageExcusesNoServer(t *testing.T) {
	for lasts := 3 * time.Second; lasts < silence; lasts += time.Second {
		inWorld(t, func(w *world) {
			f, funding := w.watchFunding()
			cheat := spend(funding, 0, 90_000)
			require.NoError(w, w.sim.Submit(cheat))
			w.mine(1)
			w.cfg.Servers[hubs].Independent = true
			w.down[independent].Store(true)
			w.fronts[hubs].Tell(simchain.Hide)
			begins, ends := time.Now().Add(500*time.Millisecond), time.Now().Add(lasts+time.Millisecond)
			w.link(hubs, func(c net.Conn) net.Conn { return tunnel{c, begins, ends} })
			w.start()
			defer w.stop()
			time.AfterFunc(lasts, func() { w.down[independent].Store(false) })
			f.runUntilOffDuty()
			f.requireOnly(cheat)
		})
	}
}

func TestOldBlocksThatArriveOneByOneAreKnownToBeOld(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.MaxTipAge = 3 * time.Hour
		before := time.Now()
		time.Sleep(24 * time.Hour)
		w.start()
		defer w.stop()
		for range 5 {
			w.sim.Mine(before)
			time.Sleep(time.Second)
			require.True(w, w.sight().Caveats.OldTip)
		}
		w.mine(1)
		require.False(w, w.sight().Caveats.OldTip)
	})
}
