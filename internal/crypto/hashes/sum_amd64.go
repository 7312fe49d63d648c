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
func digestPair(longOut, shortOut *byte, long, short []byte, twice bool)

func sumAll(text []byte, jobs []job) {
	if !shaSupported {
		librarySumAll(text, jobs)
		return
	}
	for len(jobs) > 0 {
		long := &jobs[0]
		if len(jobs) == 1 || jobs[1].twice != long.twice {
			digest(&long.out[0], text[long.start:long.padded], nil, long.twice)
			jobs = jobs[1:]
			continue
		}
		short := &jobs[1]
		if short.padded-short.start > long.padded-long.start {
			long, short = short, long
		}
		digestPair(&long.out[0], &short.out[0], text[long.start:long.padded], text[short.start:short.padded], long.twice)
		jobs = jobs[2:]
	}
}

//go:noescape
func ripemd(out *[20]byte, message *[32]byte)
