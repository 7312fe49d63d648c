package service

import (
	"context"
	"errors"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/keeper/tower"
)

// pastPatience is the wait for a past block, before the node is asked whether it still has that.
const pastPatience = time.Second

// Archive is a Bitcoin node that may prune its blocks.
type Archive interface {
	chain.Source
	// FirstServed is as for a chain.Client.
	FirstServed(ctx context.Context, first, limit int32) (int32, error)
}

// LacksPast reports whether ReadPast has yet to succeed on this store.
func (s *Service) LacksPast() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tower.LacksPast()
}

// ReadPast runs beside Follow, and gives the tower the commitments of the last blocks that the node has. After an error
// it may be called again, with another Archive, since a Source goes on asking for a block that is gone.
func (s *Service) ReadPast(ctx context.Context, node Archive) error {
	tip := node.Tip().Height
	first, err := node.FirstServed(ctx, max(1, tip+1-tower.LookBack), tip+1)
	if err != nil {
		return err
	}
	past, blocks := tower.NewPast(first), make(chan *chain.Block, 1)
	next := func() { node.Next(past.At(), func(b *chain.Block) { blocks <- b }) }
	next()
	for {
		adopted, wanted := false, past.At().Height+1
		s.step(func() { adopted = s.tower.Adopt(past) })
		if adopted {
			return nil
		}
		coming := blocks
		if past.At().Height > s.At().Height { // The tower has to catch up first.
			coming = nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case b := <-coming:
			past.Connect(b)
			next()
		case <-time.After(pastPatience):
			if served, err := node.FirstServed(ctx, wanted, wanted+1); err == nil && served > wanted {
				return errors.New("the Bitcoin node has pruned the next block")
			}
		}
	}
}
