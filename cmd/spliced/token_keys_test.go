package main

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func namedClient(m *clitest.Machine, name, methods, limit string) api.Client {
	return withToken(m, m.Text("token", "create", name, "--methods", methods, "--daily-limit", limit, "--expires", "never"))
}

func TestRevokingATokenCancelsItsSplicesAndRotatingItDoesNot(t *testing.T) {
	t.Parallel()
	m := newMerchant(t, "")
	address := m.hub.Text("address")
	// Each token has the same key, and an amount of its own, since the very same request would be taken for another's retry.
	queue := func(c api.Client, sat int64) *pb.Splice {
		queued, err := c.SpliceOut(t.Context(), &pb.SpliceOutRequest{IdempotencyKey: "payout", Channel: m.channel, AmountSat: sat, Address: address})
		require.NoError(t, err)
		return queued.Splice
	}
	statuses := func() map[string]string {
		byOwner := map[string]string{}
		for _, s := range clitest.Answer[pb.ListSplicesResponse](m.Machine, "splice", "list").Splices {
			require.Equal(t, "payout", s.IdempotencyKey)
			require.NotContains(t, byOwner, s.KeyOwner)
			byOwner[s.KeyOwner] = api.StatusName(s.Status)
		}
		return byOwner
	}
	queue(withToken(m.Machine, m.Text("token", "admin")), 100_000)
	queue(namedClient(m.Machine, "limited", "SpliceOut", "500000sat"), 100_001)
	queue(namedClient(m.Machine, "unlimited", "SpliceOut", "none"), 100_002)
	queue(namedClient(m.Machine, "spared", "SpliceOut", "none"), 100_003)
	queue(withToken(m.Machine, m.Text("token", "rotate", "limited")), 100_001)
	require.Equal(t, map[string]string{"": "queued", "limited": "queued", "unlimited": "queued", "spared": "queued"}, statuses())

	require.Len(t, clitest.Answer[pb.RevokeTokenResponse](m.Machine, "token", "revoke", "limited").Cancelled, 1)
	require.Regexp(t, "cancelled .* payout", m.Text("token", "revoke", "unlimited"))
	require.Equal(t, map[string]string{"": "queued", "limited": "cancelled", "unlimited": "cancelled", "spared": "queued"}, statuses())
	require.Empty(t, clitest.Answer[pb.RevokeTokenResponse](m.Machine, "token", "revoke", "limited").Cancelled)
	require.Equal(t, pb.SpliceStatus_SPLICE_STATUS_CANCELLED, queue(withToken(m.Machine, m.Text("token", "rotate", "limited")), 100_001).Status)

	m.Text("splice", "cancel", m.channel, "--splice-key", "payout", "--key-owner", "spared")
	require.Equal(t, map[string]string{"": "queued", "limited": "cancelled", "unlimited": "cancelled", "spared": "cancelled"}, statuses())
}

func TestAKeyFromAReleaseThatSharedKeysIsOneCallWhicheverTokenRepeatsIt(t *testing.T) {
	withReleases(t, []string{"fe792340"}, func(t *testing.T, old release) {
		const methods = "Withdraw,OpenChannels,Keysend,CreateInvoice,SpliceOut"
		w, ctx := clitest.NewWorld(t), t.Context()
		peer := w.InitNode("peer", 1, "--hub", "--shards", "1", "--settle-every", "never", "--listen", clitest.FreeAddrs(1))[0]
		w.Release = old.program
		shop := w.InitNode("shop", 1)[0]
		clitest.Start(peer, shop)
		shop.Text("connect", peer.ID+"@"+clitest.Answer[pb.GetInfoResponse](peer, "info").Addresses[0])
		shop.Fund(1_000_000, 1_000_000, 1_000_000, 1_000_000)
		w.Mine(3, peer, shop)
		first, address := namedClient(shop, "first", methods, "1btc"), peer.Text("address")

		open := func(c api.Client) *pb.OpenChannelsResponse {
			opened, err := c.OpenChannels(ctx, &pb.OpenChannelsRequest{IdempotencyKey: "open", Channels: []*pb.NewChannel{{NodeId: peer.ID, CapacitySat: 500_000}}})
			require.NoError(t, err)
			return opened
		}
		opened := open(first)
		w.Broadcast(opened.Txid)
		w.Mine(3, peer, shop)
		w.Until("the channel is at rest", func() bool { return clitest.AtRest(shop.Channel(opened.Channels[0])) })
		calls := func(c api.Client) []string {
			withdrawn, err := c.Withdraw(ctx, &pb.WithdrawRequest{IdempotencyKey: "withdraw", Address: address, AmountSat: 50_000})
			require.NoError(t, err)
			_, err = c.Withdraw(ctx, &pb.WithdrawRequest{IdempotencyKey: "withdraw", Address: address, AmountSat: 50_001})
			require.Equal(t, "conflict", api.Detail(err).GetCode())
			sent, err := c.Keysend(ctx, &pb.KeysendRequest{IdempotencyKey: "keysend", NodeId: peer.ID, AmountMsat: 1000})
			require.NoError(t, err)
			made, err := c.CreateInvoice(ctx, &pb.CreateInvoiceRequest{IdempotencyKey: "invoice", AmountMsat: 1000})
			require.NoError(t, err)
			_, err = c.SpliceOut(ctx, &pb.SpliceOutRequest{IdempotencyKey: "splice", Channel: opened.Channels[0], AmountSat: 50_000, Address: address})
			require.NoError(t, err)
			return []string{open(c).Txid, withdrawn.Txid, sent.Payment.PaymentHash, made.Invoice.PaymentHash}
		}
		before := calls(first)

		shop.Stop(syscall.SIGTERM)
		shop.Program = ""
		clitest.Start(shop)
		secrets := []string{shop.Text("token", "rotate", "first"), shop.Text("token", "admin")}
		for _, c := range []api.Client{withToken(shop, secrets[0]), withToken(shop, secrets[1]), namedClient(shop, "second", methods, "none")} {
			require.Equal(t, before, calls(c))
		}
		require.Equal(t, opened.Txid, open(withToken(shop, shop.Text("token", "channels"))).Txid)
		require.Len(t, clitest.Answer[pb.ListSplicesResponse](shop, "splice", "list").Splices, 1)
		require.Len(t, clitest.Answer[pb.RevokeTokenResponse](shop, "token", "revoke", "first").Cancelled, 1)
	})
}
