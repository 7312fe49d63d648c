package peers

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// readsPerPeer is how many records are asked of one node at once.
const readsPerPeer = 128

func (p *process) finish(ctx context.Context, toClose []int) (proc.None, error) {
	p.note(p.stop)
	p.tasks.Wait()
	for _, channel := range toClose {
		if peer := p.owners[channel]; peer != nil {
			peer.closes = true
		}
	}
	newcomers, err := p.readNewcomers(ctx)
	p.note(func() { p.log.Newcomers = newcomers })
	if err != nil || !p.inTurns {
		return proc.None{}, err
	}
	return proc.None{}, p.eachRunning(func(peer *peer) error {
		if !peer.comesAndGoes() {
			return nil
		}
		if peer.at.away == nil {
			peer.at.away = &record.Sleep{Peer: peer.number, Span: workload.Span{Start: peer.now()}}
		}
		return peer.leave(ctx)
	})
}

func (p *process) collect(ctx context.Context, v Visit) (report Report, err error) {
	deadline := time.Now().Add(v.Patience)
	err = each(p.peersOf(v.Turn), callsAtOnce, func(peer *peer) error {
		ends, idleErr := peer.awaitIdle(ctx, deadline)
		finals, finalsErr := p.snapshots(ctx, peer.Channels)
		own, err := peer.report(ctx)
		p.note(func() {
			report.Clients.Add(own)
			report.Finals, report.Busy = append(report.Finals, finals...), append(report.Busy, slices.DeleteFunc(ends, record.Idle)...)
		})
		if err := errors.Join(idleErr, finalsErr, err, peer.readPayments(ctx)); err != nil || !peer.comesAndGoes() || peer.closes {
			return err
		}
		return peer.leave(ctx)
	})
	report.Watched = p.watcher.Take(p.clock())
	p.note(func() {
		report.Clients.Add(p.log)
		p.log = record.Clients{Drafts: map[chainhash.Hash][]wire.OutPoint{}}
	})
	return report, err
}

// report returns what only the peer has recorded, with its splices and its wallet as they are stored.
func (p *peer) report(ctx context.Context) (own record.Clients, err error) {
	p.locked(func() {
		for _, start := range p.conns {
			own.Connections = append(own.Connections, workload.Span{Start: start, End: workload.Forever})
		}
		for _, m := range p.members {
			own.Splices = append(own.Splices, m.Splice)
		}
		for _, t := range p.heard {
			own.Debts = append(own.Debts, t.debts...)
		}
	})
	for i := range own.Splices {
		r := &own.Splices[i]
		stored, err := p.node().ListSplices(ctx, &op.ListSplices{Channel: p.channel(r.Channel).PeerAlias})
		if err != nil {
			return own, err
		}
		for _, s := range stored {
			if s.Key == spliceKey(r) {
				r.Stored = s
			}
		}
	}
	if p.router != nil {
		own.Remotes, err = p.readRemotes(ctx)
		if err != nil {
			return own, err
		}
	}
	wallet, err := p.node().GetWallet(ctx, &op.GetWallet{})
	if err == nil {
		own.Wallets = []record.Wallet{{Peer: p.number, Wallet: *wallet}}
	}
	return own, err
}

// readPayments adds to each of the peer's records what its node has stored, and files it under its page.
func (p *peer) readPayments(ctx context.Context) error {
	var own record.Page
	var packed record.Packed
	p.locked(func() {
		for _, in := range p.invoices {
			own.Received = append(own.Received, in.Received)
		}
		packed, p.done = p.done, nil
	})
	if err := packed.Unpack(&own); err != nil {
		return err
	}
	sentErr := readBack(p.plan.Seed, own.Sent, func(r *record.Sent) int { return r.Number }, func(r *record.Sent, hash ln.Hash) error {
		stored, err := p.node().GetPayment(ctx, &op.GetPayment{Hash: hash})
		if err == nil {
			r.Stored = stored.Status
		}
		return err
	})
	receivedErr := readBack(p.plan.Seed, own.Received, func(r *record.Received) int { return r.Number }, func(r *record.Received, hash ln.Hash) error {
		stored, err := p.node().GetInvoice(ctx, &op.GetInvoice{Hash: hash})
		if err == nil {
			r.Stored, r.Amount, r.Channel = stored.Status, stored.Received, stored.Channel
		}
		return err
	})
	p.note(func() {
		for i := range own.Sent {
			p.page(own.Sent[i].Number).AddSent(&own.Sent[i])
		}
		for i := range own.Received {
			p.page(own.Received[i].Number).AddReceived(&own.Received[i])
		}
	})
	return errors.Join(sentErr, receivedErr)
}

// readBack reads in the order of the hashes, which is the store's, so that each of its blocks is
// fetched once. A record that the node lacks is for the audit to judge.
func readBack[R any](seed int64, records []R, number func(*R) int, read func(*R, ln.Hash) error) error {
	type keyed struct {
		hash   ln.Hash
		record *R
	}
	order := make([]keyed, len(records))
	for i := range records {
		order[i] = keyed{record.Preimage(seed, number(&records[i])).Hash(), &records[i]}
	}
	slices.SortFunc(order, func(a, b keyed) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	// A node answers all that waits in one step, and rests between steps.
	var readers errgroup.Group
	for first := range min(len(order), readsPerPeer) {
		readers.Go(func() error {
			for i := first; i < len(order); i += readsPerPeer {
				err := read(order[i].record, order[i].hash)
				if refusal, ok := errors.AsType[*op.Error](err); err != nil && (!ok || refusal.Code != op.NotFound) {
					return err
				}
			}
			return nil
		})
	}
	return readers.Wait()
}

// page returns the page of the payment with that number. It needs mu.
func (p *process) page(payment int) *record.Packed {
	n := payment / record.PageSize
	if p.pages[n] == nil {
		p.pages[n] = new(record.Packed)
	}
	return p.pages[n]
}

func (p *process) takePage(_ context.Context, n int) (page record.Packed, _ error) {
	p.note(func() {
		page = *p.page(n * record.PageSize)
		delete(p.pages, n)
	})
	return page, nil
}

func (p *process) snapshots(ctx context.Context, channels []int) ([]record.Snapshot, error) {
	return p.clock().Snapshots(len(channels), false, func(i int) (*op.Commitments, error) {
		return p.owners[channels[i]].node().ReadCommitments(ctx, &op.ReadCommitments{Channel: p.channel(channels[i]).PeerAlias})
	})
}
