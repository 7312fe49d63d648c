package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// staleHub returns a hub that runs on a backup from before Alice's payment to it, and where its current data is kept.
// Alice is away, and Bob's channel has not changed.
func staleHub(t *testing.T) (v *village, alices, current string) {
	v = newVillage(t)
	v.open()
	alices = clitest.Answer[pb.ListChannelsResponse](v.alice, "channels").Channels[0].ChannelId
	data, backup, current := filepath.Join(v.hub.Dir, "data"), filepath.Join(v.Root, "backup"), filepath.Join(v.Root, "current")
	invoice := clitest.Answer[pb.CreateInvoiceResponse](v.hub, "invoice", "create", "1000sat").Invoice
	v.hub.Stop(syscall.SIGTERM)
	require.NoError(t, os.CopyFS(backup, os.DirFS(data)))
	clitest.Start(v.hub)
	v.Until("alice is back", func() bool { return clitest.AtRest(v.hub.Channel(alices)) && clitest.AtRest(v.alice.Channel(alices)) })
	v.alice.Text("pay", invoice.Text)
	v.Until("the payment is over", func() bool { return clitest.AtRest(v.alice.Channel(alices)) })
	v.alice.Stop(syscall.SIGTERM)

	v.hub.Kill()
	require.NoError(t, os.Rename(data, current))
	require.NoError(t, os.Rename(backup, data))
	clitest.Start(v.hub)
	require.True(t, recoveryOf(v.hub).Needed)
	require.Equal(t, pb.InvoiceStatus_INVOICE_STATUS_UNKNOWN, clitest.Answer[pb.ListInvoicesResponse](v.hub, "invoice", "list").Invoices[0].Status)
	return v, alices, current
}

func recoveryOf(m *clitest.Machine) *pb.Recovery {
	return clitest.Answer[pb.GetRecoveryResponse](m, "recover", "--status").Recovery
}

func TestAHubRecoversFromAStaleBackup(t *testing.T) {
	t.Parallel()
	v, alices, _ := staleHub(t)
	require.Contains(t, v.hub.Refusal("close", alices, "--force").Message, "--accept-risk")
	require.Contains(t, v.hub.Try("open", v.bob.ID, "100000sat", "--json").Stderr, "outcome_unknown")
	require.Contains(t, v.hub.Text("balance"), "stale backup")
	require.Empty(t, v.Mempool())

	v.hub.Text("recover")
	v.hub.Kill()
	clitest.Start(v.hub, v.alice)
	require.False(t, recoveryOf(v.hub).Needed)
	v.Until("the peers have closed", func() bool {
		v.Mine(1, v.hub, v.bob)
		b := balanceOf(v.hub)
		return recoveryOf(v.hub).StaleChannels == 0 && b.Channels.ClosingMsat == 0 && b.Wallet.PendingSat == 0
	})
	require.Empty(t, v.hub.Channel(alices).Alarm)

	opened := clitest.Answer[pb.OpenChannelsResponse](v.hub, "open", v.bob.ID, "500000sat")
	v.Broadcast(opened.Txid)
	v.Mine(3, v.hub, v.bob)
	v.Until("the new channel is open", func() bool { return clitest.AtRest(v.hub.Channel(opened.Channels[0])) })
	v.hub.Text("keysend", v.bob.ID, "1000sat")
}

func TestTheCurrentDirectoryCanBePutBackBeforeTheRecovery(t *testing.T) {
	t.Parallel()
	v, _, current := staleHub(t)
	bobs := clitest.Answer[pb.ListChannelsResponse](v.bob, "channels").Channels[0].ChannelId
	v.Until("bob has met the stale hub", func() bool { return clitest.Answer[pb.ListPeersResponse](v.bob, "peers").Peers[0].Connected })
	v.hub.Stop(syscall.SIGTERM)
	data := filepath.Join(v.hub.Dir, "data")
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(current, data))
	clitest.Start(v.hub)
	require.False(t, recoveryOf(v.hub).Needed)
	v.Until("bob's channel works", func() bool { return clitest.AtRest(v.hub.Channel(bobs)) })
	v.hub.Text("keysend", v.bob.ID, "1000sat")
}

func TestAClusterThatIsRestoredOnNewHostsCanBeDeclaredStale(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	machines := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(3))
	clitest.Start(machines...)
	require.False(t, recoveryOf(machines[0]).Needed)
	require.NotZero(t, machines[0].Try("recover", "--declare-stale").Status, "it is running")
	for _, m := range machines {
		m.Kill()
	}
	for _, m := range machines {
		m.LoseMark()
		m.Text("recover", "--declare-stale")
	}
	clitest.Start(machines...)
	require.True(t, recoveryOf(machines[0]).Needed)
	machines[1].Text("recover")

	for _, m := range machines {
		m.Stop(syscall.SIGTERM)
	}
	clitest.Start(machines...)
	require.False(t, recoveryOf(machines[2]).Needed)
}

