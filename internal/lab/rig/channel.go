package rig

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
)

// The channels that Pair and Star make are evenly split, and each wallet then has a few coins.
const (
	Capacity ln.Sat = 2_000_000
	Half            = Capacity / 2
	Coin     ln.Sat = 5_000_000
)

// End is one node's end of a channel.
type End struct {
	*Node
	Alias ln.ShortID
	// On names the channel in a message.
	On   lnwire.On
	Far  *End
	Wire *Wire
	// Out is the Lane on which this end sends.
	Out *Lane
}

// Open opens a channel to each peer with one transaction, and returns the opener's ends, ready for use.
func (w *World) Open(opener *Node, capacity ln.Sat, push ln.Msat, peers ...*Node) (ends []*End) {
	w.T.Helper()
	w.roomy = opener.Roomy
	defer func() { w.roomy = false }()
	request := &op.Open{Key: w.Key(), FeeLimit: ln.MaxMoney}
	for _, p := range peers {
		w.Connect(opener, p)
		request.Channels = append(request.Channels, op.NewChannel{Peer: p.ID, Capacity: capacity, Push: push})
	}
	w.Run()
	call := opener.Call(request)
	w.Run()
	opened := Answer[op.Opened](w, call)
	w.Mine(3)
	for i, p := range peers {
		ends = append(ends, w.Ends(opener, p, wire.OutPoint{Hash: opened.TxID, Index: uint32(i)}))
	}
	return ends
}

// Ends returns a's end of the channel with b that began with that funding output, and empties Wire.Sent.
func (w *World) Ends(a, b *Node, funding wire.OutPoint) *End {
	w.T.Helper()
	x, id := a.wires[b.ID], ln.NewChannelID(funding)
	end := func(n, other *Node) *End {
		call := n.ShardOf(other.ID[:]).Call(&op.ListChannels{ID: id})
		w.Sim.Run()
		found := Answer[op.Channels](w, call).Channels
		if len(found) != 1 {
			w.T.Fatalf("%s has %d channels on %v", n.Name, len(found), funding)
		}
		return &End{Node: n, Alias: found[0].Alias, On: lnwire.On{ID: id}, Wire: x, Out: x.From(n)}
	}
	near, far := end(a, b), end(b, a)
	near.Far, far.Far, x.Sent = far, near, nil
	return near
}

// Pair returns a channel that "alice" has opened to "bob". Neither runs settlements.
func Pair(t testing.TB, o Options) (w *World, alice, bob *End) {
	t.Helper()
	w = New(t, 1)
	a, b := w.Node("alice", o), w.Node("bob", o)
	w.Fund([]*Node{a, b}, Coin, Coin, Coin)
	alice = w.Open(a, Capacity, Half.Msat(), b)[0]
	return w, alice, alice.Far
}

// Star returns a hub, and the far ends of the channels that it has opened to n phones.
func Star(t testing.TB, seed uint64, n int, o Options) (w *World, hub *Node, phones []*End) {
	t.Helper()
	w, o.Hub = New(t, seed), true
	hub = w.Node("hub", o)
	nodes := make([]*Node, n)
	for i := range nodes {
		nodes[i] = w.Node(fmt.Sprint("phone", i), Options{})
	}
	w.Fund([]*Node{hub}, ln.Sat(n+1)*Capacity, 4*Coin, 4*Coin, 4*Coin, 4*Coin)
	w.Fund(nodes, Coin, Coin)
	for _, e := range w.Open(hub, Capacity, Half.Msat(), nodes...) {
		phones = append(phones, e.Far)
	}
	return w, hub, phones
}

// View returns the channel as this end sees it.
func (e *End) View() op.Channel {
	e.world.T.Helper()
	list := Ask[op.Channels](e.Node, &op.ListChannels{Alias: e.Alias}).Channels
	if len(list) != 1 {
		e.world.T.Fatalf("%s has forgotten the channel", e.Name)
	}
	return list[0]
}

