package link

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// keptWithin is how long a kept connection may be silent before another is dialled.
	keptWithin = 1500 * time.Millisecond
	// slowestByte is the time of one on a link of 128 kbit/s.
	slowestByte = time.Second / 16_000
)

// outcome is how a call has ended. conn is nil unless the service has answered.
type outcome struct {
	conn   *Conn
	answer any
	err    error
}

// Call makes a call that is safe to repeat, and that has a short answer. It returns the connection to keep, which is nil
// unless the service has answered, and closes any other. kept may be nil.
//
// A kept connection can die unnoticed, as when a phone sleeps or changes its network. So if it fails or stays silent, the
// call is repeated on a new one. The first answer counts, which makes a link that is only slow no slower.
// A *Refusal may be the repeat's, and so leaves it open whether the call has taken effect.
func (d Dialer) Call(ctx context.Context, kept *Conn, request any) (keep *Conn, answer any, err error) {
	frame, err := d.Protocol.encode(request, false)
	if err != nil {
		return kept, nil, err
	}
	if kept == nil || kept.life.Err() != nil {
		o := d.callAnew(ctx, frame)
		return o.conn, o.answer, o.err
	}
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	first, second := make(chan outcome, 1), make(chan outcome, 1)
	defer func() {
		cancel()
		calls.Wait()
		if keep != kept {
			kept.Close()
		}
		if len(second) > 0 {
			if unused := <-second; unused.conn != nil {
				unused.conn.Close()
			}
		}
	}()
	keptIsOut, repeatIsOut := true, false
	repeat := func() {
		if !repeatIsOut {
			repeatIsOut = true
			calls.Go(func() { second <- d.callAnew(ctx, frame) })
		}
	}
	silence := time.NewTimer(kept.patienceFor(frame))
	defer silence.Stop()
	calls.Go(func() { first <- kept.exchange(ctx, frame) })
	for {
		select {
		case <-silence.C:
			repeat()
		case o := <-first:
			if o.conn != nil || ctx.Err() != nil {
				return o.conn, o.answer, o.err
			}
			keptIsOut = false
			repeat()
		case o := <-second:
			if !keptIsOut || o.conn != nil && !errors.Is(o.err, Busy) {
				return o.conn, o.answer, o.err
			}
			if o.conn != nil {
				o.conn.Close()
			}
			repeatIsOut = false // The kept connection may outlast a time in which no new one can be made.
			silence.Reset(keptWithin)
		}
	}
}

func (d Dialer) callAnew(ctx context.Context, frame [][]byte) outcome {
	conn, err := d.Dial(ctx)
	if err != nil {
		return outcome{err: err}
	}
	return conn.exchange(ctx, frame)
}

func (c *Conn) exchange(ctx context.Context, frame [][]byte) outcome {
	began := time.Now()
	answer, err := c.call(ctx, frame)
	if _, refused := errors.AsType[*Refusal](err); err != nil && !refused {
		return outcome{err: err}
	}
	c.took.Store(int64(time.Since(began)))
	return outcome{c, answer, err}
}

// patienceFor grows with the last call's time, so that a service which is slow does not get each call twice.
func (c *Conn) patienceFor(frame [][]byte) time.Duration {
	patience := keptWithin + time.Duration(c.took.Load())
	for _, part := range frame {
		patience += time.Duration(len(part)) * slowestByte
	}
	return patience
}
