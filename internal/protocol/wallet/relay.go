package wallet

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
)

// maxBumpCalls bounds the calls that wait for one transaction. Most of them have been given up.
const maxBumpCalls = 16

// relay is what the chain server has said of the wallet's own transactions. It is not stored, since a new leader sends them again.
type relay struct {
	refused map[chainhash.Hash]bool
	bumps   map[chainhash.Hash][]*group.Call
}

// relayed is posted when the server has answered for one of them.
type relayed struct {
	p   *published
	err error
}

func (w *Wallet) awaitRelay(p *published, call *group.Call) {
	calls := append(w.bumps[p.id], call)
	if len(calls) > maxBumpCalls {
		calls[0].Reply(op.Errorf(op.NoAnswer, "the chain server has not answered for %v", p.id))
		calls = calls[1:]
	}
	w.bumps[p.id] = calls
}

// Hear must be shown every event of the wallet's group.
func (w *Wallet) Hear(event any) {
	switch e := event.(type) {
	case *relayed:
		w.hearRelay(e)
	case *inputsSought:
		w.giveUp(e)
	case *fundingSought:
		w.abandon(e)
	case *recovery.Unacknowledged:
		w.withhold(e)
	case *spendsSeen:
		w.adopt(e)
	}
}

func (w *Wallet) hearRelay(e *relayed) {
	if e.p.Close != nil {
		w.closeRelayed(e.p, e.err != nil)
		return
	}
	if e.p.heard = e; e.err == nil {
		w.tellBumps(e.p, nil)
		w.taken(e.p)
		return
	}
	w.tellBumps(e.p, op.Errorf(op.OutcomeUnknown, "the chain server refused the bump %v, which is sent again after each block and may yet be mined: %v", e.p.id, e.err))
	if e.p.Own != nil && w.find(e.p.id) != nil && e.p.unmined() {
		w.refused[e.p.id] = true
	}
}

func (w *Wallet) relayOf(id chainhash.Hash) *op.Relay {
	switch p := w.find(id); {
	case p == nil || p.Own == nil || p.Fate.ConfirmedAt != 0:
	case p.heard == nil:
		return &op.Relay{Unanswered: true}
	case p.heard.err != nil && w.refused[id]:
		return &op.Relay{Refusal: p.heard.err.Error()}
	}
	return &op.Relay{}
}

// taken clears a transaction, and the parents that got in with it.
func (w *Wallet) taken(p *published) {
	delete(w.refused, p.id)
	for _, in := range p.tx.TxIn {
		delete(w.refused, in.PreviousOutPoint.Hash)
	}
}

func (w *Wallet) tellBumps(p *published, err *op.Error) {
	fee := p.refundFee
	if p.Own != nil {
		fee = p.Own.Fee
	}
	for _, call := range w.bumps[p.id] {
		call.Reply(answer(&op.Bumped{TxID: p.id, Fee: fee}, err))
	}
	delete(w.bumps, p.id)
}

// fated follows a block that has changed the fate of one of the wallet's own transactions.
func (w *Wallet) fated(p *published) {
	delete(w.refused, p.id)
	if p.Fate.ConfirmedAt != 0 {
		w.tellBumps(p, nil)
		w.answerWith(p)
	}
}

// dropped follows its end.
func (w *Wallet) dropped(p *published) {
	delete(w.refused, p.id)
	if p.Fate.ConfirmedAt == 0 {
		w.tellBumps(p, op.Errorf(op.Rejected, "the bump %v can never be mined, since another transaction has spent its coins", p.id))
		w.lose(p)
	}
	w.Decided(p.id, p.Fate.ConfirmedAt != 0)
}
