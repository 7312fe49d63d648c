package onion

import "harborlane.example/spliced/internal/crypto/curve"

// A payer's only trampoline is its own peer, and reads both layers of its onion. So a payer that uses short onions gives it the
// payload as it is. The packet has ShortSize bytes, and the header of a local onion's forwarder.

const forTrampoline = 3

// IsLocalRelay reports whether a payment's packet is such a one.
func IsLocalRelay(packet []byte) bool { return len(packet) == ShortSize && packet[0] == forTrampoline }

// BuildLocalRelay returns nil if the payload does not fit. The secrets stand for those of the outer and the inner onion.
func BuildLocalRelay(session curve.Scalar, payload []byte) ([]byte, []Secret) {
	if len(payload) > ShortSize-localPayloadAt {
		return nil, nil
	}
	packet, secret := make([]byte, ShortSize), Secret(session).key("local")
	packet[0], packet[localPayloadAt-1] = forTrampoline, byte(len(payload))
	copy(packet[1:], secret[:localSecretSize])
	copy(packet[localPayloadAt:], payload)
	outer, inner := ReadLocalRelay(packet)
	return packet, []Secret{outer, inner.Secret}
}

// ReadLocalRelay takes a packet for which IsLocalRelay holds. The Layer's Payload points into it, and is nil if its length is wrong.
func ReadLocalRelay(packet []byte) (outer Secret, inner Layer) {
	copy(outer[:localSecretSize], packet[1:])
	inner.Secret = outer.key("trampoline")
	if end := localPayloadAt + int(packet[localPayloadAt-1]); end <= len(packet) {
		inner.Payload = packet[localPayloadAt:end:end]
	}
	return outer, inner
}
