package phone_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cli"
	"harborlane.example/spliced/internal/cli/clitest"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestMain(m *testing.M) {
	clitest.Main(m, func() { os.Exit(cli.Main(context.Background(), os.Args[1:], os.Stdout, os.Stderr)) })
}

func TestASleepingPhoneIsWokenAndPaid(t *testing.T) {
	ctx, w, door := t.Context(), clitest.NewWorld(t), clitest.FreeAddrs(1)
	hub, payer := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", door, "--settle-every", "never")[0], w.InitNode("payer", 1)[0]
	hub.Edit("spliced.toml", `hold_for = "20s"`, `hold_for = "5m"`)
	hub.Edit("spliced.toml", `log_level = "info"`, `log_level = "debug"`)
	clitest.Start(hub, payer)
	dir, chain := filepath.Join(w.Root, "phone"), phone.Chain{URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password}
	require.ErrorContains(t, phone.Create(dir, phone.Chain{}), "chain.url")
	require.NoError(t, phone.Create(dir, chain))
	require.ErrorContains(t, phone.Create(dir, chain), "not empty")
	p, err := phone.Start(ctx, dir, nil)
	require.NoError(t, err)

	hub.Fund(10_000_000)
	w.Mine(3, hub)
	info, err := p.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	_, err = p.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: hub.ID, Addresses: []string{door}, Wait: true})
	require.NoError(t, err)
	payer.Text("connect", hub.ID+"@"+door)
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", info.NodeId, "0.01btc", payer.ID, "0.01btc", "--push", "400000sat")
	w.Broadcast(opened.Txid)
	w.Mine(3, hub, payer)
	channel, err := p.WaitOpen(ctx, hub.Channel(opened.Channels[0]).ChannelId)
	require.NoError(t, err)
	w.Until("the payer's channel is open", func() bool { return clitest.AtRest(payer.Channel(hub.Channel(opened.Channels[1]).ChannelId)) })

	asked, err := p.SpliceOut(ctx, &pb.SpliceOutRequest{Channel: channel.Alias, AmountSat: 50_000})
	require.NoError(t, err)
	_, err = p.CancelSplice(ctx, &pb.CancelSpliceRequest{Channel: channel.Alias})
	require.NoError(t, err)
	_, err = p.WaitLocked(ctx, asked.Splice)
	require.ErrorContains(t, err, "was cancelled")
	_, err = p.PayInvoice(ctx, &pb.PayInvoiceRequest{Invoice: "tea"})
	require.Equal(t, "invoice", phone.Failure(err).Field)

	made, err := p.CreateInvoice(ctx, &pb.CreateInvoiceRequest{AmountMsat: 5000})
	require.NoError(t, err)
	require.NoError(t, p.Close())
	_, err = p.GetInfo(ctx, &pb.GetInfoRequest{})
	require.Error(t, err)
	w.Until("the hub sees the phone go", func() bool { return !hub.Channel(channel.ChannelId).Online })

	// As a QR code holds it, and as it is pasted.
	paying := payer.Background("pay", " LIGHTNING:"+strings.ToUpper(made.Invoice.Text)+" ")
	w.Until("the hub raises the event", func() bool { return strings.Contains(hub.Logged(), "msg=wake node_id="+info.NodeId) })
	p, err = phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	result := paying()
	require.Zero(t, result.Status, result.Stderr)
	paid, err := p.GetInvoice(ctx, &pb.GetInvoiceRequest{PaymentHash: made.Invoice.PaymentHash})
	require.NoError(t, err)
	require.Equal(t, pb.InvoiceStatus_INVOICE_STATUS_PAID, paid.Invoice.Status)
	require.NoError(t, p.Close())
}
