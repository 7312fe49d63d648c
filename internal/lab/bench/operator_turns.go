package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/workload"
)

const (
	channelsPerOpen = 400
	opensAtOnce     = 16
	// readsAtOnce is how many channels the hub is asked for in one call.
	readsAtOnce = 1024
)

// peerIdentities waits for those of a turn, from every peers host.
func (h *host) peerIdentities(ctx context.Context, turn int) (map[int]peers.Identity, error) {
	parts, err := identities.Of(turn).Gather(ctx, h.board, h.PeerHosts)
	all := map[int]peers.Identity{}
	for _, part := range parts {
		maps.Copy(all, part)
	}
	return all, err
}

// openings returns the numbers of the channels that each request of a turn opens.
func (l *layout) openings(plan *workload.Schedule, turn int) [][]int {
	return slices.Collect(slices.Chunk(plan.ChannelsOf(l.turnOf(turn)), channelsPerOpen))
}

// open opens the channels of a turn, and returns their funding transactions.
func (o *operator) open(ctx context.Context, turn int) ([]chainhash.Hash, error) {
	if !o.hasTurn(turn) {
		return nil, nil
	}
	plan, planErr := o.plan()
	identities, err := o.peerIdentities(ctx, turn)
	if err := errors.Join(planErr, err); err != nil {
		return nil, err
	}
	batches := o.openings(plan, turn)
	named, fundings := make([][]ln.ShortID, len(batches)), make([]chainhash.Hash, len(batches))
	err = inParallel(ctx, len(batches), opensAtOnce, func(ctx context.Context, i int) error {
		request := &op.Open{Key: fmt.Sprint("open from ", batches[i][0])}
		for _, n := range batches[i] {
			c := plan.Channels[n]
			request.Channels = append(request.Channels, op.NewChannel{Peer: identities[c.Peer].ID, Capacity: 2 * c.Opening, Push: c.Opening.Msat()})
		}
		opened, err := ask(ctx, o.node, hub.Open, request)
		if err == nil {
			named[i], fundings[i] = opened.Channels, opened.TxID
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return fundings, aliases.Post(ctx, o.board, turn, slices.Concat(named...))
}

// readFinals posts the hub's ends of a turn's channels, and takes stock of them.
func (o *operator) readFinals(ctx context.Context, turn int, patience time.Duration) (s stock, err error) {
	if !o.hasTurn(turn) {
		return s, nil
	}
	plan, err := o.plan()
	if err != nil {
		return s, err
	}
	batches, deadline := slices.Collect(slices.Chunk(plan.ChannelsOf(o.turnOf(turn)), readsAtOnce)), time.Now().Add(patience)
	err = inParallel(ctx, len(batches), 4*o.HubMachines, func(ctx context.Context, i int) error {
		if o.inTurns() {
			busy, err := o.awaitIdle(ctx, batches[i], deadline)
			if err != nil {
				return err
			}
			o.locked(func() { s.add(notIdle(busy)) })
		}
		finals, err := o.snapshots(ctx, batches[i])
		if err != nil {
			return err
		}
		return hubFinals.Of(turn).Post(ctx, o.board, i, finals)
	})
	return s, err
}

// awaitIdle waits for the hub's ends of some channels to be idle, and returns those that are not by the deadline.
func (o *operator) awaitIdle(ctx context.Context, numbers []int, deadline time.Time) (busy []op.Channel, err error) {
	left := o.aliasesOf(numbers)
	err = poll(ctx, retryEvery, func() (_ bool, err error) {
		busy, err = ask(ctx, o.node, hub.NotIdle, left)
		left = nil
		for _, c := range busy {
			left = append(left, c.Alias)
		}
		return len(busy) == 0 || time.Now().After(deadline), err
	})
	return busy, err
}
