package main

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAChannelThatAnEarlierReleaseLeftHalfPaidForCostsTheOtherHalf(t *testing.T) {
	old := filepath.Join(releasesDir(t), "5e3de31", "spliced")
	t.Parallel()
	l := &life{World: clitest.NewWorld(t)}
	l.Release = old
	l.hub = l.InitNode("hub", 1, "--hub", "--sell-liquidity", "--shards", "2", "--listen", clitest.FreeAddrs(1))
	l.alice, l.bob = &phone{Machine: l.InitNode("alice", 1)[0]}, &phone{Machine: l.InitNode("bob", 1)[0]}
	hub, payee := l.hub[0], l.bob
	clitest.Start(l.machines()...)
	hub.Fund(5_000_000, 5_000_000, 5_000_000)
	l.confirm()
	l.connect(l.phones()...)
	buy := func(p *phone, amount string) string {
		return clitest.Answer[pb.CreateInvoiceResponse](p.Machine, "invoice", "create", amount, "--buy-channel", "10000sat", "--trust-unconfirmed").Invoice.Text
	}
	sold := func() (all []*pb.Channel) {
		for _, c := range clitest.Answer[pb.ListChannelsResponse](hub, "channels").Channels {
			if c.NodeId == payee.ID {
				all = append(all, c)
			}
		}
		return all
	}
	hub.Text("pay", buy(l.alice, "500000sat"))
	l.confirm()

	// Two payers of one invoice wait for a phone that is not running.
	invoice := buy(payee, "50000sat")
	payee.Stop(syscall.SIGTERM)
	events := l.subscribe("")
	var paying []func() clitest.Result
	for _, payer := range []*clitest.Machine{hub, l.alice.Machine} {
		paying = append(paying, payer.Background("pay", invoice))
		for woken := false; !woken; {
			require.True(t, events.Receive(), events.Err())
			for _, e := range events.Msg().Events {
				woken = woken || e.GetWake().GetNodeId() == payee.ID
			}
		}
	}
	require.NoError(t, events.Close())
	clitest.Start(payee.Machine)
	for _, wait := range paying {
		wait()
	}
	l.Until("half is paid", func() bool {
		return len(sold()) == 1 && sold()[0].OwedMsat == 1_000_000 && sold()[0].RemoteMsat == 49_000_000
	})

	hub.Stop(syscall.SIGTERM)
	payee.Stop(syscall.SIGTERM)
	hub.Program, payee.Program = "", ""
	clitest.Start(hub, payee.Machine)
	l.Until("the phone is back", func() bool { return sold()[0].Online })
	hub.Text("pay", buy(payee, "10000sat"))
	l.Until("the payment has ended", func() bool { return sold()[0].OwedMsat == 0 && clitest.AtRest(sold()[0]) })
	require.Len(t, sold(), 1)
	require.EqualValues(t, 58_000_000, sold()[0].RemoteMsat, "60,000 sat less one fee")
}
