package curve

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

// The answers are from textbook ECDSA in Python, with the nonce SHA-256(entropy || key || hash || tag).
// Each input is the SHA-256 of its text.
func TestHedgedSignaturesHaveKnownAnswers(t *testing.T) {
	of := func(text string) Scalar { return sha256.Sum256([]byte(text)) }
	for _, v := range []struct{ key, message, entropy, signature string }{
		{"key", "message", "entropy", "ed01e530af161e0bc9d09d5164ccd1c5264c39ede896f91a5f6326b23222d7d9215365e622438d32b35e17f0755953874a40cc01d88281c293a8ef590833f014"},
		{"another key", "message", "entropy", "874f0c318bc386c07dd945e12068eda35b68ce053e6ca71708dfc912de3a9f9d601c8d9fab25915675f4c1e477e01ead92ece15f44b1624dd516e870f5fa191a"},
		{"key", "another message", "entropy", "499b4d5bac0fedc1d1e4ce537eceb94d9ad79e296389c53c9c2c8a97c698cadb63feb1a072f24fc836ce6651227de3f18bdef98710572f307304ada09d0cc647"},
		{"key", "message", "other entropy", "f06970a26998588d152cf90b07241364dc0c32049b7e349809baad2e4f716826229775ff55900592685b1e45bc4b8e7adbbef4e7b1fc38e9f505497c3642f1cb"},
	} {
		entropy := of(v.entropy)
		for _, backend := range append([]candidate{{backend: libsecp{}}}, vectors...) {
			sigs := make([]Signature, 16) // enough for the vector kernels to take them
			b := NewBatchFrom(bytes.NewReader(bytes.Repeat(entropy[:], len(sigs))))
			b.engine = backend
			for i := range sigs {
				b.Sign(of(v.key), of(v.message), &sigs[i])
			}
			b.Wait()
			for _, sig := range sigs {
				require.Equal(t, v.signature, hex.EncodeToString(sig[:]), backend.name())
			}
		}
		sig, _ := SignRecoverable(of(v.key), of(v.message), entropy)
		require.Equal(t, v.signature, hex.EncodeToString(sig[:]))
	}
}
