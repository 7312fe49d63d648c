package onchain

import (
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/ln"
)

func TestEachClaimInABlockCollectsOneYoungerHTLCOfItsHash(t *testing.T) {
	const amount ln.Sat = 100_000
	for claims := range 3 {
		t.Run(fmt.Sprint(claims), func(t *testing.T) {
			w := newWorld(t)
			old := w.bob.latest()
			first, second := w.alice.offer(amount, 100), w.alice.offer(amount, 100)
			second.preimage = first.preimage
			w.bob.claims = map[wire.OutPoint]ln.Preimage{}
			for i := range claims {
				w.bob.claims[wire.OutPoint{Index: uint32(i)}] = first.preimage
			}
			w.bob.watch(old)
			w.force(w.alice.commitment(w.number(), w.fundings[0]))
			w.mine(5)
			require.True(t, w.bob.closer.LacksPoint())
			w.bob.closer.NameNewer(w.alice.point(w.number()))
			w.mine(5)
			w.bob.restart()
			w.mine(5)
			w.bob.expectGain(bobStart + ln.Sat(claims)*amount)
		})
	}
}
