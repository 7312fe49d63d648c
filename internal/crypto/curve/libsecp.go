package curve

/*
#cgo noescape curve_run
#cgo nocallback curve_run
#cgo noescape curve_valid_point
#cgo nocallback curve_valid_point
#cgo noescape curve_to_der
#cgo nocallback curve_to_der
#cgo noescape curve_from_der
#cgo nocallback curve_from_der
#include "libsecp.h"
*/
import "C"

import (
	"bytes"
	"crypto/rand"
	"errors"
	"unsafe"

	_ "github.com/ethereum/go-ethereum/crypto/secp256k1" // compiles and links libsecp256k1
)

// This compiles only while the two definitions of a job have the same size.
var _ [unsafe.Sizeof(job{})]byte = [C.sizeof_curve_job]byte{}

func startLibsecp() {
	// Blinding against side channels. It changes no result.
	var seed [32]byte
	rand.Read(seed[:])
	if C.curve_init(first(seed[:])) != 1 {
		panic("curve: libsecp256k1 did not start")
	}
}

func first(b []byte) *C.uint8_t { return (*C.uint8_t)(&b[0]) }

// libsecp runs jobs one after another in a single call into C.
type libsecp struct{}

func (libsecp) name() string { return libsecpName }

func (libsecp) run(jobs []job) {
	C.curve_run((*C.curve_job)(unsafe.Pointer(&jobs[0])), C.size_t(len(jobs)))
}

// Valid reports whether p is a point on the curve.
func Valid(p Point) bool { return C.curve_valid_point(first(p[:])) == 1 }

const maxDER = 72

// DER returns the form that transactions carry, without the sighash byte.
func (s Signature) DER() []byte {
	der := make([]byte, maxDER+1) // callers append the sighash byte
	return der[:C.curve_to_der(first(der), maxDER, first(s[:]))]
}

// ParseDER reverses DER, and accepts no other encoding.
func ParseDER(der []byte) (Signature, error) {
	var sig Signature
	// The library reads a number that is out of range as zero; encoding it again shows that.
	if len(der) == 0 || C.curve_from_der(first(sig[:]), first(der), C.size_t(len(der))) != 1 || !bytes.Equal(sig.DER(), der) {
		return Signature{}, errors.New("signature is not strict DER")
	}
	return sig, nil
}
