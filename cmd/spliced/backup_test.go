package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func restoreFlags(of *clitest.Machine, file string) []string {
	return []string{"--restore", filepath.Join(of.Dir, "seed"), "--from-backup", file}
}

func onChain(m *clitest.Machine) int64 {
	wallet := balanceOf(m).Wallet
	return wallet.SpendableSat + wallet.AnchorReserveSat
}

// sweep mines until a node has recovered all that it had in channels.
func sweep(m *clitest.Machine, peers ...*clitest.Machine) {
	m.Until("every old channel is closed and swept", func() bool {
		m.Mine(1, append(peers, m)...)
		b := balanceOf(m)
		return recoveryOf(m).StaleChannels == 0 && b.Channels.ClosingMsat == 0 && b.Wallet.PendingSat == 0
	})
}

// The backup is taken under load, with a settlement open, one shard split and another splitting.
// The hub goes on for a while, and then loses its whole site.
func TestAHubIsRestoredFromItsBackup(t *testing.T) {
	t.Parallel()
	for name, site := range map[string]struct{ machines, newHosts int }{
		"on new hosts": {3, 3}, "on the same hosts": {3, 0}, "on some of each": {3, 1}, "on four machines": {4, 3}, "on one machine": {1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &changing{life: beginMixed(t, "", "")}
			file := c.backUpAndGoOn()
			addrs := append(clitest.Answer[pb.GetInfoResponse](c.hub[0], "info").Addresses, clitest.FreeAddrs(1))
			for _, m := range c.hub {
				m.Kill()
			}
			for _, m := range c.hub[:site.newHosts] {
				m.LoseMark()
			}
			c.hub = c.InitNode("restored", site.machines, append(restoreFlags(c.hub[0], file), "--listen", strings.Join(addrs[:site.machines], ","))...)
			clitest.Start(c.hub...)
			c.recoverAll()
		})
	}
}

func (c *changing) backUpAndGoOn() (file string) {
	file = filepath.Join(c.Root, "hub.backup")
	c.anyHub().Text("invoice", "create", "5sat", "-m", "before")
	c.alice.Text("splice", "in", c.alice.channelID, "100000sat")
	c.bob.Text("splice", "out", c.bob.channelID, "150000sat")
	settlement := c.settleWithBump()
	c.whilePaying(func() {
		c.anyHub().Text("cluster", "isolate", c.alice.ID, "--wait")
		for i, m := range c.hub {
			if i == len(c.hub)-1 {
				m.Text("cluster", "isolate", c.bob.ID)
			}
			require.NoError(c, os.RemoveAll(file))
			m.Text("backup", file)
			require.Contains(c, m.Text("backup", "--verify", file), "is a whole backup")
		}
	})
	c.anyHub().Text("invoice", "create", "5sat", "-m", "after")
	c.confirm()
	c.hubWallet -= c.Fee(c.Tx(settlement)) - c.resized(c.alice, settlement, 100_000) - c.resized(c.bob, settlement, -150_000)
	c.run(c.keysend)
	return file
}

func (c *changing) recoverAll() {
	hub := c.hub[len(c.hub)-1]
	require.True(c, recoveryOf(hub).Needed)
	require.EqualValues(c, 2, recoveryOf(hub).StaleChannels)
	require.NotZero(c, hub.Try("close", c.alice.channelID, "--force").Status, "that commitment is revoked")
	require.Contains(c, hub.Try("withdraw", c.bob.Text("address"), "10000sat", "--json").Stderr, "outcome_unknown")

	for _, m := range c.hub { // The label must outlast a crash.
		m.Kill()
	}
	clitest.Start(c.hub...)
	require.True(c, recoveryOf(hub).Needed)
	hub.Text("recover")
	sweep(hub, c.alice.Machine, c.bob.Machine)
	want := c.hubWallet
	for _, p := range c.phones() {
		want += p.capacity - p.local/1000
		require.Equal(c, p.local/1000, balanceOf(p.Machine).Channels.ClosingMsat/1000, "the phone has its own balance, and no more")
	}
	require.InDelta(c, want, onChain(hub), 10_000, "the hub pays only for the closes")
	invoices := clitest.Answer[pb.ListInvoicesResponse](hub, "invoice", "list").Invoices
	require.Len(c, invoices, 1)
	require.Equal(c, "before", invoices[0].Description)

	opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", c.bob.ID, "500000sat")
	c.Broadcast(opened.Txid)
	c.confirm()
	for _, m := range c.hub {
		m.Stop(syscall.SIGTERM)
	}
	clitest.Start(c.hub...)
	require.False(c, recoveryOf(hub).Needed)
	c.Until("the new channel is open", func() bool { return clitest.AtRest(hub.Channel(opened.Channels[0])) })
	hub.Text("recover", "--retries-ended")
	require.NotNil(c, c.insist(&phone{Machine: hub}, "keysend", c.bob.ID, "1000sat", "--key", "anew", "--json"))
}

