//go:build !amd64

package hashes

import "golang.org/x/crypto/ripemd160" //nolint:staticcheck // It is deprecated for new uses, and Bitcoin's scripts are defined with it.

func sum(out *[32]byte, data []byte, twice bool) { librarySum(out, data, twice) }

func sumAll(text []byte, jobs []job) { librarySumAll(text, jobs) }

func ripemd(out *[20]byte, message *[32]byte) {
	h := ripemd160.New()
	h.Write(message[:])
	h.Sum(out[:0])
}
