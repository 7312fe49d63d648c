package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// behindFaulty gives machines a chain server of their own.
func behindFaulty(w *clitest.World, machines ...*clitest.Machine) *chaintest.Faulty {
	f := chaintest.NewFaulty(w.T, w.Server.URL)
	for _, m := range machines {
		m.Edit("spliced.toml", w.Server.URL, f.URL)
	}
	return f
}

// saysItIsBlind checks every place where a hub machine shows that.
func saysItIsBlind(m *clitest.Machine, kind chain.UnsyncedCause) {
	m.Until("it is blind", func() bool { return metric(m, fmt.Sprintf("spliced_chain_blind{reason=%q}", kind)) == 1 })
	status, _ := get(m, "/readyz", "")
	require.Equal(m, http.StatusServiceUnavailable, status)
	require.Contains(m, clitest.Answer[pb.GetInfoResponse](m, "info").Blind, "chain server")
	require.Contains(m, m.Text("info"), "chain server")
	_, page := get(m, "/status", m.Text("token", "read-only"))
	require.Contains(m, page, "cannot see the chain")
}

func isReady(m *clitest.Machine) bool {
	status, _ := get(m, "/readyz", "")
	return status == http.StatusOK
}

func TestAMachineThatCannotSeeTheChainGivesUpItsLeads(t *testing.T) {
	t.Parallel()
	for kind, fault := range map[chain.UnsyncedCause]func(tip chain.Cursor) chaintest.Fault{
		chain.Silent:  func(chain.Cursor) chaintest.Fault { return chaintest.Fault{Down: true} },
		chain.Starved: func(chain.Cursor) chaintest.Fault { return chaintest.Fault{Pruned: true} },
		chain.Behind:  func(tip chain.Cursor) chaintest.Fault { return chaintest.Fault{StuckAt: tip} },
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			w := clitest.NewWorld(t)
			hub := w.InitNode("hub", 3, "--hub", "--shards", "5", "--listen", clitest.FreeAddrs(3))
			own := behindFaulty(w, hub[1])
			clitest.Start(hub...)
			hub[0].Text("cluster", "status", "--wait")
			own.Set(fault(w.Sim.Tip()))
			w.Mine(30)
			saysItIsBlind(hub[1], kind)
			w.Until("its leads have moved", func() bool {
				m := clitest.Answer[pb.GetClusterResponse](hub[0], "cluster", "status").Machines
				return m[0].Leads+m[2].Leads == 6 && strings.Contains(m[1].Unfit, "chain server")
			})
			w.Mine(1, hub[0])
			w.Until("the others are ready", func() bool { return isReady(hub[0]) && isReady(hub[2]) })
			if kind != chain.Starved { // which is remembered for longer
				own.Set(chaintest.Fault{})
				w.Until("it is ready again", func() bool { return isReady(hub[1]) })
			}
		})
	}
}

// village is a hub of one machine with two phones.
type village struct {
	*clitest.World
	hub, alice, bob *clitest.Machine
	addr            string
	channels        []string
}

func newVillage(t *testing.T) *village { return villageOn(t, "") }

// villageOn has all its nodes run a released program.
func villageOn(t *testing.T, program string) *village {
	w, addr := clitest.NewWorld(t), clitest.FreeAddrs(1)
	w.Release = program
	hub := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", addr)[0]
	return &village{World: w, hub: hub, alice: w.InitNode("alice", 1)[0], bob: w.InitNode("bob", 1)[0], addr: addr}
}

func (v *village) open() {
	clitest.Start(v.hub, v.alice, v.bob)
	v.hub.Fund(9_000_000)
	v.Mine(3, v.hub)
	v.alice.Text("connect", v.hub.ID+"@"+v.addr)
	v.bob.Text("connect", v.hub.ID+"@"+v.addr)
	opened := clitest.Answer[pb.OpenChannelsResponse](v.hub, "open", v.alice.ID, "1000000sat", v.bob.ID, "1000000sat", "--push", "400000sat")
	v.channels = opened.Channels
	v.Broadcast(opened.Txid)
	v.Mine(3, v.hub, v.alice, v.bob)
	v.rest()
}

func (v *village) rest() {
	v.Until("the channels are at rest", func() bool {
		return clitest.AtRest(v.hub.Channel(v.channels[0])) && clitest.AtRest(v.hub.Channel(v.channels[1])) && v.bob.Try("hint").Stdout != ""
	})
}

func invoiceFrom(m *clitest.Machine) *pb.Invoice {
	return clitest.Answer[pb.CreateInvoiceResponse](m, "invoice", "create", "200000sat").Invoice
}

func TestAHubThatCannotSeeTheChainForwardsNothing(t *testing.T) {
	t.Parallel()
	for kind, syncing := range map[chain.UnsyncedCause]bool{chain.Syncing: true, chain.Behind: false} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			v := newVillage(t)
			own := behindFaulty(v.World, v.hub)
			v.open()
			v.hub.Stop(syscall.SIGTERM)
			stuckAt := v.Sim.Tip()
			own.Set(chaintest.Fault{StuckAt: stuckAt})
			v.Mine(300, v.alice, v.bob)
			clitest.Start(v.hub)
			v.rest()
			// Only now, so that the channels are online: the next test starts on such a server.
			own.Set(chaintest.Fault{StuckAt: stuckAt, Syncing: syncing})
			saysItIsBlind(v.hub, kind)
			text := invoiceFrom(v.bob).Text
			require.Equal(t, 75, v.alice.Try("pay", text).Status, "it is refused, and worth a retry")

			own.Set(chaintest.Fault{})
			v.Mine(1, v.hub)
			v.Until("it is ready again", func() bool { return isReady(v.hub) })
			v.alice.Text("pay", text)
		})
	}
}

