package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/keeper/keepertest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestEveryVaultThatWasLeftUnheardIsTold(t *testing.T) {
	v := newVaulted(t, true)
	first, second := v.vault, keepertest.New(t, "vault").Start()
	move := func(from *keepertest.Service, to ...string) {
		v.awaitSeal(v.alice)
		v.alice.Stop(syscall.SIGTERM)
		from.Stop()
		v.alice.Text(append([]string{"vault", "set", "--accept-risk"}, to...)...)
		clitest.Start(v.alice)
	}
	move(first, second.Address, "--vault-token", second.Token)
	move(second, first.Address) // It never writes there.
	v.alice.Stop(syscall.SIGTERM)
	v.alice.Text("vault", "set", "--accept-risk", "none")

	first.Start()
	second.Start()
	clitest.Start(v.alice)
	v.Until("both have been told", func() bool { return !strings.Contains(v.alice.Read("data/vault.json"), "Former") })
	for _, v.vault = range []*keepertest.Service{first, second} {
		require.Contains(t, v.refuseRestore("--from-vault").Message, "has left")
	}
}

func TestASuccessorTellsAVaultThatWasLeftUnheard(t *testing.T) {
	v := newVaulted(t, true)
	first := v.vault
	v.awaitSeal(v.alice)
	v.alice.Stop(syscall.SIGTERM)
	first.Stop()
	v.vault = keepertest.New(t, "vault").Start()
	v.alice.Text("vault", "set", "--accept-risk", v.vault.Address, "--vault-token", v.vault.Token)
	clitest.Start(v.alice)
	v.awaitSeal(v.alice)
	v.alice.Stop(syscall.SIGTERM)

	first.Start()
	next := v.restore("next")
	v.Until("it has been told", func() bool { return !strings.Contains(next.Read("data/vault.json"), "Former") })
	v.vault = first
	require.Contains(t, v.refuseRestore("--from-vault").Message, "has left")
}

func TestAWalletFromTheSeedReplacesItsPredecessorsStateOnlyAtTheUsersWord(t *testing.T) {
	v := newVaulted(t, true)
	v.awaitSeal(v.alice)
	v.alice.Kill()
	next := v.InitNode("next", 1, "--restore", filepath.Join(v.alice.Dir, "seed"))[0]
	next.Env = []string{"XDG_STATE_HOME=" + filepath.Join(v.Root, "next-state")}
	set := []string{"vault", "set", v.vault.Address}
	require.Contains(t, next.Refusal(set...).Message, "another device's state")

	v.vault.Stop()
	next.Text(set...)
	v.vault.Start()
	clitest.Start(next)
	v.Until("it has met that state", func() bool { return strings.Contains(vaultOf(next).Alarm, "Keep this wallet") })
	require.Equal(t, pb.VaultStatus_VAULT_STATUS_DETACHED, vaultOf(next).Status)

	next.Stop(syscall.SIGTERM)
	next.Text(append(set, "--accept-risk")...)
	clitest.Start(next, v.alice)
	v.Until("it is protected", func() bool { return vaultOf(next).Protected })
	v.awaitStatus(v.alice, pb.VaultStatus_VAULT_STATUS_SUPERSEDED)
}

func TestAChangeOfVaultEndsWhenTheStoreFails(t *testing.T) {
	v := newVaulted(t, true)
	for range 25 { // The opening of the store then reads other blocks than the command does.
		invoiceOf(v.alice, "1sat")
	}
	v.alice.Stop(syscall.SIGTERM)
	clitest.Start(v.alice) // A start moves the log's records into the tables.
	v.awaitSeal(v.alice)
	v.alice.Stop(syscall.SIGTERM)
	tables, err := filepath.Glob(filepath.Join(v.alice.Dir, "data", "records", "state", "*.sst"))
	require.NoError(t, err)
	for _, table := range tables {
		data, err := os.ReadFile(table)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(table, bytes.Replace(data, []byte("\xffvault/"), []byte("\xffvaulT/"), 1), 0o600))
	}
	require.Contains(t, v.alice.Try("vault", "set", "none", "--accept-risk").Stderr, "checksum")
}

func TestACopyThatMeetsARollbackHasItsHubClose(t *testing.T) {
	v := newVaulted(t, true)
	v.awaitSeal(v.alice)
	v.alice.Stop(syscall.SIGTERM)
	copied := v.Machine(filepath.Join(v.Root, "copy"), v.alice.ID)
	require.NoError(t, os.CopyFS(copied.Dir, os.DirFS(v.alice.Dir)))
	for _, secret := range []string{"seed", "token"} {
		require.NoError(t, os.Chmod(filepath.Join(copied.Dir, secret), 0o600))
	}
	v.vault.Stop()
	v.vault.Text("declare-rollback")
	v.vault.Start()
	clitest.Start(copied)
	v.Until("the hub closes", func() bool { return len(v.Mempool()) > 0 })
	require.Equal(t, pb.ChannelStatus_CHANNEL_STATUS_FORCE_CLOSING, v.hub.Channel(v.channel).Status)
}
