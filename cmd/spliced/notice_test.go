package main

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAServerLeavesNoPaymentBehindWhenItStops(t *testing.T) {
	w, door := clitest.NewWorld(t), clitest.FreeAddrs(1)
	hub, server := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", door)[0], w.InitNode("server", 1)[0]
	server.Edit("spliced.toml", "always_on = false", "always_on = true")
	clitest.Start(hub, server)
	hub.Fund(10_000_000)
	w.Mine(3, hub)
	server.Text("connect", hub.ID+"@"+door)
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", server.ID, "0.01btc", "--push", "400000sat")
	w.Broadcast(opened.Txid)
	w.Mine(3, hub, server)
	id := hub.Channel(opened.Channels[0]).ChannelId
	w.Until("the channel is open", func() bool { return clitest.AtRest(server.Channel(id)) && clitest.AtRest(hub.Channel(id)) })

	server.Text("pay", clitest.Answer[pb.CreateInvoiceResponse](hub, "invoice", "create", "5000sat").Invoice.Text)
	server.Stop(syscall.SIGTERM)
	w.Until("the hub sees the server go", func() bool { return !hub.Channel(id).Online })
	require.Zero(t, hub.Channel(id).Htlcs)
}
