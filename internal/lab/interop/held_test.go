package interop

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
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
			start := lightningDaemon(t, "--protocol.wumbo-channels", "--bitcoin.basefee=0", "--bitcoin.feerate=0")
			t.Parallel()
			w := clitest.NewWorld(t)
			w.Sim.SetFeeRate(ln.SatPerVByte(50))
			peer := start(w).(*lnd)
			hub, id := wideChannel(peer, "hub", 2_000_000)
			payer, payee := clientOf(hub), clientOf(hub)
			if c.from == byHub {
				far, _ := wideChannel(peer, "far", 20_000_000)
				payee = clientOf(far)
			}
			for i := range c.held + 10 {
				hash := ln.Preimage{byte(i), byte(i >> 8)}.Hash().String()
				made, err := payee.CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{PaymentHash: hash, AmountMsat: int64(c.sat) * 1000})
				require.NoError(t, err)
				background(func() error {
					if c.from == byPeer {
						return peer.pay(made.Invoice.Text)
					}
					_, err := payer.PayInvoice(t.Context(), &pb.PayInvoiceRequest{Invoice: made.Invoice.Text, IdempotencyKey: hash})
					return err
				})
			}
			w.Until("both ends hold them", func() bool { return int(hub.Channel(id).Htlcs) == c.held && peer.channels()[id].htlcs == c.held })
			require.EqualValues(t, c.held*c.sat*1000, hub.Channel(id).InFlightMsat)
		})
	}
}

// wideChannel starts a hub, which opens a channel of 1 BTC to lnd.
func wideChannel(peer *lnd, name string, risk int) (hub *clitest.Machine, channel string) {
	w := peer.World
	hub = w.InitNode(name, 1, "--hub", "--listen", clitest.FreeAddrs(1), "--shards", fmt.Sprint(shards))[0]
	(&line{World: w, hub: hub, machines: []*clitest.Machine{hub}}).name(peer, false)
	hub.Edit("spliced.toml", "[settlement]", fmt.Sprintf("risk_sat = %d\n[settlement]", risk))
	clitest.Start(hub)
	hub.Fund(200_000_000)
	w.Mine(3, hub)
	w.Until("lnd has the tip", func() bool { return peer.height() == w.Height() })
	opened := clitest.Answer[pb.OpenChannelsResponse](hub, "open", idOf(peer), "1btc", "--push", "0.5btc")
	w.Broadcast(opened.Txid)
	w.Mine(6, hub)
	channel = hub.Channel(opened.Channels[0]).ChannelId
	w.Until("the channel is open", func() bool { return peer.channels()[channel].online && clitest.AtRest(hub.Channel(channel)) })
	return hub, channel
}

func clientOf(m *clitest.Machine) api.Client {
	settings, err := config.Dir(m.Dir).Config()
	require.NoError(m, err)
	return api.NewClient("http://"+settings.API.Listen, m.Read("token"), nil)
}
