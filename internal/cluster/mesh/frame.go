package mesh

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/sys/poison"
)

// A frame is a message behind its size, as a uvarint. Numbers past the largest size begin the other kinds.
type frameKind uint64

const (
	direct frameKind = 0
	// alive has nothing more. It earns an echo, which shows how far behind the link is.
	alive frameKind = MaxMessage + iota
	// passOn has the machine that a message is for, and passedOn the one that it is from, and then the message.
	passOn
	passedOn
	// risen is followed by the sender's new Formats.
	risen
)

const (
	// A message of over longMessage is given its memory once a sixteenth of it has come.
	longMessage = 4 << 20
	// A leader's backlog is a run of slow messages, and must not put off the election that replaces it. So a message is reported
	// only if none has been slow for calmTime. One of over ordinaryMessage has two more excuses: see reports.
	ordinaryMessage = 1 << 20
	calmTime        = 5 * time.Second
	// A link that takes crawlTime over one of those counts as slow for crawlMemory.
	crawlTime   = 500 * time.Millisecond
	crawlMemory = 10 * time.Minute
	// Each stride of a message is reported, if that is long, or has been on its way for slowMessage. A link that trickles earns too few reports.
	stride      = 32 << 10
	slowMessage = 100 * time.Millisecond
)

// route is how a message travels on a link.
type route struct {
	kind    frameKind
	machine int
}

func (r route) appendFrame(data, message []byte) []byte {
	if r.kind != direct {
		data = binary.AppendUvarint(data, uint64(r.kind))
		if r.kind == alive {
			return data
		}
		data = binary.AppendUvarint(data, uint64(r.machine))
	}
	return append(binary.AppendUvarint(data, uint64(len(message))), message...)
}

// frameReader reads one connection.
type frameReader struct {
	in *bufio.Reader
	// advance is told of the progress of a message that holds up the heartbeats behind it.
	advance func(route)
	// slowAt is when a message was last slow, and longest the size of the longest slow one in that run.
	slowAt  time.Time
	longest uint64
	from    int
	crawls  *crawls
	// lent is the last message, unless it was longer than MaxLent, and spare is room for one that is not read in place.
	lent, spare []byte
}

// crawls has when each machine's link last took crawlTime over a message of more than ordinaryMessage.
type crawls [MaxMachines]atomic.Pointer[time.Time]

// reports excuses a message that dwarfs the rest of its run, and any if another machine would be no faster as the leader.
func (f *frameReader) reports(size uint64) bool {
	if f.longest == 0 || size <= ordinaryMessage {
		return f.longest == 0
	}
	for machine := range f.crawls {
		if at := f.crawls[machine].Load(); machine != f.from && at != nil && time.Since(*at) < crawlMemory {
			return true
		}
	}
	return size > 2*f.longest
}

// next ends the loan of the last message.
func (f *frameReader) next() (r route, message []byte, err error) {
	poison.Bytes(slices.Clip(f.lent))
	f.lent = nil
	in := f.in
	size, err := binary.ReadUvarint(in)
	switch kind := frameKind(size); {
	case err != nil:
	case kind == alive || kind == risen:
		return route{kind: kind}, nil, nil
	case kind == passOn || kind == passedOn:
		r.kind = kind
		if r.machine, err = readMachine(in); err == nil {
			size, err = binary.ReadUvarint(in)
		}
	}
	if err != nil {
		return r, nil, err
	}
	message, err = f.readMessage(r, size)
	if size <= MaxLent {
		f.lent = message
	}
	return r, message, err
}

func readMachine(in *bufio.Reader) (int, error) {
	machine, err := binary.ReadUvarint(in)
	if err == nil && machine >= MaxMachines {
		err = fmt.Errorf("there can be no machine %d", machine)
	}
	return int(machine), err
}

func (f *frameReader) readMessage(r route, size uint64) (message []byte, err error) {
	if size > MaxMessage {
		return nil, fmt.Errorf("a message of %d bytes is too large", size)
	}
	if size <= min(stride, uint64(f.in.Size())) {
		if message, err = f.in.Peek(int(size)); err == nil {
			_, err = f.in.Discard(len(message))
		}
		return slices.Clip(message), err
	}
	if size <= MaxLent {
		f.spare = slices.Grow(f.spare, int(size))
		message = f.spare[:0:size]
	}
	began := time.Now()
	if began.Sub(f.slowAt) >= calmTime {
		f.longest = 0
	}
	reported := f.reports(size)
	for have, total := 0, int(size); have < total; have = len(message) {
		if have == cap(message) {
			room := total
			for total > longMessage && room/16 > max(have, longMessage/16) {
				room /= 16
			}
			message = append(make([]byte, 0, room), message...)
		}
		message = message[:have+min(stride, cap(message)-have)]
		if _, err := io.ReadFull(f.in, message[have:]); err != nil {
			return nil, err
		}
		now := time.Now()
		slow := now.Sub(began) >= slowMessage
		if slow {
			f.slowAt, f.longest = now, max(f.longest, size)
		}
		if reported && (slow || total > longMessage) {
			f.advance(r)
		}
	}
	if size > ordinaryMessage && time.Since(began) >= crawlTime {
		f.crawls[f.from].Store(new(time.Now()))
	}
	return message, nil
}
