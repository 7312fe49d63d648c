package phone_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// The line is phone - hub - router - far. The last two speak only the BOLTs, and their channels are public.
func TestAnAppPaysAFarNodeThoughItIsClosedAndMachinesDie(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*clitest.Patience)
	defer cancel()
	w, doors := clitest.NewWorld(t), map[string]string{}
	initHub := func(name string, machines int) []*clitest.Machine {
		door := clitest.FreeAddrs(machines)
		all := w.InitNode(name, machines, "--hub", "--shards", "2", "--listen", door, "--settle-every", "never")
		doors[all[0].ID] = door
		return all
	}
	machines, router, far := initHub("hub", 3), initHub("router", 1)[0], initHub("far", 1)[0]
	name := func(m, peer *clitest.Machine, addresses ...string) {
		m.Edit("spliced.toml", "[settlement]", fmt.Sprintf("[[named_peer]]\nid = %q\nrouting = true\naddresses = %q\n[settlement]", peer.ID, addresses))
	}
	hub := machines[0]
	for _, m := range append(machines, far) {
		name(m, router, doors[router.ID])
	}
	name(router, hub)
	name(router, far)
	for _, m := range []*clitest.Machine{router, far} {
		m.Edit("spliced.toml", "[peer]", "[peer]\nstandard_only = true")
	}
	clitest.Start(append(machines, router, far)...)

	dir := filepath.Join(w.Root, "phone")
	require.NoError(t, phone.Create(dir, phone.Chain{URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password}))
	p, err := phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, p.Close()) }()
	info, err := p.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	_, err = p.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: hub.ID, Addresses: strings.Split(doors[hub.ID], ","), Wait: true})
	require.NoError(t, err)
	hub.Fund(10_000_000, 10_000_000, 10_000_000)
	router.Fund(10_000_000, 10_000_000)
	far.Fund(10_000_000)
	w.Mine(3, hub, router, far)
	open := func(m *clitest.Machine, peer string) string {
		opened := clitest.Answer[pb.OpenChannelsResponse](m, "open", peer, "0.02btc", "--push", "0.01btc")
		w.Broadcast(opened.Txid)
		return m.Channel(opened.Channels[0]).ChannelId
	}
	hub.Text("connect", router.ID+"@"+doors[router.ID])
	far.Text("connect", router.ID+"@"+doors[router.ID])
	open(hub, router.ID)
	open(router, far.ID)
	channel := open(hub, info.NodeId)
	w.Mine(7, hub, router, far)
	opened, err := p.WaitOpen(ctx, channel)
	require.NoError(t, err)
	require.EqualValues(t, 576, opened.TrampolinePrice.GetExpiryDeltaBlocks())
	for _, m := range machines {
		w.Until("the hub has a route", func() bool { return m.Try("graph", "route", far.ID, "50000sat").Status == 0 })
	}

	preimage := [32]byte{1}
	hash := fmt.Sprintf("%x", sha256.Sum256(preimage[:]))
	invoice := clitest.Answer[pb.CreateInvoiceResponse](far, "invoice", "hold", hash, "50000sat").Invoice.Text
	quote, err := p.QuotePayment(ctx, &pb.QuotePaymentRequest{Invoice: invoice})
	require.NoError(t, err)
	require.True(t, quote.Trampoline)
	require.EqualValues(t, 52_000, quote.FeeMsat)
	request := &pb.PayInvoiceRequest{IdempotencyKey: "far", Invoice: invoice, FeeLimitMsat: &quote.FeeMsat}
	interrupted := make(chan error)
	go func() {
		_, err := p.PayInvoice(ctx, request)
		interrupted <- err
	}()
	w.Until("the far node holds the payment", func() bool {
		return clitest.Answer[pb.GetInvoiceResponse](far, "invoice", "show", hash).Invoice.Status == pb.InvoiceStatus_INVOICE_STATUS_HELD
	})
	require.NoError(t, p.Close())
	require.Error(t, <-interrupted)
	for _, m := range machines {
		m.Kill()
		clitest.Start(m)
	}
	far.Text("invoice", "settle", fmt.Sprintf("%x", preimage))

	p, err = phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	paid, err := p.PayInvoice(ctx, request)
	require.NoError(t, err)
	require.Equal(t, quote.FeeMsat, paid.Payment.FeeMsat)
	books := clitest.Answer[pb.ExportBooksResponse](hub, "export")
	var earned int64
	for _, e := range books.Entries {
		if e.Kind == pb.EntryKind_ENTRY_KIND_FORWARDING {
			earned += e.AmountMsat
		}
	}
	require.EqualValues(t, 52_000-6000, earned, "the router has charged 1 sat and 0.01%")
	require.Zero(t, books.Reconciliation.ChannelsDifferenceMsat)
}
