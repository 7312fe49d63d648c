package phone_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestMain(m *testing.M) {
	clitest.Main(m, func() { os.Exit(cli.Main(context.Background(), os.Args[1:], os.Stdout, os.Stderr)) })
}

func TestASleepingPhoneIsWokenAndPaid(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*clitest.Patience)
	defer cancel()
	w, door := clitest.NewWorld(t), clitest.FreeAddrs(1)
	hub, payer := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", door, "--settle-every", "never")[0], w.InitNode("payer", 1)[0]
	hub.Edit("spliced.toml", `hold_for = "20s"`, `hold_for = "5m"`)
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

	asked, err := p.SpliceOut(ctx, &pb.SpliceOutRequest{IdempotencyKey: "out", Channel: channel.Alias, AmountSat: 50_000, Mode: pb.SpliceMode_SPLICE_MODE_SETTLEMENT})
	require.NoError(t, err)
	require.NoError(t, p.WaitUnneeded(ctx, channel.Alias))
	require.Len(t, clitest.Answer[pb.ListSpliceRequestsResponse](hub, "settlement", "requests").Requests, 1, "the hub has it, so the phone may stop")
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

	cfg, err := config.Dir(hub.Dir).Config()
	require.NoError(t, err)
	events, err := api.NewClient("http://"+cfg.API.Listen, hub.Text("token", "read-only"), nil).SubscribeEvents(ctx, &pb.SubscribeEventsRequest{})
	require.NoError(t, err)
	require.True(t, events.Receive(), events.Err())

	// As a QR code holds it, and as it is pasted.
	paying := payer.Background("pay", " LIGHTNING:"+strings.ToUpper(made.Invoice.Text)+" ")
	wake := next(t, events, (*pb.Event).GetWake)
	require.Equal(t, info.NodeId, wake.NodeId)
	require.Equal(t, made.Invoice.PaymentHash, wake.PaymentHash)
	p, err = phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	result := paying()
	require.Zero(t, result.Status, result.Stderr)
	own, err := p.SubscribeEvents(ctx, &pb.SubscribeEventsRequest{FromStart: true})
	require.NoError(t, err)
	paid := next(t, own, func(e *pb.Event) *pb.Invoice {
		if e.GetInvoice().GetStatus() != pb.InvoiceStatus_INVOICE_STATUS_PAID {
			return nil
		}
		return e.GetInvoice()
	})
	require.EqualValues(t, 5000, paid.ReceivedMsat)

	_, err = p.SetForeground(ctx, &pb.SetForegroundRequest{Foreground: true})
	require.NoError(t, err)
	made, err = p.CreateInvoice(ctx, &pb.CreateInvoiceRequest{AmountMsat: 6000})
	require.NoError(t, err)
	payer.Text("pay", made.Invoice.Text)
	require.NoError(t, p.Leave(ctx))
	left, err := p.GetChannel(ctx, &pb.GetChannelRequest{Channel: channel.Alias})
	require.NoError(t, err)
	require.Zero(t, left.Channel.Htlcs)
	require.NoError(t, p.Close())
}

// next reads events until pick returns something.
func next[T any](t *testing.T, events *connect.ServerStreamForClient[pb.SubscribeEventsResponse], pick func(*pb.Event) *T) *T {
	for {
		require.True(t, events.Receive(), events.Err())
		for _, e := range events.Msg().Events {
			if picked := pick(e); picked != nil {
				return picked
			}
		}
	}
}

