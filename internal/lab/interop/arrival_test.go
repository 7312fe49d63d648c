package interop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestCLNPaysMoreThanAPhoneCanReceive(t *testing.T) { splicedInOnArrival(t, coreLightning(t)) }
func TestLNDPaysMoreThanAPhoneCanReceive(t *testing.T) { splicedInOnArrival(t, lightningDaemon(t)) }

func splicedInOnArrival(t *testing.T, start implementation) {
	s := newScene(t, start, "--sell-liquidity")
	pay := func(amount, fee int64) {
		inv := clitest.Answer[pb.CreateInvoiceResponse](s.phone, "invoice", "create", sat(amount), "--buy-channel", sat(fee), "--trust-unconfirmed").Invoice
		require.NoError(t, s.them.pay(inv.Text))
		s.Until("the invoice is arriving, and its splice is in the mempool", func() bool {
			return s.invoiceAt(s.phone, inv.PaymentHash).Status == pb.InvoiceStatus_INVOICE_STATUS_ARRIVING && len(s.Sim.Mempool()) > 0
		})
		s.mine(3)
		s.Until("the invoice is paid", func() bool {
			return s.invoiceAt(s.phone, inv.PaymentHash).Status == pb.InvoiceStatus_INVOICE_STATUS_PAID && clitest.AtRest(s.hub.Channel(s.phones.id))
		})
		s.phones.local += (amount - fee) * 1000
		s.phones.capacity = s.hub.Channel(s.phones.id).CapacitySat
		require.GreaterOrEqual(t, s.phones.capacity, s.phones.local/1000+200_000, "the hub tops up its own side")
		s.checkPhone()
		require.Len(t, channelsOf(s.phone), 1)
	}
	first := s.open(byHub, 2_000_000, 900_000)
	s.hub.Text("pay", invoiceOf(s.phone, 190*unit).Text)
	s.phones.local += 190 * unit
	pay(500_000, 5000)
	first.local -= 50 * unit
	s.check()

	// Neither of the payer's channels can carry this one whole.
	s.open(byPeer, 1_000_000, 400_000)
	pay(600_000, 6000)
	s.Until("the payer has paid exactly the amount", func() bool {
		a, b := s.hub.Channel(s.theirs[0].id), s.hub.Channel(s.theirs[1].id)
		return a.Htlcs+b.Htlcs == 0 && a.RemoteMsat+b.RemoteMsat == 20*unit
	})
}

func TestCLNFallsBackOnAnInvoicesOrder(t *testing.T) { fallsBackOnOrder(t, coreLightning(t)) }
func TestLNDFallsBackOnAnInvoicesOrder(t *testing.T) { fallsBackOnOrder(t, lightningDaemon(t)) }

// fallsBackOnOrder has the peer pay two invoices, of which the phone's channel has room for either but not for both.
func fallsBackOnOrder(t *testing.T, start implementation) {
	s := newScene(t, start, "--sell-liquidity")
	s.open(byHub, 2_000_000, 900_000)
	s.hub.Text("pay", invoiceOf(s.phone, 170*unit).Text)
	var invoices []*pb.Invoice
	for range 2 {
		inv := clitest.Answer[pb.CreateInvoiceResponse](s.phone, "invoice", "create", sat(200_000), "--buy-channel", sat(2000), "--trust-unconfirmed").Invoice
		require.EqualValues(t, 2_000_000, inv.FallbackFeeMsat)
		invoices = append(invoices, inv)
	}
	for i, received := range []int64{200_000_000, 198_000_000} {
		require.NoError(t, s.them.pay(invoices[i].Text))
		s.Until("the invoice has its payment", func() bool { return s.invoiceAt(s.phone, invoices[i].PaymentHash).ReceivedMsat != 0 })
		require.Equal(t, received, s.invoiceAt(s.phone, invoices[i].PaymentHash).ReceivedMsat)
	}
}
