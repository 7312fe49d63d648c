// Package lnwire encodes and decodes the Lightning peer messages of BOLTs 1, 2 and 7 that we use,
// and those of our settlement extension.
//
// Decoding checks form and the range of amounts. It does not check that keys are on the curve:
// whoever uses a key finds that out in the same batch as the rest of its work.
package lnwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"harborlane.example/spliced/internal/base/ln"
)

// MaxSize is the most bytes that the transport carries in one message, its type included.
const MaxSize = 65535

// Message is a pointer to one of this package's message structs.
type Message interface {
	Type() Type
	layout(*Coder)
	extension() *Extension
}

// ChannelMessage is a message about one channel.
type ChannelMessage interface {
	Message
	Channel() ln.ChannelID
}

// On names a message's channel. Until funding_signed it holds the temporary id.
type On struct {
	ID ln.ChannelID `cbor:"1,keyasint"`
}

// Channel returns the id.
func (o On) Channel() ln.ChannelID { return o.ID }

func (o *On) code(c *Coder) { c.Fixed(o.ID[:]) }

// Extension keeps a message's unknown odd TLV records, in increasing order.
type Extension struct {
	Extra []Record `cbor:"1,keyasint"`
}

func (e *Extension) extension() *Extension { return e }

// Unknown is a message that may be ignored: one of an odd type that we do not know. It also
// carries gossip that is sent on as it came.
type Unknown struct {
	Kind Type
	Body []byte
	Extension
}

// Type implements Message.
func (m *Unknown) Type() Type { return m.Kind }

func (m *Unknown) layout(c *Coder) { c.Rest(&m.Body) }

// coders are pooled, since a Coder passed through an interface would otherwise cost an allocation per message.
var coders = sync.Pool{New: func() any { return new(Coder) }}

func borrowCoder(start Coder) *Coder {
	c := coders.Get().(*Coder)
	*c = start
	return c
}

func returnCoder(c *Coder) {
	*c = Coder{}
	coders.Put(c)
}

// Encode appends m to dst. The transport refuses a result longer than MaxSize.
func Encode(dst []byte, m Message) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(m.Type()))
	c := borrowCoder(Coder{buf: dst, records: recordState{unknown: m.extension().Extra}})
	defer returnCoder(c)
	m.layout(c)
	_, _ = c.Finish() // writing cannot fail
	return c.buf
}

// TypeOf returns the type of an encoded message.
func TypeOf(data []byte) (t Type, ok bool) {
	if len(data) < 2 {
		return 0, false
	}
	return Type(binary.BigEndian.Uint16(data)), true
}

// Decode parses one message. It keeps nothing of data.
func Decode(data []byte) (Message, error) {
	m, _, err := DecodeSized(data)
	return m, err
}

// DecodeSized also returns about how much memory the message's fields hold.
func DecodeSized(data []byte) (Message, int, error) { return (*Room)(nil).Decode(data) }

// Decode is DecodeSized, but puts the message in the Room if that has a place for it.
func (r *Room) Decode(data []byte) (Message, int, error) {
	t, ok := TypeOf(data)
	if !ok {
		return nil, 0, errors.New("message has no type")
	}
	c := borrowCoder(Coder{buf: data[2:], reading: true, copying: true})
	defer returnCoder(c)
	m := r.blank(t, c)
	if m == nil {
		return nil, 0, fmt.Errorf("message type %d is even and unknown", uint16(t))
	}
	m.layout(c)
	unknown, err := c.Finish()
	if err != nil {
		return nil, 0, fmt.Errorf("%v: %w", t, err)
	}
	m.extension().Extra = unknown
	return m, len(data) + c.held, nil
}
