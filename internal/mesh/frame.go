package mesh

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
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
)

// trustedSize is the most memory that a message is given before its bytes have come.
const trustedSize = 16 << 20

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

func readFrame(in *bufio.Reader) (r route, message []byte, err error) {
	size, err := binary.ReadUvarint(in)
	switch kind := frameKind(size); {
	case err != nil:
	case kind == alive:
		return route{kind: alive}, nil, nil
	case kind == passOn || kind == passedOn:
		r.kind = kind
		if r.machine, err = readMachine(in); err == nil {
			size, err = binary.ReadUvarint(in)
		}
	}
	if err != nil {
		return r, nil, err
	}
	message, err = readMessage(in, size)
	return r, message, err
}

func readMachine(in *bufio.Reader) (int, error) {
	machine, err := binary.ReadUvarint(in)
	if err == nil && machine >= MaxMachines {
		err = fmt.Errorf("there can be no machine %d", machine)
	}
	return int(machine), err
}

func readMessage(in *bufio.Reader, size uint64) ([]byte, error) {
	if size > MaxMessage {
		return nil, fmt.Errorf("a message of %d bytes is too large", size)
	}
	if size > trustedSize {
		var message bytes.Buffer
		_, err := io.CopyN(&message, in, int64(size))
		return message.Bytes(), err
	}
	message := make([]byte, size)
	_, err := io.ReadFull(in, message)
	return message, err
}
