package blockcursor_test

import (
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

// stranger is a server that never saw a losing branch. It guesses the fork as a chain.Client does.
type stranger struct {
	chain.Source
	chain *simchain.Chain
}

func (s stranger) Next(after chain.Cursor, deliver func(*chain.Block)) {
	if after.Hash != (chainhash.Hash{}) && s.chain.Block(after.Height).Hash != after.Hash {
		after = chain.Cursor{Height: after.Height - (chain.FinalDepth - 1)}
	}
	s.Source.Next(after, deliver)
}

func TestAReorgIsReadFromItsForkOnAServerThatNeverSawTheOldBranch(t *testing.T) {
	const tip = start + 200
	for _, depth := range []int32{1, 2, 3, 4, 7, 144} {
		t.Run(fmt.Sprint(depth), func(t *testing.T) {
			r := newReader(t, 0)
			r.matters = tip
			r.mine(tip - start)
			r.world.Run()
			r.source = stranger{r.source, r.chain}
			// The second begins from a trail that the first has cut and mended.
			for _, top := range []int32{tip, tip + 1} {
				r.Stop()
				require.NoError(t, r.chain.Reorg(r.world.Now(), int(depth)))
				r.seen, r.matters = nil, top+1
				r.Restart()
				var want []int32
				for height := top - depth + 1; height <= top+1; height++ {
					want = append(want, height)
				}
				r.sees(want...)
			}
		})
	}
}
