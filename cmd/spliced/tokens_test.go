package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func withToken(m *clitest.Machine, secret string) api.Client {
	c, err := config.Dir(m.Dir).Config()
	require.NoError(m, err)
	return api.NewClient("http://"+c.API.Listen, secret, nil)
}

func firstToken(m *clitest.Machine) *pb.Token {
	return clitest.Answer[pb.ListTokensResponse](m, "token", "list").Tokens[0]
}

func TestADailyLimitCountsFeesAndEachCallIsRecorded(t *testing.T) {
	t.Parallel()
	v, ctx := newVillage(t), t.Context()
	v.open()
	create := func(m *clitest.Machine) api.Client {
		return withToken(m, m.Text("token", "create", "backend", "--methods", "PayInvoice,SpliceOut,Withdraw,OpenChannels", "--daily-limit", "300000sat", "--expires", "1d"))
	}

	payer, pay := create(v.alice), &pb.PayInvoiceRequest{IdempotencyKey: "pay", Invoice: invoiceFrom(v.bob).Text}
	var paid *pb.PayInvoiceResponse
	var err error
	v.Until("the payment is made", func() bool {
		paid, err = payer.PayInvoice(ctx, pay)
		return !api.Detail(err).GetRetryable()
	})
	require.NoError(t, err)
	require.Positive(t, paid.Payment.FeeMsat)
	_, err = payer.PayInvoice(ctx, pay)
	require.NoError(t, err, "a repeat needs no room")
	_, err = payer.PayInvoice(ctx, &pb.PayInvoiceRequest{Invoice: invoiceFrom(v.bob).Text})
	require.Equal(t, "limit_exceeded", api.Detail(err).GetCode())
	channel := clitest.Answer[pb.ListChannelsResponse](v.alice, "channels").Channels[0].Alias
	_, err = payer.SpliceOut(ctx, &pb.SpliceOutRequest{IdempotencyKey: "out", Channel: channel, AmountSat: 50_000})
	require.NoError(t, err)
	v.Until("the charges are exact", func() bool { return firstToken(v.alice).SpentMsat == 255_000_000+paid.Payment.FeeMsat })

	treasurer, address := create(v.hub), v.bob.Text("address")
	_, err = treasurer.OpenChannels(ctx, &pb.OpenChannelsRequest{IdempotencyKey: "open", FeeLimitSat: 1, Channels: []*pb.NewChannel{{NodeId: v.bob.ID, CapacitySat: 250_000}}})
	require.Equal(t, "fee_limit_sat", api.Detail(err).GetField(), "%v", err)
	v.Until("its reservation is free", func() bool { return firstToken(v.hub).SpentMsat == 0 })
	withdrawal := &pb.WithdrawRequest{IdempotencyKey: "withdraw", Address: address, AmountSat: 200_000, FeeLimitSat: 1}
	_, err = treasurer.Withdraw(ctx, withdrawal)
	require.Equal(t, "fee_limit_sat", api.Detail(err).GetField())
	withdrawal.FeeLimitSat = 0
	sent, err := treasurer.Withdraw(ctx, withdrawal)
	require.NoError(t, err)
	byAdmin := clitest.Answer[pb.WithdrawResponse](v.hub, "withdraw", address, "1000000sat")

	v.hub.Kill()
	v.hub.Text("recover", "--declare-stale")
	clitest.Start(v.hub)
	records := clitest.Answer[pb.ListAuditLogResponse](v.hub, "audit").Records
	var calls []string
	for _, r := range records {
		calls = append(calls, r.TokenName+" "+r.Method+" "+r.Outcome)
	}
	require.Equal(t, []string{
		"admin Withdraw ok", "backend Withdraw ok", "backend Withdraw invalid", "backend OpenChannels invalid", "admin CreateToken ok", "admin OpenChannels ok",
	}, calls)
	require.Equal(t, byAdmin.Txid, records[0].Reference)
	require.Contains(t, records[0].Request, address)
	require.Equal(t, 1000*(200_000+sent.FeeSat), firstToken(v.hub).SpentMsat)
	require.Equal(t, pb.TokenStatus_TOKEN_STATUS_REVOKED, firstToken(v.hub).Status, "a stale backup cannot know whether it was")
}

func TestALimitAndARevocationHoldOnEveryMachineThroughAFailover(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	addrs := clitest.FreeAddrs(3)
	hubs := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", addrs)
	alice := w.InitNode("alice", 1)[0]
	clitest.Start(append(slices.Clone(hubs), alice)...)
	hubs[0].Fund(9_000_000)
	w.Mine(3, hubs...)
	alice.Text("connect", hubs[0].ID+"@"+addrs)
	opened := clitest.Answer[pb.OpenChannelsResponse](hubs[0], "open", alice.ID, "2000000sat")
	w.Broadcast(opened.Txid)
	w.Mine(3, hubs[0], alice)
	w.Until("the channel is at rest", func() bool { return clitest.AtRest(hubs[0].Channel(opened.Channels[0])) })

	const amount, fit = 10_000_000, 10
	secret := hubs[0].Text("token", "create", "payouts", "--methods", "Keysend", "--daily-limit", fmt.Sprint(fit*amount, "msat"), "--expires", "never")
	clients := []api.Client{withToken(hubs[0], secret), withToken(hubs[1], secret), withToken(hubs[2], secret)}
	leader := int(clitest.Answer[pb.GetClusterResponse](hubs[0], "cluster", "status").Groups[0].GetLeader())
	ctx, cancel := context.WithTimeout(t.Context(), 4*clitest.Patience)
	defer cancel()
	// send tries the machines in turn, until one has a final answer.
	send := func(key, machine int) string {
		request := &pb.KeysendRequest{IdempotencyKey: fmt.Sprint(key), NodeId: alice.ID, AmountMsat: amount, FeeLimitMsat: new(int64)}
		for ; ; machine++ {
			_, err := clients[machine%3].Keysend(ctx, request)
			if failure := api.Detail(err); !failure.GetRetryable() || ctx.Err() != nil {
				return failure.GetCode()
			}
			time.Sleep(100 * time.Millisecond)
		}
	}

	var callers sync.WaitGroup
	codes, answered := make([]string, 3*fit), make(chan struct{}, 3*fit)
	for key := range codes {
		callers.Go(func() {
			codes[key] = send(key, key)
			answered <- struct{}{}
		})
	}
	<-answered
	hubs[leader].Kill()
	callers.Wait()
	// A reservation that a failed try gives back may go to another key, or be left over.
	paid := 0
	for key, code := range codes {
		if code != "" {
			code = send(key, key)
		}
		require.Contains(t, []string{"", "limit_exceeded"}, code)
		if code == "" {
			paid++
		}
	}
	survivor := hubs[(leader+1)%3]
	require.Positive(t, paid)
	require.LessOrEqual(t, paid, fit)
	require.Len(t, clitest.Answer[pb.ListInvoicesResponse](alice, "invoice", "list", "--status", "paid").Invoices, paid)
	require.GreaterOrEqual(t, firstToken(survivor).SpentMsat, int64(paid*amount))

	survivor.Text("token", "revoke", "payouts")
	for machine := range hubs {
		require.Equal(t, "unauthenticated", send(0, machine))
	}
}
