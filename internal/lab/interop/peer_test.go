package interop

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

var bothEnds = []sender{byHub, byPeer}

func TestCLNOpenPayClose(t *testing.T) { openPayClose(t, coreLightning(t)) }
func TestLNDOpenPayClose(t *testing.T) { openPayClose(t, lightningDaemon(t)) }

func TestLNDWithAliases(t *testing.T) {
	s := newScene(t, lightningDaemon(t, "--protocol.option-scid-alias"))
	s.open(byHub, 1_000_000, 400_000)
	s.payAround()
}

func openPayClose(t *testing.T, start implementation) {
	t.Parallel()
	for _, opener := range bothEnds {
		for _, closer := range bothEnds {
			t.Run(fmt.Sprintf("%s opens, %s closes", opener, closer), func(t *testing.T) {
				s := newScene(t, start)
				b := s.open(opener, 1_000_000, 400_000)
				s.payAround()

				// Keysends, one of them too small to have an output.
				require.NoError(t, s.them.keysend(s.hub.ID, 5_000))
				s.hub.Text("keysend", s.theirID.String(), "7000sat")
				b.local += 7_000_000 - 5_000
				s.refusedPayments()

				s.setMarket(10)
				s.payAround()
				if opener == byHub {
					require.Positive(t, s.tap.count(step{byHub, lnwire.TypeUpdateFee}))
				}
				s.closeTogether(b, opener, s.closing(b, closer))
				require.Zero(t, s.tap.count(step{byHub, lnwire.TypeWarning})+s.tap.count(step{byPeer, lnwire.TypeWarning}))
			})
		}
	}
}

// refusedPayments checks that each side can read the other's failures.
func (s *scene) refusedPayments() {
	cancelled := invoiceOf(s.phone, unit)
	s.phone.Text("invoice", "cancel", cancelled.PaymentHash)
	require.Regexp(s, "(?i)incorrect_or_unknown_payment_details|doesn't know invoice", s.them.pay(cancelled.Text))

	paid := s.theirInvoice(unit)
	s.hub.Text("pay", paid)
	s.theirs[0].local += unit
	s.check()
	require.Equal(s, "rejected", s.phone.Refusal("pay", paid).Code)

	// The hub has no such channel, and then is paid too little.
	inv := s.decode(invoiceOf(s.phone, unit))
	lost := s.part(inv, s.theirs[0], 1, unit)
	lost.hops[1].channel = ln.NewShortID(90, 1, 0).String()
	require.ErrorContains(s, s.them.sendPart(lost), "UNKNOWN_NEXT_PEER")
	cheap := s.part(s.decode(invoiceOf(s.phone, unit)), s.theirs[0], 1, unit)
	cheap.hops[0].msat--
	// lnd insists on the channel_update that BOLT 4 has made optional.
	require.ErrorContains(s, s.them.sendPart(cheap), "FEE_INSUFFICIENT")

	// A temporary failure carries a record of our own, which they must skip.
	away := s.part(s.decode(invoiceOf(s.phone, unit)), s.theirs[0], 1, unit)
	s.phone.Text("disconnect", s.hub.ID)
	s.Until("the phone is offline", func() bool { return !s.hub.Channel(s.phones.id).Online })
	require.ErrorContains(s, s.them.sendPart(away), "TEMPORARY_CHANNEL_FAILURE")
	s.connectPhone()
	s.check()
}

func walletOf(m *clitest.Machine) int64 {
	w := clitest.Answer[pb.GetBalanceResponse](m, "balance").Wallet
	return w.SpendableSat + w.PendingSat + w.ReservedSat + w.AnchorReserveSat
}

func (s *scene) closing(b *book, closer sender) func() {
	if closer == byHub {
		return func() { s.hub.Text("close", b.id) }
	}
	return func() { s.them.close(b.id, false) }
}

// closeTogether closes a channel by agreement, and checks what reaches each wallet.
func (s *scene) closeTogether(b *book, opener sender, begin func()) {
	want := map[sender]int64{byHub: walletOf(s.hub) + b.capacity - b.local/1000, byPeer: s.them.onChain() + b.local/1000}
	begin()
	// If the last signature was lost, only one end has the transaction.
	want[opener] -= int64(s.spender(s.hub.Channel(b.id).FundingOutpoint).Fee)
	s.Sim.SetFeeRate(ln.MinFeeRate) // The peer may not have noticed a rise.
	s.mine(6)
	s.Until("the channel is closed", func() bool { return s.hub.Channel(b.id).Status == pb.ChannelStatus_CHANNEL_STATUS_CLOSED })
	require.Equal(s, want, map[sender]int64{byHub: walletOf(s.hub), byPeer: s.them.onChain()})
}

