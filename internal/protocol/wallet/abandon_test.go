package wallet

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestATransactionThatCanStillBeMinedIsNeverGivenUp(t *testing.T) {
	r := funded(t, 100_000)
	theirs := r.foreignCoin()[0]
	r.mine(1)
	tx, fee := r.signed(10_000, market, theirs)
	r.chain.Hold(theirs)
	r.publish(tx)
	r.mine(giveUpAfter + 10)
	r.group.Crash()
	r.mine(1)
	require.Len(t, r.group.Keys(keyspace.PublishedTxs), 1)
	r.shows(0, 90_000-fee, 0)
	r.chain.Release(theirs)
	r.mine(chain.FinalDepth)
	r.shows(90_000-fee, 0, 0)
}

// staleAnswers has look-ups lack every output, as of a block that the server then loses.
type staleAnswers struct {
	chain.Source
	left int
}

func (s *staleAnswers) Outputs(outpoints []wire.OutPoint, done func([]chain.Output)) {
	if s.left--; s.left >= 0 {
		done(make([]chain.Output, len(outpoints)))
		return
	}
	s.Source.Outputs(outpoints, done)
}

// mineAmidStaleBlocks mines three times three blocks, and has the look-ups after the first two of each lack their outputs.
func (r *rig) mineAmidStaleBlocks(then func()) {
	for range 3 {
		r.do(func() { r.w.source = &staleAnswers{r.chain.Source(), chain.FinalDepth - 1} })
		r.mine(chain.FinalDepth)
		then()
	}
}

func TestAnAnswerFromAStaleBlockGivesUpNoTransaction(t *testing.T) {
	r := funded(t, 100_000)
	theirs := r.foreignCoin()[0]
	tx, fee := r.signed(10_000, market, theirs)
	r.chain.Hold(theirs)
	r.publish(tx)
	r.mine(giveUpAfter + 10)
	r.mineAmidStaleBlocks(func() {
		require.Len(t, r.group.Keys(keyspace.PublishedTxs), 1)
		r.shows(0, 90_000-fee, 0)
	})
}

func TestAnAnswerFromAStaleBlockEndsNoDoubt(t *testing.T) {
	r := newRig(t, simchain.New(epoch), func(w *Wallet) { w.FromSeed = true })
	r.undoClose()
	r.mine(2 * keepDepth)
	r.mineAmidStaleBlocks(func() { require.Equal(t, op.DoubtUndone, r.view().Doubts) })
}

func TestAWalletThatRestartsAtEveryBlockStillGivesUp(t *testing.T) {
	r := funded(t, 100_000)
	hopeless, _ := r.signed(10_000, market, wire.OutPoint{Index: 1})
	r.publish(hopeless)
	r.mine(giveUpAfter - chain.FinalDepth)
	for range chain.FinalDepth + 1 {
		r.group.Crash()
		r.mine(1)
	}
	r.shows(100_000, 0, 0)
}
