package sim

import "harborlane.example/spliced/internal/bolt/lnwire"

// This file is a scene of the corner "rollbacks". The hub agrees with a restored phone, and never gets the backup that names it.
// The hub is then no witness of the restore, so checkNoneLetOut holds only if that phone publishes nothing.

func (u *user) loseARestoreAndItsBackup() {
	old, backup := u.machines[0], u.keeper.Backup()
	u.leave(old)
	next := u.restoreNow()
	u.connectUntilBackup(next)
	u.closeUnseen(next)
	u.leave(next)
	u.putBackVault(backup, u.oneIn(2))
	u.pickUp(old)
	u.pay()
}

// connectUntilBackup gives a device a connection whose uplink fails just before its peer_storage.
func (u *user) connectUntilBackup(m *machine) {
	u.tenant.losesBackup = true
	u.pickUp(m)
	m.life.severAll()
	u.tenant.losesBackup = false
}

// uplinkFailed reports whether a message is lost by that fault.
func (k *link) uplinkFailed(m lnwire.Message) bool {
	if _, isBackup := m.(*lnwire.PeerStorage); isBackup && k.tenant != nil && k.tenant.losesBackup {
		k.count("backups lost on the way")
		k.mute = true
	}
	return k.mute
}