func TestAPhoneAndALoneHubAreRestoredFromTheirBackups(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	hubs, bobs := filepath.Join(v.Root, "hub.backup"), filepath.Join(v.Root, "bob.backup")
	v.hub.Text("backup", hubs)
	require.NoError(t, os.WriteFile(bobs, []byte(v.bob.Try("backup", "-").Stdout), 0o600))
	v.hub.Text("keysend", v.bob.ID, "50000sat")
	v.Until("the payment is over", func() bool {
		return !slices.ContainsFunc(clitest.Answer[pb.ListChannelsResponse](v.hub, "channels").Channels, func(c *pb.Channel) bool { return !clitest.AtRest(c) })
	})
	worth := func(m *clitest.Machine) int64 { return onChain(m) + balanceOf(m).Channels.LocalMsat/1000 }
	hubHad, bobHad := worth(v.hub), worth(v.bob)

	v.bob.Kill()
	v.bob.LoseMark()
	bob := v.InitNode("bob restored", 1, restoreFlags(v.bob, bobs)...)[0]
	clitest.Start(bob)
	require.True(t, recoveryOf(bob).Needed)
	bob.Text("recover")
	sweep(bob, v.hub)
	require.InDelta(t, bobHad, onChain(bob), 2000)

	v.hub.Kill()
	cluster := v.InitNode("hub restored", 3, append(restoreFlags(v.hub, hubs), "--listen", v.addr+","+clitest.FreeAddrs(2))...)
	clitest.Start(cluster...)
	require.True(t, recoveryOf(cluster[0]).Needed)
	cluster[0].Text("recover")
	v.Until("alice has closed", func() bool { return len(v.Mempool()) > 0 })
	v.Mine(2100, cluster[0]) // The hub had itself closed Bob's channel, after its backup.
	sweep(cluster[0], v.alice)
	require.InDelta(t, hubHad, onChain(cluster[0]), 15_000)
}

func TestAnUnfitBackupRestoresNothing(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	m, stranger := w.InitNode("phone", 1)[0], w.InitNode("stranger", 1)[0]
	file, unfit := filepath.Join(w.Root, "backup"), filepath.Join(w.Root, "unfit")
	require.NotZero(t, m.Try("backup", file).Status, "the node is not running")
	require.NoFileExists(t, file)
	clitest.Start(m)
	m.Text("backup", file)
	refuses(m, "overwrites nothing", "backup", file)
	whole := []byte(readText(t, file))
	changed := slices.Clone(whole)
	changed[len(changed)-1]++

	target := w.Machine(filepath.Join(w.Root, "restored"), "")
	for cause, content := range map[string][]byte{"cut short": whole[:len(whole)-21], "damaged": changed, "not a file that": []byte(m.Read("spliced.toml"))} {
		require.NoError(t, os.WriteFile(unfit, content, 0o600))
		refuses(m, cause, "backup", "--verify", unfit)
		refuses(target, cause, append(restoreFlags(m, unfit), "init")...)
	}
	refuses(target, "another node's backup", append(restoreFlags(stranger, file), "init")...)
	refuses(target, "needs the node's seed", "init", "--from-backup", file)
	refuses(target, "not a hub's", append(restoreFlags(m, file), "init", "--hub")...)
	require.NoDirExists(t, target.Dir)

	m.Edit("token", m.Read("token"), m.Text("token", "read-only"))
	require.Equal(t, "forbidden", m.Refusal("backup", "-").Code)
}

func TestABackupOnOneLostMachineOfASoundHubOnlyCatchesUp(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	flags := []string{"--hub", "--shards", "2", "--listen", clitest.FreeAddrs(3)}
	hub, file := w.InitNode("hub", 3, flags...), filepath.Join(w.Root, "hub.backup")
	clitest.Start(hub...)
	hub[0].Text("backup", file)
	invoice := clitest.Answer[pb.CreateInvoiceResponse](hub[0], "invoice", "create", "5sat").Invoice
	lost := hub[2]
	lost.Kill()
	lost.LoseMark()
	restored := w.InitNode("restored", 3, append(flags, restoreFlags(hub[0], file)...)...)[2]
	require.NoError(t, os.RemoveAll(filepath.Join(lost.Dir, "data")))
	require.NoError(t, os.Rename(filepath.Join(restored.Dir, "data"), filepath.Join(lost.Dir, "data")))
	clitest.Start(lost)
	(&changing{life: &life{World: w, hub: hub}}).settled(lost)

	require.False(t, recoveryOf(lost).Needed)
	require.Contains(t, lost.Text("invoice", "show", invoice.PaymentHash), "open")
}
