package link

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// road is the way of a caller's connections. A fault strikes those that have been dialled by then.
type road struct {
	siege
	Dialer
	dialled, struck atomic.Int32
	fault           func(net.Conn, []byte) (int, error)
	down            atomic.Bool
}

type onRoad struct {
	net.Conn
	road   *road
	number int32
}

func (c onRoad) Write(data []byte) (int, error) {
	if c.number <= c.road.struck.Load() {
		return c.road.fault(c.Conn, data)
	}
	return c.Conn.Write(data)
}

func travel(t *testing.T, fault func(net.Conn, []byte) (int, error), play func(r *road, kept *Conn)) {
	besiege(t, 10, func(s siege) {
		r := &road{siege: s, fault: fault}
		r.Dialer = Dialer{Protocol: echoes, Address: s.address, Network: "regtest", Secret: secret(1), Connect: func(context.Context, string) (net.Conn, error) {
			if r.down.Load() {
				return nil, errors.New("no network")
			}
			return onRoad{s.connect(1), r, r.dialled.Add(1)}, nil
		}}
		kept, _ := r.echo(nil, 1)
		r.struck.Store(1)
		play(r, kept)
	})
}

func (r *road) echo(kept *Conn, size int) (_ *Conn, took time.Duration) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
	defer cancel()
	conn, answer, err := r.Call(ctx, kept, &echo{make([]byte, size)})
	require.NoError(r, err)
	require.Len(r, answer.(*echo).Data, size)
	return conn, time.Since(began)
}

func swallow(_ net.Conn, data []byte) (int, error) { return len(data), nil }

func reset(c net.Conn, _ []byte) (int, error) { c.Close(); return 0, net.ErrClosed }

func TestACallOnADeadConnectionIsRepeatedOnANewOne(t *testing.T) {
	for within, fault := range map[time.Duration]func(net.Conn, []byte) (int, error){2 * time.Second: swallow, 0: reset} {
		travel(t, fault, func(r *road, kept *Conn) {
			conn, took := r.echo(kept, 1)
			require.LessOrEqual(r, took, within)
			require.Error(r, kept.life.Err())
			again, _ := r.echo(conn, 1)
			require.Same(r, conn, again)
			require.EqualValues(r, 2, r.dialled.Load())
		})
	}
}

func TestACallFailsOnceItsConnectionAndANewDialHave(t *testing.T) {
	travel(t, reset, func(r *road, kept *Conn) {
		r.down.Store(true)
		conn, _, err := r.Call(r.Context(), kept, &echo{})
		require.EqualError(r, err, "no network")
		require.Nil(r, conn)
	})
}

func TestACallOutlastsADropout(t *testing.T) {
	const dropout = 2500 * time.Millisecond
	stall := func(c net.Conn, data []byte) (int, error) { time.Sleep(dropout); return c.Write(data) }
	for survives, fault := range map[bool]func(net.Conn, []byte) (int, error){true: stall, false: swallow} {
		travel(t, fault, func(r *road, kept *Conn) {
			r.down.Store(true)
			time.AfterFunc(dropout, func() { r.down.Store(false) })
			conn, took := r.echo(kept, 1)
			require.Equal(r, survives, conn == kept)
			require.Less(r, took, dropout+keptWithin)
		})
	}
}

func TestASlowLinkKeepsItsConnection(t *testing.T) {
	const delay = 2 * time.Second
	travel(t, func(c net.Conn, data []byte) (int, error) { time.Sleep(delay); return c.Write(data) }, func(r *road, kept *Conn) {
		r.struck.Store(100)
		for range 3 {
			conn, _ := r.echo(kept, 1)
			require.Same(r, kept, conn)
		}
		require.EqualValues(r, 2, r.dialled.Load(), "only the first slow call is repeated")
	})
}

func TestALongCallGetsTheTimeToCrossASlowLink(t *testing.T) {
	paced := func(c net.Conn, data []byte) (int, error) {
		time.Sleep(time.Duration(len(data)) * slowestByte)
		return c.Write(data)
	}
	travel(t, paced, func(r *road, kept *Conn) {
		r.echo(kept, 64<<10)
		require.EqualValues(r, 1, r.dialled.Load())
	})
}
