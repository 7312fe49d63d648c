package bench

import (
	"context"
	"maps"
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

// postRoutingAddrs gives each of this host's routing peers an address: the ports from Listen on, or else free ones on loopback.
func (c *crowd) postRoutingAddrs(ctx context.Context) (release func(), err error) {
	var ports []*proc.Port
	release = func() {
		for _, port := range ports {
			port.Close()
		}
	}
	c.routingAddrs = map[int]string{}
	next := c.Listen
	for n, end := c.Plan.RoutingPeerNumbers(c.Scale); n < end; n++ {
		switch {
		case c.holders[n] == nil:
		case c.Listen != "":
			c.routingAddrs[n], next = next, nextPort(next)
		default:
			port, err := proc.ReservePort()
			if err != nil {
				return release, err
			}
			c.routingAddrs[n], ports = port.Addr, append(ports, port)
		}
	}
	return release, routingAddrs.Post(ctx, c.board, c.index, c.routingAddrs)
}

// namePeers puts the routing peers in the hub's settings with their addresses, as the manual has an operator do.
func (m *machine) namePeers(ctx context.Context) error {
	parts, err := routingAddrs.Gather(ctx, m.board, m.PeerHosts)
	addrs := map[int]string{}
	for _, part := range parts {
		maps.Copy(addrs, part)
	}
	m.config.NamePeers(m.file, m.Scale, addrs)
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
