package blockcursor_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/blockcursor"
)

func (d *disk) Self() group.Index { return 0 }

// emptyChain is a LightSource whose blocks the test delivers.
type emptyChain struct {
	distant
	query chain.Query
}

func (s *emptyChain) NextMatching(q chain.Query, _ func(*chain.Block))              { s.query = q }
func (s *emptyChain) OutputsPaying([]wire.OutPoint, [][]byte, func([]chain.Output)) {}

// answer returns the block for the last Query, with all up to the tip as its run.
func (s *emptyChain) answer() *chain.Block {
	header := func(int32) *wire.BlockHeader { return new(wire.BlockHeader) }
	b := chain.NewFilteredBlock(s.query.After.Height+1, header(0), s.query.Filter, nil)
	b.ChainEmpty(s.tip, header)
	return b
}

func TestARunOfEmptyBlocksEndsWhereTheGroupNeedsAStep(t *testing.T) {
	const tip = 300
	for name, c := range map[string]struct{ changes, widens, last int32 }{
		"near the tip":       {last: tip - chain.FinalDepth + 1},
		"at a change":        {changes: 150, last: 150},
		"at a larger filter": {widens: 200, last: 200},
	} {
		t.Run(name, func(t *testing.T) {
			source := &emptyChain{distant: distant{tip: tip}}
			r := blockcursor.Open(newDisk(), source, 100)
			r.Watch(func(f *chain.Filter, _ *chain.Block) {
				if r.Height() == c.widens {
					f.AddScript([]byte("new"))
				}
			})
			r.Deliver([]any{source.answer()}, func(event any) {
				b := event.(*chain.Block)
				require.Equal(t, r.Height()+1, b.Height)
				r.Done(b, b.Height == c.changes)
			})
			require.Equal(t, c.last, r.Height())
			require.Equal(t, c.last, source.query.After.Height)
			require.Equal(t, c.widens != 0, source.query.Filter.Scripts["new"])
		})
	}
}

func TestOnlyReadsAreAnsweredBeforeAServerIsHeard(t *testing.T) {
	env, source := newDisk(), &distant{tip: 100}
	blockcursor.Open(env, source, 0)
	source.lookout.Expected(env.now)
	r := blockcursor.Open(env, source, 0)
	r.Glances = true
	read, other := &group.Call{Request: &op.GetWallet{}}, &group.Call{Request: &op.Open{}}
	var handled []any
	require.False(t, r.Deliver([]any{other, read}, func(event any) { handled = append(handled, event) }))
	require.Equal(t, []any{read}, handled)
	require.NotEmpty(t, r.Stale())
}

func TestEveryListIsAnsweredBeforeAServerIsHeard(t *testing.T) {
	env, source := newDisk(), &distant{tip: 100}
	blockcursor.Open(env, source, 0)
	source.lookout.Expected(env.now)
	r := blockcursor.Open(env, source, 0)
	r.Glances = true
	for _, request := range []op.Request{&op.ListOffers{}, &op.ListTokens{}, &op.ListOutflows{}, &op.GetReceiving{}, &op.FindKey{}, &op.GetKeyUse{}} {
		answered := false
		r.Deliver([]any{&group.Call{Request: request}}, func(any) { answered = true })
		require.True(t, answered, "%T", request)
	}
}
