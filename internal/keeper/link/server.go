package link

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/crypto/curve"
)

const (
	// greetWithin bounds the handshake, and each wait for a call from a caller that is not enrolled.
	greetWithin = 10 * time.Second
	// IdleFor is how long an enrolled caller may be silent before its connection is closed.
	IdleFor = 5 * time.Minute
	// transferWithin bounds the sending of one frame, each way.
	transferWithin = time.Minute
	// answerWithin bounds the work on one call.
	answerWithin = 10 * time.Second
	// longFramesMemory is shared by the frames that need more than one BOLT 8 message.
	longFramesMemory = 256 << 20
)

// Service is what a Server serves.
type Service interface {
	// Call answers a request. An error that is no *Refusal is logged, and the caller is told Unavailable.
	Call(ctx context.Context, caller curve.Point, request any) (any, error)
	// Enrolled reports whether a caller may stay connected while idle, and send frames of over 64 kB.
	Enrolled(ctx context.Context, caller curve.Point) (bool, error)
}

// Server accepts callers for one Service.
type Server struct {
	Protocol *Protocol
	Service  Service
	Network  string
	Secret   curve.Scalar
	// MaxConnections bounds the open connections. When it is reached, the one that has waited longest for a call is closed.
	MaxConnections int
	Log            *slog.Logger
	// OnHangUp, if set, is called when an enrolled caller's last connection has ended.
	OnHangUp func(caller curve.Point)

	sessions   sessions
	longFrames *semaphore.Weighted
}

// Serve runs until ctx ends, and returns when every connection has been closed.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	s.longFrames = semaphore.NewWeighted(longFramesMemory)
	identity := noise.NewIdentity(s.Secret)
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var running sync.WaitGroup
	defer running.Wait()
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.Log.Warn("cannot accept a connection", "error", err)
			time.Sleep(100 * time.Millisecond) // Descriptors have run out, and some must be closed first.
			continue
		}
		c := &session{socket: socket, protocol: s.Protocol}
		if !s.sessions.add(c, s.MaxConnections) {
			socket.Close()
			continue
		}
		running.Go(func() {
			defer context.AfterFunc(ctx, func() { socket.Close() })()
			if refusal, refused := errors.AsType[*Refusal](s.converse(ctx, c, identity)); refused {
				c.dismiss(refusal)
			}
			socket.Close()
			if last := s.sessions.remove(c); last && c.enrolled && s.OnHangUp != nil {
				s.OnHangUp(c.caller)
			}
		})
	}
}

// Notify sends a notice on each of a caller's connections. It does not wait, and a notice may be lost.
func (s *Server) Notify(caller curve.Point, notice any) {
	for _, c := range s.sessions.of(caller) {
		if c.notifying.CompareAndSwap(false, true) {
			go func() {
				defer c.notifying.Store(false)
				_ = c.send(notice, true) // The reader meets the same fault.
			}()
		}
	}
}

// Connected reports whether a caller has a connection.
func (s *Server) Connected(caller curve.Point) bool { return len(s.sessions.of(caller)) > 0 }

// Connections counts the open connections.
func (s *Server) Connections() int { return s.sessions.count() }

func (s *Server) converse(ctx context.Context, c *session, identity *noise.Identity) (err error) {
	_ = c.socket.SetDeadline(time.Now().Add(greetWithin)) // It fails only on a closed socket.
	if c.stream, err = identity.Respond(c.socket); err != nil {
		return err
	}
	c.caller = c.stream.Remote()
	if err := s.serveFrame(ctx, c, s.greeted); err != nil {
		return err
	}
	s.sessions.name(c)
	for {
		patience := greetWithin
		if c.enrolled {
			patience = IdleFor
		}
		_ = c.socket.SetReadDeadline(time.Now().Add(patience))
		if err := s.serveFrame(ctx, c, s.answer); err != nil {
			return err
		}
	}
}

// serveFrame reads one frame and has it handled. The message is nil if its number is unknown.
func (s *Server) serveFrame(ctx context.Context, c *session, handle func(context.Context, *session, any) error) error {
	c.stream.Rest()
	h, body, err := s.Protocol.readHeader(c.stream)
	if err != nil {
		return err
	}
	if h.length > len(body) {
		if err := s.checkEnrolled(ctx, c); err != nil {
			return err
		}
		if !s.longFrames.TryAcquire(int64(h.length)) {
			return Busy.Errorf("too many long messages are arriving")
		}
		defer s.longFrames.Release(int64(h.length))
		_ = c.socket.SetReadDeadline(time.Now().Add(transferWithin))
	}
	message, err := s.Protocol.readBody(c.stream, h, body)
	if err != nil && !errors.Is(err, errUnknownMessage) {
		return err
	}
	return handle(ctx, c, message)
}

func (s *Server) checkEnrolled(ctx context.Context, c *session) (err error) {
	if c.enrolled {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if c.enrolled, err = s.Service.Enrolled(ctx, c.caller); err != nil {
		return s.refusalFor(err)
	} else if !c.enrolled {
		return NotEnrolled.Errorf("this key is not enrolled")
	}
	return nil
}

func (s *Server) greeted(_ context.Context, _ *session, message any) error {
	if h, ok := message.(*hello); !ok || *h != (hello{s.Protocol.Name, s.Network}) {
		return WrongService.Errorf("this is a %s on %s", s.Protocol.Name, s.Network)
	}
	return nil
}

func (s *Server) answer(ctx context.Context, c *session, request any) error {
	if request == nil {
		return c.send(&Refusal{Invalid, "this release does not know the call"}, false)
	}
	s.sessions.work(c)
	working, cancel := context.WithTimeout(ctx, answerWithin)
	answer, err := s.Service.Call(working, c.caller, request)
	cancel()
	if err != nil {
		answer = s.refusalFor(err)
	}
	sent := c.send(answer, false)
	if sent == nil && err == nil {
		_ = s.checkEnrolled(ctx, c) // A stranger may go on, but only at once.
	}
	s.sessions.rest(c)
	return sent
}

func (s *Server) refusalFor(err error) *Refusal {
	if refusal, refused := errors.AsType[*Refusal](err); refused {
		return refusal
	}
	s.Log.Error("a call has failed", "error", err)
	return &Refusal{Unavailable, "the " + s.Protocol.Name + " cannot reach its store"}
}

func (c *session) send(message any, notice bool) error {
	frame, err := c.protocol.encode(message, notice)
	if err != nil {
		return err
	}
	c.sending.Lock()
	defer c.sending.Unlock()
	_ = c.socket.SetWriteDeadline(time.Now().Add(transferWithin))
	if err = c.stream.Write(frame); err != nil {
		c.socket.Close()
	}
	return err
}

// dismiss tells a caller why its connection ends. Closing a socket with input unread would reset it, and discard that.
func (c *session) dismiss(reason *Refusal) {
	if c.send(reason, true) == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(time.Second))
		_, _ = io.CopyN(io.Discard, c.socket, 2*int64(c.protocol.MaxMessage))
	}
}
