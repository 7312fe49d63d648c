package api

import (
	"bufio"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/sys/socket"
)

const (
	// socketBuffer bounds what the kernel holds for a connection, each way.
	socketBuffer = 128 << 10
	// maxParsing is how many connections may be making requests of their input at once, and
	// longestParse how long one counts as doing so.
	maxParsing   = 16
	longestParse = 20 * time.Millisecond
	// Input waits, for up to longestClearing, while over maxUncharged requests are charged to nobody.
	maxUncharged    = 256
	longestClearing = 100 * time.Millisecond
)

// Listen opens a TCP port for a server from NewServer. It speaks TLS unless secure is nil.
func Listen(addr string, secure *tls.Config) (net.Listener, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	socket.StampArrivals(listener.(*net.TCPListener))
	return pacedListener{listener.(*net.TCPListener), &intake{parsing: make(chan struct{}, maxParsing)}, secure}, nil
}

type pacedListener struct {
	*net.TCPListener
	intake *intake
	secure *tls.Config
}

// intake is what a listener's connections share.
type intake struct {
	parsing chan struct{}
	// uncharged counts the requests that run and have yet to find a place.
	uncharged atomic.Int32
}

func (in *intake) awaitClearing() {
	for began := time.Now(); in.uncharged.Load() > maxUncharged && time.Since(began) < longestClearing; {
		time.Sleep(time.Millisecond)
	}
}

func (l pacedListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	// These fail only on a connection that is over.
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
	c := &pacedConn{TCPConn: conn, intake: l.intake, closed: make(chan struct{})}
	c.input, c.overdue = bufio.NewReader(readFunc(c.fill)), time.AfterFunc(longestParse, c.endTurn)
	return newDoor(c, l.secure), nil
}

type readFunc func([]byte) (int, error)

func (f readFunc) Read(p []byte) (int, error) { return f(p) }

// pacedConn keeps HTTP/2 from taking in more than it has dealt with. That queues an answer to each
// ping of a caller who does not read, and starts a goroutine for each request, which no quota sees
// until it runs. See journal/api-bounds.md.
type pacedConn struct {
	*net.TCPConn
	input   *bufio.Reader
	writing sync.Mutex
	// arrived is when the kernel had all that has been read, in nanoseconds, or zero if it has not said.
	arrived atomic.Int64

	*intake
	hasTurn atomic.Bool
	overdue *time.Timer

	closing atomic.Bool
	closed  chan struct{}
}

func (c *pacedConn) Read(p []byte) (int, error) { return c.input.Read(p) }

// fill reads once the last input's requests have had the chance to run, and no write waits.
func (c *pacedConn) fill(p []byte) (int, error) {
	c.overdue.Stop()
	c.endTurn()
	c.writing.Lock()
	c.writing.Unlock() //nolint:staticcheck // It only waits.
	n, by, err := socket.ReadStamped(c.TCPConn, p)
	if n == 0 {
		return 0, err
	}
	c.noteArrival(by)
	select {
	case c.parsing <- struct{}{}:
		c.awaitClearing()
		c.hasTurn.Store(true)
		c.overdue.Reset(longestParse)
		return n, err
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

func (c *pacedConn) noteArrival(by time.Time) {
	if by.IsZero() {
		c.arrived.Store(0)
	} else {
		c.arrived.Store(by.UnixNano())
	}
}

// clockSet is how much older than the coarse measure a stamp must be, to show that the clock has been set since.
const clockSet = time.Second

// arrivedBy returns a time by which the kernel had all that has been read.
func (c *pacedConn) arrivedBy() time.Time {
	// The clock is read second, so that a delay in between cannot make a later call look old.
	quiet, now := socket.Quiet(c.TCPConn), time.Now()
	if exact := now.Sub(time.Unix(0, c.arrived.Load())); exact < quiet+clockSet {
		quiet = max(quiet, exact)
	}
	return now.Add(-quiet)
}

func (c *pacedConn) endTurn() {
	if c.hasTurn.Swap(false) {
		runtime.Gosched()
		<-c.parsing
	}
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	return c.TCPConn.Write(p)
}

func (c *pacedConn) Close() error {
	if c.closing.Swap(true) {
		return net.ErrClosed
	}
	close(c.closed)
	return c.TCPConn.Close()
}
