package peers

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/op"
)

func (p *process) collect(ctx context.Context, _ proc.None) (Report, error) {
	p.note(p.stop)
	p.tasks.Wait()
	report := Report{Watched: p.watcher.Take(p.clock())}
	p.note(func() { report.Clients.Add(p.log) })

	var g errgroup.Group
	g.SetLimit(4 * callsAtOnce)
	for _, peer := range p.peers {
		peer.mu.Lock()
		for _, start := range peer.conns {
			report.Connections = append(report.Connections, workload.Span{Start: start, End: workload.Forever})
		}
		for _, m := range peer.members {
			report.Splices = append(report.Splices, m.Splice)
		}
		for _, t := range peer.heard {
			report.Debts = append(report.Debts, t.debts...)
		}
		for _, in := range peer.invoices {
			report.Received = append(report.Received, in.Received)
		}
		peer.mu.Unlock()
		report.Wallets = append(report.Wallets, record.Wallet{Peer: peer.number})
	}
	for i := range report.Sent {
		g.Go(func() error { return p.readPayment(ctx, &report.Sent[i]) })
	}
	for i := range report.Received {
		g.Go(func() error { return p.readInvoice(ctx, &report.Received[i]) })
	}
	for i := range report.Splices {
		g.Go(func() error { return p.readSplice(ctx, &report.Splices[i]) })
	}
	for i := range report.Wallets {
		g.Go(func() error { return p.readWallet(ctx, &report.Wallets[i]) })
	}
	return report, g.Wait()
}

// unlessMissing drops the error for a record that a node lacks, which is for the audit to judge.
func unlessMissing(err error) error {
	if refusal, ok := errors.AsType[*op.Error](err); ok && refusal.Code == op.NotFound {
		return nil
	}
	return err
}

func (p *process) readPayment(ctx context.Context, r *record.Sent) error {
	hash := record.Preimage(p.plan.Seed, r.Number).Hash()
	stored, err := p.peerOf(int(p.plan.Payment(r.Number).From)).node().GetPayment(ctx, &op.GetPayment{Hash: hash})
	if err == nil {
		r.Stored = stored.Status
	}
	return unlessMissing(err)
}

func (p *process) readInvoice(ctx context.Context, r *record.Received) error {
	hash := record.Preimage(p.plan.Seed, r.Number).Hash()
	stored, err := p.peerOf(int(p.plan.Payment(r.Number).To)).node().GetInvoice(ctx, &op.GetInvoice{Hash: hash})
	if err == nil {
		r.Stored, r.Amount = stored.Status, stored.Received
	}
	return unlessMissing(err)
}

func (p *process) readSplice(ctx context.Context, r *record.Splice) error {
	stored, err := p.peerOf(r.Channel).node().ListSplices(ctx, &op.ListSplices{Channel: p.channel(r.Channel).PeerAlias})
	for _, s := range stored {
		if s.Key == spliceKey(r) {
			r.Stored = s
		}
	}
	return err
}

func (p *process) readWallet(ctx context.Context, r *record.Wallet) error {
	stored, err := p.peers[r.Peer].node().GetWallet(ctx, &op.GetWallet{})
	if err == nil {
		r.Wallet = *stored
	}
	return err
}
