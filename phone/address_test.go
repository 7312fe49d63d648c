package phone_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestASleepingPhoneWithNoChannelIsPaidAtItsAddress(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*clitest.Patience)
	defer cancel()
	w, door, domain := clitest.NewWorld(t), clitest.FreeAddrs(1), clitest.FreeAddrs(1)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", door, "--sell-liquidity")[0]
	hub.Edit("spliced.toml", "[wallet]", fmt.Sprintf("[lnurl]\nprivate_hosts = [%q]\n[wallet]", domain))
	clitest.Start(hub)
	hub.Fund(10_000_000)
	w.Mine(3, hub)

	dir := filepath.Join(w.Root, "phone")
	require.NoError(t, phone.Create(dir, phone.Chain{URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password}))
	p, err := phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, p.Close()) }()
	_, err = p.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: hub.ID, Addresses: []string{door}, Wait: true})
	require.NoError(t, err)
	policy := &pb.SetReceivingRequest{Policy: &pb.ReceivingPolicy{FeeLimitMsat: 2_500_000}}
	_, err = p.SetReceiving(ctx, policy)
	require.Equal(t, "trust_unconfirmed", phone.Failure(err).Field)
	policy.Policy.TrustUnconfirmed = true
	w.Until("the hub has the standing order", func() bool {
		set, err := p.SetReceiving(ctx, policy)
		return err == nil && set.Warning == ""
	})
	require.NoError(t, p.HandleWake(ctx))
	info, err := p.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)

	// The server has only a token for its one call.
	server, names := w.Machine(t.TempDir(), hub.ID), t.TempDir()
	token := clitest.Answer[pb.CreateTokenResponse](hub, "token", "create", "addresses", "--methods", "RequestInvoice", "--expires", "never")
	require.NoError(t, os.WriteFile(filepath.Join(server.Dir, "token"), []byte(token.Secret), 0o600))
	settings, err := config.Dir(hub.Dir).Config()
	require.NoError(t, err)
	server.Background("lnurl-server", domain, names, "--listen", domain, "--url", "http://"+settings.API.Listen)
	require.NoError(t, os.WriteFile(filepath.Join(names, "alice"), []byte(info.NodeId), 0o600))
	w.Until("the server answers", func() bool {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+domain+"/.well-known/lnurlp/alice", nil)
		answer, err := http.DefaultClient.Do(request)
		return err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusOK
	})
	require.NoError(t, p.Close())

	// The app runs only inside HandleWake, as it would at each push notification.
	paid := make(chan clitest.Result, 1)
	go func() { paid <- hub.Insist("pay", "alice@"+domain, "50000sat", "--key", "tip") }()
	for len(paid) == 0 {
		p, err = phone.Start(ctx, dir, nil)
		require.NoError(t, err)
		require.NoError(t, p.HandleWake(ctx))
		require.NoError(t, p.Close())
	}
	result := <-paid
	require.Zero(t, result.Status, result.Stderr)

	p, err = phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	w.Until("all but the fee and the reserve can be spent", func() bool {
		balance, err := p.GetBalance(ctx, &pb.GetBalanceRequest{})
		return err == nil && balance.Channels.SpendableMsat == 50_000_000-2_000_000-354_000
	})

	// An invoice for a week, with no amount, is paid more than the channel has room for while that is still unconfirmed.
	made, err := p.CreateInvoice(ctx, &pb.CreateInvoiceRequest{ExpirySeconds: 7 * 86_400})
	require.NoError(t, err)
	written, err := p.DecodeInvoice(ctx, &pb.DecodeInvoiceRequest{Invoice: made.Invoice.Text}) // The record is dated a moment after the text.
	require.NoError(t, err)
	require.EqualValues(t, 7*86_400, written.ExpiresAt.Seconds-written.CreatedAt.Seconds)
	require.Equal(t, written.ExpiresAt.Seconds, made.Invoice.ExpiresAt.Seconds)
	hub.Text("pay", made.Invoice.Text, "240000sat")
	w.Until("it has been spliced in", func() bool {
		w.Mine(1, hub)
		answer, err := p.GetInvoice(ctx, &pb.GetInvoiceRequest{PaymentHash: made.Invoice.PaymentHash})
		return err == nil && answer.Invoice.Status == pb.InvoiceStatus_INVOICE_STATUS_PAID && answer.Invoice.OpeningFeeMsat == 2_400_000
	})
	channels, err := p.ListChannels(ctx, &pb.ListChannelsRequest{})
	require.NoError(t, err)
	require.Len(t, channels.Channels, 1)
}