func TestAHubThatMovesToWhereARestoreWasJustRehearsedAsksItsOperator(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	data, backup, current := filepath.Join(v.hub.Dir, "data"), filepath.Join(v.Root, "backup"), filepath.Join(v.Root, "current")
	bobs := clitest.Answer[pb.ListChannelsResponse](v.bob, "channels").Channels[0].ChannelId
	pay := func() {
		v.Until("bob's channel works", func() bool { return clitest.AtRest(v.hub.Channel(bobs)) })
		v.hub.Text("keysend", v.bob.ID, "1000sat")
	}
	v.hub.Stop(syscall.SIGTERM)
	require.NoError(t, os.CopyFS(backup, os.DirFS(data)))
	clitest.Start(v.hub)
	pay()
	for _, m := range []*clitest.Machine{v.alice, v.bob, v.hub} {
		m.Stop(syscall.SIGTERM)
	}

	v.hub.LoseMark()
	require.NoError(t, os.Rename(data, current))
	require.NoError(t, os.Rename(backup, data))
	v.hub.Text("recover", "--declare-stale")
	clitest.Start(v.hub)
	v.hub.Text("recover")
	v.hub.Stop(syscall.SIGTERM)

	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.CopyFS(data, os.DirFS(current)))
	require.Contains(t, v.hub.Try("run").Stderr, "--declare-current")
	v.hub.Text("recover", "--declare-current")
	clitest.Start(v.hub, v.bob)
	require.False(t, recoveryOf(v.hub).Needed)
	pay()
}

func TestACopyThatIsOnlyLookedAtLeavesItsOriginalCurrent(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(1))[0]
	clitest.Start(hub)
	hub.Text("address")
	hub.Stop(syscall.SIGTERM)
	data, original := filepath.Join(hub.Dir, "data"), filepath.Join(w.Root, "original")
	require.NoError(t, os.Rename(data, original))
	require.NoError(t, os.CopyFS(data, os.DirFS(original)))
	clitest.Start(hub)
	w.Mine(2, hub)
	hub.Text("balance")
	hub.Stop(syscall.SIGTERM)

	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(original, data))
	clitest.Start(hub)
	require.False(t, recoveryOf(hub).Needed)
}

func TestACopyThatRehearsesAnUpgradeLeavesItsOriginalCurrent(t *testing.T) {
	withReleases(t, []string{lastRelease}, func(t *testing.T, old release) {
		v := villageOn(t, old.program)
		v.open()
		v.alice.Stop(syscall.SIGTERM)
		v.bob.Stop(syscall.SIGTERM)
		v.hub.Stop(syscall.SIGTERM)
		data, original := filepath.Join(v.hub.Dir, "data"), filepath.Join(v.Root, "original")
		require.NoError(t, os.Rename(data, original))
		require.NoError(t, os.CopyFS(data, os.DirFS(original)))
		v.hub.Program = ""
		clitest.Start(v.hub)
		v.hub.Text("export")
		v.hub.Stop(syscall.SIGTERM)

		require.NoError(t, os.RemoveAll(data))
		require.NoError(t, os.Rename(original, data))
		clitest.Start(v.alice, v.bob)
		for _, program := range []string{old.program, ""} {
			v.hub.Program = program
			clitest.Start(v.hub)
			require.False(t, recoveryOf(v.hub).Needed)
			v.rest()
			v.hub.Text("pay", invoiceFrom(v.alice).Text)
			v.hub.Stop(syscall.SIGTERM)
		}
	})
}

func TestAClustersCurrentDisksCanBePutBackOnlyBeforeTheRecovery(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	machines := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(3))
	restart := func(meanwhile func(data string) error) {
		for _, m := range machines {
			m.Stop(syscall.SIGTERM)
		}
		for _, m := range machines {
			require.NoError(t, meanwhile(filepath.Join(m.Dir, "data")))
		}
		clitest.Start(machines...)
	}
	swap := func(data string) error {
		return errors.Join(os.Rename(data, data+".aside"), os.Rename(data+".other", data), os.Rename(data+".aside", data+".other"))
	}
	clitest.Start(machines...)
	restart(func(data string) error { return os.CopyFS(data+".other", os.DirFS(data)) })
	machines[0].Text("address")
	restart(swap)
	require.True(t, recoveryOf(machines[0]).Needed)
	restart(swap)
	require.False(t, recoveryOf(machines[0]).Needed)

	restart(swap)
	machines[0].Text("recover")
	for _, m := range machines {
		w.Until("each mark follows the recovered disk", func() bool { return strings.Contains(m.Logged(), "can no longer be put back") })
	}
	restart(swap)
	require.True(t, recoveryOf(machines[0]).Needed)
}
