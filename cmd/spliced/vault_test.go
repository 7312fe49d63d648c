package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/keeper/keepertest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// vaulted is a hub, and a phone with a vault and an open channel.
type vaulted struct {
	*clitest.World
	vault      *keepertest.Service
	hub, alice *clitest.Machine
	channel    string
}

func newVaulted(t *testing.T, enrolled bool) *vaulted {
	t.Parallel()
	w, door := clitest.NewWorld(t), clitest.FreeAddrs(1)
	v := &vaulted{World: w, vault: keepertest.New(t, "vault").Start()}
	v.hub = w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", door, "--settle-every", "never")[0]
	var flags []string
	if enrolled {
		flags = v.vault.InitFlags()
	}
	v.alice = w.InitNode("alice", 1, flags...)[0]
	clitest.Start(v.hub, v.alice)
	v.hub.Fund(10_000_000)
	w.Mine(3, v.hub)
	v.alice.Text("connect", v.hub.ID+"@"+door)
	opened := clitest.Answer[pb.OpenChannelsResponse](v.hub, "open", v.alice.ID, "0.01btc", "--push", "400000sat")
	w.Broadcast(opened.Txid)
	w.Mine(3, v.hub, v.alice)
	v.channel = v.hub.Channel(opened.Channels[0]).ChannelId
	v.awaitRest(v.alice)
	return v
}

func (v *vaulted) awaitRest(m *clitest.Machine) {
	v.Until("the channel is at rest", func() bool { return clitest.AtRest(m.Channel(v.channel)) && clitest.AtRest(v.hub.Channel(v.channel)) })
}

func (v *vaulted) pay(from, to *clitest.Machine) {
	paid := from.Insist("pay", invoiceOf(to, "1000sat"))
	require.Zero(v, paid.Status, paid.Stderr)
}

func invoiceOf(m *clitest.Machine, amount string) string {
	return clitest.Answer[pb.CreateInvoiceResponse](m, "invoice", "create", amount).Invoice.Text
}

func vaultOf(m *clitest.Machine) *pb.Vault {
	return clitest.Answer[pb.GetRecoveryResponse](m, "vault").Recovery.Vault
}

func (v *vaulted) awaitStatus(m *clitest.Machine, status pb.VaultStatus) {
	v.Until(m.Dir+" is "+status.String(), func() bool { return vaultOf(m).Status == status })
}

func (v *vaulted) awaitSeal(m *clitest.Machine) {
	v.awaitRest(m)
	v.Until(m.Dir+" has sealed", func() bool { return vaultOf(m).Sealed })
}

func (v *vaulted) restoreFlags(flags ...string) []string {
	return slices.Concat([]string{"--restore", filepath.Join(v.alice.Dir, "seed")}, v.vault.InitFlags(), flags)
}

// restore makes a device of another host.
func (v *vaulted) restore(name string, flags ...string) *clitest.Machine {
	m := v.InitNode(name, 1, v.restoreFlags(append(flags, "--from-vault")...)...)[0]
	m.Env = []string{"XDG_STATE_HOME=" + filepath.Join(v.Root, name+"-state")}
	clitest.Start(m)
	return m
}

func (v *vaulted) refuseRestore(flags ...string) *pb.Error {
	m := v.Machine(filepath.Join(v.Root, "refused"), "")
	defer require.NoDirExists(v, m.Dir)
	return m.Refusal(append([]string{"init"}, v.restoreFlags(flags...)...)...)
}

// leaveOpen kills a phone at rest, but in the foreground, where it does not seal.
func (v *vaulted) leaveOpen(m *clitest.Machine) {
	v.awaitSeal(m)
	_, err := clientOf(m).SetForeground(v.Context(), &pb.SetForegroundRequest{Foreground: true})
	require.NoError(v, err)
	m.Text("address") // Its answer follows a write.
	m.Kill()
	require.Contains(v, v.refuseRestore("--from-vault").Message, "was not sealed")
}