// Shard returns the group that holds the channel.
func (e *End) Shard() *grouptest.Group { return e.ShardOf(e.Far.ID[:]) }

// Payment is one that a test has begun.
type Payment struct {
	*grouptest.Call
	Preimage ln.Preimage
	world    *World
	payee    *Node
}

// Pay begins a payment to the node at the other end, or through it if to belongs to another channel.
func (e *End) Pay(to *End, amount ln.Msat) *Payment { return e.pay(to, amount, false) }

// Hold is Pay for a payment that the payee holds until Settle or Cancel.
func (e *End) Hold(to *End, amount ln.Msat) *Payment { return e.pay(to, amount, true) }

func (e *End) pay(to *End, amount ln.Msat, hold bool) *Payment {
	key := e.world.Key()
	p := &Payment{Preimage: sha256.Sum256([]byte(key)), world: e.world, payee: to.Node}
	pay := &op.Pay{Key: key, Payee: to.ID, Hash: p.Preimage.Hash(), Amount: amount, Channel: e.Alias, FinalDelta: 200}
	if hold {
		pay.Secret = sha256.Sum256(p.Preimage[1:])
		Ask[op.Invoice](to.Node, &op.AddInvoice{Hash: pay.Hash, Secret: pay.Secret, Amount: amount})
	} else {
		pay.Keysend = &p.Preimage
	}
	if to != e.Far {
		pay.Hints = [][]ln.Hop{{to.Hint()}}
	}
	p.Call = e.Call(pay)
	return p
}

// Windowed reports whether both ends offer the claim window.
func (e *End) Windowed() bool {
	return e.Features.Has(lnwire.ClaimWindow) && e.Far.Features.Has(lnwire.ClaimWindow)
}

// Hint is the route hint that leads to this end through its peer.
func (e *End) Hint() ln.Hop {
	hop := ln.Hop{Node: e.Far.ID, Channel: e.Far.Alias, Policy: Policy}
	if e.Windowed() {
		hop.Policy.ExpiryDelta += bolt3.ClaimWindow
	}
	return hop
}

// Settle has the payee accept a held payment. It runs nothing.
func (p *Payment) Settle() { p.payee.Call(&op.SettleInvoice{Preimage: p.Preimage}) }

// Cancel has the payee refuse a held payment. It runs nothing.
func (p *Payment) Cancel() { p.payee.Call(&op.CancelInvoice{Hash: p.Preimage.Hash()}) }

// Failure runs the World, and returns why the payment failed, or nil. It must have ended.
func (p *Payment) Failure() *op.Error {
	p.world.T.Helper()
	p.world.Run()
	return Answer[op.Payment](p.world, p.Call).Failure
}

// Succeeds runs the World, and fails the test unless the payment has then succeeded.
func (p *Payment) Succeeds() {
	p.world.T.Helper()
	if err := p.Failure(); err != nil {
		p.world.T.Fatalf("the payment failed as %s: %v", err.Code, err)
	}
}

// Fails runs the World, and fails the test unless the payment has then failed with that code.
func (p *Payment) Fails(code op.Code) {
	p.world.T.Helper()
	if err := p.Failure(); err == nil || err.Code != code {
		p.world.T.Fatalf("the payment ended with %#v, want %s", err, code)
	}
}

// Request asks for a splice. It delivers nothing.
func (e *End) Request(amount ln.Sat, mode op.SpliceMode) *op.Splice {
	e.world.T.Helper()
	return Ask[op.Splice](e.Node, &op.RequestSplice{Key: e.world.Key(), Channel: e.Alias, Amount: amount, Mode: mode})
}

// Splice returns this end's latest request.
func (e *End) Splice() op.Splice {
	e.world.T.Helper()
	list := Ask[op.Splices](e.Node, &op.ListSplices{Channel: e.Alias}).Splices
	if len(list) == 0 {
		e.world.T.Fatalf("%s has asked for no splice", e.Name)
	}
	return list[len(list)-1]
}

