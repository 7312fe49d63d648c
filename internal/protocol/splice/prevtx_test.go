package splice_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/splice"
)

func TestACountInPrevTxCannotClaimMemory(t *testing.T) {
	version, many, input := []byte{2, 0, 0, 0}, []byte{0xfe, 0, 0x70, 1, 0}, append([]byte{1}, make([]byte, 41)...)
	for name, prev := range map[string][]byte{
		"inputs":        slices.Concat(version, many),
		"outputs":       slices.Concat(version, input, []byte{0xfe, 0, 0, 6, 0}),
		"witness items": slices.Concat(version, []byte{0, 1}, input, []byte{0}, []byte{0xfe, 0, 0, 0x3d, 0}),
	} {
		var before, after runtime.MemStats
		b := splice.NewBuilder(ln.ChannelID{}, false, wire.OutPoint{}, wire.TxOut{})
		runtime.ReadMemStats(&before)
		err := b.Receive(&lnwire.TxAddInput{PrevTx: prev})
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; err == nil || used > 1<<20 {
			t.Errorf("%s: %d bytes of prevtx took %d bytes of memory, and the error is %v", name, len(prev), used, err)
		}
	}
}
