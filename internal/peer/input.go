package peer

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/lnwire"
)

const (
	// messageOverhead is roughly what a decoded message holds beyond its bytes.
	messageOverhead = 128
	// pingWork is what a ping counts for against Limits.Rate, since it can ask for 64 KiB.
	pingWork = 500
	// noPong, or more, in a ping asks for no answer.
	noPong = 65532
)

var errSecondInit = errors.New("init: sent twice")

// input is what one socket read brought.
type input struct {
	messages []lnwire.Message
	size     int // against Limits.UnreadInput
	work     int // against Limits.Rate
}

// read delivers messages until the link ends, and returns why. A peer that is too fast for its
// shard or its rate is not read for a while, so that TCP holds it back and nothing is lost.
func (s *session) read() error {
	allowance := rate.NewLimiter(rate.Limit(s.m.cfg.Limits.Rate), s.m.cfg.Limits.Rate)
	for !s.ending() {
		in, err := s.gather()
		if len(in.messages) > 0 && !s.ending() {
			s.deliver(in)
		}
		if err != nil {
			return err
		}
		now := time.Now()
		wait := allowance.ReserveN(now, min(in.work, allowance.Burst())).DelayFrom(now)
		for s.pause(wait > 0) {
			if wait > 0 {
				sleep(wait, s.stop, nil)
				wait = 0
				continue
			}
			select {
			case <-s.handled:
			case <-s.stop:
			}
		}
	}
	return errClosedHere
}

// pause notes that the peer was heard, and reports whether reading must wait.
func (s *session) pause(overRate bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.life.hear()
	s.life.paused = s.reason == nil && (overRate || s.unread >= s.m.cfg.Limits.UnreadInput)
	if s.life.paused {
		s.life.checkBy(s.life.heard.Add(s.m.cfg.Limits.Probe))
	}
	return s.life.paused
}

// gather waits for one message, and adds those that have already arrived.
func (s *session) gather() (in input, err error) {
	// A tap may hold messages back, so what the connection has ready says nothing about it.
	untapped := s.stream == Stream(s.conn)
	for {
		data, err := s.stream.Read()
		if err != nil {
			return in, err
		}
		if err := s.take(&in, data); err != nil {
			s.Send(warning(err))
			return in, err
		}
		if !untapped || !s.conn.Ready() || in.work >= s.m.cfg.Limits.Rate {
			return in, nil
		}
	}
}

// take answers a message, ignores it, or adds it to in. An error is the sender's fault.
func (s *session) take(in *input, data []byte) error {
	in.work += 1 + len(data)/1024
	message, err := lnwire.Decode(data)
	if err != nil {
		// Gossip may be someone else's words, passed on in good faith.
		if t, _ := lnwire.TypeOf(data); t.Gossip() {
			return nil
		}
		return err
	}
	switch m := message.(type) {
	case *lnwire.Init:
		return errSecondInit
	case *lnwire.Ping:
		in.work += pingWork
		if m.PongBytes < noPong {
			s.pong(int(m.PongBytes))
		}
	case *lnwire.Pong, *lnwire.Unknown, *lnwire.Redirect, *lnwire.Relay:
	default:
		in.messages = append(in.messages, message)
		in.size += len(data) + messageOverhead
	}
	return nil
}

func (s *session) deliver(in input) {
	size := in.size
	s.mu.Lock()
	s.unread += size
	s.mu.Unlock()
	s.m.cfg.Deliver(s.peer, &Received{Link: s, Messages: in.messages, Done: func() {
		s.mu.Lock()
		s.unread -= size
		size = 0
		s.mu.Unlock()
		s.handled.raise()
	}})
}
