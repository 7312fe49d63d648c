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
	// A message of up to ordinaryMessage is never reported. A leader's backlog comes in those, and must not put off the election that replaces it.
	ordinaryMessage = 1 << 20
	// Each stride of a larger one is reported, if that is long, or has been on its way for slowMessage. A link that trickles earns too few reports.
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

func readFrame(in *bufio.Reader, advance func(route)) (r route, message []byte, err error) {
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
	message, err = readMessage(in, size, func() { advance(r) })
	return r, message, err
}

func readMachine(in *bufio.Reader) (int, error) {
	machine, err := binary.ReadUvarint(in)
	if err == nil && machine >= MaxMachines {
		err = fmt.Errorf("there can be no machine %d", machine)
	}
	return int(machine), err
}

func readMessage(in *bufio.Reader, size uint64, advance func()) (message []byte, err error) {
	if size > MaxMessage {
		return nil, fmt.Errorf("a message of %d bytes is too large", size)
	}
	if size <= ordinaryMessage {
		message = make([]byte, size)
		_, err = io.ReadFull(in, message)
		return message, err
	}
	began := time.Now()
	for have, total := 0, int(size); have < total; have = len(message) {
		if have == cap(message) {
			room := total
			for total > longMessage && room/16 > max(have, longMessage/16) {
				room /= 16
			}
			message = append(make([]byte, 0, room), message...)
		}
		message = message[:have+min(stride, cap(message)-have)]
		if _, err := io.ReadFull(in, message[have:]); err != nil {
			return nil, err
		}
		if total > longMessage || time.Since(began) >= slowMessage {
			advance()
		}
	}
	return message, nil
}
