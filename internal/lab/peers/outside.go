package peers

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/wan"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/network/named"
	link "harborlane.example/spliced/internal/network/peer"
)

// RoutingReserve is a routing peer's anchor reserve.
const RoutingReserve ln.Sat = 10_000_000

// router is what a routing peer has besides what every peer has.
type router struct {
	// remotes has the node beyond each of its public channels, in their order. They share its process.
	remotes     []*peer
	fulfilments fulfilments
}

// addRemotes gives each routing peer its remote nodes.
func (p *process) addRemotes() {
	for _, routing := range p.peersWhere(func(peer *peer) bool { return peer.Routes() }) {
		routing.router = &router{fulfilments: fulfilments{offered: map[offer]ln.Msat{}, totals: map[ln.ChannelID]record.Fulfilled{}}}
		for _, channel := range routing.Channels {
			remote := newPeer(p, routing.number, len(p.peers)+len(p.newcomers)+len(p.remotes))
			remote.Peer = &workload.Peer{RTT: routing.RTT, Sessions: routing.Sessions, Channels: []int{channel}}
			routing.router.remotes, p.remotes[channel] = append(routing.router.remotes, remote), remote
		}
	}
}

func (p *process) eachRoutingPeer(do func(*peer) error) error {
	return each(p.peersWhere(func(peer *peer) bool { return peer.router != nil }), callsAtOnce, do)
}

// party returns who sends and receives a channel's payments, or nil if another process runs it.
func (p *process) party(channel int32) *peer {
	if remote := p.remotes[int(channel)]; remote != nil {
		return remote
	}
	return p.owners[int(channel)]
}

func (p *peer) risk() ln.Sat {
	if p.RiskSat == 0 {
		return named.DefaultRisk
	}
	return ln.Sat(p.RiskSat)
}

// fitRouting makes a peer's node a routing node of another implementation, which names the hub and its remote nodes.
func (p *peer) fitRouting(c *node.Config) error {
	hub := record.NodeID(p.plan.Seed, "hub", 0)
	c.StandardOnly, c.Coordinator, c.Policy, c.AnchorReserve, c.WalletGap = true, true, record.RoutingPolicy, RoutingReserve, walletGap
	c.NoForwards, c.Strangers.NoNamedFees = false, true // No other implementation refuses a payment for want of coins.
	c.Named = named.Peers{hub: {Risk: p.risk(), Routing: true}}
	for _, channel := range p.Channels {
		c.Named[record.NodeID(p.plan.Seed, "remote", channel)] = named.Peer{Risk: p.risk()}
	}
	c.Tap = func(id ln.NodeID, s link.Stream) link.Stream {
		if id == hub {
			s = p.tap(id, s)
		}
		return counted{s, &p.router.fulfilments}
	}
	addr := p.routingAddrs[p.number]
	listener, err := net.Listen("tcp", proc.ListenAddr(addr))
	if err != nil {
		return err
	}
	var distance wan.Lag
	distance.Set(p.RTT / 2)
	c.Listener = distance.Listener(listener)
	return p.bootRemotes(addr)
}

// bootRemotes starts the nodes beyond a routing peer, and has them dial it.
func (p *peer) bootRemotes(addr string) error {
	for _, remote := range p.router.remotes {
		c := p.configFor(record.Derive(p.plan.Seed, "remote", remote.Channels[0]), remote.tenant)
		c.StandardOnly, c.AlwaysOn, c.NoHistory, c.WalletGap = true, true, true, walletGap
		c.Named = named.Peers{record.NodeID(p.plan.Seed, "peer", p.number): {Risk: p.risk(), Addrs: []string{addr}}}
		c.Observer, c.Log = remote.observe, c.Log.With("remote", remote.Channels[0])
		n, err := node.Start(c)
		if err != nil {
			return err
		}
		remote.running.Store(&instance{Node: n})
	}
	return nil
}

func (p *process) openRemotes(ctx context.Context, _ proc.None) (fundings []chainhash.Hash, err error) {
	err = p.eachRoutingPeer(func(routing *peer) error {
		request := &op.Open{Key: "remote nodes"}
		for _, remote := range routing.router.remotes {
			request.Channels = append(request.Channels, op.NewChannel{Peer: remote.node().ID(), Capacity: 2 * routing.RemoteOpening, Push: routing.RemoteOpening.Msat()})
		}
		opened, err := routing.node().Open(ctx, request)
		if err == nil {
			p.note(func() { fundings = append(fundings, opened.TxID) })
		}
		return err
	})
	return fundings, err
}

func (p *process) confirmRemotes(ctx context.Context, _ proc.None) (map[int]record.Channel, error) {
	opened := map[int]record.Channel{}
	for channel, remote := range p.remotes {
		ends, err := remote.awaitIdle(ctx, time.Now().Add(workload.Forever))
		if err != nil {
			return nil, err
		}
		opened[channel] = remote.opened(ends[0])
	}
	return opened, nil
}

// remoteChannels lists the remote nodes' ends.
func (p *process) remoteChannels(ctx context.Context) (all []op.Channel, err error) {
	for _, remote := range p.remotes {
		ends, err := remote.node().ListChannels(ctx, &op.ListChannels{})
		if err != nil {
			return nil, err
		}
		all = append(all, ends...)
	}
	return all, nil
}

// readRemotes reads back the payments and the channels of the nodes beyond a routing peer.
func (p *peer) readRemotes(ctx context.Context) (all []record.Remote, err error) {
	for i, remote := range p.router.remotes {
		public := p.channel(p.Channels[i])
		near, nearErr := p.node().ChannelByID(ctx, public.Beyond.ID)
		far, farErr := remote.node().ChannelByID(ctx, public.Beyond.ID)
		if err := errors.Join(nearErr, farErr, remote.readPayments(ctx)); err != nil {
			return nil, fmt.Errorf("the node beyond channel %d: %w", p.Channels[i], err)
		}
		seen := &p.router.fulfilments
		all = append(all, record.Remote{Channel: p.Channels[i], Public: seen.of(public.ID), Beyond: seen.of(near.ID), Near: *near, Far: *far})
	}
	return all, nil
}
