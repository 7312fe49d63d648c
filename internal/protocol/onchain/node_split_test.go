package onchain_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/recovery"
)

func TestASplitAtEveryTurnOfAPenalty(t *testing.T) {
	t.Parallel()
	rig.SweepSplits(t, 15, func(t *testing.T, split *rig.Split) {
		w := newTownWith(t, rig.Options{OldIDs: split.OldIDs}, rig.Options{})
		tx := w.revoke()[0].Tx
		split.Arm(w.hub, w.hub.SlotsOf(w.payee.Node))
		w.force(tx)
		w.Mine(2)
		split.Finish()
		w.punished(tx)
	})
}

func TestAStaleChannelIsStillStaleAfterAMove(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	funding, old := w.payee.View().Funding, w.hub.Backup()
	w.payer.Pay(w.payee, stake.Msat()).Succeeds()
	w.payee.Stop()
	w.hub.Override(old)
	w.Advance(time.Minute)
	at := w.hub.Slots().OfKey(w.payee.ID[:])
	for _, slots := range []slot.Set{slot.Of(at, at+1), slot.Only(at)} {
		w.hub.Move(slots)
		require.Equal(t, op.Conflict, refusal(w.hub, &op.Close{Channel: w.payee.Far.Alias, Force: true}).Code)
	}
	w.Mine(2 * recovery.Patience)
	require.Empty(t, published(w.hub, funding))
}

// Both halves search for the same payment keys, and only one has the channel.
func TestACloseThatAnotherShardKnowsIsNotClaimedAsLost(t *testing.T) {
	t.Parallel()
	rig.SweepSplits(t, 10, func(t *testing.T, split *rig.Split) {
		w := newTownWith(t, rig.Options{OldIDs: split.OldIDs}, rig.Options{})
		w.hub.Override(w.hub.Backup())
		w.Advance(time.Minute)
		w.Heal()
		split.Arm(w.hub, w.hub.SlotsOf(w.payee.Node))
		w.forceClose(w.payee)
		w.Mine(1)
		split.Finish()
		w.Advance(5 * time.Second)
		w.Mine(10)
		require.Empty(t, recovered(w.hub))
		require.Equal(t, op.ChannelClosed, w.payee.Far.View().Status)
	})
}

func TestALostChannelOfASplitShardIsClaimedOnce(t *testing.T) {
	t.Parallel()
	for _, both := range []bool{true, false} {
		t.Run(fmt.Sprint("both halves search: ", both), func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 10, func(t *testing.T, n int) bool {
				w := newTown(t)
				phone := w.Node("young", rig.Options{})
				halves := []*grouptest.Group{w.hub.ShardOf(phone.ID[:]), w.hub.Move(w.hub.SlotsOf(phone))}
				old := w.hub.Backup()
				w.Open(w.hub, 1_000_000, 200_000_000, phone)
				if both {
					w.hub.Override(old)
				} else {
					w.hub.OverrideOne(halves[1], old)
				}
				w.Advance(time.Minute)
				w.Heal()
				struck := w.AtTurn(n/2, func() { w.hub.Failover(halves[n%2]) })
				w.Mine(1)
				w.BeforeTurn = nil
				w.Advance(5 * time.Second)
				found := recovered(w.hub)
				require.Len(t, found, 1)
				require.Equal(t, phone.ID, found[0].Peer, "the peer's own shard has it")
				require.InDelta(t, 800_000, int64(found[0].Recovering), 10_000)
				return *struck
			})
		})
	}
}

// Each shard has taken the close of the other's channel for a stranger's, and kept it in its index.
func TestAMergeMakesNoKnownCloseLookLost(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.hub.Override(w.hub.Backup())
	w.Advance(time.Minute)
	w.Heal()
	w.forceClose(w.payee)
	w.Mine(1)
	w.hub.Merge(group.Shard(1), group.Shard(0))
	w.Mine(10)
	require.NotContains(t, w.hub.Log.String(), "no record of")
	require.Equal(t, op.ChannelClosed, w.payee.Far.View().Status)
}

func TestALostCloseOnAnotherShardIsMatchedWithItsPeer(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	phone := w.Node("young", rig.Options{})
	w.hub.Move(w.hub.SlotsOf(phone))
	old := w.hub.Backup()
	young := w.Open(w.hub, 1_000_000, 200_000_000, phone)[0].Far
	w.hub.Override(old)
	w.Advance(time.Minute)
	w.forceClose(young)
	w.Mine(1)
	w.Advance(5 * time.Second)
	w.Heal()
	found := recovered(w.hub)
	require.Len(t, found, 1)
	require.Equal(t, phone.ID, found[0].Peer)
}

// The peer closes before it has returned its backup, so the hub cannot tell whose close that is.
func TestTheHTLCsOfALostCloseAreCollectedWithAPeerOnAnotherShard(t *testing.T) {
	t.Parallel()
	younger := keys.NewRing(sha256.Sum256([]byte("younger"))).NodeID()
	for _, payerLost := range []bool{true, false} {
		for _, when := range []string{"before the backup", "after the close", "after the peer is back"} {
			t.Run(fmt.Sprintf("the payer's channel: %t, split %s", payerLost, when), func(t *testing.T) {
				t.Parallel()
				w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
				split := func(now string) {
					if now == when {
						w.hub.Move(slot.Only(w.hub.Slots().OfKey(younger[:])))
					}
				}
				phone := &w.payee
				if payerLost {
					phone = &w.payer
				}
				split("before the backup")
				p, old := lostScene{youngerChannel: true}.stage(w, phone)
				w.hub.RollBack(old)
				w.forceClose(*phone)
				w.Mine(1)
				w.Advance(5 * time.Second)
				(*phone).Stop()
				split("after the close")
				w.Heal()
				split("after the peer is back")
				w.hub.Crash()
				if payerLost {
					p.Settle()
				} else {
					p.Cancel()
				}
				w.requireNothingLost()
			})
		}
	}
}
