package peers

import (
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/network/named"
)

const (
	// bootLead is how long before it is needed a phone's node is started, to read the blocks that it has missed.
	bootLead = 10 * time.Second
	// walletGap is BIP 44's. A phone's own takes 500 kB and half of the CPU of a restart.
	walletGap = 20
)

// instance is one run of a peer's node.
type instance struct {
	*node.Node
	blocks *subscription
}

func (i *instance) close() {
	i.Close()
	i.blocks.cancel()
}

// node needs the node to be running.
func (p *peer) node() *node.Node { return p.running.Load().Node }

func (p *peer) isRunning() bool { return p.running.Load() != nil }

func (p *peer) seed() [32]byte { return record.Derive(p.plan.Seed, "peer", p.number) }

// boot starts the node from its stored records.
func (p *peer) boot() error {
	c := p.configFor(p.seed(), p.tenant)
	c.NoHistory = true
	if p.RiskSat > 0 {
		c.Named = named.Peers{record.NodeID(p.plan.Seed, "hub", 0): {Risk: ln.Sat(p.RiskSat)}}
	}
	c.Dial, c.Tap, c.Observer, c.Log = p.dial, p.tap, p.observe, c.Log.With("peer", p.number)
	c.Chain = polled{c.Chain, p}
	blocks := &subscription{Source: c.Chain}
	if p.inTurns {
		c.Chain, c.WalletGap = blocks, walletGap
	}
	if p.Suspends() {
		p.freezer.fit(&c)
	}
	c.TapGroup = p.phases.Tap(p.RTT/2, c.TapGroup)
	if p.router != nil {
		if err := p.fitRouting(&c); err != nil {
			return err
		}
	}
	n, err := node.Start(c)
	if err == nil {
		p.running.Store(&instance{n, blocks})
	}
	return err
}

// shutDown leaves nothing of the node but its stored records.
func (p *peer) shutDown() { p.running.Swap(nil).close() }

// leave is shutDown for a node that may be connected, and would otherwise dial as soon as it was started again.
func (p *peer) leave(ctx context.Context) error {
	defer p.shutDown()
	return p.node().Disconnect(ctx, &op.Disconnect{Peer: p.hub.ID})
}

// transient reports whether the phone's node runs only around its periods online and its payments.
func (p *peer) transient() bool {
	return p.inTurns && !p.AlwaysOn() && len(p.members) == 0 && !p.Suspends()
}

// powerUp starts a transient phone's node, offline, unless it is running.
func (p *peer) powerUp() {
	if !p.transient() {
		return
	}
	p.power.Lock()
	defer p.power.Unlock()
	if !p.isRunning() {
		p.must("start", p.boot)
		p.spawn(p.attend)
	}
}

// powerDown stops the node of a transient phone that is offline, unless it will soon be needed. It reports whether it did.
func (p *peer) powerDown() bool {
	if !p.transient() {
		return false
	}
	p.power.Lock()
	defer p.power.Unlock()
	now, expecting := p.now(), false
	p.locked(func() { expecting = len(p.due) > 0 })
	next := p.nextBoot(now)
	if expecting || next <= now {
		return false
	}
	p.shutDown()
	p.powerUpAt(next)
	return true
}

// nextBoot is when the node is needed for the first period online that has not ended by now.
func (p *peer) nextBoot(now time.Duration) time.Duration {
	next := slices.IndexFunc(p.Sessions, func(s workload.Session) bool { return s.End > now })
	if next < 0 {
		return workload.Forever
	}
	return p.Sessions[next].Start - bootLead
}

func (p *peer) powerUpAt(t time.Duration) {
	if t != workload.Forever {
		time.AfterFunc(t-p.clock().Now(), func() { p.spawn(p.powerUp) })
	}
}

// preparePayees starts the nodes of the phones that payments are about to wake.
func (p *process) preparePayees() {
	offline := func(pay *workload.Payment) bool {
		payee := p.owners[int(pay.To)]
		return payee != nil && payee.transient() && !payee.InSession(pay.At)
	}
	p.pace(bootLead, announceEvery, offline, func(pay *workload.Payment) {
		payee := p.owners[int(pay.To)]
		payee.setDue(pay, true)
		p.tasks.Go(payee.powerUp)
	})
}
