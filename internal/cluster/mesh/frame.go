package mesh

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"time"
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
	// A leader's backlog is a run of messages of up to ordinaryMessage, and must not put off the election that replaces it.
	// So one of those is reported only if none has been slow for calmTime.
	ordinaryMessage = 1 << 20
	calmTime        = 5 * time.Second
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
	// slowAt is when a message was last slow.
	slowAt time.Time
}

func (f *frameReader) next() (r route, message []byte, err error) {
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
	if size <= stride {
		message = make([]byte, size)
		_, err = io.ReadFull(f.in, message)
		return message, err
	}
	began := time.Now()
	reported := size > ordinaryMessage || began.Sub(f.slowAt) >= calmTime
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
		if now := time.Now(); total > longMessage || now.Sub(began) >= slowMessage {
			if f.slowAt = now; reported {
				f.advance(r)
			}
		}
	}
	return message, nil
}
