package link

import (
	"cmp"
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
	"harborlane.example/spliced/internal/sys/fair"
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
	// strangersCalls is how many calls of callers that are not known to be enrolled the Service is given at a time.
	strangersCalls = 8
	// maxRefusals ends a stranger's connection. So few answers fit in its socket, whether or not it reads them.
	maxRefusals = 8
	// An enrolled key may make callsPerSecond of any kind, and callBurst at once.
	callsPerSecond, callBurst = 200, 12_000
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
	// MaxConnections bounds the open connections. When it is reached, one of the caller that has most is closed, or else the one that has been idle longest.
	MaxConnections int
	Log            *slog.Logger
	// OnHangUp, if set, is called when an enrolled caller's last connection has ended.
	OnHangUp func(caller curve.Point)

	life       context.Context
	sessions   sessions
	longFrames *semaphore.Weighted
	strangers  *semaphore.Weighted
	rates      fair.Rates[curve.Point]
}

// Serve runs until ctx ends, and returns when every connection has been closed.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	s.longFrames, s.strangers = semaphore.NewWeighted(longFramesMemory), semaphore.NewWeighted(strangersCalls)
	s.rates.Limit, s.rates.Burst = callsPerSecond, callBurst
	s.life = ctx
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
		life, end := context.WithCancel(ctx)
		c := &session{socket: socket, protocol: s.Protocol, end: end}
		context.AfterFunc(life, func() { socket.Close() })
		s.sessions.add(c, s.MaxConnections)
		running.Go(func() {
			if refusal, refused := errors.AsType[*Refusal](s.converse(life, c, identity)); refused {
				c.dismiss(refusal)
			}
			socket.Close()
			if last := s.sessions.remove(c); last && c.enrolled && s.OnHangUp != nil {
				s.OnHangUp(c.caller.key)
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
	s.sessions.name(c, c.stream.Remote())
	if err := s.readGreeting(c); err != nil {
		return err
	}
	s.sessions.heard(c)
	for {
		patience := greetWithin
		if c.enrolled {
			patience = IdleFor
		}
		_ = c.socket.SetReadDeadline(time.Now().Add(patience))
		if err := s.serveCall(ctx, c); err != nil {
			return err
		}
	}
}

func (s *Server) readGreeting(c *session) error {
	h, body, err := s.Protocol.readHeader(c.stream)
	if err != nil {
		return err
	}
	if h.number == helloNumber && h.length == len(body) {
		greeting, _ := s.Protocol.decode(callDecoder, h.number, body)
		if h, ok := greeting.(*hello); ok && *h == (hello{s.Protocol.Name, s.Network}) {
			return nil
		}
	}
	return WrongService.Errorf("this is a %s on %s", s.Protocol.Name, s.Network)
}

// serveCall reads one frame and answers it. An error ends the connection.
func (s *Server) serveCall(ctx context.Context, c *session) error {
	answer, err := s.takeCall(ctx, c)
	if err != nil {
		return err
	}
	if _, refused := answer.(*Refusal); refused && !c.enrolled {
		c.refusals++
	} else {
		c.refusals = 0
	}
	frame, err := s.Protocol.encode(answer, false)
	if err != nil {
		return err
	}
	if len(frame) > 1 {
		defer s.sessions.carryLong(c)()
	}
	return c.write(frame)
}

// takeCall reads one frame, and returns its answer.
func (s *Server) takeCall(ctx context.Context, c *session) (answer any, err error) {
	c.stream.Rest()
	h, body, err := s.Protocol.readHeader(c.stream)
	if err != nil {
		return nil, err
	}
	if c.refusals >= maxRefusals {
		return nil, Busy.Errorf("too many calls have been refused")
	}
	unknown := s.checkEnrolled(ctx, c)
	s.sessions.heard(c)
	if h.length > len(body) {
		if !c.enrolled {
			return nil, cmp.Or(unknown, NotEnrolled.Errorf("this key is not enrolled"))
		}
		defer s.sessions.carryLong(c)()
		if !s.longFrames.TryAcquire(int64(h.length)) {
			return nil, Busy.Errorf("too many long messages are arriving")
		}
		defer s.longFrames.Release(int64(h.length))
		_ = c.socket.SetReadDeadline(time.Now().Add(transferWithin))
	}
	if body, err = readRest(c.stream, h, body); err != nil {
		return nil, err
	}
	if unknown != nil {
		return unknown, nil
	}
	if c.enrolled && !s.rates.Allow(c.caller.key) {
		return Busy.Errorf("this key makes over %d calls a second", callsPerSecond), nil
	}
	err = s.inTurn(ctx, c, func(ctx context.Context) error {
		request, err := s.Protocol.decodeCall(h.number, body) // only now, since it may be many times the size of its frame
		if err == nil {
			answer, err = s.Service.Call(ctx, c.caller.key, request)
		}
		if err == nil && !c.enrolled {
			c.enrolled, _ = s.Service.Enrolled(ctx, c.caller.key) // The next call asks again.
			s.sessions.heard(c)
		}
		return err
	})
	if err != nil {
		return s.refusalFor(err), nil
	}
	return answer, nil
}

// checkEnrolled returns a *Refusal if it cannot find out.
func (s *Server) checkEnrolled(ctx context.Context, c *session) error {
	if c.enrolled {
		return nil
	}
	err := s.inTurn(ctx, c, func(ctx context.Context) (err error) {
		c.enrolled, err = s.Service.Enrolled(ctx, c.caller.key)
		return err
	})
	if err != nil {
		return s.refusalFor(err)
	}
	return nil
}

// inTurn is the only way into the Service. Each key has a few turns, and all strangers together a few more, so that nobody
// can take all of its store. Work that has begun outlives its connection, since to cancel it would cost the store one too.
func (s *Server) inTurn(ctx context.Context, c *session, work func(context.Context) error) error {
	deadline := time.Now().Add(answerWithin)
	waiting, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	turns := []*semaphore.Weighted{c.caller.calls, s.strangers}
	if c.enrolled {
		turns = turns[:1]
	}
	for _, turn := range turns {
		if turn.Acquire(waiting, 1) != nil {
			return Busy.Errorf("too many calls are waiting")
		}
		defer turn.Release(1)
	}
	working, cancel := context.WithDeadline(s.life, deadline)
	defer cancel()
	return work(working)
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
	return c.write(frame)
}

func (c *session) write(frame [][]byte) (err error) {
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