func TestASealedWalletIsRestoredWithItsChannelAndAPendingSplice(t *testing.T) {
	v := newVaulted(t, true)
	v.pay(v.alice, v.hub)
	v.pay(v.hub, v.alice)
	unpaid := invoiceOf(v.alice, "7000sat")
	v.alice.Text("splice", "out", v.channel, "50000sat")
	v.Until("the hub has the request", func() bool {
		return clitest.Answer[pb.ListSettlementsResponse](v.hub, "settlement", "list").Waiting == 1
	})
	v.hub.Text("settlement", "run")
	v.alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING)
	v.Until("the splice is out", func() bool { return len(v.Mempool()) == 1 })
	before, payments := v.alice.Channel(v.channel), v.alice.Text("payments", "--json")
	v.alice.Stop(syscall.SIGTERM)

	require.Equal(t, "conflict", v.refuseRestore().Code, "a restore from the seed alone would close the channel")
	// The old device's freshness mark is on this host, as after the app has been installed again.
	next := v.InitNode("next", 1, v.restoreFlags("--from-vault")...)[0]
	clitest.Start(next)
	require.Equal(t, before.LocalMsat, next.Channel(v.channel).LocalMsat)
	require.JSONEq(t, payments, next.Text("payments", "--json"))
	v.pay(next, v.hub)
	v.hub.Text("pay", unpaid)
	require.Len(t, v.Mempool(), 1, "nothing else goes on chain")
	v.Mine(3, v.hub, next)
	next.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED)
	v.awaitRest(next)

	clitest.Start(v.alice)
	v.awaitStatus(v.alice, pb.VaultStatus_VAULT_STATUS_SUPERSEDED)
	require.Equal(t, "conflict", v.alice.Refusal("close", v.channel, "--force", "--accept-risk").Code)
	require.Contains(t, clitest.Answer[pb.GetBalanceResponse](v.alice, "balance").Stale, "another device")
	v.pay(next, v.hub)
	require.Empty(t, v.Mempool())

	// It is no more suspect than after a restart, so it may close at once.
	next.Text("close", v.channel, "--force")
	v.Until("the commitment is out", func() bool { return len(v.Mempool()) > 0 })
}

func TestAnOldDeviceThatStillRunsIsFenced(t *testing.T) {
	v := newVaulted(t, true)
	v.pay(v.alice, v.hub)
	next := v.restore("next") // The vault has asked alice to seal.
	v.pay(next, v.hub)
	v.awaitStatus(v.alice, pb.VaultStatus_VAULT_STATUS_SUPERSEDED)
	require.Equal(t, "conflict", v.alice.Refusal("pay", invoiceOf(v.hub, "1000sat")).Code)
	v.pay(v.hub, next)

	// Nor can a copy of a directory run beside it.
	next.Stop(syscall.SIGTERM)
	twin := v.Machine(filepath.Join(v.Root, "twin"), next.ID)
	require.NoError(t, os.CopyFS(twin.Dir, os.DirFS(next.Dir)))
	for _, secret := range []string{"seed", "token"} {
		require.NoError(t, os.Chmod(filepath.Join(twin.Dir, secret), 0o600))
	}
	twin.Env = []string{"XDG_STATE_HOME=" + filepath.Join(v.Root, "twin-state")}
	clitest.Start(twin)
	v.pay(twin, v.hub)
	twin.Stop(syscall.SIGTERM)
	clitest.Start(next)
	v.awaitStatus(next, pb.VaultStatus_VAULT_STATUS_SUPERSEDED)
	require.Empty(t, v.Mempool())
}

