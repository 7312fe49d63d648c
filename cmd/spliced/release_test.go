package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/cluster/store"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// release is a program that has been released, and the format that it wrote.
type release struct {
	program string
	format  int
}

var releasedFormats = map[string]int{"c30e0fd": 4, "5e3de31": 5, "3576d47a": 6, oldestPeer: 7, "fe792340": 8, lastRelease: 9}

// This program talks to the releases from oldestPeer on, and shares a cluster with lastRelease.
const (
	oldestPeer  = "7a9505e0"
	lastRelease = "adab0879"
)

func pinnedData(format int) string { return fmt.Sprint("testdata/format", format) }

func releasesDir(t *testing.T) string {
	dir := os.Getenv("SPLICED_RELEASES")
	if dir == "" {
		t.Skip("set SPLICED_RELEASES to a folder that has COMMIT/spliced for each release")
	}
	return dir
}

// withReleases runs a test with each of some programs.
func withReleases(t *testing.T, commits []string, test func(*testing.T, release)) {
	dir := releasesDir(t)
	t.Parallel()
	for _, commit := range commits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, release{filepath.Join(dir, commit, "spliced"), releasedFormats[commit]})
		})
	}
}

func TestAnOlderPhoneIsToldToUpgrade(t *testing.T) {
	dir := releasesDir(t)
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", clitest.FreeAddrs(1))[0]
	w.Release = filepath.Join(dir, "3576d47a", "spliced")
	old := w.InitNode("phone", 1)[0]
	clitest.Start(hub, old)
	info := clitest.Answer[pb.GetInfoResponse](hub, "info")
	address := info.NodeId + "@" + info.Addresses[0]
	old.Try("connect", address)
	w.Until("the phone has been told", func() bool { return strings.Contains(old.Logged(), "upgrade it to release 0.4.0") })
	require.NotContains(t, hub.Text("peers"), " yes ")

	old.Stop(syscall.SIGTERM)
	old.Program = ""
	clitest.Start(old)
	old.Text("connect", address)
	w.Until("the hub has the phone", func() bool { return strings.Contains(hub.Text("peers"), " yes ") })
}

// mixed runs a test with the release at one end and this code at the other, both ways round.
func (r release) mixed(t *testing.T, test func(t *testing.T, hubProgram, phoneProgram string)) {
	for name, programs := range map[string][2]string{"old phones": {"", r.program}, "old hub": {r.program, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, programs[0], programs[1])
		})
	}
}

func TestReleasesFinishWhatWasUnderWay(t *testing.T) {
	withReleases(t, []string{oldestPeer, "fe792340", lastRelease}, func(t *testing.T, old release) {
		old.mixed(t, func(t *testing.T, hubProgram, phoneProgram string) {
			newMidway(t, hubProgram, phoneProgram).finish(pinnedData(old.format))
		})
	})
}

func TestReleasesShareAChannelFromOpenToClose(t *testing.T) {
	withReleases(t, []string{oldestPeer, "fe792340", lastRelease}, func(t *testing.T, old release) {
		old.mixed(t, func(t *testing.T, hubProgram, phoneProgram string) {
			l := beginMixed(t, hubProgram, phoneProgram)
			l.run(l.payInvoices, l.keysend, l.holdInvoices, l.wake, l.standardSplice, l.orderedSettlement, l.close, l.withdraw)
		})
	})
}

// A hub that skips a format is upgraded with a stop, and also one machine at a time, which stops it until the last.
func TestARunningHubIsUpgraded(t *testing.T) {
	withReleases(t, []string{oldestPeer}, func(t *testing.T, old release) {
		for name, upgrade := range map[string]func(*life){"all at once": (*life).upgradeAtOnce, "one at a time": (*life).upgradeInTurn} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				old.upgradeRunning(t, upgrade)
			})
		}
	})
}

