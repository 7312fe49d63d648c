package peers

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/wan"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/money/ledger"
)

// newcomer is a new user. It runs in the process of the merchant that pays it, and stays online.
type newcomer struct {
	workload.Newcomer
	payer  *peer
	config node.Config
	// running is nil until it has arrived.
	running atomic.Pointer[node.Node]
	record  record.Newcomer
}

// expect prepares the nodes of the process's new users, which keep a history as an app's would.
func (p *process) expect() {
	for i, plan := range p.plan.Newcomers {
		n := &newcomer{Newcomer: plan, payer: p.owners[plan.From], record: record.Newcomer{Number: plan.Number}}
		n.config = p.configFor(record.Derive(p.plan.Seed, "newcomer", plan.Number), len(p.peers)+i)
		n.config.Log = n.config.Log.With("newcomer", plan.Number)
		n.config.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := wan.Dial(ctx, addr, plan.RTT, func() {})
			if err != nil {
				return nil, err
			}
			return conn, nil
		}
		p.newcomers = append(p.newcomers, n)
	}
	p.joining.Store(int64(len(p.newcomers)))
}

// join plays the user's first minute.
func (n *newcomer) join() {
	defer n.payer.joining.Add(-1)
	if !n.payer.clock().Until(n.payer.ctx, n.At) {
		return
	}
	if err := n.bePaid(n.payer.ctx); err != nil {
		n.record.Reason = err.Error()
	}
}

func (n *newcomer) bePaid(ctx context.Context) error {
	self, err := node.Start(n.config)
	if err != nil {
		return err
	}
	n.running.Store(self)
	n.record.ID = self.ID()
	hub, key := n.payer.hub, fmt.Sprint("newcomer ", n.Number)
	if err := errors.Join(self.Ready(ctx), self.Connect(ctx, &op.Connect{Peer: hub.ID, Addrs: hub.Addrs})); err != nil {
		return err
	}
	request := &node.NewInvoice{Key: key, Amount: n.Amount.Msat(), Buy: &node.Purchase{FeeLimit: n.Amount.Msat(), TrustUnconfirmed: true}}
	if _, err := n.retry(func() error {
		invoice, err := self.CreateInvoice(ctx, request)
		if err == nil {
			n.record.Invoice = *invoice
		}
		return err
	}); err != nil {
		return err
	}
	n.record.Attempts, err = n.retry(func() error {
		answer, err := n.payer.node().PayInvoice(ctx, &node.PayInvoice{Key: key, Invoice: n.record.Invoice.Text, Channel: n.payer.channel(n.From).PeerAlias})
		if err == nil && answer.Failure != nil {
			return answer.Failure
		}
		return err
	})
	return err
}

// retry repeats a call while its refusal is retryable and there is time.
func (n *newcomer) retry(call func() error) (made []record.Call, err error) {
	clock := n.payer.clock()
	for wait := firstRetry; ; wait = min(2*wait, longestRetry) {
		attempt, err := clock.Time(call)
		made = append(made, attempt)
		if !attempt.Code.Retryable() || attempt.End > n.Deadline || !clock.Until(n.payer.ctx, attempt.End+wait) {
			return made, err
		}
	}
}

// newcomersChannels lists those of the users who have arrived.
func (p *process) newcomersChannels(ctx context.Context) (all []op.Channel, err error) {
	for _, n := range p.newcomers {
		if self := n.running.Load(); self != nil {
			channels, err := self.ListChannels(ctx, &op.ListChannels{})
			if err != nil {
				return nil, err
			}
			all = append(all, channels...)
		}
	}
	return all, nil
}

// readNewcomers adds what the nodes have stored to the record of each user who was paid.
func (p *process) readNewcomers(ctx context.Context) (all []record.Newcomer, err error) {
	for _, n := range p.newcomers {
		if r := &n.record; r.Reason == "" && len(r.Attempts) > 0 {
			self := n.running.Load()
			payment, paymentErr := n.payer.node().GetPayment(ctx, &op.GetPayment{Hash: r.Invoice.Hash})
			invoice, invoiceErr := self.GetInvoice(ctx, &op.GetInvoice{Hash: r.Invoice.Hash})
			channels, channelsErr := self.ListChannels(ctx, &op.ListChannels{})
			export, exportErr := record.ReadExport(ctx, self.ExportBooks, ledger.Receipt)
			if err := errors.Join(paymentErr, invoiceErr, channelsErr, exportErr); err != nil {
				return nil, fmt.Errorf("newcomer %d: %s", n.Number, err.Error())
			}
			r.Payment, r.Invoice, r.Channels, r.Export = *payment, *invoice, channels, export
		}
		all = append(all, n.record)
	}
	return all, nil
}
