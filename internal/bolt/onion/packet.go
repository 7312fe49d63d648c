// Package onion builds and peels the routing packets of BOLT 4, and carries failures back.
package onion

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// The lengths of the packet in update_add_htlc, and in update_add_short.
const (
	PaymentSize = lnwire.OnionSize
	ShortSize   = lnwire.ShortOnionSize
)

// A packet is a version byte, a public key, the hops' frames and a MAC.
const (
	headSize = 1 + len(curve.Point{})
	macSize  = sha256.Size
	// Payload lengths 0 and 1 are reserved.
	minPayload = 2
	// usualFrame holds a forward's payload with its length and MAC.
	usualFrame = 64
)

// Secret is shared by the sender and one hop.
type Secret [32]byte

func (s Secret) key(purpose string) [32]byte { return hashes.HMAC([]byte(purpose), s[:]) }

// mac authenticates data under the key that s yields for purpose.
func (s Secret) mac(purpose string, data ...[]byte) [macSize]byte {
	key := s.key(purpose)
	return hashes.HMAC(key[:], data...)
}

// blinding is the factor between one hop's public key and the next's.
func (s Secret) blinding(key curve.Point) curve.Scalar {
	return hashes.SHA256(append(append(make([]byte, 0, len(key)+len(s)), key[:]...), s[:]...))
}

// Hop is a node on a route and what it is to read.
type Hop struct {
	Node    ln.NodeID
	Payload []byte
}

// Fits reports whether a packet of size bytes has room for the hops.
func Fits(size int, hops []Hop) bool { return SizeFor(hops) <= size }

// Build makes a packet of size bytes that is bound to data, usually the payment hash. The hops'
// secrets are needed to read a failure. session must be random and never used again. Build waits on b.
func Build(b *curve.Batch, size int, session curve.Scalar, hops []Hop, data []byte) ([]byte, []Secret, error) {
	if len(hops) == 0 {
		return nil, nil, errors.New("the route has no hops")
	}
	room := size - headSize - macSize
	if !Fits(size, hops) {
		return nil, nil, fmt.Errorf("the route does not fit in an onion's %d bytes", room)
	}
	frames := make([][]byte, len(hops))
	for i, hop := range hops {
		frames[i] = append(lnwire.AppendBigSize(nil, uint64(len(hop.Payload))), hop.Payload...)
	}
	first, secrets, err := shareSecrets(b, session, hops)
	if err != nil {
		return nil, nil, err
	}

	packet := make([]byte, size)
	copy(packet[1:], first[:])
	body, tag := packet[headSize:headSize+room], packet[headSize+room:]
	pad := streamKey(Secret(session).key("pad"))
	pad.fill(body)
	clear(tag)
	streams, filler := hopStreams(secrets, frames, room)
	for i := len(hops) - 1; i >= 0; i-- {
		copy(body[len(frames[i])+macSize:], body)
		copy(body[copy(body, frames[i]):], tag)
		subtle.XORBytes(body, body, streams[i])
		if i == len(hops)-1 {
			copy(body[room-len(filler):], filler)
		}
		sum := secrets[i].mac("mu", body, data)
		copy(tag, sum[:])
	}
	return packet, secrets, nil
}

func shareSecrets(b *curve.Batch, session curve.Scalar, hops []Hop) (first curve.Point, secrets []Secret, err error) {
	secrets = make([]Secret, len(hops))
	for i, hop := range hops {
		var key curve.Point
		last := i == len(hops)-1
		if i == 0 || !last {
			b.Public(session, &key)
		}
		b.ECDH(hop.Node, session, (*[32]byte)(&secrets[i]))
		b.Wait()
		if secrets[i] == (Secret{}) {
			return first, nil, fmt.Errorf("node id %v is not a public key", hop.Node)
		}
		if i == 0 {
			first = key
		}
		if !last {
			session = curve.MulScalars(session, secrets[i].blinding(key))
		}
	}
	return first, secrets, nil
}

// hopStreams returns each hop's key stream for a body of room bytes, and the filler: what the hops
// before the last will have appended by the time that it checks its MAC.
func hopStreams(secrets []Secret, frames [][]byte, room int) (streams [][]byte, filler []byte) {
	for i, secret := range secrets {
		shift := len(frames[i]) + macSize
		stream := secret.stream("rho", room+shift)
		streams = append(streams, stream[:room])
		if i < len(secrets)-1 {
			filler = append(filler, make([]byte, shift)...)
			subtle.XORBytes(filler, filler, stream[len(stream)-len(filler):])
		}
	}
	return streams, filler
}

// Layer is what one hop finds in a packet.
type Layer struct {
	Secret  Secret
	Payload []byte
	// Next is the packet to pass on. It is nil at the last hop.
	Next []byte
}

// Peel opens the outer layer of a packet of any size, and waits on b. If the Code is not zero the
// packet is refused; the Layer then has only its Secret, and not even that if the Code is Malformed.
func Peel(b *curve.Batch, key curve.Scalar, packet, data []byte) (Layer, Code) {
	room := len(packet) - headSize - macSize
	if room <= 0 || packet[0] != 0 {
		return Layer{}, InvalidVersion
	}
	point, body := curve.Point(packet[1:headSize]), packet[headSize:headSize+room]
	// The batch writes its result to the heap, so a frame of the usual size shares that memory.
	memory := make([]byte, usualFrame)
	b.ECDH(point, key, (*[32]byte)(memory))
	b.Wait()
	secret := Secret(memory)
	clear(memory)
	if secret == (Secret{}) {
		return Layer{}, InvalidKey
	}
	if sum := secret.mac("mu", body, data); !hmac.Equal(sum[:], packet[headSize+room:]) {
		return Layer{}, InvalidHMAC
	}

	// The last hop decrypts only its own frame.
	rho := streamKey(secret.key("rho"))
	stream, frame := rho.cipher(), memory[:min(minPayload+macSize, room)]
	stream.XORKeyStream(frame, body[:len(frame)])
	length, lengthSize, err := lnwire.ReadBigSize(frame)
	if err != nil || length < minPayload || room < lengthSize+macSize || length > uint64(room-lengthSize-macSize) {
		return Layer{Secret: secret}, InvalidPayload
	}
	read, shift := len(frame), lengthSize+int(length)+macSize
	frame = append(frame, body[read:shift]...)
	stream.XORKeyStream(frame[read:], frame[read:])
	layer, tag := Layer{Secret: secret, Payload: slices.Clip(frame[lengthSize : shift-macSize])}, frame[shift-macSize:]
	if [macSize]byte(tag) == [macSize]byte{} {
		return layer, 0
	}

	// The next packet is made in place: its head overwrites the end of our frame, which is longer.
	plain := make([]byte, room+shift+macSize)
	rho.fill(plain[:room+shift])
	subtle.XORBytes(plain, plain[:room], body)
	next := plain[shift-headSize:]
	next[0] = 0
	copy(next[headSize+room:], tag)
	b.Mul(point, secret.blinding(point), (*curve.Point)(next[1:headSize]))
	b.Wait()
	layer.Next = next
	return layer, 0
}
