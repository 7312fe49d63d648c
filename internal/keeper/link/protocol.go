// Package link carries calls and answers between a node and a vault or a tower, over BOLT 8.
//
// The handshake authenticates both ends, so a caller's key is its account and no call needs a signature. A caller has
// one call in flight. The service may also send it notices at any time. docs/keeper.md specifies the framing.
package link

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"reflect"
	"strings"

	"harborlane.example/spliced/internal/crypto/curve"
)

// Protocol describes one service's messages. They are CBOR with numbered fields. A field that the reader does not
// know is ignored, so that phones and services can be upgraded in any order.
type Protocol struct {
	// Name is what a caller asks for, so that a tower's address is never taken for a vault's.
	Name string
	// Messages gives pointer types their numbers, from 16 up. A number that a release has used is never reused.
	Messages map[uint16]any
	// Answers has the numbers of those that are no calls, and that a service does not decode.
	Answers []uint16
	// MaxMessage bounds an encoded message, in bytes.
	MaxMessage int
}

const helloNumber = 1

var ownMessages = map[uint16]any{helloNumber: (*hello)(nil), 2: (*Refusal)(nil)}

// hello goes with the handshake's last act, and has no answer of its own.
type hello struct {
	Service string `cbor:"1,keyasint"`
	Network string `cbor:"2,keyasint"`
}

func (p *Protocol) numberOf(message any) uint16 {
	for _, table := range []map[uint16]any{ownMessages, p.Messages} {
		for number, sample := range table {
			if reflect.TypeOf(sample) == reflect.TypeOf(message) {
				return number
			}
		}
	}
	panic(fmt.Sprintf("%T is no message of the %s", message, p.Name))
}

// blank returns a new message of that number, or nil.
func (p *Protocol) blank(number uint16) any {
	sample, known := ownMessages[number]
	if !known {
		sample, known = p.Messages[number]
	}
	if !known {
		return nil
	}
	return reflect.New(reflect.TypeOf(sample).Elem()).Interface()
}

// Code says why a call was refused.
type Code uint16

// The codes. Only Unavailable leaves it open whether the call took effect.
const (
	// Unavailable is a fault of the service or its store.
	Unavailable Code = iota + 1
	// Busy says that the caller, or all callers together, ask too often. The call may be repeated later.
	Busy
	// Invalid is for a call that can never succeed as it is.
	Invalid
	// NotEnrolled says that the service does not know the caller's key.
	NotEnrolled
	// BadToken is for a token that is forged, expired, revoked or used up.
	BadToken
	// OverQuota says that the caller has as much stored as it may.
	OverQuota
	// WrongService says that the address is that of another service or network.
	WrongService
)

func (c Code) Error() string { return fmt.Sprint("refusal code ", uint16(c)) }

// Errorf returns a Refusal with this code.
func (c Code) Errorf(format string, args ...any) error {
	return &Refusal{c, fmt.Sprintf(format, args...)}
}

// Refusal is a service's answer to a call that it did not carry out. errors.Is finds its Code.
type Refusal struct {
	Code Code   `cbor:"1,keyasint"`
	Text string `cbor:"2,keyasint"`
}

// Error quotes the text, since that comes from another party and ends in logs and on screens.
func (r *Refusal) Error() string { return fmt.Sprintf("refused: %.200q", r.Text) }
func (r *Refusal) Unwrap() error { return r.Code }

// Address names a service as a peer is named: KEY@HOST:PORT.
type Address struct {
	Key  curve.Point
	Host string
}

// ParseAddress reverses String.
func ParseAddress(text string) (a Address, err error) {
	key, host, found := strings.Cut(strings.TrimSpace(text), "@")
	if !found {
		return a, errors.New("an address is KEY@HOST:PORT")
	}
	raw, err := hex.DecodeString(key)
	if err != nil || len(raw) != len(a.Key) || !curve.Valid(curve.Point(raw)) {
		return a, errors.New("the part before the @ must be a public key of 66 hex digits")
	}
	if name, port, err := net.SplitHostPort(host); err != nil || name == "" || port == "" {
		return a, errors.New("the part after the @ must be HOST:PORT")
	}
	return Address{curve.Point(raw), host}, nil
}

func (a Address) String() string { return a.Key.String() + "@" + a.Host }