func TestCLNDialledByHub(t *testing.T) { dialledByHub(t, coreLightning(t)) }
func TestLNDDialledByHub(t *testing.T) { dialledByHub(t, lightningDaemon(t)) }

// dialledByHub is the one test with no tap between the two.
func dialledByHub(t *testing.T, start implementation) {
	s := newScene(t, start)
	s.tap.aim("")
	s.Until("the tapped link is down", func() bool { return !s.connected() })
	_, addr := s.them.identity()
	s.hub.Text("connect", s.theirID.String()+"@"+addr)
	s.open(byHub, 1_000_000, 400_000)
	s.payAround()
}

func TestCLNLeaderDies(t *testing.T) { leaderDies(t, coreLightning(t)) }
func TestLNDLeaderDies(t *testing.T) { leaderDies(t, lightningDaemon(t)) }

// killLeader kills the machine that leads the foreign node's shard, and returns the way to restart it.
func (s *scene) killLeader() (restart func()) {
	leader := s.leader()
	dead := s.machines[leader]
	dead.Kill()
	s.machines[leader] = nil
	s.Until("another machine leads", func() bool { return s.leader() != leader })
	return func() {
		clitest.Start(dead)
		s.machines[leader] = dead
	}
}

// hold has the foreign node pay the phone, which holds the payment until it is given the preimage.
func (s *scene) hold(msat int64) (preimage string, paying <-chan error) {
	secret := ln.Preimage{1}
	hash := secret.Hash().String()
	inv := clitest.Answer[pb.CreateInvoiceResponse](s.phone, "invoice", "hold", hash, fmt.Sprint(msat, "msat")).Invoice
	paying = background(func() error { return s.them.pay(inv.Text) })
	s.Until("the payment is held", func() bool { return s.invoiceAt(s.phone, hash).Status == pb.InvoiceStatus_INVOICE_STATUS_HELD })
	return fmt.Sprintf("%x", secret[:]), paying
}

func (s *scene) invoiceAt(m *clitest.Machine, hash string) *pb.Invoice {
	return clitest.Answer[pb.GetInvoiceResponse](m, "invoice", "show", hash).Invoice
}

// leaderDies kills the leader under a held payment, and its successor in the middle of a signing round.
func leaderDies(t *testing.T, start implementation) {
	s := newScene(t, start)
	b := s.open(byHub, 1_000_000, 400_000)
	preimage, held := s.hold(unit)
	restart := s.killLeader()
	s.phone.Text("invoice", "settle", preimage)
	s.reconnect()
	require.NoError(t, <-held)
	s.paidPhone(b, unit)
	s.payAround()
	restart()

	invoice := s.theirInvoice(unit)
	s.tap.lose(step{byPeer, lnwire.TypeRevokeAndAck})
	paying := s.phone.Background("pay", invoice)
	s.Until("the revocation is lost", s.tap.lost)
	s.killLeader()
	s.reconnect()
	require.Zero(t, paying().Status)
	s.paidByPhone(b, unit)
	s.payAround()
}

// lnd ignores fee_range, and moves a tenth at a time towards the hub's least fee.
func TestLNDHagglesOverTheClosingFee(t *testing.T) {
	s := newScene(t, lightningDaemon(t))
	b := s.open(byPeer, 1_000_000, 400_000)
	s.setMarket(20)
	s.closeTogether(b, byPeer, func() { s.them.(*lnd).closeWith(b.id, "sat_per_vbyte=2") })
	require.Greater(t, s.tap.count(step{byPeer, lnwire.TypeClosingSigned}), 2)
}

func TestLNDCannotSplice(t *testing.T) {
	s := newScene(t, lightningDaemon(t))
	b := s.open(byHub, 1_000_000, 400_000)
	for _, way := range []string{"in", "out"} {
		refusal := s.hub.Refusal("splice", way, b.id, "50000sat")
		require.Equal(t, "unsupported", refusal.Code)
		require.Contains(t, refusal.Message, "does not support splicing")
	}
	require.Empty(t, clitest.Answer[pb.ListSplicesResponse](s.hub, "splice", "list").Splices)
	require.Zero(t, s.tap.count(step{byHub, lnwire.TypeStfu}))
	s.payAround()
}
