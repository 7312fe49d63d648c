package onchain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/move"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAnOverrideDeniesAPaymentUntilItsPeerReturns(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.hub.Backup()
	p := w.payee.Far.Pay(w.payee, stake.Msat())
	p.Succeeds()
	w.payee.Stop()
	w.hub.Override(old)
	w.Advance(time.Minute)
	hash := p.Preimage.Hash()
	lookUp := func() op.Code { return w.hub.ShardOf(hash[:]).Ask(&op.GetPayment{Hash: hash}).(*op.Error).Code }
	before := lookUp()
	w.payee.Restart()
	w.Heal()
	require.Equal(t, op.OutcomeUnknown, lookUp())
	openbugs.Expect(t, "unlisted-36", before != op.NotFound, "a payment that was made is not denied")
}

func TestOpenBugAnOverriddenShardPunishesNothingWhileItsSurveyWaits(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	tx, shard := w.revoke()[0].Tx, w.hub.ShardOf(w.payee.ID[:])
	w.hub.Override(w.hub.Backup())
	for _, g := range w.hub.Groups {
		if g != shard && g != w.hub.Control() {
			g.Stop()
		}
	}
	w.payee.Stop()
	w.force(tx)
	w.Advance(time.Minute)
	w.Mine(10)
	spent := false
	for i := range tx.TxOut {
		spent = spent || len(w.Chain.Spenders(wire.OutPoint{Hash: tx.TxHash(), Index: uint32(i)})) > 0
	}
	for _, g := range w.hub.Groups {
		if g.App() == nil {
			g.Restart()
		}
	}
	w.Advance(time.Second)
	w.punished(tx)
	openbugs.Expect(t, "unlisted-29", spent, "a revoked commitment is punished")
}

func TestOpenBugShardsCannotMergeAfterAnOverrideOfOne(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.hub.OverrideOne(w.hub.Groups[group.Shard(0)], w.hub.Backup())
	w.Advance(time.Minute)
	w.Heal()
	phase := w.hub.AwaitMove(w.hub.BeginMerge(group.Shard(1), group.Shard(0)))
	openbugs.Expect(t, "unlisted-47", phase == move.Done, "two shards can be merged")
}

// The node has the same records as if it had forgotten a channel that was never funded, whose close its peer has forged.
func TestOpenBugACloseThatAPeerCouldForgeMakesOpenInvoicesUnknown(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	preimage := ln.Preimage{1}
	hash := preimage.Hash()
	shard := w.payee.ShardOf(hash[:])
	require.IsType(t, &op.Invoice{}, shard.Ask(&op.AddInvoice{Hash: hash, Preimage: &preimage, Amount: 1000, Expires: w.Now().Add(time.Hour)}))
	old := w.payee.Backup()
	w.Open(w.hub, rig.Capacity/2, stake.Msat(), w.payee.Node)
	w.payee.Restore(old)
	w.Heal()
	w.Mine(2)
	require.False(t, halted(w.payee.Node))
	status := shard.Ask(&op.GetInvoice{Hash: hash}).(*op.Invoice).Status
	openbugs.Expect(t, "disks-1", status == op.InvoiceOpen, "evidence that a peer could forge changes no invoice", status)
}
