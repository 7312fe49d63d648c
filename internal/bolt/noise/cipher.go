package noise

import (
	"crypto/cipher"
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"

	"harborlane.example/spliced/internal/crypto/hashes"
)

const (
	tagSize = chacha20poly1305.Overhead
	// usesPerKey is how many times a key encrypts before the next one is derived from it.
	usesPerKey = 1000
)

// cipherState is a key, its count of uses, and the chain that the next key comes from.
type cipherState struct {
	key   [32]byte
	uses  uint32
	chain [32]byte
	aead  cipher.AEAD // nil until the key is first used
	nonce [chacha20poly1305.NonceSize]byte
}

// split is BOLT 8's HKDF: two keys from a chaining key and a secret.
func split(chain [32]byte, secret []byte) (first, second [32]byte) {
	key := hashes.HMAC(chain[:], secret)
	first = hashes.HMAC(key[:], []byte{1})
	return first, hashes.HMAC(key[:], first[:], []byte{2})
}

func (s *cipherState) reset(chain, key [32]byte) { *s = cipherState{chain: chain, key: key} }

// mix moves on to a key that depends on secret.
func (s *cipherState) mix(secret [32]byte) { s.reset(split(s.chain, secret[:])) }

// take returns the first of so many nonces. A frame takes two, so it never spans a change of key.
func (s *cipherState) take(uses uint32) (nonce uint32) {
	if s.uses == usesPerKey {
		s.mix(s.key)
	}
	s.uses += uses
	return s.uses - uses
}

// advance readies the library for one use.
func (s *cipherState) advance() {
	nonce := s.take(1)
	binary.LittleEndian.PutUint32(s.nonce[4:], nonce)
	if s.aead != nil {
		return
	}
	var err error
	s.aead, err = chacha20poly1305.New(s.key[:])
	if err != nil {
		panic(err) // only for a key of another length
	}
}

func (s *cipherState) seal(dst, plain, associated []byte) []byte {
	s.advance()
	return s.aead.Seal(dst, s.nonce[:], plain, associated)
}

func (s *cipherState) open(dst, sealed, associated []byte) ([]byte, error) {
	s.advance()
	return s.aead.Open(dst, s.nonce[:], sealed, associated)
}
