// Package signmessage signs texts with a node's key, in the form that lnd and Core Lightning share.
package signmessage

import (
	"encoding/base32"
	"errors"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

const (
	// prefix keeps a text from passing for a gossip message, which is hashed the same way.
	prefix = "Lightning Signed Message:"
	// header, plus the recovery id, is the first byte of a compact signature by a compressed key.
	header = 31
)

var zbase32 = base32.NewEncoding("ybndrfg8ejkmcpqxot1uwisza345h769").WithPadding(base32.NoPadding)

func digest(message string) [32]byte { return chainhash.DoubleHashH([]byte(prefix + message)) }

// Sign returns a recoverable signature in zbase32. It is deterministic, because some applications derive keys from one.
func Sign(key curve.Scalar, message string) (string, error) {
	sig, id := curve.SignRecoverable(key, digest(message), curve.Scalar{})
	if sig == (curve.Signature{}) {
		return "", errors.New("the signature failed its check")
	}
	return zbase32.EncodeToString(append([]byte{header + id}, sig[:]...)), nil
}

// Verify reports whether a node has signed the message. The error is for a text that does not have the form of a signature.
func Verify(signer ln.NodeID, message, signature string) (bool, error) {
	raw, err := zbase32.DecodeString(signature)
	if err != nil || len(raw) != 1+len(curve.Signature{}) {
		return false, errors.New("must be 104 characters of zbase32")
	}
	key, err := curve.Recover(digest(message), curve.Signature(raw[1:]), raw[0]-header)
	return err == nil && key == signer, nil
}
