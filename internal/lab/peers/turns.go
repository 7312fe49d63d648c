package peers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

const (
	// callsAtOnce bounds the calls of set-up and audit, and is enough to fill the log's group commits.
	callsAtOnce = 1024
	// dialsAtOnce is larger, since each takes several round trips.
	dialsAtOnce = 2048
)

// peersOf returns those of a turn that this process runs.
func (p *process) peersOf(t workload.Turn) (own []*peer) {
	for n := t.First; n < t.End; n++ {
		if peer := p.peers[n]; peer != nil {
			own = append(own, peer)
		}
	}
	return own
}

func (p *process) peersWhere(wanted func(*peer) bool) (own []*peer) {
	for _, peer := range p.peers {
		if wanted(peer) {
			own = append(own, peer)
		}
	}
	return own
}

func each(peers []*peer, atOnce int, do func(*peer) error) error {
	var g errgroup.Group
	g.SetLimit(atOnce)
	for _, peer := range peers {
		g.Go(func() error {
			if err := do(peer); err != nil {
				return fmt.Errorf("peer %d: %s", peer.number, err.Error())
			}
			return nil
		})
	}
	return g.Wait()
}

// eachRunning visits the peers whose nodes are running, and keeps each from stopping meanwhile.
func (p *process) eachRunning(do func(*peer) error) error {
	return each(p.peersWhere((*peer).isRunning), callsAtOnce, func(peer *peer) error {
		peer.power.Lock()
		defer peer.power.Unlock()
		if !peer.isRunning() {
			return nil
		}
		return do(peer)
	})
}

// comesAndGoes reports whether the peer leaves between its turns. A routing peer stays, since its remote nodes depend on it.
func (p *peer) comesAndGoes() bool { return p.inTurns && p.router == nil }

func (p *process) bootTurn(_ context.Context, t workload.Turn) (proc.None, error) {
	return proc.None{}, each(slices.DeleteFunc(p.peersOf(t), (*peer).isRunning), callsAtOnce, (*peer).boot)
}

// connectWaits is how often set-up waits for a connection. A starved host of peers outlasts one wait.
const connectWaits = 4

func (p *peer) connect(ctx context.Context) (err error) {
	for range connectWaits {
		err = p.node().Connect(ctx, &op.Connect{Peer: p.hub.ID, Addrs: p.hub.Addrs, Wait: true})
		if failure, ok := errors.AsType[*op.Error](err); !ok || failure.Code != op.PeerOffline {
			break
		}
	}
	return err
}

func (p *process) introduce(ctx context.Context, t workload.Turn) (map[int]Identity, error) {
	identities := map[int]Identity{}
	return identities, each(p.peersOf(t), dialsAtOnce, func(peer *peer) error {
		n := peer.node()
		identity := Identity{ID: n.ID()}
		// Being ready, the wallet has fixed its birth before the faucet pays it.
		if err := n.Ready(ctx); err != nil {
			return err
		}
		if peer.splicesIn() || peer.Routes() {
			address, err := n.NewAddress(ctx, &op.NewAddress{})
			if err != nil {
				return err
			}
			identity.Script = address.Script
		}
		p.note(func() {
			identities[peer.number] = identity
			if peer.Suspends() || slices.ContainsFunc(peer.members, func(m *member) bool { return m.plan.Asleep }) {
				p.pocketed[identity.ID] = peer
			}
		})
		return peer.connect(ctx)
	})
}

// awaitIdle lists the peer's channels once all can be used and have nothing under way, or else at the deadline.
func (p *peer) awaitIdle(ctx context.Context, deadline time.Time) ([]op.Channel, error) {
	busy := func(c op.Channel) bool { return !record.Idle(c) || c.Hint.Channel == 0 }
	for {
		ends, err := p.node().ListChannels(ctx, &op.ListChannels{Live: true})
		if err != nil || len(ends) >= len(p.Channels) && !slices.ContainsFunc(ends, busy) || time.Now().After(deadline) {
			return ends, err
		}
		time.Sleep(recheck)
	}
}

func (p *process) confirm(ctx context.Context, t workload.Turn) (opened []record.Channel, err error) {
	// The lead limits the time that set-up takes.
	never := time.Now().Add(workload.Forever)
	err = each(p.peersOf(t), dialsAtOnce, func(peer *peer) error {
		ends, err := peer.awaitIdle(ctx, never)
		p.note(func() {
			for _, end := range ends {
				opened = append(opened, peer.opened(end))
			}
		})
		if err != nil || !peer.comesAndGoes() {
			return err
		}
		return peer.leave(ctx)
	})
	return opened, err
}

func (p *peer) opened(end op.Channel) record.Channel {
	return record.Channel{ID: end.ID, Peer: p.node().ID(), PeerAlias: end.Alias, Hint: end.Hint, Funding: end.Funding}
}

// gather brings back those who are needed at time 0.
func (p *process) gather(ctx context.Context) error {
	wanted := func(peer *peer) bool { return !peer.isRunning() && (!peer.transient() || peer.nextBoot(0) <= 0) }
	return each(p.peersWhere(wanted), 2*dialsAtOnce, func(peer *peer) error {
		if err := peer.boot(); err != nil || peer.startsOffline() {
			return err
		}
		if err := peer.connect(ctx); err != nil {
			return err
		}
		_, err := peer.awaitIdle(ctx, time.Now().Add(workload.Forever))
		return err
	})
}

func (p *peer) startsOffline() bool { return p.transient() && !p.InSession(0) }

// Visit is a turn's return after the run, and how long to wait for its channels to be idle.
type Visit struct {
	workload.Turn
	Patience time.Duration
}

func (p *process) reconnect(ctx context.Context, v Visit) (proc.None, error) {
	deadline := time.Now().Add(v.Patience)
	return proc.None{}, each(p.peersOf(v.Turn), dialsAtOnce, func(peer *peer) error {
		if !peer.comesAndGoes() {
			return nil
		}
		peer.come(peer.now())
		if err := peer.node().Connect(ctx, &op.Connect{Peer: p.hub.ID, Addrs: p.hub.Addrs}); err != nil {
			return err
		}
		_, err := peer.awaitIdle(ctx, deadline)
		return err
	})
}
