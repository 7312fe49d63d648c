package curve

import "harborlane.example/spliced/internal/crypto/hashes"

// nonceTag keeps these hashes apart from any other use of a key.
const nonceTag = "spliced ECDSA nonce"

// hedgedNonce derives a signature's nonce as BIP 340 does, from fresh entropy, the key and the message. It stays secret
// and never serves two messages even if the entropy repeats, as it would in a restored machine. RFC 6979 promises the
// same with nine times the hashing. See journal/cheaper-signatures.md.
//
// Zero entropy gives zero, which asks for RFC 6979's deterministic nonce.
func hedgedNonce(secret Scalar, hash [32]byte, entropy Scalar) Scalar {
	if entropy.number().Zero() == 1 {
		return Scalar{}
	}
	var text [3*32 + len(nonceTag)]byte
	*(*Scalar)(text[:]), *(*Scalar)(text[32:]), *(*[32]byte)(text[64:]) = entropy, secret, hash
	copy(text[96:], nonceTag)
	return hashes.SHA256(text[:])
}
