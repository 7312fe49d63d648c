package api

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// maxUnplaced is how many requests a connection that has shown no token may have on their way to an overflow pool.
	maxUnplaced = 2
	// placingTimeout ends a connection whose requests never get there: net/http refuses malformed ones by itself.
	placingTimeout = 10 * time.Second

	http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHead    = 9
	headersFrame = 1
)

// door holds back an HTTP/2 caller's next request until its earlier ones are counted, since the server
// starts a goroutine for each as it reads. It stands above TLS, which the server therefore does not see.
// See journal/api-bounds.md.
type door struct {
	net.Conn
	socket   *pacedConn
	unplaced chan struct{}
	// open is for good. It takes a token, or HTTP/1, which has one request at a time.
	open atomic.Bool

	// The reader is within what is left of the preface, or of a frame's payload, or else within a head.
	preface string
	payload int
	head    []byte
}

func newDoor(socket *pacedConn, secure *tls.Config) *door {
	d := &door{Conn: socket, socket: socket, unplaced: make(chan struct{}, maxUnplaced), preface: http2Preface}
	if secure != nil {
		d.Conn = tls.Server(socket, secure)
	}
	return d
}

func (d *door) Read(p []byte) (n int, err error) {
	switch {
	case d.open.Load():
		return d.Conn.Read(p)
	case d.preface != "":
		n, err = d.Conn.Read(p[:min(len(p), len(d.preface))])
		rest, isHTTP2 := strings.CutPrefix(d.preface, string(p[:n]))
		d.preface = rest
		d.open.Store(!isHTTP2)
		return n, refusePlainText(err)
	case d.payload > 0:
		n, err = d.Conn.Read(p[:min(len(p), d.payload)])
		d.payload -= n
		return n, err
	}
	n, err = d.Conn.Read(p[:min(len(p), frameHead-len(d.head))])
	d.head = append(d.head, p[:n]...)
	if len(d.head) < frameHead {
		return n, err
	}
	head := d.head
	d.payload, d.head = int(head[0])<<16|int(head[1])<<8|int(head[2]), head[:0]
	if head[3] == headersFrame {
		if err := d.awaitRoom(); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (d *door) awaitRoom() error {
	select {
	case d.unplaced <- struct{}{}:
		return nil
	case <-d.socket.closed:
		return net.ErrClosed
	case <-time.After(placingTimeout):
		return os.ErrDeadlineExceeded
	}
}

// arrive notes that a request has begun to run. It calls placed once a quota or an overflow pool counts it.
func arrive(conn net.Conn) (placed func(hasToken bool)) {
	d, ok := conn.(*door)
	if !ok {
		return func(bool) {} // The caller is in this process.
	}
	d.socket.uncharged.Add(1)
	return d.placed
}

func (d *door) placed(hasToken bool) {
	d.socket.uncharged.Add(-1)
	if hasToken {
		d.open.Store(true)
	}
	select {
	case <-d.unplaced:
	default: // It came through the open door.
	}
}

// CloseWrite lets an HTTP/1 caller that is still sending hear its refusal.
func (d *door) CloseWrite() error { return d.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// refusePlainText tells a caller that has not spoken TLS what is wrong, and passes err on.
func refusePlainText(err error) error {
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		plain.Conn.Close()
	}
	return err
}
