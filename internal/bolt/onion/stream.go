package onion

import (
	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
)

// streamKey is a ChaCha20 key that is used with a nonce of zeros.
type streamKey [32]byte

const (
	blockSize = 64
	// streamSlack is the capacity that fill needs beyond its stream.
	streamSlack = chacha20poly1305.Overhead
)

func (k *streamKey) cipher() chacha20.Cipher {
	c, err := chacha20.NewUnauthenticatedCipher(k[:], zeroNonce[:])
	if err != nil {
		panic(err) // both lengths are fixed
	}
	return *c
}

// fill turns zeros into the key's stream, and overwrites streamSlack bytes after them. On amd64 only the AEAD has vector
// code, which is over twice as fast even with its unwanted tag. Its stream begins at the second block.
func (k *streamKey) fill(zeros []byte) {
	first, rest := zeros[:min(blockSize, len(zeros))], zeros[min(blockSize, len(zeros)):]
	c := k.cipher()
	c.XORKeyStream(first, first)
	aead, err := chacha20poly1305.New(k[:])
	if err != nil {
		panic(err)
	}
	aead.Seal(rest[:0:len(rest)+streamSlack], zeroNonce[:], rest, nil)
}

// stream returns the first bytes of the stream that s yields for purpose.
func (s Secret) stream(purpose string, size int) []byte {
	key, stream := streamKey(s.key(purpose)), make([]byte, size, size+streamSlack)
	key.fill(stream)
	return stream
}

// xor encrypts or decrypts data in place.
func (s Secret) xor(purpose string, data []byte) {
	key := streamKey(s.key(purpose))
	c := key.cipher()
	c.XORKeyStream(data, data)
}