func TestAHubThatStartsOnASyncingServerForwardsNothing(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	own := behindFaulty(v.World, v.hub)
	v.open()
	v.hub.Stop(syscall.SIGTERM)
	own.Set(chaintest.Fault{StuckAt: v.Sim.Tip(), Syncing: true})
	v.Mine(300, v.alice, v.bob)
	clitest.Start(v.hub)
	saysItIsBlind(v.hub, chain.Syncing)
	text := invoiceFrom(v.bob).Text
	require.Equal(t, 75, v.alice.Try("pay", text).Status, "it is refused, and worth a retry")

	own.Set(chaintest.Fault{})
	v.Mine(1, v.hub)
	v.Until("it is ready again", func() bool { return isReady(v.hub) })
	v.rest()
	v.alice.Text("pay", text)
}

func TestAFallbackServerKeepsAHubGoing(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	own := behindFaulty(v.World, v.hub)
	v.hub.Edit("spliced.toml", "[wallet]",
		fmt.Sprintf("[[chain.fallback]]\nurl = %q\nuser = %q\npassword = %q\n\n[wallet]", v.Server.URL, v.Server.User, v.Server.Password))
	v.open()
	own.Set(chaintest.Fault{Down: true})
	v.Mine(10, v.hub, v.alice, v.bob)
	v.Until("it is ready", func() bool { return isReady(v.hub) })
	v.alice.Text("pay", invoiceFrom(v.bob).Text)

	for m, want := range map[*clitest.Machine]uint32{v.hub: 40, v.bob: 144} {
		decoded, err := invoice.Decode(invoiceFrom(m).Text)
		require.NoError(t, err)
		require.Equal(t, want, decoded.FinalDelta, "each has the deadline of its role")
	}
}

func TestASuspendedPayerKeepsItsChannel(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	held := clitest.Answer[pb.CreateInvoiceResponse](v.bob, "invoice", "hold", strings.Repeat("ab", 32), "200000sat").Invoice
	paying := v.alice.Background("pay", held.Text)
	v.Until("the payment is held", func() bool { return strings.Contains(v.bob.Text("invoice", "show", held.PaymentHash), "held") })
	require.NoError(t, syscall.Kill(v.alice.PID(), syscall.SIGSTOP))
	v.bob.Text("invoice", "cancel", held.PaymentHash)
	v.Until("the payee is rid of it", func() bool { return clitest.AtRest(v.hub.Channel(v.channels[1])) })
	v.Mine(300, v.hub)

	// The hub is slow, so the phone has read every block by the time that it hears anything more.
	require.NoError(t, syscall.Kill(v.hub.PID(), syscall.SIGSTOP))
	require.NoError(t, syscall.Kill(v.alice.PID(), syscall.SIGCONT))
	v.Mine(1, v.alice)
	time.Sleep(time.Second)
	require.NoError(t, syscall.Kill(v.hub.PID(), syscall.SIGCONT))
	require.NotZero(t, paying().Status)
	v.rest()
	require.Empty(t, v.Mempool())
}

func TestAnOldPhoneOnASyncingServerWaitsForItsPeer(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	own := behindFaulty(v.World, v.bob)
	v.open()
	data, old := filepath.Join(v.bob.Dir, "data"), filepath.Join(v.Root, "old")
	v.bob.Stop(syscall.SIGTERM)
	require.NoError(t, os.CopyFS(old, os.DirFS(data)))
	clitest.Start(v.bob)
	v.rest()
	v.alice.Text("pay", invoiceFrom(v.bob).Text)
	v.rest()
	v.bob.Stop(syscall.SIGTERM)
	v.hub.Stop(syscall.SIGTERM)
	require.NoError(t, errors.Join(os.RemoveAll(data), os.Rename(old, data)))

	own.Set(chaintest.Fault{StuckAt: v.Sim.Tip(), Syncing: true})
	v.Mine(300)
	clitest.Start(v.bob)
	name := clitest.Answer[pb.ListChannelsResponse](v.bob, "channels").Channels[0].ChannelId
	require.Contains(t, v.bob.Refusal("close", name, "--force").Message, "--accept-risk")
	own.Set(chaintest.Fault{})
	v.Mine(143, v.bob)
	require.Contains(t, v.bob.Channel(name).Alarm, "stale backup")
	clitest.Start(v.hub)
	v.Until("the phone knows that its disk is old", func() bool { return strings.Contains(v.bob.Channel(name).CloseReason, "older") })
	v.Until("the hub closes", func() bool { return len(v.Mempool()) > 0 })
	require.Contains(t, v.Mempool(), v.hub.Channel(name).ClosingTxid)
}

func TestBlocksThatASyncingServerHidDoNotShortenTheWaitAfterARestart(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	own := behindFaulty(v.World, v.bob)
	v.open()
	v.bob.Stop(syscall.SIGTERM)
	v.hub.Stop(syscall.SIGTERM)
	own.Set(chaintest.Fault{StuckAt: v.Sim.Tip(), Syncing: true})
	v.Mine(300)
	clitest.Start(v.bob)
	name := clitest.Answer[pb.ListChannelsResponse](v.bob, "channels").Channels[0].ChannelId
	v.bob.Text("close", name, "--force")
	own.Set(chaintest.Fault{})
	v.Mine(143, v.bob)
	require.Contains(t, v.bob.Channel(name).Alarm, "waits")
	require.Empty(t, v.bob.Channel(name).ClosingTxid)
}
