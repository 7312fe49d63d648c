package service

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/keeper/token"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/keeper/tower/towertest"
	"harborlane.example/spliced/internal/lab/simchain"
)

// pruning is a node that has the blocks from floor on, and prunes up to then once its oldest has been read.
type pruning struct {
	chain.Source
	floor, then int32
}

func (p *pruning) FirstServed(_ context.Context, first, limit int32) (int32, error) {
	return min(max(first, p.floor), limit), nil
}

func (p *pruning) Next(after chain.Cursor, deliver func(*chain.Block)) {
	if after.Height+1 >= p.floor {
		p.floor = max(p.floor, p.then)
		p.Source.Next(after, deliver)
	}
}

func TestATowerGoesOnWhileThePastThatItReadsIsPruned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sim := simchain.New(time.Now())
		for range 60 {
			sim.Mine(time.Now())
		}
		s, err := Open(Config{FS: vfs.NewMem(), Dir: "tower", Chain: sim.Source(), Tokens: issuer, Raise: func(any) {}, Log: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		ctx, stop := context.WithCancel(t.Context())
		defer func() {
			stop()
			synctest.Wait()
			require.NoError(t, s.Close())
		}()
		go s.Follow(ctx)

		tip := sim.Tip().Height
		node := &pruning{Source: sim.Source(), floor: tip - 50, then: tip - 30}
		require.ErrorContains(t, s.ReadPast(ctx, node), "pruned")
		sim.Mine(time.Now())
		synctest.Wait()
		require.Equal(t, sim.Tip(), s.At())

		require.NoError(t, s.ReadPast(ctx, node))
		require.False(t, s.LacksPast())
		enrolment, err := issuer.Issue(token.Terms{Name: "test", Uses: 1})
		require.NoError(t, err)
		c := towertest.New(1)
		report, err := s.Call(ctx, c.Caller, c.Update(enrolment, 1))
		require.NoError(t, err)
		require.Equal(t, tip-30, report.(*tower.Report).Since)
	})
}