// Commitments returns this end's stored commitments, the current funding's first, after running
// their scripts.
func (e *End) Commitments() []op.Commitment {
	e.world.T.Helper()
	list := Ask[op.Commitments](e.Node, &op.ReadCommitments{Channel: e.Alias}).Commitments
	for _, c := range list {
		// The same bytes need no second run.
		id, out := c.Tx.WitnessHash(), c.FundingOutput
		if e.world.checked[id] {
			continue
		}
		e.world.checked[id] = true
		spent := txscript.NewCannedPrevOutputFetcher(out.PkScript, out.Value)
		engine, err := txscript.NewEngine(out.PkScript, c.Tx, 0, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(c.Tx, spent), out.Value, spent)
		if err == nil {
			err = engine.Execute()
		}
		if err != nil || c.Tx.TxIn[0].PreviousOutPoint != c.Funding {
			e.world.T.Fatalf("%s's commitment on %v does not spend it: %v", e.Name, c.Funding, err)
		}
	}
	return list
}

// Active lists the funding transactions on which this end holds a valid commitment.
func (e *End) Active() (ids []chainhash.Hash) {
	e.world.T.Helper()
	for _, c := range e.Commitments() {
		ids = append(ids, c.Funding.Hash)
	}
	return ids
}

// Safe fails the test unless both ends hold a commitment on every published splice that can confirm.
func (e *End) Safe() {
	e.world.T.Helper()
	for _, end := range []*End{e, e.Far} {
		active := end.Active()
		for _, r := range e.world.Chain.Spenders(end.View().Funding) {
			if r.Valid && !slices.Contains(active, r.ID) {
				e.world.T.Fatalf("%s holds no commitment on %v, which can confirm", end.Name, r.ID)
			}
		}
	}
}

// Agree fails the test unless the channel is open, at rest and Safe, with that many candidates, and
// both ends see it alike.
func (e *End) Agree(candidates int) {
	t := e.world.T
	t.Helper()
	a, b := e.View(), e.Far.View()
	for _, v := range []op.Channel{a, b} {
		if v.Status != op.ChannelOpen || !v.Synced || !v.Settled || v.Paused || len(v.Candidates) != candidates {
			t.Fatalf("the channel of %s and %s is not at rest with %d candidates:\n%+v\n%+v", e.Name, e.Far.Name, candidates, a, b)
		}
	}
	if a.Funding != b.Funding || a.Local != b.Remote || a.Remote != b.Local || a.Capacity != b.Capacity || a.HTLCs != b.HTLCs ||
		a.LocalNumber != b.RemoteNumber || a.RemoteNumber != b.LocalNumber || a.CommitFeeRate != b.CommitFeeRate {
		t.Fatalf("%s and %s disagree:\n%+v\n%+v", e.Name, e.Far.Name, a, b)
	}
	if ours, theirs := e.Active(), e.Far.Active(); !slices.Equal(ours, theirs) || len(ours) != 1+candidates {
		t.Fatalf("%s holds commitments on %v, and %s on %v", e.Name, ours, e.Far.Name, theirs)
	}
	e.Safe()
}

// Owns fails the test unless this end's balance is the given one.
func (e *End) Owns(want ln.Msat) {
	e.world.T.Helper()
	if got := e.View().Local; got != want {
		e.world.T.Fatalf("%s owns %d msat, want %d", e.Name, got, want)
	}
}

// Civil fails the test if either end has sent a warning or an error.
func (x *Wire) Civil() {
	x.world.T.Helper()
	for _, p := range x.Sent {
		if t := p.Message.Type(); t == lnwire.TypeWarning || t == lnwire.TypeError {
			x.world.T.Fatalf("unexpected %v", p)
		}
	}
}
