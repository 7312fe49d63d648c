// Package noise is BOLT 8: the authenticated, encrypted transport between Lightning nodes.
//
// It sets no deadlines. The caller owns the socket, and closes it after any error.
package noise

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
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
// The first messages, if any, share a write with the last act.
func (id *Identity) Initiate(socket io.ReadWriter, remote curve.Point, first ...[]byte) (*Conn, error) {
	return id.initiate(socket, remote, curve.NewSecret(rand.Reader), first...)
}

// Respond shakes hands as the side that accepted.
func (id *Identity) Respond(socket io.ReadWriter) (*Conn, error) {
	return id.respond(socket, curve.NewSecret(rand.Reader))
}

// Each side goes to the curve twice, with all that it can compute by then, since a batch of three costs
// no more than one of one.

func (id *Identity) initiate(socket io.ReadWriter, remote curve.Point, ephemeral curve.Scalar, first ...[]byte) (*Conn, error) {
	h := newHandshake(socket, remote)
	defer clear(h.shared[:])
	compute(false, func(b *curve.Batch) {
		b.Public(ephemeral, &h.ephemeral)
		b.ECDH(remote, ephemeral, &h.shared[actOne])
	})
	if err := h.sendEphemeral(actOne); err != nil {
		return nil, fmt.Errorf("handshake act one: %w", err)
	}
	err := h.receiveEphemeral(actTwo, func(b *curve.Batch, theirs curve.Point) {
		b.ECDH(theirs, ephemeral, &h.shared[actTwo])
		b.ECDH(theirs, id.secret, &h.shared[actThree])
	})
	if err != nil {
		return nil, fmt.Errorf("handshake act two: %w", err)
	}
	last, err := h.prove(actThree, h.encrypt(h.newAct(), id.public[:]))
	if err != nil {
		return nil, fmt.Errorf("handshake act three: %w", err)
	}
	send, receive := split(h.chain, nil)
	c := newConn(socket, remote, h.chain, send, receive)
	if err := c.writeAfter(socket, last, first); err != nil {
		return nil, fmt.Errorf("handshake act three: %w", err)
	}
	return c, nil
}

func (id *Identity) respond(socket io.ReadWriter, ephemeral curve.Scalar) (*Conn, error) {
	h := newHandshake(socket, id.public)
	defer clear(h.shared[:])
	err := h.receiveEphemeral(actOne, func(b *curve.Batch, theirs curve.Point) {
		b.ECDH(theirs, id.secret, &h.shared[actOne])
		b.Public(ephemeral, &h.ephemeral)
		b.ECDH(theirs, ephemeral, &h.shared[actTwo])
	})
	if err != nil {
		return nil, fmt.Errorf("handshake act one: %w", err)
	}
	if err := h.sendEphemeral(actTwo); err != nil {
		return nil, fmt.Errorf("handshake act two: %w", err)
	}
	remote, err := h.receiveStatic(ephemeral)
	if err != nil {
		return nil, fmt.Errorf("handshake act three: %w", err)
	}
	receive, send := split(h.chain, nil)
	return newConn(socket, remote, h.chain, send, receive), nil
}

type act int

const (
	actOne act = iota
	actTwo
	actThree
)

// handshake is what both sides accumulate over the three acts.
type handshake struct {
	cipherState
	socket     io.ReadWriter
	transcript [32]byte
	// What a batch or a socket writes to must be on the heap, so it is here.
	shared    [3][32]byte // by act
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

// agree mixes in an act's shared secret.
func (h *handshake) agree(a act) error {
	defer clear(h.shared[a][:])
	if h.shared[a] == [32]byte{} {
		return errors.New("invalid key for ECDH")
	}
	h.mix(h.shared[a])
	return nil
}

// prove ends an act with a tag that only a holder of its shared secret could make.
func (h *handshake) prove(a act, body []byte) ([]byte, error) {
	if err := h.agree(a); err != nil {
		return nil, err
	}
	return h.encrypt(body, nil), nil
}

// check is the other end of prove.
func (h *handshake) check(a act, tag []byte) error {
	if err := h.agree(a); err != nil {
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

func (h *handshake) sendEphemeral(a act) error {
	h.absorb(h.ephemeral[:])
	whole, err := h.prove(a, append(h.newAct(), h.ephemeral[:]...))
	if err != nil {
		return err
	}
	_, err = h.socket.Write(whole)
	return err
}

// receiveEphemeral has use queue the operations that the other side's key allows.
func (h *handshake) receiveEphemeral(a act, use func(*curve.Batch, curve.Point)) error {
	key, tag, err := h.readAct(pointSize)
	if err != nil {
		return err
	}
	h.absorb(key)
	compute(a == actOne, func(b *curve.Batch) { use(b, curve.Point(key)) })
	return h.check(a, tag)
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
	compute(true, func(b *curve.Batch) { b.ECDH(curve.Point(key), ephemeral, &h.shared[actThree]) })
	return curve.Point(key), h.check(actThree, tag)
}
