//go:build !amd64

package hashes

func sum(out *[32]byte, data []byte, twice bool) { librarySum(out, data, twice) }
