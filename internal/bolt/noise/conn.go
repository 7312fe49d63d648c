package noise

import (
	"bytes"
	"errors"
	"io"
	"math"
	"sync"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/sys/prefetch"
)

const (
	// MaxMessage is the longest message that a length prefix can describe.
	MaxMessage = math.MaxUint16

	headerSize = 2 + tagSize
	maxFrame   = headerSize + MaxMessage + tagSize
	// idleSize is the buffer that Read waits on. It holds an HTLC and its commitment.
	idleSize = 2048
)

// ErrTooLong refuses a message longer than MaxMessage.
var ErrTooLong = errors.New("message is longer than 65,535 bytes")

// frames lends large buffers, for only as long as a transfer is in progress.
var frames = sync.Pool{New: func() any { return new([maxFrame]byte) }}

// idlers lends the small ones. Most connections wait only for init, and are polled from then on.
var idlers = sync.Pool{New: func() any { return new([idleSize]byte) }}

// Conn carries whole messages. One goroutine may read while another writes.
type Conn struct {
	socket io.ReadWriter
	remote curve.Point
	send   cipherState

	receive cipherState
	idle    *[idleSize]byte // nil unless Read has had to wait
	lent    *[maxFrame]byte // replaces idle while a message is incomplete
	unread  []byte          // within idle or lent
	frame   int             // the next frame's size, or 0 until its header is decrypted
	err     error
}

func newConn(socket io.ReadWriter, remote curve.Point, chain, send, receive [32]byte) *Conn {
	c := &Conn{socket: socket, remote: remote}
	c.send.reset(chain, send)
	c.receive.reset(chain, receive)
	return c
}

// Remote returns the key that the other side proved it holds.
func (c *Conn) Remote() curve.Point { return c.remote }

// PrefetchWrite starts to load the key of the next Write, which the library keeps apart from the Conn. It is the writer's to call.
func (c *Conn) PrefetchWrite() { prefetch.Behind(c.send.aead) }

// Write sends messages in one socket write for every 64 KiB. If one is too long it sends none.
func (c *Conn) Write(messages [][]byte) error { return c.WriteThrough(c.socket, messages) }

// WriteThrough is Write for a caller that brings the bytes to the socket itself.
func (c *Conn) WriteThrough(socket io.Writer, messages [][]byte) error {
	return c.writeAfter(socket, nil, messages)
}

func (c *Conn) writeAfter(socket io.Writer, prefix []byte, messages [][]byte) error {
	for _, m := range messages {
		if len(m) > MaxMessage {
			return ErrTooLong
		}
	}
	buf := frames.Get().(*[maxFrame]byte)
	defer frames.Put(buf)
	out := append(buf[:0], prefix...)
	for _, m := range messages {
		if len(out)+headerSize+len(m)+tagSize > maxFrame {
			if _, err := socket.Write(out); err != nil {
				return err
			}
			out = out[:0]
		}
		out = c.send.sealFrame(out, m)
	}
	_, err := socket.Write(out)
	return err
}

// Ready reports whether Read would return without waiting for the socket.
func (c *Conn) Ready() bool {
	if c.err == nil && c.frame == 0 && len(c.unread) >= headerSize {
		c.frame, c.err = c.receive.openHeader(c.unread)
	}
	return c.err != nil || c.frame > 0 && len(c.unread) >= c.frame
}

// Read returns the next message, in memory that is the caller's. Errors are final.
func (c *Conn) Read() ([]byte, error) {
	message, err := c.Next()
	return bytes.Clone(message), err
}

// Next is Read without the copy. The message is good until the reader's next call of any method.
func (c *Conn) Next() ([]byte, error) {
	for !c.Ready() {
		c.await()
	}
	if c.err != nil {
		return nil, c.err
	}
	sealed := c.unread[headerSize:c.frame]
	message, err := c.receive.open(sealed[:0], sealed, nil)
	c.unread, c.frame, c.err = c.unread[c.frame:], 0, err
	return message, err
}

// Poll is Ready after one call of read, which takes what the socket has without waiting.
func (c *Conn) Poll(read func([]byte) (int, error)) bool {
	if !c.Ready() {
		prefetch.Behind(c.receive.aead) // It loads during the system call.
		c.fill(c.borrow(), read)
		if c.idle != nil {
			idlers.Put(c.idle)
			c.idle = nil
		}
	}
	return c.Ready()
}

// Rest gives up the large buffer, unless input is waiting in it.
func (c *Conn) Rest() {
	if len(c.unread) == 0 && c.lent != nil {
		frames.Put(c.lent)
		c.lent, c.unread = nil, nil
	}
}

func (c *Conn) borrow() []byte {
	if c.lent == nil {
		c.lent = frames.Get().(*[maxFrame]byte)
	}
	return c.lent[:]
}

// await reads from the socket once.
func (c *Conn) await() {
	read := func(p []byte) (int, error) { return io.ReadAtLeast(c.socket, p, 1) }
	if len(c.unread) > 0 {
		c.fill(c.borrow(), read)
		return
	}
	c.Rest()
	if c.idle == nil {
		c.idle = idlers.Get().(*[idleSize]byte)
	}
	c.fill(c.idle[:], read)
}

// fill moves the unread input to buf, and reads more behind it.
func (c *Conn) fill(buf []byte, read func([]byte) (int, error)) {
	// The copy costs nothing when a frame that trickles in is already in place.
	have := copy(buf, c.unread)
	n, err := read(buf[have:])
	if have > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	c.unread, c.err = buf[:have+n], err
}
