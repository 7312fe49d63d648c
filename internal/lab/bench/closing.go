package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/op"
)

const (
	// closeDelay is the blocks that a node waits for its share of its own commitment.
	closeDelay = 720
	// closeRounds of a few blocks each are allowed before that wait, and again after it.
	closeRounds = 6
)

// closeSample force-closes some channels, from each end in turn, and mines until their money is back.
func (b *Bench) closeSample(ctx context.Context) error {
	if b.Close == 0 || b.run.Unfinished != "" {
		return nil
	}
	ctx, cancel := b.patiently(ctx, "closing channels")
	defer cancel()
	closing := &record.Closing{Channels: b.pickToClose()}
	b.say("force-closing %s", count(len(closing.Channels), "channel"))
	if _, err := miner.Rush.Call(ctx, b.chain, 0); err != nil {
		return err
	}
	err := inParallel(ctx, len(closing.Channels), readsAtOnce, func(ctx context.Context, i int) (err error) {
		if n := closing.Channels[i]; i%2 == 0 {
			_, err = askHub(ctx, b, hub.CloseChannel, &op.Close{Channel: b.run.Channels[n].Hint.Channel, Force: true})
		} else {
			_, err = peers.ForceClose.Call(ctx, b.processOf(b.Plan.Channels[n].Peer), n)
		}
		return err
	})
	for round := 0; err == nil && (round == 0 || closing.Unfinished != "" && round < 3*closeRounds); round++ {
		if round == closeRounds {
			_, err = miner.Rush.Call(ctx, b.chain, closeDelay)
		}
		var buryErr, listErr error
		closing.HubWallet, buryErr = b.bury(ctx)
		closing.Unfinished, listErr = b.unclosed(ctx, closing.Channels)
		err = errors.Join(err, buryErr, listErr)
	}
	if err != nil {
		return err
	}
	if closing.HubWallet, err = b.bury(ctx); err != nil {
		return err
	}
	for _, n := range closing.Channels {
		peer := b.Plan.Channels[n].Peer
		wallet, err := peers.GetWallet.Call(ctx, b.processOf(peer), peer)
		if err != nil {
			return err
		}
		closing.Wallets = append(closing.Wallets, record.Wallet{Peer: peer, Wallet: *wallet})
	}
	b.run.Closing = closing
	closing.Chain, err = miner.Collect.Call(ctx, b.chain, proc.None{})
	return err
}

// pickToClose takes first the channels that have been through the most: those of members that
// misbehaved, then of other members.
func (b *Bench) pickToClose() []int {
	rank := map[int]int{}
	for _, w := range b.Plan.Waves {
		for _, m := range w.Members {
			if rank[m.Channel]++; m.Bad != nil {
				rank[m.Channel] += len(b.Plan.Waves)
			}
		}
	}
	all := rand.New(rand.NewPCG(uint64(b.Plan.Seed), 0)).Perm(len(b.Plan.Channels))
	slices.SortStableFunc(all, func(x, y int) int { return rank[y] - rank[x] })
	return all[:min(b.Close, len(all))]
}

// unclosed describes an end of the given channels that is not closed yet, if there is one.
func (b *Bench) unclosed(ctx context.Context, channels []int) (string, error) {
	atPeers, atHub, err := b.listEnds(ctx)
	for _, c := range slices.Concat(atPeers, atHub) {
		if i := slices.IndexFunc(channels, func(n int) bool { return b.run.Channels[n].ID == c.ID }); i >= 0 && c.Status != op.ChannelClosed {
			return fmt.Sprintf("channel %d is %s with %d sat to recover", channels[i], c.Status, c.Recovering), err
		}
	}
	return "", err
}
