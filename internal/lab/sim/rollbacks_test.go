package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestTwoDevicesKeepThePromisesAfterARollback(t *testing.T) {
	t.Parallel()
	playCorners(t, map[string][]string{"rollbacks": {
		"restores lost in a rollback", "copies as old as a rollback", "old states passed off as sealed", "wallets taken back",
		"confirmed changes held against a later write", "commitments held against the vault", "backups lost on the way",
	}})
}

// playRollback returns the first promise that a scene breaks, up to the count of the money.
func playRollback(t *testing.T, scene func(*user)) (broken error) {
	w := newWorld(1, Options{Corner: "rollbacks", Without: Faults()})
	defer w.close()
	defer func() {
		p := recover()
		broken = w.err
		require.True(t, p == nil || broken != nil, p)
	}()
	w.drawCorner()
	w.drawClimate()
	w.populate()
	w.setUp()
	u := w.newUser()
	scene(u)
	u.startAll()
	w.end()
	return nil
}

// closeAndLeave has a device let out its commitment, which nobody sees.
func (u *user) closeAndLeave(t *testing.T, m *machine) {
	u.pickUp(m)
	u.closeUnseen(m)
	require.NotNil(t, u.end.letOut)
	u.leave(m)
}

func TestTheNewDeviceRevokesNoCloseThatTheOldOneHasMadeSinceARollback(t *testing.T) {
	t.Parallel()
	require.NoError(t, playRollback(t, func(u *user) {
		old, backup := u.machines[0], u.keeper.Backup()
		u.leave(old)
		next := u.restoreNow()
		u.putBackVault(backup, true)
		u.closeAndLeave(t, old)
		u.pickUp(next)
		u.pay()
		require.True(t, next.superseded)
	}))
}

func TestTheOldDeviceRevokesNoCloseThatARollbackHasLost(t *testing.T) {
	t.Parallel()
	for _, declared := range []bool{true, false} {
		require.NoError(t, playRollback(t, func(u *user) {
			old, backup := u.machines[0], u.keeper.Backup()
			u.leave(old)
			u.closeAndLeave(t, u.restoreNow())
			u.putBackVault(backup, declared)
			u.pickUp(old)
			u.pay()
			require.False(t, old.superseded)
		}))
	}
}

// payOnACopy has the vault go back to the day of a copy, after the original has closed unseen.
func payOnACopy(t *testing.T, copyMark uint64) (broken error) {
	return playRollback(t, func(u *user) {
		original := u.machines[0]
		backup, copied := u.keeper.Backup(), original.twin(original.copyDisk())
		copied.copyMark = copyMark
		u.closeAndLeave(t, original)
		u.putBackVault(backup, true)
		u.pickUp(copied)
		u.pay()
	})
}

func TestACopyRevokesNoCloseThatARollbackHasLost(t *testing.T) {
	t.Parallel()
	require.NoError(t, payOnACopy(t, 1))
}

func TestOpenBugASnapshotRevokesACloseThatARollbackHasLost(t *testing.T) {
	t.Parallel()
	broken := payOnACopy(t, 0)
	if broken != nil {
		require.ErrorContains(t, broken, "which one of its devices has let out")
	}
	openbugs.Expect(t, "rollback-1", broken == nil, "no device revokes a commitment that another has let out")
}

func TestNoCloseIsLetOutBeforeTheHubHasHeardOfTheRestore(t *testing.T) {
	t.Parallel()
	require.NoError(t, playRollback(t, (*user).loseARestoreAndItsBackup))
}

func TestACloseThatWaitsForTheHubToHearOfARestoreGoesOnOnceItHas(t *testing.T) {
	t.Parallel()
	require.NoError(t, playRollback(t, func(u *user) {
		u.leave(u.machines[0])
		next := u.restoreNow()
		u.connectUntilBackup(next)
		u.closeUnseen(next)
		require.Nil(t, u.end.letOut)
		u.pickUp(next)
		require.Equal(t, op.ChannelForceClosing, u.end.status())
		require.NotNil(t, u.end.letOut)
	}))
}

func TestOpenBugTheOldDeviceRevokesACloseAtTheUsersRisk(t *testing.T) {
	t.Parallel()
	broken := playRollback(t, func(u *user) {
		old, backup := u.machines[0], u.keeper.Backup()
		u.leave(old)
		u.keepOffline(4 * settleWithin)
		next := u.restoreNow()
		next.regainSignal()
		u.sleep(settleWithin)
		u.closeUnseen(next)
		next.order(&op.Close{Channel: u.end.alias, Force: true, AcceptRisk: true}, func(any) {})
		u.sleep(2 * time.Second)
		require.NotNil(t, u.end.letOut)
		u.leave(next)
		u.putBackVault(backup, true)
		u.sleep(4 * settleWithin)
		u.pickUp(old)
		u.pay()
	})
	if broken != nil {
		require.ErrorContains(t, broken, "which one of its devices has let out")
	}
	openbugs.Expect(t, "rollback-1", broken == nil, "no device revokes a commitment that another has let out")
}