func TestANewPhoneIsPaid(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*clitest.Patience)
	defer cancel()
	w, door := clitest.NewWorld(t), clitest.FreeAddrs(1)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", door, "--sell-liquidity")[0]
	clitest.Start(hub)
	hub.Fund(10_000_000)
	w.Mine(3, hub)
	dir := filepath.Join(w.Root, "phone")
	require.NoError(t, phone.Create(dir, phone.Chain{URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password}))
	p, err := phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	defer p.Close()
	_, err = p.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: hub.ID, Addresses: []string{door}})
	require.NoError(t, err)

	request := &pb.CreateInvoiceRequest{AmountMsat: 300_000_000, ExpirySeconds: 86_400}
	made, err := p.CreateInvoice(ctx, request)
	require.NoError(t, err)
	require.Contains(t, made.Warning, "cannot be paid")
	quote, err := p.QuoteChannel(ctx, &pb.QuoteChannelRequest{AmountMsat: request.AmountMsat})
	require.NoError(t, err)
	require.EqualValues(t, 3_000_000, quote.OpeningFeeMsat)
	request.BuyChannel = &pb.BuyChannel{OpeningFeeLimitMsat: quote.OpeningFeeMsat}
	_, err = p.CreateInvoice(ctx, request)
	require.Equal(t, "trust_unconfirmed", phone.Failure(err).Field)
	request.BuyChannel.TrustUnconfirmed = true
	made, err = p.CreateInvoice(ctx, request)
	require.NoError(t, err)
	require.Empty(t, made.Warning)
	require.Less(t, made.Invoice.ExpiresAt.Seconds-made.Invoice.CreatedAt.Seconds, int64(7200))

	hub.Text("pay", made.Invoice.Text)
	paid, err := p.WaitPaid(ctx, made.Invoice.PaymentHash)
	require.NoError(t, err)
	require.EqualValues(t, 297_000_000, paid.ReceivedMsat)
	w.Until("the balance shows the money as unconfirmed", func() bool {
		balance, err := p.GetBalance(ctx, &pb.GetBalanceRequest{})
		return err == nil && balance.Channels.UnconfirmedMsat == paid.ReceivedMsat
	})
	require.Regexp(t, `opening_fee,.*,3000000,`, hub.Text("export"))

	request.AmountMsat = 100_000_000
	w.Until("an invoice that the channel can receive buys nothing", func() bool {
		made, err := p.CreateInvoice(ctx, request)
		return err == nil && made.Invoice.OpeningFeeMsat == 0
	})
	w.Until("an invoice that the channel can receive buys room only if that goes", func() bool {
		made, err := p.CreateInvoice(ctx, request)
		return err == nil && made.Invoice.OpeningFeeMsat == 0 && made.Invoice.FallbackFeeMsat == request.BuyChannel.OpeningFeeLimitMsat
	})

	channels, err := p.ListChannels(ctx, &pb.ListChannelsRequest{})
	require.NoError(t, err)
	buy := &pb.BuyInboundRequest{IdempotencyKey: "cheap", Channel: channels.Channels[0].Alias, AmountSat: 500_000, PriceLimitSat: 4999}
	_, err = p.BuyInbound(ctx, buy)
	require.Equal(t, "price_limit_sat", phone.Failure(err).Field)
	buy.IdempotencyKey, buy.PriceLimitSat = "fair", 6000
	for range 2 {
		bought, err := p.BuyInbound(ctx, buy)
		require.NoError(t, err)
		require.EqualValues(t, -5000, bought.Splice.AmountSat)
	}
	w.Until("the hub holds the request", func() bool {
		requests := clitest.Answer[pb.ListSpliceRequestsResponse](hub, "settlement", "requests").Requests
		return len(requests) == 1 && requests[0].InboundSat == 500_000
	})

	// A payment that the channel has no room for is spliced into it.
	w.Until("the funding is in the mempool", func() bool { return len(w.Mempool()) > 0 })
	w.Mine(3, hub)
	w.Until("the channel has confirmed at both ends", func() bool {
		own, err := p.ListChannels(ctx, &pb.ListChannelsRequest{})
		return err == nil && !own.Channels[0].Unconfirmed && !clitest.Answer[pb.ListChannelsResponse](hub, "channels").Channels[0].Unconfirmed
	})
	request.AmountMsat, request.BuyChannel.OpeningFeeLimitMsat = 400_000_000, 4_000_000
	made, err = p.CreateInvoice(ctx, request)
	require.NoError(t, err)
	hub.Text("pay", made.Invoice.Text)
	w.Until("the splice is in the mempool", func() bool { return len(w.Mempool()) > 0 })
	arriving, err := p.GetInvoice(ctx, &pb.GetInvoiceRequest{PaymentHash: made.Invoice.PaymentHash})
	require.NoError(t, err)
	require.Equal(t, pb.InvoiceStatus_INVOICE_STATUS_ARRIVING, arriving.Invoice.Status)
	balance, err := p.GetBalance(ctx, &pb.GetBalanceRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 396_000, balance.Channels.PendingInSat)
	w.Mine(3, hub)
	_, err = p.WaitPaid(ctx, made.Invoice.PaymentHash)
	require.NoError(t, err)
	channels, err = p.ListChannels(ctx, &pb.ListChannelsRequest{})
	require.NoError(t, err)
	require.Len(t, channels.Channels, 1)
	require.EqualValues(t, 693_000_000, channels.Channels[0].LocalMsat)
	require.Regexp(t, `arrival,.*,396000000,`, hub.Text("export"))
}

func TestTheFreshnessMarkIsKeptWhereTheAppSays(t *testing.T) {
	w, log := clitest.NewWorld(t), filepath.Join(t.TempDir(), "log")
	dir, backup := filepath.Join(w.Root, "phone"), filepath.Join(w.Root, "backup")
	file, err := os.Create(log)
	require.NoError(t, err)
	defer file.Close()
	options := phone.Options{Seed: &phone.Seed{7}, StateDir: t.TempDir(), Log: slog.New(slog.NewTextHandler(file, nil))}
	require.NoError(t, phone.CreateWith(dir, phone.Chain{URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password}, *options.Seed))
	run := func(dir string) (logged string) {
		p, err := options.Start(t.Context(), dir)
		require.NoError(t, err)
		_, err = p.NewAddress(t.Context(), &pb.NewAddressRequest{})
		require.NoError(t, err)
		require.NoError(t, p.Close())
		text, err := os.ReadFile(log)
		require.NoError(t, err)
		return string(text)
	}
	run(dir)
	require.NoError(t, os.CopyFS(backup, os.DirFS(dir)))
	require.NotContains(t, run(dir), "directory is stale")
	require.Regexp(t, "directory is stale.*"+regexp.QuoteMeta(options.StateDir), run(backup))
}
