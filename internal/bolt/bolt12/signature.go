package bolt12

import (
	"bytes"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

const signatureRecord = 240

// The tags of the two signed forms.
const requestTag, invoiceTag = "lightninginvoice_requestsignature", "lightninginvoicesignature"

// signature is BIP 340's.
type signature [schnorr.SignatureSize]byte

func (sig *signature) layout(c *lnwire.Coder) {
	if c.Record(signatureRecord, true) {
		c.Fixed(sig[:])
	}
}

// merkleRoot covers all but the signatures, of which the stream must have more.
func (s stream) merkleRoot() *chainhash.Hash {
	s = s.only(func(t uint64) bool { return !isSignature(t) })
	nonceTag := slices.Concat([]byte("LnNonce"), s[0].bytes)
	level := make([]*chainhash.Hash, len(s))
	for i, r := range s {
		level[i] = branch(chainhash.TaggedHash([]byte("LnLeaf"), r.bytes), chainhash.TaggedHash(nonceTag, lnwire.AppendBigSize(nil, r.kind)))
	}
	for width := 1; width < len(level); width *= 2 {
		for i := 0; i+width < len(level); i += 2 * width {
			level[i] = branch(level[i], level[i+width])
		}
	}
	return level[0]
}

func branch(a, b *chainhash.Hash) *chainhash.Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return chainhash.TaggedHash([]byte("LnBranch"), a[:], b[:])
}

func (s stream) digest(tag string) []byte {
	return chainhash.TaggedHash([]byte(tag), s.merkleRoot()[:])[:]
}

// signed returns the stream with a layout's records and a signature.
func (s stream) signed(tag string, key curve.Scalar, layout func(*lnwire.Coder)) ([]byte, error) {
	s, err := s.extend(layout)
	if err != nil {
		return nil, err
	}
	sig, ok := curve.SignSchnorr(key, [32]byte(s.digest(tag)))
	if !ok {
		return nil, errors.New("the key cannot sign")
	}
	s, err = s.extend((*signature)(&sig).layout)
	return s.encode(), err
}

var errSignature = errors.New("the signature is missing or wrong")

func (s stream) verify(tag string, signer curve.Point, sig *signature) error {
	key, err := schnorr.ParsePubKey(signer[1:])
	if err != nil {
		return errSignature
	}
	parsed, err := schnorr.ParseSignature(sig[:])
	if err != nil || !parsed.Verify(s.digest(tag), key) {
		return errSignature
	}
	return nil
}
