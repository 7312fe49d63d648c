package onion

import (
	"errors"

	"harborlane.example/spliced/internal/crypto/curve"
)

// A local onion carries a payment between two peers of one node. A short onion already shows that node both ends, and the
// payer's link to it is encrypted, so its instructions need no layer and cost it no curve operation. Only the payee's
// part is a BOLT 4 packet. The whole has ShortSize bytes: a header, and then that packet.
const (
	// A header of the first version has the forwarder's secret and payload. One of the second is all zeros after its first byte.
	forForwarder, forPayee = 1, 2

	localHeaderSize = 50
	localSecretSize = 16
	// localPayloadAt follows the version, the secret and the payload's length.
	localPayloadAt = 1 + localSecretSize + 1
)

// IsLocal reports whether a payment's packet is a local onion, on either of its two links.
func IsLocal(packet []byte) bool {
	return len(packet) == ShortSize && (packet[0] == forForwarder || packet[0] == forPayee)
}

// FitsLocal reports whether a route can use a local onion.
func FitsLocal(hops []Hop) bool {
	return len(hops) == 2 && len(hops[0].Payload) <= localHeaderSize-localPayloadAt && Fits(ShortSize-localHeaderSize, hops[1:])
}

// BuildLocal is Build for a local onion.
func BuildLocal(b *curve.Batch, session curve.Scalar, hops []Hop, data []byte) ([]byte, []Secret, error) {
	if !FitsLocal(hops) {
		return nil, nil, errors.New("the route does not fit in a local onion")
	}
	inner, secrets, err := Build(b, ShortSize-localHeaderSize, session, hops[1:], data)
	if err != nil {
		return nil, nil, err
	}
	secret := Secret(Secret(session).key("local"))
	clear(secret[localSecretSize:])

	packet := append(append(make([]byte, 0, ShortSize), forForwarder), secret[:localSecretSize]...)
	packet = append(append(packet, byte(len(hops[0].Payload))), hops[0].Payload...)
	return append(packet[:localHeaderSize], inner...), []Secret{secret, secrets[0]}, nil
}

// PeelPayment is Peel for the packet of an HTLC, which may be a local onion. The Layer's Payload may point into packet.
func PeelPayment(b *curve.Batch, key curve.Scalar, packet, data []byte) (Layer, Code) {
	switch {
	case !IsLocal(packet):
		return Peel(b, key, packet, data)
	case packet[0] == forForwarder:
		return forwardLocal(packet)
	case [localHeaderSize]byte(packet) != [localHeaderSize]byte{forPayee}:
		return Layer{}, InvalidVersion
	}
	layer, code := Peel(b, key, packet[localHeaderSize:], data)
	if layer.Next != nil { // No message can carry a packet of that size.
		return Layer{Secret: layer.Secret}, InvalidPayload
	}
	return layer, code
}

func forwardLocal(packet []byte) (layer Layer, code Code) {
	copy(layer.Secret[:localSecretSize], packet[1:])
	end := localPayloadAt + int(packet[localPayloadAt-1])
	if end < localPayloadAt+minPayload || end > localHeaderSize {
		return layer, InvalidPayload
	}
	layer.Payload, layer.Next = packet[localPayloadAt:end:end], make([]byte, ShortSize)
	layer.Next[0] = forPayee
	copy(layer.Next[localHeaderSize:], packet[localHeaderSize:])
	return layer, 0
}
