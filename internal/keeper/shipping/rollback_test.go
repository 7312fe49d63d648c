package shipping

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
)

// forgetARestore returns a device and its successor, whose claim the vault has lost in a declared rollback.
func forgetARestore(b *bench) (old, next *device) {
	old = b.enrolled()
	before := b.vault.Backup()
	next, _ = b.restore()
	next.rest()
	b.vault.Restore(before, true)
	return old, next
}

func TestADeviceRefillsAVaultThatHasGoneBackToAnyOfItsAncestors(t *testing.T) {
	b := newBench(t, 1)
	old := b.enrolled()
	before := b.vault.Backup()
	old.groups[shard].Submit(func(env group.Env) { env.Put([]byte("lost"), []byte{1}) }) // No later record writes it again.
	old.rest()
	b.restore()
	last, _ := b.restore()
	last.rest()
	b.vault.Restore(before, true)
	for _, d := range []*device{last, old} {
		left := d.emit(nil)
		d.rest()
		require.Equal(t, d == last, *left)
	}
	require.Equal(t, Attached, last.now().State)
	require.Equal(t, Superseded, old.now().State)
	require.Contains(t, rowsOf(b.mustRead().Rows(shard)), "lost")
	require.Equal(t, rowsOf(last.groups[shard].Env()), rowsOf(b.mustRead().Rows(shard)))
}

func TestASuccessorOverwritesNothingThatWasConfirmedAfterARollback(t *testing.T) {
	for index := range group.Index(groups) {
		b := newBench(t, 1)
		old, next := forgetARestore(b)
		confirmed := false
		old.groups[index].Submit(func(env group.Env) {
			env.Put([]byte("change"), []byte{1})
			env.After(func() { confirmed = true })
		})
		old.rest()
		old.rest()
		require.True(t, confirmed)

		next.restart()
		revoked := next.emit(revocation())
		next.rest()
		next.rest()
		require.False(t, *revoked, "the old device may have frozen that commitment")
		require.Equal(t, Superseded, next.now().State)
		require.Contains(t, rowsOf(b.mustRead().Rows(index)), "change")
	}
}

// closeAndRestart has a device's commitment acknowledged, and runs between while that device is off. The result says
// whether it has been broadcast again since.
func closeAndRestart(d *device, between func()) (left *bool) {
	commitment := wire.NewMsgTx(2)
	first := d.emit(commitment)
	d.rest()
	require.True(d, *first)
	between()
	d.restart()
	return d.emit(commitment)
}

func TestACloseThatTheVaultHasLostIsNotRepeatedOnceAnotherDeviceHasTheWallet(t *testing.T) {
	b := newBench(t, 1)
	old := b.enrolled()
	before := b.vault.Backup()
	next, _ := b.restore()
	next.rest()
	left := closeAndRestart(next, func() {
		b.vault.Restore(before, true)
		old.emit(nil)
		old.rest()
	})
	next.rest()
	require.Equal(t, Superseded, next.now().State)
	require.False(t, *left)
}

func TestAnAcknowledgedCloseIsRepeatedWhateverTheVaultDoes(t *testing.T) {
	for _, vault := range []string{"answers", "is rolled back", "is silent"} {
		b := newBench(t, 1)
		d := b.enrolled()
		before := b.vault.Backup()
		left := closeAndRestart(d, func() {
			if vault == "is rolled back" {
				b.vault.Restore(before, true)
			}
		})
		if vault == "is silent" {
			for range Patience / writeWithin {
				d.Advance(writeWithin)
			}
		} else {
			d.rest()
		}
		require.True(t, *left, vault)
	}
}

// The copy makes fewer records than the original had made since, so a count of them would take its head for an old one.
func TestNothingIsOverwrittenThatAnOldCopyWasConfirmedAfterARollback(t *testing.T) {
	for _, restored := range []bool{false, true} {
		b := newBench(t, 1)
		d := b.enrolled()
		before, copied := b.vault.Backup(), d.disks()
		twin := b.newDevice(d.claim)
		for range 10 {
			d.restart()
			d.rest()
		}
		if restored {
			d, _ = b.restore()
			d.rest()
		}
		b.vault.Restore(before, true)
		twin.restart(copied...)
		twin.groups[shard].Submit(func(env group.Env) { env.Put([]byte("change"), []byte{1}) })
		twin.rest()
		require.Contains(t, rowsOf(b.mustRead().Rows(shard)), "change")

		d.restart()
		d.rest()
		require.Equal(t, Superseded, d.now().State)
		require.Contains(t, rowsOf(b.mustRead().Rows(shard)), "change")
	}
}

func TestOnlyACopyThatTheVaultHasNotHeardFromIsToldOfItsOriginal(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	rollBack := func() (copied bool) {
		b.vault.Restore(b.vault.Backup(), true)
		d.heard = nil
		d.restart()
		d.rest()
		return d.heard[0].Copied
	}
	require.False(t, rollBack())
	d.imprint++
	require.True(t, rollBack())
	require.False(t, rollBack())
}

// withdraw has the control group broadcast a transaction. The result says whether that has left.
func (d *device) withdraw(lockTime uint32) (left *bool) {
	left = new(bool)
	d.groups[group.Control].Submit(func(env group.Env) {
		env.Put([]byte("withdrawal"), []byte{byte(lockTime)})
		env.Emit(&wire.MsgTx{LockTime: lockTime}, func() { *left = true })
	})
	d.Run()
	return left
}

func TestAReplacedDeviceSendsNoWithdrawalThatWasWaiting(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		b := newBench(t, 1)
		old := b.enrolled()
		acknowledged := old.withdraw(1)
		old.rest()
		before := b.vault.Backup()
		waiting := old.withdraw(2)
		old.calls = nil
		b.Advance(Patience)
		next, _ := b.restore()
		next.rest()
		b.vault.Restore(before, true)
		if old.calls = nil; restarts {
			old.restart()
		}
		old.rest()
		old.rest()
		require.Equal(t, Attached, old.now().State)
		require.True(t, *acknowledged)
		require.False(t, *waiting)
		require.Equal(t, []chainhash.Hash{(&wire.MsgTx{LockTime: 2}).TxHash()}, old.withheld)
	}
}

func TestAWithdrawalThatFindsARollbackAtOnceIsSent(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	before := b.vault.Backup()
	d.emit(nil)
	d.rest()
	b.vault.Restore(before, true)
	left := d.withdraw(1)
	d.rest()
	require.True(t, d.now().Refilled && *left)
	require.Empty(t, d.withheld)
}
