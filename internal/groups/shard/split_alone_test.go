package shard_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/recovery"
)

// A hub of one machine doubts its disk whenever its process starts. A move starts a shard too, but can have lost nothing.
func TestAMoveOnALoneHubIsNoRestart(t *testing.T) {
	t.Parallel()
	for name, moveSlots := range map[string]func(*rig.Node, *rig.End){
		"a split": func(hub *rig.Node, e *rig.End) { hub.Move(hub.SlotsOf(e.Node)) },
		"a merge": func(hub *rig.Node, _ *rig.End) { hub.Merge(group.Shard(0), group.Shard(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor, Alone: true})
			b.Wire.Cut()
			p := a.Pay(b, some)
			w.Advance(time.Second)
			moveSlots(hub, b)
			p.Succeeds()
		})
	}
}

func TestAMoveOnALoneHubEndsNoDoubt(t *testing.T) {
	t.Parallel()
	w, hub, a, b := apartOn(t, rig.Options{Shards: 2, Alone: true})
	old := hub.Backup()
	a.Pay(b, some).Succeeds()
	a.Stop()
	b.Stop()
	hub.Restore(old)
	hub.Move(hub.SlotsOf(b.Node))
	call := hub.Call(&op.Close{Channel: b.Far.Alias, Force: true})
	w.Mine(3)
	rig.Answer[op.Channel](w, call)
	rig.Equal(w, "the spends of the funding", len(w.Chain.Spenders(b.Far.View().Funding)), 0)
}

func TestAMoveOnALoneHubKeepsAPeersConfirmation(t *testing.T) {
	t.Parallel()
	w, hub, _, b := apartOn(t, rig.Options{Shards: 2, Alone: true})
	hub.Crash()
	w.Heal()
	b.Stop()
	hub.Move(hub.SlotsOf(b.Node))
	hub.Call(&op.Close{Channel: b.Far.Alias, Force: true})
	w.Mine(3)
	rig.Equal(w, "the spends of the funding", len(w.Chain.Spenders(b.Far.View().Funding)), 1)
}

func TestAMoveOnALoneHubLengthensNoWaitForAPeer(t *testing.T) {
	t.Parallel()
	w, hub, _, b := apartOn(t, rig.Options{Shards: 2, Alone: true})
	b.Stop()
	hub.Crash()
	pass := func(blocks int) {
		for range blocks {
			w.Advance(2 * time.Second)
			w.Mine(1)
		}
	}
	pass(recovery.Patience - 10)
	hub.Move(hub.SlotsOf(b.Node))
	hub.Call(&op.Close{Channel: b.Far.Alias, Force: true})
	pass(5)
	rig.Equal(w, "the spends of the funding before the wait has ended", len(w.Chain.Spenders(b.Far.View().Funding)), 0)
	pass(10)
	rig.Equal(w, "the spends of the funding", len(w.Chain.Spenders(b.Far.View().Funding)), 1)
}

func TestAMergeLengthensNoHold(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 4, rig.Options{Shards: 2, HoldFor: holdFor})
	a := phones[0]
	b := phones[slices.IndexFunc(phones, func(p *rig.End) bool { return p.Far.Shard() != a.Far.Shard() })]
	from := phones[slices.IndexFunc(phones, func(p *rig.End) bool { return p != a && p != b })]
	a.Wire.Cut()
	b.Wire.Cut()
	for range 3 {
		from.Pay(a, some)
	}
	w.Advance(holdFor / 2)
	from.Pay(b, some)
	w.Run()
	merge := hub.BeginMerge(group.Shard(0), group.Shard(1))
	w.Advance(holdFor * 3 / 4)
	rig.Equal(w, "the merge", hub.MovePhase(merge), move.Done)
	rig.Equal(w, "the payments that still wait", len(hub.Groups[group.Shard(1)].Keys(keyspace.Parked)), 1)
}

func TestAfterAMoveOldNewsOfARestoreDisownsNoNewInvoice(t *testing.T) {
	t.Parallel()
	w, hub, a, b := apartOn(t, rig.Options{Shards: 2, Alone: true})
	old := hub.Backup()
	a.Pay(b, some).Succeeds()
	hub.RestoreCopy(old)
	a.Wire.Connect()
	w.Advance(time.Second)
	hub.Recover()
	preimage := ln.Preimage{1}
	rig.Ask[op.Invoice](hub, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage})
	w.Advance(time.Second)
	hub.Merge(group.Shard(0), group.Shard(1))
	b.Wire.Connect()
	w.Advance(time.Second)
	rig.Equal(w, "the invoice", rig.Ask[op.Invoice](hub, &op.GetInvoice{Hash: preimage.Hash()}).Status, op.InvoiceOpen)
}

func TestADisconnectionEndsTheCallsThatWaitToConnect(t *testing.T) {
	t.Parallel()
	w, hub, _, b := apartOn(t, rig.Options{Shards: 2})
	b.Wire.Cut()
	w.Run()
	waiting := hub.Call(&op.Connect{Peer: b.ID, Addrs: []string{"peer:1"}, Wait: true})
	w.Run()
	rig.Ask[op.Done](hub, &op.Disconnect{Peer: b.ID})
	rig.Equal(w, "its refusal", rig.Answer[op.Error](w, waiting).Code, op.Conflict)
}

func TestAnExportFindsWhatIsInTransitWhileAMoveCopies(t *testing.T) {
	t.Parallel()
	w, hub, _, _ := apartOn(t, rig.Options{Shards: 2})
	target := hub.Groups[group.Shard(1)]
	target.Ask(&op.LogTransit{})
	before := target.Ask(&op.GetBooks{}).(*op.ShardBooks).Received[0]
	target.Lagging = true // which keeps the move copying
	hub.BeginMerge(group.Shard(0), group.Shard(1))
	w.Advance(time.Second)
	after := target.Ask(&op.GetBooks{}).(*op.ShardBooks).Received[0]
	w.Must(after > before, "the source has sent its rows")
	transit := target.Ask(&op.GetTransit{Gaps: []op.Gap{{From: 0, To: 1, Sent: after, Received: before}}}).(*op.Transit)
	rig.Equal(w, "the amount in transit", *transit, op.Transit{})
}
