package interop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/invoice"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestCLNMultiPart(t *testing.T) { multiPart(t, coreLightning(t)) }
func TestLNDMultiPart(t *testing.T) { multiPart(t, lightningDaemon(t)) }

func (s *scene) decode(inv *pb.Invoice) *invoice.Invoice {
	decoded, err := invoice.Decode(inv.Text)
	require.NoError(s, err)
	return decoded
}

// part routes some of the phone's invoice over one of the foreign node's channels.
func (s *scene) part(inv *invoice.Invoice, over *book, number int, msat int64) part {
	blocks := int32(inv.FinalDelta) + 3
	return part{hash: inv.Hash[:], secret: inv.Secret[:], total: int64(inv.Amount), number: number, hops: []hop{
		{s.them.channels()[over.id].route, s.hub.ID, msat + s.fee(msat), blocks + int32(inv.Hints[0][0].Policy.ExpiryDelta)},
		{inv.Hints[0][0].Channel.String(), s.phone.ID, msat, blocks},
	}}
}

// sendParts sends a part over each channel, and waits until the phone has them all.
func (s *scene) sendParts(inv *invoice.Invoice, msat int64, over ...*book) (ends []<-chan error) {
	for i, b := range over {
		p := s.part(inv, b, i+1, msat)
		ends = append(ends, background(func() error { return s.them.sendPart(p) }))
		s.Until("the phone has the part", func() bool { return s.phone.Channel(s.phones.id).InFlightMsat == int64(i+1)*msat })
	}
	return ends
}

func multiPart(t *testing.T, start implementation) {
	s := newScene(t, start)
	first, second := s.open(byHub, 1_000_000, 400_000), s.open(byPeer, 1_000_000, 400_000)

	// Two parts of three wait out the phone's timeout, and both go back.
	short := invoiceOf(s.phone, 3*unit)
	for _, end := range s.sendParts(s.decode(short), unit, first, second) {
		require.ErrorContains(t, <-end, "MPP_TIMEOUT")
	}
	require.Zero(t, s.invoiceAt(s.phone, short.PaymentHash).ReceivedMsat)
	s.check()

	// With the third, all are claimed, though the leader dies in between.
	whole := invoiceOf(s.phone, 3*unit)
	ends := s.sendParts(s.decode(whole), unit, first, second)
	s.killLeader()
	s.reconnect()
	// The dead machine may have led the phone's shard too.
	s.Until("both channels are back", func() bool { return s.them.channels()[first.id].online && s.hub.Channel(s.phones.id).Online })
	require.Equal(t, pb.InvoiceStatus_INVOICE_STATUS_OPEN, s.invoiceAt(s.phone, whole.PaymentHash).Status)
	require.NoError(t, s.them.sendPart(s.part(s.decode(whole), first, 3, unit)))
	for _, end := range ends {
		require.NoError(t, <-end)
	}
	for _, b := range []*book{first, second, first} {
		s.paidPhone(b, unit)
	}
	s.check()

	// The payer splits one by itself, since neither channel can carry it.
	large := invoiceOf(s.hub, 50*unit)
	require.NoError(t, s.them.pay(large.Text))
	require.EqualValues(t, 50*unit, s.invoiceAt(s.hub, large.PaymentHash).ReceivedMsat)
	s.Until("the hub has exactly that much more", func() bool {
		a, b := s.hub.Channel(first.id), s.hub.Channel(second.id)
		return a.Htlcs+b.Htlcs == 0 && a.RemoteMsat+b.RemoteMsat == first.local+second.local-50*unit
	})
}
