package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/audit"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
)

const (
	// callsAtOnce bounds a host's calls to its processes.
	callsAtOnce = 128
	tallyEvery  = 500 * time.Millisecond
	// pagesOnBoard is how many pages of payments may wait for the audit.
	pagesOnBoard = 8
)

// crowd is a peers host. It runs the peers whose number leaves its index when divided by PeerHosts.
type crowd struct {
	*host
	index int
	hands []*hand
	// holders has each peer's hand, or nil if another host runs it.
	holders  []*hand
	byID     map[ln.NodeID]*hand
	channels []record.Channel
	// routingAddrs is where its routing peers listen, by their numbers.
	routingAddrs map[int]string
	// onDuty ends with the drain.
	onDuty  context.Context
	relieve context.CancelFunc
	// The host's mutex guards these.
	usage   []usage
	tallied peers.Progress
}

func newCrowd(b *Bench, index int) *crowd {
	c := &crowd{host: newHost(b, fmt.Sprint("peers-host-", index)), index: index, byID: map[ln.NodeID]*hand{}, holders: make([]*hand, len(b.Plan.Peers))}
	own, lone := share(len(c.holders), index, b.PeerHosts), share(b.LonePeers, index, b.PeerHosts)
	shared := cmp.Or(share(b.PeerProcesses, index, b.PeerHosts), max(ceilDiv(len(b.peerCPUs), 4), ceilDiv(share(b.online, index, b.PeerHosts)-lone, peersPerProcess)))
	shared = min(shared, own-lone)
	for i := range shared {
		c.hands = append(c.hands, &hand{name: fmt.Sprint("peers-", index+i*b.PeerHosts), spec: proc.Spec{
			Threads: ceilDiv(len(b.peerCPUs), shared), Headroom: int64(len(b.peerCPUs)) * peerHeadroom / int64(shared),
		}})
	}
	var sharing []int
	for i := range own {
		// The lone peers are evenly spaced, so they are phones and merchants in proportion.
		peer := index + i*b.PeerHosts
		if (i+1)*lone/own > i*lone/own {
			c.holders[peer] = &hand{name: fmt.Sprint("peer-", peer), spec: proc.Spec{Threads: 1}, lone: true}
			c.hands = append(c.hands, c.holders[peer])
		} else {
			sharing = append(sharing, peer)
		}
	}
	// A few merchants have much of the traffic. So the busiest are dealt first, to the processes and back again.
	for i, peer := range b.Plan.ByTraffic(sharing) {
		turn := i % (2 * shared)
		c.holders[peer] = c.hands[min(turn, 2*shared-1-turn)]
	}
	for peer, h := range c.holders {
		if h != nil {
			h.peers = append(h.peers, peer)
		}
	}
	return c
}

func (c *crowd) play(ctx context.Context) (*audit.Result, error) {
	return c.follow(ctx, func(ctx context.Context) error {
		c.onDuty, c.relieve = context.WithCancel(ctx)
		self := peerHost{Nonce: rand.Text(), Processes: len(c.hands)}
		if first, err := peerHosts.Agree(ctx, c.board, c.index, self); err != nil {
			return err
		} else if first != self {
			return errors.New("a peers host with this index has been started before")
		}
		release, err := c.postRoutingAddrs(ctx)
		defer release()
		if err != nil {
			return err
		}
		return c.eachMilestone(ctx, c.name, c.takeStock)
	})
}

// duty adds a task that lasts from the setting of the clock to the end of the drain.
func (c *crowd) duty(task func(context.Context) error) {
	c.spawn(func(context.Context) error {
		if err := c.onceBegun(task)(c.onDuty); c.onDuty.Err() == nil {
			return err
		}
		return nil
	})
}

func (c *crowd) holderOf(channel int) *hand { return c.holders[c.Plan.Channels[channel].Peer] }

// askEach calls some processes, each with an argument of its own.
func askEach[A, R any](ctx context.Context, hands []*hand, method proc.Method[A, R], args func(*hand) A) ([]R, error) {
	answers := make([]R, len(hands))
	return answers, inParallel(ctx, len(hands), callsAtOnce, func(ctx context.Context, i int) (err error) {
		answers[i], err = method.Call(ctx, hands[i].child, args(hands[i]))
		return err
	})
}

func askAll[A, R any](ctx context.Context, hands []*hand, method proc.Method[A, R], args A) ([]R, error) {
	return askEach(ctx, hands, method, func(*hand) A { return args })
}

