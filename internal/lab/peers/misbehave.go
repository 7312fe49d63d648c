package peers

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/wan"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	doubleSpendFee ln.Sat = 1000
	// walletKeys is how many of each kind are searched for a coin's key.
	walletKeys = 4096
)

// asking returns the channel's latest member that has made its request, or nil. It needs mu.
func (p *peer) asking(channel ln.ChannelID) *member {
	for _, m := range slices.Backward(p.members) {
		if m.status != "" && m.Asked != (record.Call{}) && p.channel(m.Channel).ID == channel {
			return m
		}
	}
	return nil
}

// badBefore returns, once, the member that the schedule has misbehave before this step.
func (p *peer) badBefore(channel ln.ChannelID, step workload.Step) *member {
	p.mu.Lock()
	defer p.mu.Unlock()
	m, now := p.asking(channel), p.now()
	if m == nil || m.plan.Bad == nil || m.acted || now >= p.plan.Duration {
		return nil
	}
	bad := m.plan.Bad
	m.acted = covers(step, bad.Step) && (bad.Step == workload.StepLocked || now >= m.wave.RoundStart(bad.Round))
	if m.acted {
		return m
	}
	return nil
}

// misbehave spends the member's coin, or starts a stall or an absence, which covers the whole peer.
func (p *peer) misbehave(m *member) {
	bad := m.plan.Bad
	if bad.Act == workload.DoubleSpend {
		p.must("spend its coin elsewhere", func() error { return p.doubleSpend(m) })
		return
	}
	p.locked(func() {
		for _, m := range p.members {
			m.Misbehaved = m.Misbehaved || m.status != "" && !m.finished()
		}
	})
	p.withhold(bad.Act, bad.Step, min(p.now()+bad.For, p.plan.Duration))
}

// withhold makes the peer fall silent until the given time.
func (p *peer) withhold(act workload.Act, step workload.Step, end time.Duration) {
	episode := record.Episode{Peer: p.number, Act: act, Step: step, Span: workload.Span{Start: p.now(), End: end}}
	p.note(func() { p.log.Episodes = append(p.log.Episodes, episode) })
	if act == workload.Stall {
		p.locked(func() { p.stalled = max(p.stalled, end) })
		p.spawn(func() {
			if p.clock().Until(p.ctx, end) {
				p.must("list its channels", func() error { return p.owe(end) })
			}
		})
		return
	}
	var conns []*wan.Conn
	p.locked(func() {
		p.gone, p.vanished = max(p.gone, end), p.vanished || act == workload.Vanish
		conns = slices.Collect(maps.Keys(p.conns))
	})
	for _, conn := range conns {
		conn.Vanish(p.clock().Zero.Add(end))
	}
	p.poke()
}

// doubleSpend pays the member's coin to a stranger, behind its node's back, and hands that to a miner.
func (p *peer) doubleSpend(m *member) error {
	var offered []lnwire.ProvenInput
	p.locked(func() { offered = m.offered })
	if len(offered) == 0 {
		return errors.New("it has offered none")
	}
	ring, coin := keys.NewRing(p.seed()), wallet.Coin{OutPoint: offered[0].OutPoint, Amount: offered[0].Amount, Key: offered[0].Key}
	for n := range uint32(2 * walletKeys) {
		coin.Path = (wallet.Path{Change: n%2 == 1, Index: n / 2})
		if curve.Public(ring.Wallet(coin.Path.Change, coin.Path.Index)) == coin.Key {
			break
		}
	}
	stranger := curve.Public(record.Derive(p.plan.Seed, "stranger", p.number))
	tx := &wire.MsgTx{
		Version: 2, TxIn: []*wire.TxIn{wire.NewTxIn(&coin.OutPoint, nil, nil)},
		TxOut: []*wire.TxOut{wire.NewTxOut(int64(coin.Amount-doubleSpendFee), bolt3.KeyOutput(stranger))},
	}
	tx.TxIn[0].Witness = wallet.Sign(curve.NewBatch(), ring, bolt3.NewHasher(tx), 0, coin)
	spend := record.DoubleSpend{Channel: m.Channel, Step: m.plan.Bad.Step, At: p.now(), TxID: tx.TxHash()}
	if err := p.miners.Force(p.ctx, tx); err != nil {
		// It is too late if the settlement has just been mined.
		rivals, _ := p.miners.Spenders(p.ctx, coin.OutPoint)
		for _, rival := range rivals {
			if rival.Height > 0 {
				return nil
			}
		}
		return err
	}
	p.locked(func() { m.Misbehaved = true })
	p.note(func() { p.log.DoubleSpends = append(p.log.DoubleSpends, spend) })
	return nil
}

func (p *process) phones(context.Context, proc.None) (connected []int, _ error) {
	for n, peer := range p.peers {
		peer.locked(func() {
			if peer.Phone && len(peer.conns) > 0 {
				connected = append(connected, n)
			}
		})
	}
	return connected, nil
}

func (p *process) drop(_ context.Context, o Outage) (proc.None, error) {
	for _, n := range o.Phones {
		if peer := p.peers[n]; peer != nil {
			peer.withhold(record.Dropped, "", o.Until)
		}
	}
	return proc.None{}, nil
}
