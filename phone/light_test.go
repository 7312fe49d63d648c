package phone_test

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func serveElectrum(w *clitest.World, lie simchain.Lie) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(w, err)
	server := simchain.NewElectrum(w.Sim)
	server.Tell(lie)
	go server.Serve(w.Context(), listener)
	return fmt.Sprint("tcp://", listener.Addr())
}

func TestALightPhoneIsPaidAndRestoredWhileItsHubsServerHidesAll(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 8*clitest.Patience)
	defer cancel()
	w, door := clitest.NewWorld(t), clitest.FreeAddrs(1)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", door, "--settle-every", "never")[0]
	clitest.Start(hub)
	hub.Fund(10_000_000)
	w.Mine(3, hub)

	chain := phone.Chain{HubElectrum: []string{serveElectrum(w, simchain.Hide)}}
	lost, found, phrase := filepath.Join(w.Root, "lost"), filepath.Join(w.Root, "found"), phone.Phrase{Words: phone.NewPhrase()}
	require.ErrorContains(t, phone.CreateWith(lost, chain, phrase), "that the hub's operator does not run")
	chain.Electrum = []string{serveElectrum(w, simchain.Honest)}
	start := func(dir string) *phone.Phone {
		p, err := phone.Options{Phrase: &phrase, StateDir: dir + "-state"}.Start(ctx, dir)
		require.NoError(t, err)
		_, err = p.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: hub.ID, Addresses: []string{door}, Wait: true})
		require.NoError(t, err)
		return p
	}
	require.NoError(t, phone.CreateWith(lost, chain, phrase))
	p := start(lost)
	info, err := p.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", info.NodeId, "0.01btc")
	w.Broadcast(opened.Txid)
	w.Mine(3, hub)
	_, err = p.WaitOpen(ctx, hub.Channel(opened.Channels[0]).ChannelId)
	require.NoError(t, err)
	w.Until("a payment arrives", func() bool {
		made, err := p.CreateInvoice(ctx, &pb.CreateInvoiceRequest{AmountMsat: 100_000_000})
		return err == nil && hub.Try("pay", made.Invoice.Text).Status == 0
	})
	w.Until("it is settled", func() bool { return clitest.AtRest(hub.Channel(opened.Channels[0])) })
	require.NoError(t, p.Close())

	require.NoError(t, phone.Restore(found, chain, phrase, simchain.StartHeight))
	p = start(found)
	defer p.Close()
	w.Until("the payment is in the wallet", func() bool {
		wallet, _ := p.GetWallet(ctx, &pb.GetWalletRequest{})
		if wallet.GetBlockHeight() == w.Height() {
			w.Mine(1)
		}
		return wallet.GetBalance().GetSpendableSat() > 90_000
	})
}

func TestInitMakesALightPhone(t *testing.T) {
	w := clitest.NewWorld(t)
	m, server := w.Machine(filepath.Join(w.Root, "light"), ""), serveElectrum(w, simchain.Honest)
	for reason, flags := range map[string][]string{
		"only for a phone": {"--hub"},
		"a second time":    {"--hub-electrum", server},
		"cannot be used":   {"--chain-url", w.Server.URL},
		"must use ssl://":  {"--network", "signet", "--electrum", "tcp://electrum.invalid:50001"},
	} {
		require.Contains(t, m.Try(append([]string{"init", "--electrum", server}, flags...)...).Stderr, reason)
	}
	m.Text("init", "--electrum", server, "--api", clitest.FreeAddrs(1))
	clitest.Start(m)
	m.Fund(70_000)
	w.Mine(3)
	w.Until("the coin is found", func() bool { return clitest.Answer[pb.GetWalletResponse](m, "wallet").Balance.SpendableSat == 70_000 })
}

func TestADepositToANewAddressShowsBeforeItsBlock(t *testing.T) {
	w := clitest.NewWorld(t)
	dir := filepath.Join(w.Root, "phone")
	require.NoError(t, phone.Create(dir, phone.Chain{Electrum: []string{serveElectrum(w, simchain.Honest)}}))
	p, err := phone.Options{StateDir: w.StateDir()}.Start(t.Context(), dir)
	require.NoError(t, err)
	defer p.Close()
	var last *pb.NewAddressResponse
	for range 30 { // which is past the wallet's look-ahead
		last, err = p.NewAddress(t.Context(), &pb.NewAddressRequest{})
		require.NoError(t, err)
	}
	w.Send(last.Address, 70_000)
	w.Until("it is incoming", func() bool {
		balance, _ := p.GetBalance(t.Context(), &pb.GetBalanceRequest{})
		return balance.GetWallet().GetIncomingSat() == 70_000
	})
}
