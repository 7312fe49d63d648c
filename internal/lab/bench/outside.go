package bench

import (
	"context"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/miner"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
)

// joinNetwork has the routing peers open channels to their remote nodes, and mines until the public channels are announced.
func (l *lead) joinNetwork(ctx context.Context, scripts map[int][]byte) error {
	if !l.Plan.HasOutside() {
		return nil
	}
	l.say("announcing %s, and opening one beyond each", count(l.Plan.PublicChannels, "public channel"))
	var outputs []*wire.TxOut
	for n, end := l.Plan.RoutingPeerNumbers(l.Scale); n < end; n++ {
		l.run.Funds.Peers[n] = l.Plan.Peers[n].RemoteCapacity() + peers.RoutingReserve + feeCoin
		outputs = append(outputs, wire.NewTxOut(int64(l.run.Funds.Peers[n]), scripts[n]))
	}
	s, err := l.fund(ctx, outputs, routingFunded)
	if err != nil {
		return err
	}
	if _, err := miner.Confirm.Call(ctx, l.chain, s.Fundings); err != nil {
		return err
	}
	if _, err := miner.Bury.Call(ctx, l.chain, proc.None{}); err != nil {
		return err
	}
	defer l.keepMining()()
	s, err = l.bury(ctx, announced)
	for n, beyond := range s.Beyond {
		l.run.Channels[n].Beyond = &beyond
	}
	return err
}

func (c *crowd) openRemotes(ctx context.Context) (stock, error) {
	fundings, err := askAll(ctx, c.hands, peers.OpenRemotes, proc.None{})
	return stock{Fundings: slices.Concat(fundings...)}, err
}

func (c *crowd) confirmRemotes(ctx context.Context) (s stock, err error) {
	parts, err := askAll(ctx, c.hands, peers.ConfirmRemotes, proc.None{})
	for _, part := range parts {
		s.addBeyond(part)
	}
	return s, err
}

// awaitGraph waits until this machine can route over every public channel. The others copy its graph before time 0.
func (o *operator) awaitGraph(ctx context.Context) error {
	first, end := o.file.RoutingPeerNumbers(o.Scale)
	return poll(ctx, retryEvery, func() (bool, error) {
		known, err := ask(ctx, o.node, hub.PublicChannels, proc.None{})
		return known == (end-first)*o.file.RoutingPeers.Channels, err
	})
}
