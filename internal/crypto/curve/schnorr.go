package curve

import (
	"crypto/subtle"
	"slices"

	"harborlane.example/spliced/internal/crypto/hashes"
)

// SignSchnorr makes BIP 340's signature, with auxiliary data of zeros, so one hash always gets the same. It reports false
// if secret is not a valid key.
func SignSchnorr(secret Scalar, hash [32]byte) (sig [64]byte, ok bool) {
	d, public := evenKey(secret)
	masked := tagged("BIP0340/aux", make([]byte, 32))
	subtle.XORBytes(masked[:], masked[:], d[:])
	k, r := evenKey(tagged("BIP0340/nonce", masked[:], public, hash[:]).modulo())
	s := AddScalars(k, MulScalars(tagged("BIP0340/challenge", r, public, hash[:]).modulo(), d))
	if !usable(secret.number()) || !usable(s.number()) {
		return sig, false
	}
	return [64]byte(slices.Concat(r, s[:])), true
}

// evenKey returns secret or its negation, whichever has a public key with an even y, and that key's x.
func evenKey(secret Scalar) (_ Scalar, x []byte) {
	public, negated := Public(secret), MulScalars(secret, minusOne)
	subtle.ConstantTimeCopy(int(public[0]&1), secret[:], negated[:])
	return secret, public[1:]
}

// minusOne is the group order less one.
var minusOne = Scalar{
	0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xfe,
	0xba, 0xae, 0xdc, 0xe6, 0xaf, 0x48, 0xa0, 0x3b, 0xbf, 0xd2, 0x5e, 0x8c, 0xd0, 0x36, 0x41, 0x40,
}

func tagged(tag string, parts ...[]byte) *Scalar {
	prefix := hashes.SHA256([]byte(tag))
	return new(Scalar(hashes.SHA256(slices.Concat(prefix[:], prefix[:], slices.Concat(parts...)))))
}

func (s *Scalar) modulo() Scalar { return s.reduced().Bytes() }
