package chain_test

import (
	"runtime"
	"testing"
	"weak"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
)

// withheld is a Source that keeps every callback, and answers when it is told to.
type withheld struct {
	chain.Source
	answers []func()
}

func (w *withheld) Next(_ chain.Cursor, done func(*chain.Block)) {
	w.answers = append(w.answers, func() { done(nil) })
}

func (w *withheld) Outputs(_ []wire.OutPoint, done func([]chain.Output)) {
	w.answers = append(w.answers, func() { done(nil) })
}

func (w *withheld) Mempool(_ []wire.OutPoint, done func([]*wire.MsgTx)) {
	w.answers = append(w.answers, func() { done(nil) })
}

func (w *withheld) Broadcast(_ *wire.MsgTx, done func(error)) {
	w.answers = append(w.answers, func() { done(nil) })
}

func TestALeaseKeepsOnlyTheCallbacksThatWillRun(t *testing.T) {
	var source withheld
	leased, end := chain.Lease(&source)
	answered := 0
	ask := func() (freed func() bool) {
		group := &struct{ answered *int }{&answered}
		leased.Next(chain.Cursor{}, func(*chain.Block) { *group.answered++ })
		leased.Outputs(nil, func([]chain.Output) { *group.answered++ })
		leased.Mempool(nil, func([]*wire.MsgTx) { *group.answered++ })
		leased.Broadcast(nil, func(error) { *group.answered++ })
		handle := weak.Make(group)
		return func() bool {
			runtime.GC()
			return handle.Value() == nil
		}
	}
	answer := func(from int) {
		for _, give := range source.answers[from:] {
			give()
		}
	}

	freed := ask()
	require.False(t, freed())
	answer(0)
	require.Equal(t, 4, answered)
	require.True(t, freed(), "those that have run")

	freed = ask()
	end()
	require.True(t, freed(), "those that waited at the end")
	require.True(t, ask()(), "those that came after it")
	require.Len(t, source.answers, 12, "every request reaches the source")
	answer(4)
	require.Equal(t, 4, answered)
}
