package main

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestPhoneRestoredFromItsSeedGetsItsMoneyBack(t *testing.T) {
	t.Parallel()
	w, addr := clitest.NewWorld(t), clitest.FreeAddrs(1)
	hub, lost := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", addr)[0], w.InitNode("lost", 1)[0]
	clitest.Start(hub, lost)
	hub.Fund(5_000_000)
	lost.Fund(300_000)
	w.Mine(3, hub, lost)
	lost.Text("connect", hub.ID+"@"+addr)
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", lost.ID, "1000000sat", "--push", "400000sat")
	w.Broadcast(opened.Txid)
	w.Mine(3, hub, lost)
	w.Until("the channel is open", func() bool { return clitest.AtRest(hub.Channel(opened.Channels[0])) })
	lost.Kill()

	found := w.InitNode("found", 1, "--restore", filepath.Join(lost.Dir, "seed"))[0]
	require.Equal(t, lost.ID, found.ID)
	clitest.Start(found)
	found.Text("connect", hub.ID+"@"+addr)
	var spendable int64
	w.Until("the channel's money is in the wallet", func() bool {
		w.Mine(1, hub, found)
		spendable = clitest.Answer[pb.GetBalanceResponse](found, "balance").Wallet.SpendableSat
		return spendable > 300_000
	})
	require.InDelta(t, 700_000, spendable, 1000)
	w.Until("its shard has read the same blocks", func() bool { return strings.Contains(found.Text("channels"), "closed") })
}

func balanceOf(m *clitest.Machine) *pb.GetBalanceResponse {
	return clitest.Answer[pb.GetBalanceResponse](m, "balance")
}

func TestPhoneRestoredAfterItsOwnCloseFindsItsDelayedOutput(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	name := clitest.Answer[pb.ListChannelsResponse](v.bob, "channels").Channels[0].ChannelId
	// A hub that heard of the close would publish its own commitment, which could win.
	v.hub.Stop(syscall.SIGTERM)
	v.bob.Text("close", name, "--force")
	v.Until("a commitment is out", func() bool { return v.bob.Channel(name).ClosingTxid != "" })
	v.Broadcast(v.bob.Channel(name).ClosingTxid)
	v.Mine(3, v.bob)
	v.bob.Kill()

	found := v.InitNode("found", 1, "--restore", filepath.Join(v.bob.Dir, "seed"))[0]
	clitest.Start(found, v.hub)
	require.Contains(t, found.Text("balance"), "May be missing")
	found.Text("connect", v.hub.ID+"@"+v.addr)
	v.Until("the channel is found", func() bool { return balanceOf(found).Channels.ClosingMsat == 400_000_000 })
	require.Empty(t, balanceOf(found).Incomplete)
	v.Mine(720, found)
	v.Until("its money is in the wallet", func() bool {
		v.Mine(1, found)
		return balanceOf(found).Wallet.SpendableSat > 399_000
	})
}

func TestHubRestoredFromItsSeedFindsItsChannels(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	before := balanceOf(v.hub)
	v.hub.Kill()
	// Bob closes and is never seen again. Alice goes on dialling the old address.
	name := clitest.Answer[pb.ListChannelsResponse](v.bob, "channels").Channels[0].ChannelId
	v.bob.Text("close", name, "--force")
	v.Until("bob has published", func() bool { return len(v.Mempool()) > 0 })
	v.bob.Kill()
	v.Mine(3)

	hubs := v.InitNode("found", 3, "--hub", "--shards", "2", "--listen", v.addr+","+clitest.FreeAddrs(2), "--restore", filepath.Join(v.hub.Dir, "seed"))
	clitest.Start(hubs...)
	var channels []*pb.Channel
	v.Until("both channels are swept", func() bool {
		v.Mine(1, hubs[0])
		channels = clitest.Answer[pb.ListChannelsResponse](hubs[0], "channels").Channels
		return len(channels) == 2 && balanceOf(hubs[0]).Channels.ClosingMsat == 0 && balanceOf(hubs[0]).Wallet.PendingSat == 0
	})
	require.ElementsMatch(t, []string{v.alice.ID, ""}, []string{channels[0].NodeId, channels[1].NodeId})
	held := func(b *pb.GetBalanceResponse) int64 {
		return b.Wallet.SpendableSat + b.Wallet.AnchorReserveSat + b.Channels.LocalMsat/1000
	}
	after := balanceOf(hubs[0])
	require.InDelta(t, held(before), held(after), 10_000)
	require.NotEmpty(t, after.Incomplete)
}
