package onchain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/lab/rig"
)

// soleOwner fails unless every slot has one owner, by each group's own account.
func (w *town) soleOwner() {
	w.t.Helper()
	plan := rig.Ask[move.Plan](w.hub, &move.GetPlan{})
	require.False(w.t, plan.Open(), "%+v", plan.Moves)
	for i, g := range w.hub.Groups {
		own := g.Ask(&move.GetMap{}).(*move.GroupMap).Map
		require.Equal(w.t, plan.Map.Slots(group.Index(i)), own.Slots(group.Index(i)), "group %d", i)
	}
}

// Some of the parties go back to a turn of the move, after the channel has gone on at the target.
func TestAnOverrideToEveryTurnOfASplitPublishesNoRevokedCommitment(t *testing.T) {
	t.Parallel()
	for _, parties := range [][]string{{"source"}, {"target"}, {"control"}, {"other"}, {"source", "target"}, {"source", "control"}, {"source", "target", "control", "other"}} {
		t.Run(fmt.Sprint(parties), func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 30, func(t *testing.T, turn int) bool {
				w := newTown(t)
				funding, source := w.payee.View().Funding, w.hub.Slots().OwnerOfKey(w.payee.ID[:])
				var old rig.Disk
				struck := w.AtTurn(2*turn, func() { old = w.hub.Backup() })
				w.hub.Move(w.hub.SlotsOf(w.payee.Node))
				w.BeforeTurn = nil
				if !*struck {
					return false
				}
				w.payer.Pay(w.payee, stake.Msat()).Succeeds()
				current := w.payee.Far.Commitments()[0].Tx.TxHash()
				w.payee.Stop()

				disks := w.hub.Backup()
				old = append(old, make(rig.Disk, 1)...) // The target may not have been founded.
				indexes := map[string]group.Index{"source": source, "target": group.Shard(2), "control": group.Control, "other": 3 - source}
				for _, party := range parties {
					disks[indexes[party]] = old[indexes[party]]
					w.hub.Groups[indexes[party]].Overrides++
				}
				w.hub.Restore(disks)
				w.Advance(20 * time.Second)
				w.soleOwner()

				call := w.hub.Call(&op.Close{Channel: w.payee.Far.Alias, Force: true})
				w.Mine(3)
				if slices.Contains(parties, "target") {
					require.IsType(t, &op.Error{}, call.Answer)
					require.Empty(t, published(w.hub, funding))
				} else {
					require.Equal(t, current, w.payee.Far.View().ClosingTx)
				}
				return true
			})
		})
	}
}

// The source reads on without the slots, so its own block cursor is of no use to them.
func TestABreachIsPunishedThatCameWhileTheTargetOfASplitWasLost(t *testing.T) {
	t.Parallel()
	for _, sourceToo := range []bool{false, true} {
		t.Run(fmt.Sprint("the source is overridden too: ", sourceToo), func(t *testing.T) {
			w := newTown(t)
			tx, source := w.revoke()[0].Tx, w.hub.ShardOf(w.payee.ID[:])
			id := w.hub.BeginMove(w.hub.SlotsOf(w.payee.Node))
			w.BeforeTurn = func() {
				if owner := w.hub.ShardOf(w.payee.ID[:]); owner != source {
					owner.Stop()
				}
			}
			w.Run()
			w.BeforeTurn = nil
			w.force(tx)
			w.Mine(40)

			disks := w.hub.Backup()
			disks[group.Shard(2)] = make(rig.Disk, 1)[0]
			w.hub.Groups[group.Shard(2)].Overrides++
			if sourceToo {
				source.Overrides++
			}
			w.hub.Restore(disks)
			w.payee.Stop()
			w.Advance(20 * time.Second)
			w.punished(tx)
			require.Equal(t, move.Done, w.hub.MovePhase(id))
			w.soleOwner()
		})
	}
}

func TestABreachIsPunishedByATargetThatIsRestoredFromBeforeItsMove(t *testing.T) {
	t.Parallel()
	for _, merge := range []bool{false, true} {
		t.Run(fmt.Sprint("a merge: ", merge), func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			source := w.hub.Slots().OwnerOfKey(w.payee.ID[:])
			old, target := append(w.hub.Backup(), make(rig.Disk, 1)...), group.Shard(2)
			w.Mine(40)
			tx := w.revoke()[0].Tx
			if merge {
				target = 3 - source
				w.hub.Merge(source, target)
			} else {
				w.hub.Move(w.hub.SlotsOf(w.payee.Node))
			}
			w.Mine(40)
			w.payee.Stop()
			w.hub.OverrideOne(w.hub.Groups[target], old)
			w.Advance(20 * time.Second)
			w.force(tx)
			w.punished(tx)
			w.soleOwner()
		})
	}
}

// The disks are copied while the offer is being relayed or held, and the lost state goes on to make it.
func TestARestoredHubCollectsAForwardThatWasFollowingAMove(t *testing.T) {
	t.Parallel()
	for _, caught := range []string{"relayed", "held"} {
		t.Run(caught, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: caught == "relayed"}, rig.Options{})
			w.hub.Move(w.hub.SlotsOf(w.payer.Node))
			sender, source, target := group.Shard(2), w.hub.Slots().OwnerOfKey(w.payee.ID[:]), group.Shard(3)
			cut := map[string][][2]group.Index{"relayed": {{source, sender}}, "held": {{sender, source}}}[caught]
			w.hub.Mail.Drop = func(from, to group.Index, _ any) bool { return slices.Contains(cut, [2]group.Index{from, to}) }
			id := w.hub.BeginMove(w.hub.SlotsOf(w.payee.Node))
			w.Run()
			w.Heal()
			cut = append(cut, [2]group.Index{source, target})
			p := w.payer.Hold(w.payee, stake.Msat())
			w.Advance(3 * time.Second)
			if caught == "relayed" { // so that its sender has heard that it arrived
				cut = cut[1:]
			}
			w.Advance(5 * time.Second)
			require.Zero(t, w.payee.View().HTLCs)
			old := w.hub.Backup()

			cut = nil
			require.Equal(t, move.Done, w.hub.AwaitMove(id))
			require.Equal(t, 1, w.payee.View().HTLCs)
			w.hub.RollBack(old)
			w.payee.Stop()
			w.payer.Wire.Connect()
			w.Mine(3)
			w.payee.Restart()
			p.Settle()
			w.requireNothingLost()
		})
	}
}

// The payee's channel is current at the target, so nothing asks the payee for what only the source had.
func TestAnOverriddenShardCollectsAForwardThatWasSettledBeforeItsPayeeMoved(t *testing.T) {
	t.Parallel()
	for name, payee := range map[string]rig.Options{"spliced": {}, "standard": {Features: rig.Standard(), AnchorReserve: 100_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newMixedTown(t, rig.Options{Shards: 1}, rig.Options{}, payee)
			p := w.payer.Hold(w.payee, stake.Msat())
			w.Run()
			source, held := w.payer.Far.Shard(), w.hub.Backup()
			w.payer.Stop()
			p.Settle()
			w.Advance(time.Minute)
			require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
			w.hub.Move(w.hub.SlotsOf(w.payee.Node))
			w.hub.OverrideOne(source, held)
			w.payer.Restart()
			w.Heal()
			w.Advance(time.Minute)
			w.Mine(6)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
		})
	}
}
