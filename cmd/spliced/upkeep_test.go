package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestFundsAreKeptCold(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	cold, elsewhere := v.alice.Text("address"), v.bob.Text("address")
	earlier := v.hub.Text("withdraw", elsewhere, "100000sat", "--key", "earlier")
	v.Broadcast(clitest.Answer[pb.WithdrawResponse](v.hub, "withdraw", elsewhere, "100000sat", "--key", "earlier").Txid)
	v.Mine(3, v.hub)
	v.hub.Stop(syscall.SIGTERM)
	v.hub.Edit("spliced.toml", `# allowed_addresses = ["ADDRESS"]`, fmt.Sprintf("allowed_addresses = [%q]", cold))
	const rule = "[treasury]\nsweep_to = %q\nsweep_above_sat = 6000000\nsweep_keep_sat = 1000000"
	undo := v.hub.Edit("spliced.toml", "[treasury]", fmt.Sprintf(rule, elsewhere))
	refuses(v.hub, "treasury.sweep_to: is not in wallet.allowed_addresses", "run")
	undo()
	v.hub.Edit("spliced.toml", "[treasury]", fmt.Sprintf(rule, cold))
	clitest.Start(v.hub)
	v.rest()

	require.Equal(t, "address", v.hub.Refusal("withdraw", elsewhere, "100000sat").Field)
	require.Equal(t, "address", v.hub.Refusal("splice", "out", v.channels[0], "100000sat", elsewhere).Field)
	require.Equal(t, earlier, v.hub.Text("withdraw", elsewhere, "100000sat", "--key", "earlier"), "a repeat is answered as before")

	wallet := func(m *clitest.Machine) *pb.WalletBalance {
		return clitest.Answer[pb.GetWalletResponse](m, "wallet").Balance
	}
	require.NotContains(t, v.hub.Logged(), "surplus")
	v.hub.Fund(slices.Repeat([]int64{10_000_000}, 20)...) // One transaction for all of them would pass the fee limit.
	v.Mine(3, v.hub)
	for swept := int64(0); swept < 198_000_000; swept = wallet(v.alice).SpendableSat {
		v.Until("more of the surplus is in cold storage", func() bool {
			time.Sleep(time.Second)
			v.Mine(1, v.hub, v.alice)
			return wallet(v.alice).SpendableSat > swept
		})
	}
	v.Until("all that the hub says it has swept has arrived, and it has no surplus left", func() bool {
		time.Sleep(time.Second)
		v.Mine(1, v.hub, v.alice)
		var logged int64
		for _, sweep := range regexp.MustCompile(`surplus" amount_sat=(\d+)`).FindAllStringSubmatch(v.hub.Logged(), -1) {
			amount, err := strconv.ParseInt(sweep[1], 10, 64)
			require.NoError(t, err)
			logged += amount
		}
		return logged == wallet(v.alice).SpendableSat && wallet(v.hub).SpendableSat <= 6_000_000
	})
	w := wallet(v.hub)
	require.Greater(t, w.SpendableSat+w.PendingSat, int64(900_000), "what is to be kept stays")
}

func TestPricesChangeWithNoRestart(t *testing.T) {
	t.Parallel()
	v := newVillage(t)
	v.open()
	fee := func(invoice *pb.Invoice) int64 {
		v.Until("it is paid", func() bool { return v.alice.Try("pay", invoice.Text).Status == 0 })
		return clitest.Answer[pb.GetPaymentResponse](v.alice, "payment", invoice.PaymentHash).Payment.FeeMsat
	}
	bill := func() *pb.Invoice {
		return clitest.Answer[pb.CreateInvoiceResponse](v.bob, "invoice", "create", "4321sat").Invoice
	}
	old := bill()
	undo := v.hub.Edit("spliced.toml", "fee_ppm = 100\n", "fee_ppm = -1\n")
	require.Contains(t, v.hub.Refusal("reload").Message, "forwarding.fee_ppm")
	undo()
	v.hub.Edit("spliced.toml", "base_fee_msat = 1000\n", "base_fee_msat = 1500\n")
	require.EqualValues(t, 1500, clitest.Answer[pb.ReloadPricesResponse](v.hub, "reload").Forwarding.BaseMsat)
	v.Until("bob has the new fee", func() bool {
		return clitest.Answer[pb.ListChannelsResponse](v.bob, "channels").Channels[0].Hint.Policy.BaseFeeMsat == 1500
	})
	require.EqualValues(t, ticketFee+500, fee(bill()))
	require.EqualValues(t, ticketFee, fee(old))

	v.hub.Edit("spliced.toml", "fee_ppm = 1000\n", "fee_ppm = 2000\n")
	v.hub.Text("reload")
	v.Until("alice has the new price of a trampoline payment", func() bool {
		return clitest.Answer[pb.ListChannelsResponse](v.alice, "channels").Channels[0].TrampolinePrice.GetFeePpm() == 2000
	})
}

func TestAnAddedMachineKeepsTLS(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", clitest.FreeAddrs(1), "--tls-host", "hub.example")[0]
	clitest.Start(hub)
	others := filepath.Join(w.Root, "others")
	hub.Text("cluster", "add", others, "--mesh", clitest.FreeAddrs(3), "--listen", clitest.FreeAddrs(3), "--api", clitest.FreeAddrs(2), "--tls-host", "two.example")
	added := config.Dir(filepath.Join(others, "machine2"))
	settings, err := added.Config()
	require.NoError(t, err)
	names, err := added.TLSNames(settings.API)
	require.NoError(t, err)
	require.Subset(t, names, []string{"hub.example", "two.example"})
}

func TestBackupsAndWebhooksHaveMetrics(t *testing.T) {
	t.Parallel()
	w, began := clitest.NewWorld(t), time.Now()
	hub := w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", clitest.FreeAddrs(1))[0]
	clitest.Start(hub)
	require.Zero(t, metric(hub, "spliced_last_backup_timestamp_seconds"))
	hub.Text("backup", filepath.Join(w.Root, "backup"))
	require.GreaterOrEqual(t, metric(hub, "spliced_last_backup_timestamp_seconds"), float64(began.Unix()))

	hub.Text("webhook", "create", "nobody", "http://"+clitest.FreeAddrs(1)+"/")
	hub.Fund(1_000_000)
	w.Mine(3, hub)
	w.Until("the metric shows the failure", func() bool {
		_, text := get(hub, "/metrics", hub.Read("token"))
		return strings.Contains(text, "\nspliced_webhook_failing_seconds ") && !strings.Contains(text, "\nspliced_webhook_failing_seconds 0\n")
	})
}