func (c *crowd) takeStock(ctx context.Context, m milestone) (s stock, err error) {
	if m.Height > 0 {
		if _, err := askAll(ctx, c.hands, peers.Synced, m.Height); err != nil {
			return s, err
		}
	}
	switch m.Stage {
	case started:
		err = c.startPeers(ctx)
	case funded:
		err = c.locateHub(ctx)
	case opening:
		err = c.open(ctx, m.Round)
	case routingFunded:
		s, err = c.openRemotes(ctx)
	case announced:
		s, err = c.confirmRemotes(ctx)
	case draining, closing:
		s, err = c.survey(ctx, m.Stage)
	case opened:
		err = c.brief(ctx)
	case drained:
		c.relieve()
	case final:
		s.Doubt, err = c.clockDoubt(ctx)
		if err == nil {
			err = c.finish(ctx)
		}
	case readingBack:
		s, err = c.readBack(ctx, m)
	case closesDue:
		err = c.forceClose(ctx)
	case evicting:
		_, err = askAll(ctx, c.hands, peers.Leave, proc.None{})
	}
	return s, err
}

func (c *crowd) startPeers(ctx context.Context) error {
	if err := c.warmMemory(); err != nil {
		return err
	}
	for _, h := range c.hands {
		h.payments = c.dataDir(h.name + ".payments")
	}
	if err := deal(c.Plan, c.hands, c.holders); err != nil {
		return err
	}
	access, err := chainAt.Await(ctx, c.board, only)
	if err != nil {
		return err
	}
	if c.LonePeers > 0 {
		relay, err := access.Relay(c.whole)
		if err != nil {
			return err
		}
		access = relay.Access
	}
	err = inParallel(ctx, len(c.hands), callsAtOnce, func(_ context.Context, i int) (err error) {
		h := c.hands[i]
		h.spec.Role, h.spec.Cores = peers.Role, c.peerCPUs
		h.child, err = c.start(h.name, h.spec)
		return err
	})
	if err != nil {
		return err
	}
	_, err = askEach(ctx, c.hands, peers.Start, func(h *hand) peers.Config {
		return peers.Config{
			Part: c.Plan.Part(h.peers), Payments: h.payments, Dir: c.dataDir(h.name), Chain: access,
			TapAll: c.Outside || len(c.file.Faults) > 0, FullOnions: c.FullOnions, NoForeground: c.NoForeground,
			IgnoreRetryAfter: c.IgnoreRetryAfter, InTurns: c.inTurns(), RoutingAddrs: c.routingAddrs, Phases: c.Phases,
		}
	})
	return err
}

func (c *crowd) locateHub(ctx context.Context) error {
	hubs, hubsErr := c.hubs(ctx)
	identity, err := hubIs.Await(ctx, c.board, only)
	if err := errors.Join(hubsErr, err); err != nil {
		return err
	}
	hubs = hubs[:c.founders()]
	// A node keeps only so many addresses, and any machine redirects to the right one.
	_, err = askEach(ctx, c.hands, peers.Locate, func(h *hand) peers.Hub {
		to := peers.Hub{ID: identity.ID}
		for i := range min(len(hubs), node.MaxAddrs) {
			to.Addrs = append(to.Addrs, hubs[(h.peers[0]/c.PeerHosts+c.index+i)%len(hubs)].Door)
		}
		return to
	})
	return err
}

func (c *crowd) survey(ctx context.Context, at stage) (stock, error) {
	list := peers.NotIdle
	if at == closing {
		list = peers.ListChannels
	}
	lists, err := askAll(ctx, c.hands, list, proc.None{})
	ends := slices.Concat(lists...)
	switch {
	case err != nil:
		return stock{}, err
	case at == closing:
		picked := pickToClose(c.Plan, c.Close)
		s := notClosed(ends, picked, c.channels)
		for _, n := range picked {
			if h, peer := c.holderOf(n), c.Plan.Channels[n].Peer; h != nil {
				wallet, err := peers.GetWallet.Call(ctx, h.child, peer)
				if err != nil {
					return s, err
				}
				s.Wallets = append(s.Wallets, record.Wallet{Peer: peer, Wallet: *wallet})
			}
		}
		return s, nil
	}
	return notIdle(ends), nil
}

