package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cli/clitest"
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
	require.Contains(t, found.Text("channels"), "closed")
}
