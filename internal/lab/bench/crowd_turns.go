package bench

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/lab/peers"
)

// step is a peers host's part for the turn with that number.
type step func(ctx context.Context, turn int) error

// round takes each step at once, for the turn that began so many rounds before.
func (c *crowd) round(ctx context.Context, round int, steps map[int]step) error {
	g, ctx := errgroup.WithContext(ctx)
	for lag, take := range steps {
		if turn := round - lag; c.hasTurn(turn) {
			g.Go(func() error { return take(ctx, turn) })
		}
	}
	return g.Wait()
}

func (c *crowd) open(ctx context.Context, round int) error {
	return c.round(ctx, round, map[int]step{toBoot: c.boot, toConnect: c.introduce, toConfirm: c.confirm})
}

func (c *crowd) boot(ctx context.Context, turn int) error {
	_, err := askAll(ctx, c.hands, peers.Boot, c.turnOf(turn))
	return err
}

func (c *crowd) introduce(ctx context.Context, turn int) error {
	parts, err := askAll(ctx, c.hands, peers.Introduce, c.turnOf(turn))
	if err != nil {
		return err
	}
	all := map[int]peers.Identity{}
	for _, part := range parts {
		maps.Copy(all, part)
	}
	for peer, identity := range all {
		c.byID[identity.ID] = c.holders[peer]
	}
	return identities.Of(turn).Post(ctx, c.board, c.index, all)
}

func (c *crowd) confirm(ctx context.Context, turn int) error {
	parts, err := askAll(ctx, c.hands, peers.Confirm, c.turnOf(turn))
	if err != nil {
		return err
	}
	return peerEnds.Of(turn).Post(ctx, c.board, c.index, slices.Concat(parts...))
}

// readBack takes stock of the ends that it reads. Peers that have left come back for that.
func (c *crowd) readBack(ctx context.Context, m milestone) (s stock, err error) {
	visit := func(turn int) peers.Visit { return peers.Visit{Turn: c.turnOf(turn), Patience: m.Patience} }
	steps := map[int]step{toReport: func(ctx context.Context, turn int) error {
		return inParallel(ctx, len(c.hands), callsAtOnce, func(ctx context.Context, i int) error {
			report, err := peers.Collect.Call(ctx, c.hands[i].child, visit(turn))
			if err != nil {
				return err
			}
			c.locked(func() { s.add(notIdle(report.Busy)) })
			return peerReports.Of(turn).Post(ctx, c.board, c.hands[i].name, report)
		})
	}}
	if c.inTurns() {
		steps[toBoot] = c.boot
		steps[toConnect] = func(ctx context.Context, turn int) error {
			_, err := askAll(ctx, c.hands, peers.Reconnect, visit(turn))
			return err
		}
	}
	err = c.round(ctx, m.Round, steps)
	if err == nil && m.Round-toReport == c.turns()-1 {
		c.spawn(c.postPages)
	}
	return s, err
}