// brief hands each process its channels, and sets up all that happens from time 0.
func (c *crowd) brief(ctx context.Context) (err error) {
	c.channels, err = channels.Await(ctx, c.board, only)
	if err != nil {
		return err
	}
	if _, err = askEach(ctx, c.hands, peers.Brief, func(h *hand) map[int]*record.Channel { return h.channels(c.channels) }); err != nil {
		return err
	}
	c.spawn(func(ctx context.Context) error {
		if err := c.setClock(ctx); err != nil {
			return err
		}
		if _, err := askAll(ctx, c.hands, peers.Begin, c.clock); err != nil {
			return err
		}
		c.spawn(c.keepMeter)
		c.spawn(c.profile)
		c.duty(c.keepTally)
		c.duty(c.readSamples)
		if c.file.HeedsWakes() {
			c.duty(c.notify)
		}
		c.playFaults()
		return nil
	})
	return nil
}

func (c *crowd) keepMeter(ctx context.Context) error {
	c.meter(ctx, func() (sum record.Usage) {
		for _, h := range c.hands {
			used, _ := h.child.CPU() // its death ends the run
			sum.PeerCPU += used
		}
		c.locked(func() { sum.Counters, sum.Checkpoints = c.tallied.Counters, c.tallied.Checkpoints })
		sum.HostBusy, sum.HostStolen = proc.HostCPU()
		return sum
	}, func(u usage) { c.locked(func() { c.usage = append(c.usage, u) }) })
	return nil
}

func (c *crowd) keepTally(ctx context.Context) error {
	n := 0
	return poll(ctx, tallyEvery, func() (bool, error) {
		all, err := askAll(ctx, c.hands, peers.Poll, proc.None{})
		if err != nil {
			return false, err
		}
		t := tally{Host: c.index}
		for _, p := range all {
			t.Add(p)
		}
		c.locked(func() { c.tallied = t.Progress })
		n++
		return false, tallies.Post(ctx, c.board, fmt.Sprint(c.index, n), t)
	})
}

// notify passes the hub's wake events on to this host's phones.
func (c *crowd) notify(ctx context.Context) error {
	return pushes.Follow(ctx, c.board, func(p push) error {
		own := map[*hand][]ln.NodeID{}
		for _, id := range p.Wakes {
			if h := c.byID[id]; h != nil {
				own[h] = append(own[h], id)
			}
		}
		// One slow process must not hold up the phones of the others.
		for h, wakes := range own {
			c.duty(func(ctx context.Context) error {
				_, err := peers.Notify.Call(ctx, h.child, wakes)
				return err
			})
		}
		return nil
	})
}

// readSamples reads the commitments of some members of each candidate while it is open.
func (c *crowd) readSamples(ctx context.Context) error {
	return releases.Follow(ctx, c.board, func(r release) error {
		own := map[*hand][]int{}
		for _, n := range r.sample() {
			if h := c.holderOf(n); h != nil {
				own[h] = append(own[h], n)
			}
		}
		if len(own) > 0 {
			c.duty(func(ctx context.Context) error {
				read, err := askEach(ctx, slices.Collect(maps.Keys(own)), peers.Snapshots, func(h *hand) []int { return own[h] })
				if err != nil {
					return err
				}
				return samples.Post(ctx, c.board, fmt.Sprint(r.TxID, c.index), slices.Concat(read...))
			})
		}
		return nil
	})
}

// finish ends the schedule, and posts what the processes have used.
func (c *crowd) finish(ctx context.Context) error {
	r := report{Host: c.index}
	for _, h := range c.hands {
		if h.lone {
			used, _ := h.child.Usage() // its death ends the run
			r.Lone = append(r.Lone, record.Memory{RSS: used.RSS, Private: used.Private})
		}
	}
	if _, err := askAll(ctx, c.hands, peers.Finish, pickToClose(c.Plan, c.Close)); err != nil {
		return err
	}
	c.locked(func() { r.Usage = slices.Clone(c.usage) })
	return reports.Post(ctx, c.board, c.index, r)
}

// postPages hands over the records of the payments, a few pages ahead of the audit.
func (c *crowd) postPages(ctx context.Context) error {
	for n := range ceilDiv(c.Plan.Count, record.PageSize) {
		parts, err := askAll(ctx, c.hands, peers.TakePage, n)
		if err == nil && n >= pagesOnBoard {
			_, err = unpacked.Await(ctx, c.board, n-pagesOnBoard)
		}
		if err == nil {
			err = packs.Of(n).Post(ctx, c.board, c.index, slices.Concat(parts...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *crowd) forceClose(ctx context.Context) error {
	picked := pickToClose(c.Plan, c.Close)
	return inParallel(ctx, len(picked)/2, callsAtOnce, func(ctx context.Context, i int) (err error) {
		if n := picked[2*i+1]; c.holderOf(n) != nil {
			_, err = peers.ForceClose.Call(ctx, c.holderOf(n).child, n)
		}
		return err
	})
}
