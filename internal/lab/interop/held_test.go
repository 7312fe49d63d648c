package interop

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/ln"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// The hub has opened a channel of 1 BTC to lnd, which has the default risk_sat. The market is at 50 sat/vB.
func TestLNDsChannelHoldsHundredsOfPayments(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		from      sender
		sat, held int
	}{{byHub, 50_000, 483}, {byHub, 3000, 333}, {byPeer, 50_000, 232}} {
		t.Run(fmt.Sprint(c.from, " pays ", c.sat), func(t *testing.T) {
			start := lightningDaemon(t, "--protocol.wumbo-channels")
			t.Parallel()
			w := clitest.NewWorld(t)
			w.Sim.SetFeeRate(ln.SatPerVByte(50))
			peer, hub := start(w).(*lnd), w.InitNode("hub", 1, "--hub", "--listen", clitest.FreeAddrs(1), "--shards", fmt.Sprint(shards))[0]
			(&line{World: w, hub: hub, machines: []*clitest.Machine{hub}}).name(peer, false)
			clitest.Start(hub)
			hub.Fund(200_000_000)
			w.Mine(3, hub)
			w.Until("lnd has the tip", func() bool { return peer.height() == w.Height() })
			opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", idOf(peer), "1btc", "--push", "0.5btc")
			w.Broadcast(opened.Txid)
			w.Mine(6, hub)
			id := hub.Channel(opened.Channels[0]).ChannelId
			w.Until("the channel is open", func() bool { return peer.channels()[id].online && clitest.AtRest(hub.Channel(id)) })

			settings, err := config.Dir(hub.Dir).Config()
			require.NoError(t, err)
			client := api.NewClient("http://"+settings.API.Listen, hub.Read("token"), nil)
			for i := range c.held + 10 {
				hash, msat := ln.Preimage{byte(i), byte(i >> 8)}.Hash(), int64(c.sat)*1000
				if c.from == byPeer {
					made, err := client.CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{PaymentHash: hash.String(), AmountMsat: msat})
					require.NoError(t, err)
					background(func() error { return peer.pay(made.Invoice.Text) })
					continue
				}
				var made struct {
					Text string `json:"payment_request"`
				}
				peer.call(&made, "POST /v2/invoices/hodl", object{"hash": hash[:], "value_msat": msat})
				background(func() error {
					_, err := client.PayInvoice(t.Context(), &pb.PayInvoiceRequest{Invoice: made.Text, IdempotencyKey: hash.String()})
					return err
				})
			}
			w.Until("both ends hold them", func() bool { return int(hub.Channel(id).Htlcs) == c.held && peer.channels()[id].htlcs == c.held })
			require.EqualValues(t, c.held*c.sat*1000, hub.Channel(id).InFlightMsat)
		})
	}
}