func (r release) upgradeRunning(t *testing.T, upgrade func(*life)) {
	c := &changing{life: beginMixed(t, r.program, r.program)}
	c.whilePaying(func() { upgrade(c.life) })
	c.run(c.payInvoices, c.orderedSettlement)

	c.alice.Stop(syscall.SIGTERM)
	c.alice.Program = ""
	clitest.Start(c.alice.Machine)
	c.checkBooks()
	c.run(c.keysend, c.holdInvoices, c.close)

	for _, m := range []*clitest.Machine{c.hub[0], c.alice.Machine} {
		m.Stop(syscall.SIGTERM)
		require.Equal(t, store.FormatVersion, formatOf(m))
		m.Program = r.program
		refuses(m, fmt.Sprint(", and this program reads up to version ", r.format), "run")
	}
}

// beginMixed gives two phones, on different shards, their channels.
func beginMixed(t *testing.T, hubProgram, phoneProgram string) *life {
	l := &life{World: clitest.NewWorld(t), shards: 2}
	l.Release = hubProgram
	l.hub = l.InitNode("hub", 3, "--hub", "--shards", "2", "--settle-every", "never", "--listen", clitest.FreeAddrs(3))
	l.Release = phoneProgram
	l.alice, l.bob = &phone{Machine: l.initOnShard("alice", 0)}, &phone{Machine: l.initOnShard("bob", 1)}
	clitest.Start(l.machines()...)
	l.anyHub().Fund(5_000_000, 1_000_000, 1_000_000)
	l.alice.Fund(600_000, 400_000)
	l.hubWallet, l.alice.wallet = 7_000_000, 1_000_000
	l.confirm()
	l.connect(l.phones()...)
	l.Until("the hub has both peers", func() bool { return strings.Count(l.anyHub().Text("peers"), " yes ") == 2 })
	l.run(l.open)
	return l
}

func (l *life) run(steps ...func()) {
	for _, step := range steps {
		step()
		l.checkBooks()
	}
}

// wake pays a phone that is not running, and starts it when the hub's event says so.
func (l *life) wake() {
	invoice := clitest.Answer[pb.CreateInvoiceResponse](l.bob.Machine, "invoice", "create", "8000sat").Invoice
	l.bob.Stop(syscall.SIGTERM)
	l.Until("bob is offline", func() bool { return !l.anyHub().Channel(l.bob.channelID).Online })
	events := l.subscribe("")
	defer events.Close()
	paying := l.alice.Background("pay", invoice.Text)
	for woken := false; !woken; {
		require.True(l, events.Receive(), events.Err())
		for _, e := range events.Msg().Events {
			woken = woken || e.GetWake().GetNodeId() == l.bob.ID
		}
	}
	clitest.Start(l.bob.Machine)
	require.Zero(l, paying().Status)
	l.paid(l.alice, l.bob, 8_000_000, clitest.Answer[pb.GetPaymentResponse](l.alice.Machine, "payment", invoice.PaymentHash).Payment)
}

func (l *life) orderedSettlement() {
	l.alice.Text("splice", "in", l.alice.channelID, "100000sat")
	l.bob.Text("splice", "out", l.bob.channelID, "150000sat")
	txid := l.settleWithBump()
	l.pay(l.bob, l.alice, 4_560_000)
	l.confirm()
	l.hubWallet -= l.Fee(l.Tx(txid)) - l.resized(l.alice, txid, 100_000) - l.resized(l.bob, txid, -150_000)
}

func (l *life) upgradeAtOnce() {
	for _, m := range l.hub {
		m.Stop(syscall.SIGTERM)
		m.Program = ""
	}
	clitest.Start(l.hub...)
	l.anyHub().Text("cluster", "status", "--wait")
}

func (l *life) upgradeInTurn() {
	for i, m := range l.hub {
		m.Stop(syscall.SIGTERM)
		m.Program = ""
		m.Launch()
		if i < len(l.hub)-1 {
			l.Until("the machine says why it has no link", func() bool { return strings.Contains(m.Logged(), "runs another release") })
		}
	}
	l.Until("the last machine answers", func() bool { return l.hub[2].Try("info").Status == 0 })
	l.anyHub().Text("cluster", "status", "--wait")
}
