package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/keeper/keepertest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestARestoredWalletThatLeavesItsVaultUnstartedStillNeedsItsHubsWord(t *testing.T) {
	v := newVaulted(t, true)
	v.alice.Stop(syscall.SIGTERM)
	v.hub.Stop(syscall.SIGTERM)
	next := v.InitNode("next", 1, v.restoreFlags("--from-vault")...)[0]
	next.Text("vault", "set", "none")
	clitest.Start(next)
	require.Contains(t, next.Refusal("close", v.channel, "--force").Message, "may be revoked")
	clitest.Start(v.hub)
	v.awaitRest(next)
	next.Text("close", v.channel, "--force")
	v.Until("the commitment is out", func() bool { return len(v.Mempool()) > 0 })
}

func TestAWalletIsRestoredOnTheHostWhereTheOldOneStillRuns(t *testing.T) {
	v := newVaulted(t, true)
	next := v.InitNode("next", 1, v.restoreFlags("--from-vault")...)[0]
	clitest.Start(next)
	v.pay(next, v.hub)
	v.awaitStatus(v.alice, pb.VaultStatus_VAULT_STATUS_SUPERSEDED)
	next.Stop(syscall.SIGTERM)
	v.alice.Stop(syscall.SIGTERM)
	clitest.Start(next)
	require.False(t, clitest.Answer[pb.GetRecoveryResponse](next, "recover", "--status").Recovery.Needed)
	v.pay(next, v.hub)

	// Its own mark still proves an old copy of it stale, once it has no vault to do so.
	next.Stop(syscall.SIGTERM)
	next.Text("vault", "set", "none")
	old := v.Machine(filepath.Join(v.Root, "old"), next.ID)
	require.NoError(t, os.CopyFS(old.Dir, os.DirFS(next.Dir)))
	for _, secret := range []string{"seed", "token"} {
		require.NoError(t, os.Chmod(filepath.Join(old.Dir, secret), 0o600))
	}
	clitest.Start(next)
	v.pay(next, v.hub)
	next.Stop(syscall.SIGTERM)
	v.hub.Stop(syscall.SIGTERM)
	clitest.Start(old)
	require.True(t, clitest.Answer[pb.GetRecoveryResponse](old, "recover", "--status").Recovery.Needed)
}

func TestARollbackOfTheVaultDoesNotStopACloseThatItHadAcknowledged(t *testing.T) {
	v := newVaulted(t, true)
	v.hub.Stop(syscall.SIGTERM)
	v.alice.Text("close", v.channel, "--force")
	v.Until("the commitment is out", func() bool { return len(v.Mempool()) > 0 })
	v.vault.Stop()
	v.vault.Text("declare-rollback")
	v.vault.Start()
	v.Until("the phone has written again", func() bool { return v.alice.Try("address").Status == 0 })
	v.Until("the phone has sealed", func() bool { return vaultOf(v.alice).Sealed })
	require.NotContains(t, v.alice.Text("channels", "--json"), "--accept-risk", "the commitment is withheld")
	v.alice.Text("close", v.channel, "--force")
}

func TestAWalletWithNoChannelIsRestoredFromItsVault(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	v := &vaulted{World: w, vault: keepertest.New(t, "vault").Start()}
	v.alice = w.InitNode("alice", 1, v.vault.InitFlags()...)[0]
	clitest.Start(v.alice)
	v.Until("the phone has sealed", func() bool { return vaultOf(v.alice).Sealed })
	v.alice.Stop(syscall.SIGTERM)
	v.awaitStatus(v.restore("next"), pb.VaultStatus_VAULT_STATUS_ATTACHED)
}

func TestARollbackOfTheVaultWithholdsACloseThatItHadNotAcknowledged(t *testing.T) {
	v := newVaulted(t, true)
	v.awaitSeal(v.alice)
	v.hub.Stop(syscall.SIGTERM)
	v.vault.Stop()
	answered := v.alice.Background("close", v.channel, "--force")
	v.Until("the close waits for the vault", func() bool {
		return v.alice.Channel(v.channel).Status == pb.ChannelStatus_CHANNEL_STATUS_FORCE_CLOSING
	})
	v.vault.Text("declare-rollback")
	v.vault.Start()
	answered()
	v.Until("the phone has sealed", func() bool { return vaultOf(v.alice).Sealed })
	require.Contains(t, v.alice.Refusal("close", v.channel, "--force").Message, "may be revoked")
	require.Empty(t, v.Mempool())
}
