package simchain

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// nonceRun is how many nonces a core tries at a time: a few milliseconds' work.
const nonceRun = 1 << 16

// nextBits returns the target of the block after the tip.
func (c *Chain) nextBits() uint32 {
	last, period := c.tip().msg.Header, int(c.network.Period())
	if len(c.best)%period != 0 {
		return last.Bits
	}
	return c.network.Retarget(last.Bits, last.Timestamp.Sub(c.best[len(c.best)-period].msg.Header.Timestamp))
}

// Solve gives a header the lowest nonce that meets its target, so the result does not depend on the number of cores.
func Solve(header *wire.BlockHeader) {
	nonces := []int64{search(*header, 0)}
	for next := int64(nonceRun); slices.Max(nonces) < 0; {
		nonces = make([]int64, runtime.GOMAXPROCS(0))
		var workers sync.WaitGroup
		for i := range nonces {
			from := next
			workers.Go(func() { nonces[i] = search(*header, from) })
			next += nonceRun
		}
		workers.Wait()
	}
	header.Nonce = uint32(nonces[slices.IndexFunc(nonces, func(n int64) bool { return n >= 0 })])
}

// search returns -1 if no nonce of the run will do.
func search(header wire.BlockHeader, from int64) int64 {
	var raw bytes.Buffer
	_ = header.Serialize(&raw) // A Buffer takes everything.
	// The first 64 bytes are the same for every nonce.
	inner, tail := sha256.New(), raw.Bytes()[sha256.BlockSize:]
	inner.Write(raw.Bytes()[:sha256.BlockSize])
	midstate, resume := must(inner.(encoding.BinaryMarshaler).MarshalBinary()), inner.(encoding.BinaryUnmarshaler)
	target := blockchain.CompactToBig(header.Bits)
	top := binary.BigEndian.Uint64(target.FillBytes(make([]byte, sha256.Size)))
	for nonce, first := from, make([]byte, 0, sha256.Size); nonce < from+nonceRun; nonce++ {
		_ = resume.UnmarshalBinary(midstate)
		binary.LittleEndian.PutUint32(tail[len(tail)-4:], uint32(nonce))
		inner.Write(tail)
		hash := sha256.Sum256(inner.Sum(first))
		if binary.LittleEndian.Uint64(hash[24:]) <= top && blockchain.HashToBig(new(chainhash.Hash(hash))).Cmp(target) <= 0 {
			return nonce
		}
	}
	return -1
}
