package interop

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestCLNPaysAWalletUnderItsPolicy(t *testing.T) { paysUnderPolicy(t, coreLightning(t)) }
func TestLNDPaysAWalletUnderItsPolicy(t *testing.T) { paysUnderPolicy(t, lightningDaemon(t)) }

func paysUnderPolicy(t *testing.T, start implementation) {
	s := newScene(t, start, "--sell-liquidity")
	s.open(byHub, 2_000_000, 1_400_000)
	s.open(byPeer, 1_000_000, 500_000)
	wallet := s.InitNode("newcomer", 1)[0]
	clitest.Start(wallet)
	wallet.Text("connect", s.hub.ID+"@"+strings.Join(s.info.Addresses, ","))
	s.Until("the hub has the standing order", func() bool {
		return clitest.Answer[pb.SetReceivingResponse](wallet, "receiving", "set", "10000sat", "--trust-unconfirmed").Warning == ""
	})

	// A wallet with no channel is asked for an invoice while it is off.
	wallet.Kill()
	fetched := s.hub.Background("invoice", "request", wallet.ID, "50000sat", strings.Repeat("07", 32))
	clitest.Start(wallet)
	r := fetched()
	if r.Status != 0 { // The wallet was slower to start than the hub waits.
		r = s.hub.Insist("invoice", "request", wallet.ID, "50000sat", strings.Repeat("07", 32))
	}
	require.Zero(t, r.Status, r.Stderr)
	require.NoError(t, s.them.pay(strings.Fields(r.Stdout)[1]))

	// Neither of the payer's channels can carry this one whole, and the wallet's has room for some of it.
	inv := clitest.Answer[pb.CreateInvoiceResponse](wallet, "invoice", "create", "--expiry", "168h").Invoice
	require.NoError(t, s.them.payAmount(inv.Text, 700_000_000))
	s.Until("the payment has been spliced in", func() bool {
		s.mine(1)
		return s.invoiceAt(wallet, inv.PaymentHash).Status == pb.InvoiceStatus_INVOICE_STATUS_PAID
	})
	require.Len(t, channelsOf(wallet), 1)
	require.EqualValues(t, 48_000_000+693_000_000, channelsOf(wallet)[0].LocalMsat)
}
