package hashes

import (
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

//go:generate go run -C ../curve/lanes/gen . -part digest -out ../../../hashes/digest_amd64.s

var shaSupported = cpu.X86.HasAVX2 && hasSHA()

func hasSHA() bool

//go:noescape
func digest(out *byte, body, tail []byte, twice bool)

// sum pads the message itself and makes one call. On one block, the library spends as long again as
// the processor does.
func sum(out *[32]byte, data []byte, twice bool) {
	if !shaSupported {
		librarySum(out, data, twice)
		return
	}
	const block, lengthSize = sha256.BlockSize, 8
	var room [2 * block]byte
	whole := len(data) &^ (block - 1)
	rest := copy(room[:block], data[whole:])
	room[rest] = 0x80
	tail := room[:(rest+lengthSize)&^(block-1)+block]
	binary.BigEndian.PutUint64(tail[len(tail)-lengthSize:], 8*uint64(len(data)))
	digest(&out[0], data[:whole], tail, twice)
}

//go:noescape
func ripemd(out *[20]byte, message *[32]byte)