func TestAnOpenWalletResumesOnlyWithConsentAndWithholdsItsCommitment(t *testing.T) {
	v := newVaulted(t, true)
	v.leaveOpen(v.alice)
	next := v.restore("next", "--if-open", "resume")
	v.pay(next, v.hub)
	v.awaitSeal(next)
	require.Contains(t, next.Refusal("close", v.channel, "--force").Message, "may be revoked")

	// A seal since then does not clear that.
	next.Stop(syscall.SIGTERM)
	third := v.restore("third")
	v.awaitRest(third)
	require.Contains(t, third.Refusal("close", v.channel, "--force").Message, "may be revoked")
	for first := third.Channel(v.channel).LocalCommitmentNumber; third.Channel(v.channel).LocalCommitmentNumber < first+8; {
		v.pay(third, v.hub)
	}
	third.Text("close", v.channel, "--force")
}

func TestTheVaultsWordAlonePublishesNoCommitment(t *testing.T) {
	v := newVaulted(t, true)
	v.alice.Stop(syscall.SIGTERM)
	v.hub.Stop(syscall.SIGTERM)
	next := v.restore("next")
	v.awaitStatus(next, pb.VaultStatus_VAULT_STATUS_ATTACHED)
	require.Contains(t, next.Refusal("close", v.channel, "--force").Message, "may be revoked")
	clitest.Start(v.hub)
	v.awaitRest(next)

	// Nor does a vault that has lost entries, even for a device that the hub has confirmed.
	v.hub.Stop(syscall.SIGTERM)
	v.vault.Stop()
	v.vault.Text("declare-rollback")
	v.vault.Start()
	v.Until("the phone has written again", func() bool { return next.Try("address").Status == 0 })
	require.Contains(t, next.Refusal("close", v.channel, "--force").Message, "may be revoked")
	clitest.Start(v.hub)
	v.awaitRest(next)
	next.Text("close", v.channel, "--force")
	v.Until("the commitment is out", func() bool { return len(v.Mempool()) > 0 })
}

func TestAnOpenWalletCanBeTakenForAStaleBackup(t *testing.T) {
	v := newVaulted(t, true)
	v.leaveOpen(v.alice)
	next := v.restore("next", "--if-open", "close")
	require.True(t, clitest.Answer[pb.GetRecoveryResponse](next, "recover", "--status").Recovery.Needed)
	next.Text("recover")
	v.Until("the hub closes", func() bool { return len(v.Mempool()) > 0 })
}

func TestAWalletStopsPayingWithoutItsVaultAndRefillsOneThatHasLostIt(t *testing.T) {
	v := newVaulted(t, true)
	v.awaitSeal(v.alice)
	v.vault.Stop()
	old := filepath.Join(v.Root, "vault-backup")
	require.NoError(t, os.CopyFS(old, os.DirFS(v.vault.Dir)))
	require.Equal(t, "unavailable", v.refuseRestore("--from-vault").Code)
	paying := v.alice.Background("pay", invoiceOf(v.hub, "1000sat"))
	v.awaitStatus(v.alice, pb.VaultStatus_VAULT_STATUS_DETACHED)
	v.Until("the hub has lost the link", func() bool { return !v.hub.Channel(v.channel).Online })
	require.Zero(t, v.hub.Channel(v.channel).Htlcs, "nothing has left behind the seal")
	require.Equal(t, "unavailable", v.alice.Refusal("invoice", "create", "1sat").Code)
	v.vault.Start()
	paying()
	v.awaitStatus(v.alice, pb.VaultStatus_VAULT_STATUS_ATTACHED)
	v.pay(v.alice, v.hub)
	v.awaitSeal(v.alice)
	v.alice.Stop(syscall.SIGTERM)

	v.vault.Stop()
	entries, err := os.ReadDir(old)
	require.NoError(t, err)
	for _, e := range entries {
		if e.IsDir() {
			require.NoError(t, os.RemoveAll(filepath.Join(v.vault.Dir, e.Name())))
			require.NoError(t, os.Rename(filepath.Join(old, e.Name()), filepath.Join(v.vault.Dir, e.Name())))
		}
	}
	v.vault.Text("declare-rollback")
	v.vault.Start()
	require.Contains(t, v.refuseRestore("--from-vault").Message, "restored from a backup")
	require.Equal(t, "conflict", v.refuseRestore("--from-vault", "--if-open", "resume").Code)
	clitest.Start(v.alice)
	v.awaitSeal(v.alice)
	require.Contains(t, vaultOf(v.alice).Alarm, "had lost")
	v.alice.Stop(syscall.SIGTERM)
	v.pay(v.restore("next"), v.hub)
}

