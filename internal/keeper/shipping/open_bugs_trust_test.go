package shipping

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAWalletHasNoPeersWhileItsVaultIsSilent(t *testing.T) {
	d := newBench(t, 1).enrolled()
	require.True(t, d.now().MayDial)
	d.restart()
	d.Advance(time.Hour)
	openbugs.Expect(t, "vault-trust", d.now().MayDial, "a wallet goes on without its vault")
}

func TestOpenBugAnOldStatePassesForSealedIfItsVaultHidesTheRollback(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	backup := b.vault.Backup()
	d.fill("lost", 1)
	d.rest()
	require.True(t, d.now().Sealed && d.held(b.mustRead()))
	b.vault.Restore(backup, false)
	c := b.mustRead()
	current := maps.Equal(rowsOf(d.groups[shard].Env()), rowsOf(c.Rows(shard)))
	openbugs.Expect(t, "vault-trust", current || !c.Sealed(), "a new phone is given a sealed state only if that is the newest")
}
