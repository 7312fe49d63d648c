package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/bolt/noise"
)

// A frame is a header and a CBOR body, cut into as many BOLT 8 messages as it needs.
//
//	header: message number u16, is a notice u8, length of the body u32
const headerSize = 7

type header struct {
	number uint16
	notice bool
	length int
}

func (p *Protocol) encode(message any, notice bool) ([][]byte, error) {
	body, err := cbor.Marshal(message)
	if err != nil {
		return nil, err
	}
	if len(body) > p.MaxMessage {
		return nil, p.errTooLong(len(body))
	}
	frame := make([]byte, headerSize, headerSize+len(body))
	binary.BigEndian.PutUint16(frame, p.numberOf(message))
	if notice {
		frame[2] = 1
	}
	binary.BigEndian.PutUint32(frame[3:], uint32(len(body)))
	return slices.Collect(slices.Chunk(append(frame, body...), noise.MaxMessage)), nil
}

func (p *Protocol) errTooLong(length int) error {
	return Invalid.Errorf("a message has %d bytes, and the limit is %d", length, p.MaxMessage)
}

// messageReader is the reading half of a noise.Conn.
type messageReader interface{ Read() ([]byte, error) }

// readHeader also returns the start of the body. It refuses a long frame before any memory is spent on that.
func (p *Protocol) readHeader(from messageReader) (header, []byte, error) {
	first, err := from.Read()
	if err != nil {
		return header{}, nil, err
	}
	if len(first) < headerSize {
		return header{}, nil, Invalid.Errorf("a frame has no header")
	}
	length := binary.BigEndian.Uint32(first[3:])
	if length > uint32(p.MaxMessage) {
		return header{}, nil, p.errTooLong(int(length))
	}
	return header{binary.BigEndian.Uint16(first), first[2] != 0, int(length)}, first[headerSize:], nil
}

// errUnknownMessage leaves the connection usable, since the frame has been read.
var errUnknownMessage = errors.New("the message is unknown")

// maxListed bounds a list in a call. One byte can stand for an item of a hundred.
const maxListed = 2048

// These options are valid.
var (
	callDecoder, _   = cbor.DecOptions{MaxArrayElements: maxListed, MaxMapPairs: maxListed}.DecMode()
	answerDecoder, _ = cbor.DecOptions{}.DecMode()
)

func (p *Protocol) readBody(from messageReader, h header, body []byte) (any, error) {
	body, err := readRest(from, h, body)
	if err != nil {
		return nil, err
	}
	return p.decode(answerDecoder, h.number, body)
}

func readRest(from messageReader, h header, body []byte) ([]byte, error) {
	for len(body) < h.length {
		more, err := from.Read()
		if err != nil {
			return nil, err
		}
		body = append(body, more...)
	}
	if len(body) != h.length {
		return nil, Invalid.Errorf("a frame is longer than its header says")
	}
	return body, nil
}

func (p *Protocol) decodeCall(number uint16, body []byte) (any, error) {
	if p.Messages[number] == nil || slices.Contains(p.Answers, number) {
		return nil, Invalid.Errorf("this release does not know the call")
	}
	return p.decode(callDecoder, number, body)
}

func (p *Protocol) decode(decoder cbor.DecMode, number uint16, body []byte) (any, error) {
	message := p.blank(number)
	if message == nil {
		return nil, fmt.Errorf("%w: number %d", errUnknownMessage, number)
	}
	if err := decoder.Unmarshal(body, message); err != nil {
		return nil, Invalid.Errorf("message %d is malformed: %v", number, err)
	}
	return message, nil
}
