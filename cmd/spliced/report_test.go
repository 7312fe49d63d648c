package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestSupportFindsAPaymentThatIsStuck(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	preimage, began := strings.Repeat("07", 32), time.Now().Truncate(time.Second)
	held := clitest.Answer[pb.CreateInvoiceResponse](v.bob, "invoice", "hold", hashOf(preimage), "4321sat").Invoice
	v.Until("bob holds it", func() bool {
		v.alice.Try("pay", held.Text, "--timeout", "1s")
		return strings.Contains(v.bob.Text("invoice", "show", held.PaymentHash), "held")
	})
	inFlight := func(args ...string) (page *pb.ListForwardsResponse) {
		v.Until("every shard answers", func() bool {
			page = clitest.Answer[pb.ListForwardsResponse](v.hub, append([]string{"forwards"}, args...)...)
			return !page.InFlightIncomplete
		})
		return page
	}
	for _, search := range [][]string{{held.PaymentHash}, {"--peer", v.alice.ID}, {"--channel", v.channels[1]}} {
		htlcs := inFlight(search...).InFlight
		require.Len(t, htlcs, 2, search)
		in, out := htlcs[0], htlcs[1]
		require.Equal(t, []any{true, v.alice.ID, int64(4_321_000 + ticketFee)}, []any{in.Incoming, in.NodeId, in.AmountMsat})
		require.Equal(t, []any{false, v.bob.ID, v.channels[1], pb.HtlcStatus_HTLC_STATUS_PENDING, false}, []any{out.Incoming, out.NodeId, out.Channel, out.Status, out.Older})
		require.Greater(t, in.ExpiryHeight, out.ExpiryHeight)
		require.WithinRange(t, out.Since.AsTime(), began, time.Now())
	}
	require.Empty(t, inFlight(strings.Repeat("08", 32)).InFlight)
	require.Empty(t, inFlight(held.PaymentHash, "--status", "settled").InFlight)

	v.bob.Kill()
	v.hub.Kill()
	clitest.Start(v.hub)
	out := inFlight(held.PaymentHash).InFlight[1]
	require.Equal(t, []bool{true, false}, []bool{out.Older, out.Online})
	require.Regexp(t, `over \w+ +pending +4321sat .* to `+v.bob.ID[:8], v.hub.Text("forwards", held.PaymentHash))
	_, found := get(v.hub, "/search?q="+held.PaymentHash, v.hub.Read("token"))
	require.Contains(t, found, "HTLCs in flight")

	clitest.Start(v.bob)
	v.Until("bob settles", func() bool { return v.bob.Try("invoice", "settle", preimage).Status == 0 })
	v.Until("nothing is in flight", func() bool { return len(inFlight(held.PaymentHash).InFlight) == 0 })
}

func TestAReportSetsIncomeAgainstChainFees(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	v.payBob()
	v.alice.Text("splice", "out", clitest.Answer[pb.ListChannelsResponse](v.alice, "channels").Channels[0].Alias, "50000sat")
	v.Until("the hub has the request", func() bool {
		return clitest.Answer[pb.ListSettlementsResponse](v.hub, "settlement", "list").Waiting == 1
	})
	v.hub.Text("settlement", "run")
	txid := v.alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	v.Broadcast(txid)
	v.Mine(3, v.hub, v.alice, v.bob)
	v.alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED)
	v.rest()
	v.Until("the hub has seen it mined", func() bool { return strings.Contains(v.hub.Try("report").Stdout, "on 1, with 1 splices") })

	report := func(args ...string) *pb.GetReportResponse {
		return clitest.Answer[pb.GetReportResponse](v.hub, append([]string{"report"}, args...)...)
	}
	r, wallet := report(), clitest.Answer[pb.ExportBooksResponse](v.hub, "export").Reconciliation
	require.Equal(t, []int64{ticketFee, 1, 2, 0}, []int64{r.IncomeMsat, r.Forwards, r.OpenChannels, r.DormantChannels})
	require.InDelta(t, v.Tx(txid).SerializeSizeStripped(), r.VbytesPerSplice, float64(v.Tx(txid).SerializeSize())/4)
	const deposited, pushed = 9_000_000_000, 2 * 400_000_000
	require.Equal(t, wallet.WalletMsat+wallet.ChannelsMsat-deposited+pushed, r.NetMsat)
	require.Equal(t, r.LocalMsat, report("--idle", "0d").DormantMsat)
	require.Zero(t, report("--until", "2020-01-01").ChainFeesMsat)
	require.Equal(t, "until", v.hub.Refusal("report", "--from", "2021-01-01", "--until", "2020-01-01").Field)
	t.Run("browser", func(t *testing.T) {
		browseUntil(t, v.hub.Text("page")+"&days=30", `<dd id="income">1.432<`, `<dd id="dormant">0<`, `<dd id="net" class="bad">`)
	})
}
