package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func startLoneHub(t *testing.T) *changing {
	c := &changing{life: &life{World: clitest.NewWorld(t), shards: 5}}
	c.startWith(1)
	c.open()
	c.checkBooks()
	return c
}

// extend runs cluster add on a hub of one machine, and returns the two that it gains.
func (c *changing) extend() []*clitest.Machine {
	hub, dir := c.hub[0], filepath.Join(c.Root, "more")
	listen := clitest.Answer[pb.GetInfoResponse](hub, "info").Addresses[0] + "," + clitest.FreeAddrs(2)
	require.Equal(c, "--mesh", hub.Refusal("cluster", "add", dir, "--mesh", clitest.FreeAddrs(1), "--listen", listen).Field)
	refuses(hub, "majority", "cluster", "add", dir, "--mesh", clitest.FreeAddrs(3), "--listen", listen, "--zone", "a,a,b")
	require.NoDirExists(c, dir)
	hub.Text("cluster", "add", dir, "--mesh", clitest.FreeAddrs(3), "--listen", listen, "--api", clitest.FreeAddrs(2), "--zone", "a,b,c")
	return []*clitest.Machine{c.Machine(filepath.Join(dir, "machine1"), hub.ID), c.Machine(filepath.Join(dir, "machine2"), hub.ID)}
}

func TestALoneHubBecomesACluster(t *testing.T) {
	t.Parallel()
	c := startLoneHub(t)
	c.whilePaying(func() {})
	first, preimage := c.hub[0], strings.Repeat("01", 32)
	alone := first.Read("spliced.toml")
	invoice := clitest.Answer[pb.CreateInvoiceResponse](c.bob.Machine, "invoice", "hold", hashOf(preimage), "10000sat").Invoice
	held := c.alice.Background("pay", invoice.Text, "--timeout", "5m")
	c.Until("the payment is held", func() bool { return strings.Contains(c.bob.Text("invoice", "show", invoice.PaymentHash), "held") })

	others := c.extend()
	for _, m := range others {
		m.Launch()
	}
	c.whilePaying(func() {})
	first.Kill()
	first.Launch()
	require.Equal(t, []int32{6, 6, 6}, c.settled(first))
	// The phones know only the first machine's address until they have reconnected to it.
	for _, p := range c.phones() {
		c.Until("the phone has reconnected", func() bool {
			return clitest.Answer[pb.ListChannelsResponse](p.Machine, "channels").Channels[0].Online
		})
	}

	first.Kill()
	c.hub = others
	c.bob.Text("invoice", "settle", preimage)
	require.Contains(t, held().Stdout, preimage)
	c.paid(c.alice, c.bob, 10_000_000, clitest.Answer[pb.GetPaymentResponse](c.alice.Machine, "payment", invoice.PaymentHash).Payment)
	c.whilePaying(func() {})
	c.checkBooks()

	undo := first.Edit("spliced.toml", first.Read("spliced.toml"), alone)
	refuses(first, "belongs to machine 0 of 3", "run")
	undo()
	require.NoError(t, os.RemoveAll(filepath.Join(first.Dir, "data")))
	first.Launch()
	require.Equal(t, []int32{6, 6, 6}, c.settled(first))
	c.hub = append(c.hub, first)
	c.whilePaying(func() {})
	c.checkBooks()
}

func TestALoneHubThatBecomesAClusterOnAStaleDiskHalts(t *testing.T) {
	t.Parallel()
	c := startLoneHub(t)
	first, others := c.hub[0], c.extend()
	data, backup := filepath.Join(first.Dir, "data"), filepath.Join(c.Root, "backup")
	first.Freeze()
	require.NoError(t, os.CopyFS(backup, os.DirFS(data)))
	require.NoError(t, syscall.Kill(first.PID(), syscall.SIGCONT))
	c.whilePaying(func() {})
	first.Kill()
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.Rename(backup, data))
	clitest.Start(append(others, first)...)
	require.Contains(t, others[0].Try("invoice", "create", "1000sat").Stderr, "stale backup")
}

func TestALoneHubThatHasRecoveredBecomesAClusterWithItsChannels(t *testing.T) {
	t.Parallel()
	for name, fromFile := range map[string]bool{"from a copy": false, "from a backup file and then a copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &changing{life: &life{World: clitest.NewWorld(t), shards: 5}}
			c.startWith(1)
			if old, file := c.hub[0], filepath.Join(c.Root, "hub.backup"); fromFile {
				listen := clitest.Answer[pb.GetInfoResponse](old, "info").Addresses[0]
				old.Text("backup", file)
				old.Kill()
				c.hub = c.InitNode("restored", 1, append(restoreFlags(old, file), "--listen", listen)...)
				clitest.Start(c.hub...)
			}
			first := c.hub[0]
			first.Kill()
			first.Text("recover", "--declare-stale")
			clitest.Start(first)
			first.Text("recover")
			for _, p := range c.phones() {
				p.Text("connect", first.ID+"@"+clitest.Answer[pb.GetInfoResponse](first, "info").Addresses[0])
			}
			c.Until("the hub has both peers", func() bool { return strings.Count(first.Text("peers"), " yes ") == 2 })
			c.open()
			c.checkBooks()

			c.hub = append(c.hub, c.extend()...)
			first.Kill()
			clitest.Start(c.hub...)
			require.False(t, recoveryOf(first).Needed)
			require.Zero(t, recoveryOf(first).StaleChannels)
			c.whilePaying(func() {})
		})
	}
}
