package phone_test

import (
	"context"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// gatedListener accepts a connection only while its gate is open. Until then a client hears nothing.
type gatedListener struct {
	net.Listener
	gate chan struct{}
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		<-l.gate
		l.gate <- struct{}{}
	}
	return conn, err
}

func TestALightPhoneOpensOfflineHandlesWakesAndSeesAClose(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 8*clitest.Patience)
	defer cancel()
	w, door := clitest.NewWorld(t), clitest.FreeAddrs(1)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", door, "--settle-every", "never")[0]
	clitest.Start(hub)
	hub.Fund(10_000_000)
	w.Mine(3, hub)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	gate := make(chan struct{}, 1)
	gate <- struct{}{}
	go simchain.NewElectrum(w.Sim).Serve(w.Context(), gatedListener{listener, gate})
	dir := filepath.Join(w.Root, "phone")
	require.NoError(t, phone.Create(dir, phone.Chain{Electrum: []string{"tcp://" + listener.Addr().String()}}))
	var p *phone.Phone
	start := func() {
		p, err = phone.Options{StateDir: w.StateDir()}.Start(ctx, dir)
		require.NoError(t, err)
	}
	start()
	defer func() { require.NoError(t, p.Close()) }()
	_, err = p.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: hub.ID, Addresses: []string{door}, Wait: true})
	require.NoError(t, err)
	info, err := p.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", info.NodeId, "0.01btc", "--push", "400000sat")
	w.Broadcast(opened.Txid)
	w.Mine(3, hub)
	id := hub.Channel(opened.Channels[0]).ChannelId
	_, err = p.WaitOpen(ctx, id)
	require.NoError(t, err)
	require.NoError(t, p.HandleWake(ctx))
	require.NoError(t, p.Close())

	// It shows what it has while its server says nothing, and pays once that has answered.
	w.Mine(600, hub)
	<-gate
	start()
	balance, err := p.GetBalance(ctx, &pb.GetBalanceRequest{})
	require.NoError(t, err)
	require.NotEmpty(t, balance.Stale)
	channel := func() *pb.Channel {
		answer, err := p.GetChannel(ctx, &pb.GetChannelRequest{Channel: id})
		require.NoError(t, err)
		return answer.Channel
	}
	require.EqualValues(t, 400_000_000, channel().LocalMsat)
	gate <- struct{}{}
	require.NoError(t, p.HandleWake(ctx))
	bill := func() *pb.PayInvoiceRequest {
		return &pb.PayInvoiceRequest{Invoice: clitest.Answer[pb.CreateInvoiceResponse](hub, "invoice", "create", "1000sat").Invoice.Text}
	}
	_, err = p.PayInvoice(ctx, bill())
	require.NoError(t, err)
	require.NoError(t, p.HandleWake(ctx))
	require.Zero(t, channel().Htlcs)
	require.NoError(t, p.Close())

	// A channel that has closed meanwhile pays nothing, even at once after the start.
	w.Mine(300, hub)
	hub.Text("close", id, "--force")
	w.Until("the close is sent", func() bool { return len(w.Sim.Mempool()) > 0 })
	w.Mine(300, hub)
	start()
	_, err = p.PayInvoice(ctx, bill())
	require.Error(t, err)
	require.NoError(t, p.HandleWake(ctx))
	require.NotEqual(t, pb.ChannelStatus_CHANNEL_STATUS_OPEN, channel().Status)
	balance, err = p.GetBalance(ctx, &pb.GetBalanceRequest{})
	require.NoError(t, err)
	require.Zero(t, balance.GetChannels().GetSpendableMsat())
	require.Zero(t, balance.GetChannels().GetReceivableMsat())
}
