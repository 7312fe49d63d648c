package onchain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/lab/openbugs"
)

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

func TestOpenBugShardsCannotMergeAfterAPeersProof(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.hub.Backup()
	w.revoke()
	w.hub.Restore(old)
	late := w.hub.Groups[group.Shard(0)]
	if late == w.hub.ShardOf(w.payee.ID[:]) {
		late = w.hub.Groups[group.Shard(1)]
	}
	w.Advance(time.Second)
	late.Stop() // Real shards never learn of the proof at the same instant.
	w.Heal()
	w.Advance(time.Second)
	late.Restart()
	w.Advance(time.Minute)
	w.hub.Recover()
	w.Heal()
	phase := w.hub.AwaitMove(w.hub.BeginMerge(group.Shard(1), group.Shard(0)))
	openbugs.Expect(t, "disks-6", phase == move.Done, "two shards can be merged")
}
