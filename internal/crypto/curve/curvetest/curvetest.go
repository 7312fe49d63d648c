// Package curvetest signs for tests, which have no step to batch their work in.
package curvetest

import "harborlane.example/spliced/internal/crypto/curve"

// Sign is curve.SignRecoverable without entropy or the id.
func Sign(secret curve.Scalar, hash [32]byte) curve.Signature {
	sig, _ := curve.SignRecoverable(secret, hash, curve.Scalar{})
	return sig
}
