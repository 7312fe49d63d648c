package wan

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// Lag is a part of the network whose delay can change. The zero Lag adds none.
type Lag struct{ delay atomic.Int64 }

// Set delays all that is sent from now on by so much, each way.
func (l *Lag) Set(delay time.Duration) { l.delay.Store(int64(delay)) }

func (l *Lag) get() time.Duration { return time.Duration(l.delay.Load()) }

// Dialer is the way to another machine.
type Dialer = func(ctx context.Context, addr string) (net.Conn, error)

// Dialer puts the connections of another behind the lag.
func (l *Lag) Dialer(dial Dialer) Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return l.wrap(conn), nil
	}
}

// Listener puts the connections of another behind the lag.
func (l *Lag) Listener(inner net.Listener) net.Listener {
	return &gatedListener{inner, new(Gate), l.wrap}
}

func (l *Lag) wrap(conn net.Conn) net.Conn { return delay(conn, l.get, func() {}) }
