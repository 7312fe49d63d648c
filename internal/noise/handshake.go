// Package noise is BOLT 8: the authenticated, encrypted transport between Lightning nodes.
//
// It sets no deadlines. The caller owns the socket, and closes it after any error.
package noise

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/hashes"
)

const (
	protocolName = "Noise_XK_secp256k1_ChaChaPoly_SHA256"
	prologue     = "lightning"
	version      = 0
	pointSize    = len(curve.Point{})
)

// Identity is a key pair.
type Identity struct {
	secret curve.Scalar
	public curve.Point
}

// NewIdentity derives the public key, once for all handshakes.
func NewIdentity(secret curve.Scalar) *Identity { return &Identity{secret, curve.Public(secret)} }

// Public returns the public key.
func (id *Identity) Public() curve.Point { return id.public }

// Initiate shakes hands as the side that dialled. It succeeds only if the other side holds remote.
func (id *Identity) Initiate(socket io.ReadWriter, remote curve.Point) (*Conn, error) {
	return id.initiate(socket, remote, curve.NewSecret(rand.Reader))
}

// Respond shakes hands as the side that accepted.
func (id *Identity) Respond(socket io.ReadWriter) (*Conn, error) {
	return id.respond(socket, curve.NewSecret(rand.Reader))
}

func (id *Identity) initiate(socket io.ReadWriter, remote curve.Point, ephemeral curve.Scalar) (*Conn, error) {
	h := newHandshake(socket, remote)
	if err := h.sendEphemeral(ephemeral, remote); err != nil {
		return nil, fmt.Errorf("handshake act one: %w", err)
	}
	theirs, err := h.receiveEphemeral(ephemeral)
	if err != nil {
		return nil, fmt.Errorf("handshake act two: %w", err)
	}
	if err := h.prove(h.encrypt(h.newAct(), id.public[:]), id.secret, theirs); err != nil {
		return nil, fmt.Errorf("handshake act three: %w", err)
	}
	send, receive := split(h.chain, nil)
	return newConn(socket, remote, h.chain, send, receive), nil
}

func (id *Identity) respond(socket io.ReadWriter, ephemeral curve.Scalar) (*Conn, error) {
	h := newHandshake(socket, id.public)
	theirs, err := h.receiveEphemeral(id.secret)
	if err != nil {
		return nil, fmt.Errorf("handshake act one: %w", err)
	}
	if err := h.sendEphemeral(ephemeral, theirs); err != nil {
		return nil, fmt.Errorf("handshake act two: %w", err)
	}
	remote, err := h.receiveStatic(ephemeral)
	if err != nil {
		return nil, fmt.Errorf("handshake act three: %w", err)
	}
	receive, send := split(h.chain, nil)
	return newConn(socket, remote, h.chain, send, receive), nil
}

// handshake is what both sides accumulate over the three acts.
type handshake struct {
	cipherState
	socket     io.ReadWriter
	transcript [32]byte
	// What a batch or a socket writes to must be on the heap, so it is here.
	shared    [32]byte
	ephemeral curve.Point
	act       [1 + pointSize + 2*tagSize]byte
}

func newHandshake(socket io.ReadWriter, responder curve.Point) *handshake {
	h := &handshake{socket: socket, transcript: hashes.SHA256([]byte(protocolName))}
	h.chain = h.transcript
	h.absorb([]byte(prologue))
	h.absorb(responder[:])
	return h
}

func (h *handshake) newAct() []byte { return append(h.act[:0], version) }

func (h *handshake) absorb(data []byte) {
	h.transcript = hashes.SHA256(append(append(make([]byte, 0, 96), h.transcript[:]...), data...))
}

func (h *handshake) encrypt(act, plain []byte) []byte {
	start := len(act)
	act = h.seal(act, plain, h.transcript[:])
	h.absorb(act[start:])
	return act
}

func (h *handshake) decrypt(sealed []byte) ([]byte, error) {
	plain, err := h.open(nil, sealed, h.transcript[:])
	h.absorb(sealed)
	return plain, err
}

func (h *handshake) agree(ours curve.Scalar, theirs curve.Point) error {
	defer clear(h.shared[:])
	compute(func(b *curve.Batch) { b.ECDH(theirs, ours, &h.shared) })
	if h.shared == [32]byte{} {
		return errors.New("invalid key for ECDH")
	}
	h.mix(h.shared)
	return nil
}

// prove ends an act with a tag that only a holder of ours could make, and sends it.
func (h *handshake) prove(act []byte, ours curve.Scalar, theirs curve.Point) error {
	if err := h.agree(ours, theirs); err != nil {
		return err
	}
	_, err := h.socket.Write(h.encrypt(act, nil))
	return err
}

// check is the other end of prove.
func (h *handshake) check(tag []byte, ours curve.Scalar, theirs curve.Point) error {
	if err := h.agree(ours, theirs); err != nil {
		return err
	}
	_, err := h.decrypt(tag)
	return err
}

// readAct returns the size bytes between an act's version and its final tag, which are good until the next act.
func (h *handshake) readAct(size int) (body, tag []byte, err error) {
	act := h.act[:1+size+tagSize]
	if _, err := io.ReadFull(h.socket, act); err != nil {
		return nil, nil, err
	}
	if act[0] != version {
		return nil, nil, fmt.Errorf("unknown version %d", act[0])
	}
	return act[1 : 1+size], act[1+size:], nil
}

func (h *handshake) sendEphemeral(ephemeral curve.Scalar, theirs curve.Point) error {
	compute(func(b *curve.Batch) { b.Public(ephemeral, &h.ephemeral) })
	h.absorb(h.ephemeral[:])
	return h.prove(append(h.newAct(), h.ephemeral[:]...), ephemeral, theirs)
}

func (h *handshake) receiveEphemeral(ours curve.Scalar) (curve.Point, error) {
	key, tag, err := h.readAct(pointSize)
	if err != nil {
		return curve.Point{}, err
	}
	h.absorb(key)
	return curve.Point(key), h.check(tag, ours, curve.Point(key))
}

func (h *handshake) receiveStatic(ephemeral curve.Scalar) (curve.Point, error) {
	sealed, tag, err := h.readAct(pointSize + tagSize)
	if err != nil {
		return curve.Point{}, err
	}
	key, err := h.decrypt(sealed)
	if err != nil {
		return curve.Point{}, err
	}
	return curve.Point(key), h.check(tag, ephemeral, curve.Point(key))
}
