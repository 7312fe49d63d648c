package interop

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Core Lightning moves both reserves to 1% of a splice's capacity, and applies that from its next connection on.

func (s *scene) peerResizes(b *book, amount int64) {
	txid, change := s.peerSplices(b, amount, firstFee)
	s.lock(b, txid)
	b.splice(change)
	s.check()
}

func (s *scene) noWarnings() {
	require.Zero(s, s.tap.count(step{byHub, lnwire.TypeWarning})+s.tap.count(step{byPeer, lnwire.TypeWarning}))
}

func TestCLNMayNotRaiseOurReserveAboveOurBalance(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 970_000)
	_, sign := s.cln().splice(b.id, 4_000_000, firstFee)
	_, err := sign()
	require.ErrorContains(t, err, "pay it that first")
	require.NoError(t, s.them.pay(invoiceOf(s.hub, 3*unit).Text))
	b.local -= 3 * unit
	s.check()
	s.peerResizes(b, 4_000_000)
	s.reconnect()
	s.check()
	require.NoError(t, s.them.pay(invoiceOf(s.hub, 3*unit).Text))
	b.local -= 3 * unit
	s.payAround()
	s.noWarnings()
}

func TestCLNSpendsDownToAnEarlierReserve(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 600_000)
	s.peerResizes(b, -500_000)
	s.reconnect()
	s.check()
	s.hubSplices(b, "in")
	all := b.local - b.capacity*10
	require.NoError(t, s.them.pay(invoiceOf(s.hub, all).Text))
	b.local -= all
	s.check()
	s.noWarnings()
}

// It hangs up on the payment, and takes it on the next connection.
func TestCLNHoldsUsToAnEarlierReserve(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byPeer, 1_000_000, 600_000)
	s.peerResizes(b, 4_000_000)
	s.reconnect()
	s.check()
	s.peerResizes(b, -4_000_000)
	s.staysConnected()
	all := s.hub.Channel(b.id).SpendableMsat
	s.hub.Text("keysend", s.theirID.String(), fmt.Sprint(all, "msat"))
	b.local += all
	s.check()
}

// It aborts at any commitment whose fee takes the opener under its reserve.
func TestCLNPaymentsCrossOurLast(t *testing.T) {
	s := newScene(t, coreLightning(t, "--max-concurrent-htlcs=100"))
	s.mine(3)
	s.setMarket(10)
	b := s.open(byHub, 1_000_000, 500_000)
	var invoices []string
	for range 45 {
		invoices = append(invoices, invoiceOf(s.hub, unit/10).Text)
	}
	all := s.hub.Channel(b.id).SpendableMsat
	s.tap.delay(step{byHub, lnwire.TypeUpdateAddHTLC}, 5*time.Second)
	paying := s.hub.Background("pay", s.theirInvoice(all), "--timeout", "1m")
	s.Until("our payment is held up", s.tap.delayed)
	var crossing []<-chan error
	for _, text := range invoices {
		crossing = append(crossing, background(func() error { return s.them.pay(text) }))
	}
	require.Zero(t, paying().Status)
	b.local += all
	for _, done := range crossing {
		if <-done == nil {
			b.local -= unit / 10
		}
	}
	s.check()
}

// It leaves its own splice-out out when it checks its reserve.
func TestCLNPaysFromTheReserveOfItsSpliceOut(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 400_000)
	txid, change := s.peerSplices(b, -300_000, firstFee)
	require.Error(t, s.them.pay(invoiceOf(s.hub, 95_000_000).Text))
	s.payOverCandidates(b, 1)
	s.lock(b, txid)
	b.splice(change)
	s.payOverCandidates(b, 0)
	s.noWarnings()
}

func TestCLNPaysAfterWeSpliceOutEverything(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 400_000)
	s.hub.Text("splice", "out", b.id, "all")
	txid := s.hub.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	s.Broadcast(txid)
	s.lock(b, txid)
	b.capacity = s.hub.Channel(b.id).CapacitySat
	s.check()
	require.NoError(t, s.them.pay(invoiceOf(s.hub, unit).Text))
}

func TestCLNHoldsOurSpliceOutToThePresentReserve(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byPeer, 1_000_000, 500_000)
	s.peerResizes(b, 3_000_000)
	s.reconnect()
	s.check()
	s.hub.Text("splice", "out", b.id, "400000sat")
	s.hub.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING)
	s.check()
	s.hub.Text("pay", s.theirInvoice(s.hub.Channel(b.id).SpendableMsat))
	s.noWarnings()
}
