package wan

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// Connections take turns of narrowTurn bytes.
	narrowTurn = 8 << 10
	// narrowBurst of unused time is made up for, since a sleep ends late.
	narrowBurst = 5 * time.Millisecond
)

// Narrow has all the connections that dial makes share so many bytes a second, as those of one network card do.
func Narrow(dial Dialer, bytesPerSecond int) Dialer {
	card := &card{perByte: float64(time.Second) / float64(bytesPerSecond)}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return narrowConn{conn, card}, nil
	}
}

type card struct {
	perByte float64 // in nanoseconds
	mu      sync.Mutex
	// free is when all that has been booked will have left.
	free time.Duration
}

// book returns how long it will be until so many more bytes have left.
func (c *card) book(bytes int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.free = max(c.free, now()-narrowBurst) + time.Duration(float64(bytes)*c.perByte)
	return c.free - now()
}

type narrowConn struct {
	net.Conn
	card *card
}

func (c narrowConn) Write(data []byte) (total int, _ error) {
	for turn := range slices.Chunk(data, narrowTurn) {
		time.Sleep(c.card.book(len(turn)))
		n, err := c.Conn.Write(turn)
		if total += n; err != nil {
			return total, err
		}
	}
	return total, nil
}