func TestAWalletEnrolsLaterAndMovesToAnotherVault(t *testing.T) {
	v := newVaulted(t, false)
	require.Nil(t, vaultOf(v.alice))
	require.Equal(t, "not_found", v.refuseRestore("--from-vault").Code)
	move := func(flags ...string) {
		v.alice.Text(append([]string{"vault", "set", v.vault.Address, "--vault-token", v.vault.Token}, flags...)...)
		clitest.Start(v.alice)
		v.pay(v.alice, v.hub)
		v.awaitSeal(v.alice)
		v.alice.Stop(syscall.SIGTERM)
	}
	v.alice.Stop(syscall.SIGTERM)
	move()
	first, second := v.vault, keepertest.New(t, "vault").Start()
	undo := v.alice.Edit("spliced.toml", first.Address, second.Address)
	require.Contains(t, v.alice.Try("run").Stderr, "spliced vault set")
	undo()

	v.vault = second
	move()
	v.vault = first
	require.Contains(t, v.refuseRestore("--from-vault").Message, "has left")

	second.Stop()
	require.Contains(t, v.alice.Refusal("vault", "set", "none").Message, "--accept-risk")
	move("--accept-risk")
	second.Start()
	clitest.Start(v.alice)
	v.Until("the second vault has been told", func() bool { return !strings.Contains(v.alice.Read("data/vault.json"), "Former") })
	v.alice.Stop(syscall.SIGTERM)
	v.vault = second
	require.Contains(t, v.refuseRestore("--from-vault").Message, "has left")
	v.vault = first
	v.pay(v.restore("next"), v.hub)
}

// Keysends have no invoice, so only their keys keep a retry on another device from paying twice.
func TestEachKeyPaysOnceThroughCrashesOutagesAndRestoresUnderLoad(t *testing.T) {
	const clients, amountMsat = 6, 10_000
	v := newVaulted(t, true)
	before := v.hub.Channel(v.channel).LocalMsat
	var (
		device  atomic.Pointer[api.Client]
		paid    atomic.Int64
		stop    atomic.Bool
		paying  sync.WaitGroup
		pausing sync.RWMutex
	)
	device.Store(new(clientOf(v.alice)))
	for client := range clients {
		paying.Go(func() {
			for n := 0; !stop.Load() && t.Context().Err() == nil; n++ {
				pausing.RLock()
				request := &pb.KeysendRequest{IdempotencyKey: fmt.Sprint(client, "/", n), NodeId: v.hub.ID, AmountMsat: amountMsat}
				pausing.RUnlock()
				for t.Context().Err() == nil {
					if _, err := (*device.Load()).Keysend(t.Context(), request); err == nil {
						paid.Add(1)
						break
					}
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	busy := func() {
		target := paid.Load() + 10*clients
		v.Until("payments go on", func() bool { return paid.Load() >= target })
	}
	current := v.alice
	for round := range 2 {
		busy()
		v.vault.Stop()
		v.vault.Start()
		busy()
		current.Kill()
		clitest.Start(current)
		busy()

		// The old device runs on. It is asked to seal amid its payments, and the claim needs a gap between two of its writes.
		pausing.Lock()
		next := v.restore(fmt.Sprint("next", round))
		pausing.Unlock()
		device.Store(new(clientOf(next)))
		current = next
	}
	busy()
	stop.Store(true)
	paying.Wait()
	v.awaitRest(current)
	require.Equal(t, before+paid.Load()*amountMsat, v.hub.Channel(v.channel).LocalMsat)
	require.Empty(t, v.Mempool())
}
