package interop

import (
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/lnwire"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// amounts are those of a splice each way.
var amounts = map[string]int64{"in": 200_000, "out": -50_000}

// What Core Lightning pays for a splice, and for its replacement.
const (
	firstFee  = 3000
	secondFee = 9000
)

func (s *scene) cln() *cln { return s.them.(*cln) }

// hubAsks requests a splice without naming a mode, as it would for a phone's channel.
func (s *scene) hubAsks(b *book, way string) {
	s.hub.Text("splice", way, b.id, sat(max(amounts[way], -amounts[way])), "--sat-per-vbyte", "6")
}

// hubSplices returns the txid once both sides have signed.
func (s *scene) hubSplices(b *book, way string) string {
	s.hubAsks(b, way)
	txid := s.hub.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	s.Broadcast(txid)
	return txid
}

func (s *scene) hubBumps(b *book) string {
	bumped := clitest.Answer[pb.BumpSpliceResponse](s.hub, "splice", "bump", b.id, "--sat-per-vbyte", "15").Channel
	txid := txidOf(bumped.Candidates[1].FundingOutpoint)
	s.Broadcast(txid)
	return txid
}

func (s *scene) peerSplices(b *book, amount, fee int64) (txid string, change int64) {
	change, sign := s.cln().splice(b.id, amount, fee)
	txid, err := sign()
	require.NoError(s, err)
	s.Broadcast(txid)
	return txid, change
}

// hubsPart enters the hub's splice, whose fee comes out of the channel if the money does.
func (s *scene) hubsPart(b *book, way string) {
	b.capacity += amounts[way]
	if fee := s.hub.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED).FeeSat; way == "out" {
		b.capacity -= fee
	}
}

// lock mines a splice until the hub has made it the channel's funding.
func (s *scene) lock(b *book, txid string) {
	s.Helper()
	s.mine(3)
	s.Until("the splice is locked", func() bool { return txidOf(s.hub.Channel(b.id).FundingOutpoint) == txid })
}

func (s *scene) payOverCandidates(b *book, n int) {
	s.Helper()
	s.payAround()
	require.Len(s, s.hub.Channel(b.id).Candidates, n)
}

func TestCLNSplices(t *testing.T) {
	start := coreLightning(t, "--require-confirmed-inputs=true")
	t.Parallel()
	for _, opener := range bothEnds {
		for way, amount := range amounts {
			t.Run(fmt.Sprintf("%s opens, hub splices %s", opener, way), func(t *testing.T) {
				s := newScene(t, start)
				b := s.open(opener, 1_000_000, 400_000)
				s.hubSplices(b, way)
				s.payOverCandidates(b, 1)
				txid := s.hubBumps(b)
				s.payOverCandidates(b, 2)
				s.lock(b, txid)
				s.hubsPart(b, way)
				s.payOverCandidates(b, 0)
				s.closeTogether(b, opener, s.closing(b, byHub))
			})
			t.Run(fmt.Sprintf("%s opens, peer splices %s", opener, way), func(t *testing.T) {
				s := newScene(t, start)
				b := s.open(opener, 1_000_000, 400_000)
				s.peerSplices(b, amount, firstFee)
				s.payOverCandidates(b, 1)
				txid, change := s.peerSplices(b, amount, secondFee)
				s.payOverCandidates(b, 2)
				// It locks at the first block, and we at the third.
				s.mine(1)
				s.payOverCandidates(b, 2)
				s.lock(b, txid)
				b.splice(change)
				s.payOverCandidates(b, 0)
				s.closeTogether(b, opener, s.closing(b, byPeer))
			})
		}
	}
}

// The peer's replacement carries the hub's splice too.
func TestCLNReplacesOurSplice(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 400_000)
	s.hubSplices(b, "in")
	s.payOverCandidates(b, 1)
	txid, change := s.peerSplices(b, amounts["out"], secondFee)
	s.payOverCandidates(b, 2)
	s.lock(b, txid)
	s.hubsPart(b, "in")
	b.splice(change)
	s.payOverCandidates(b, 0)
}

func TestCLNEarlierCandidateWinsWithAPaymentHeld(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byPeer, 1_000_000, 400_000)
	preimage, held := s.hold(unit)
	txid := s.hubSplices(b, "out")
	first := s.Tx(txid)
	s.hubBumps(b)
	require.NoError(t, s.Sim.Force(first))
	s.lock(b, txid)
	s.hubsPart(b, "out")
	s.phone.Text("invoice", "settle", preimage)
	require.NoError(t, <-held)
	s.paidPhone(b, unit)
	s.payOverCandidates(b, 0)
}

// Core Lightning loses a payment that it is given during a pause, and confuses it with the next.
// Whatever it believes, the hub must take from it exactly what the phone was paid.
func TestCLNPaysDuringItsPause(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 400_000)
	s.payAround()
	paidBoth := s.payDuringAndAfterSplice(b)
	s.paidPhone(b, unit)
	if paidBoth {
		s.paidPhone(b, unit)
	}
	require.Equal(t, b.local, s.hub.Channel(b.id).RemoteMsat)
	s.checkPhone()
}

func TestCLNStaysOutOfSettlements(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 400_000)
	s.phone.Text("splice", "out", s.phones.id, "100000sat")
	s.hubAsks(b, "in")
	s.hub.Text("settlement", "run")
	own := s.hub.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	shared := s.phone.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING)
	s.Broadcast(own)
	s.Broadcast(shared.Txid)
	spends := func(txid, channel string) bool {
		funding := s.hub.Channel(channel).FundingOutpoint
		return slices.ContainsFunc(s.Tx(txid).TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint.String() == funding })
	}
	require.Equal(t, []bool{true, false, false, true},
		[]bool{spends(own, b.id), spends(own, s.phones.id), spends(shared.Txid, b.id), spends(shared.Txid, s.phones.id)})
	// The tap checks, here as in every test, that no message or record of our extension reaches the peer.
	s.reconnect()
	s.lock(b, own)
	s.hubsPart(b, "in")
	s.phones.splice(-100_000 - shared.FeeSat)
	s.payOverCandidates(b, 0)
}

// spliceSteps are the messages of a splice, in the order of one that the given end starts.
func spliceSteps(starter sender) []step {
	other := starter.other()
	return []step{
		{starter, lnwire.TypeStfu}, {other, lnwire.TypeStfu}, {starter, lnwire.TypeSpliceInit}, {other, lnwire.TypeSpliceAck},
		{starter, lnwire.TypeTxAddOutput}, {starter, lnwire.TypeTxComplete},
		{starter, lnwire.TypeCommitmentSigned}, {other, lnwire.TypeCommitmentSigned},
		{other, lnwire.TypeTxSignatures}, {starter, lnwire.TypeTxSignatures},
		{starter, lnwire.TypeSpliceLocked}, {other, lnwire.TypeSpliceLocked},
	}
}

// lockThroughCut is lock, but loses the step if it is a splice_locked.
func (s *scene) lockThroughCut(b *book, txid string, lost step) {
	if lost.kind == lnwire.TypeSpliceLocked {
		s.mine(3)
		s.cut()
	}
	s.lock(b, txid)
}

// Whatever is lost, a splice that the hub has asked for happens, once.
func TestCLNOurSpliceIsCut(t *testing.T) {
	start := coreLightning(t)
	t.Parallel()
	for _, lost := range spliceSteps(byHub) {
		t.Run(lost.String(), func(t *testing.T) {
			s := newScene(t, start)
			b := s.open(byHub, 1_000_000, 400_000)
			for _, way := range []string{"in", "out"} {
				s.tap.lose(lost)
				s.hubAsks(b, way)
				if lost.kind != lnwire.TypeSpliceLocked {
					s.cut()
				}
				txid := s.hub.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
				s.Broadcast(txid)
				s.payOverCandidates(b, 1)
				s.lockThroughCut(b, txid, lost)
				s.hubsPart(b, way)
				s.payOverCandidates(b, 0)
			}
		})
	}
}

// Core Lightning does not try again, so its splice is dropped if the cut comes before its last tx_complete.
// It mishandles a splice-in that is cut before it has signed its coins, which must cost the hub nothing.
func TestCLNTheirSpliceIsCut(t *testing.T) {
	start := coreLightning(t)
	t.Parallel()
	steps := spliceSteps(byPeer)
	signing := slices.Index(steps, step{byPeer, lnwire.TypeTxComplete})
	for i, lost := range steps {
		for way, amount := range amounts {
			t.Run(fmt.Sprint(way, ", ", lost), func(t *testing.T) {
				s := newScene(t, start)
				b := s.open(byPeer, 1_000_000, 400_000)
				s.tap.lose(lost)
				change, sign := s.cln().splice(b.id, amount, firstFee)
				go sign() //nolint:errcheck // The channel shows what came of it.
				if lost.kind == lnwire.TypeSpliceLocked {
					s.Until("the splice is published", func() bool { return len(s.Mempool()) > 0 })
				} else {
					s.cut()
				}
				switch {
				case way == "in" && lost == step{byHub, lnwire.TypeTxSignatures}:
					s.neverSigned(b)
				case way == "in" && lost.kind == lnwire.TypeTxComplete:
					s.payOverCandidates(b, 1)
					// Its own command never returns, and it takes no other. The hub's replacement ends the splice.
					s.hub.Text("splice", "bump", b.id, "--sat-per-vbyte", "40", "--fee-limit", "20000sat")
					s.payOverCandidates(b, 2)
					s.locksAny(b)
				case way == "in" && lost.kind == lnwire.TypeCommitmentSigned:
					s.payOverCandidates(b, 1)
					txid, change := s.peerSplices(b, amount, secondFee)
					s.lock(b, txid)
					b.splice(change)
					s.payOverCandidates(b, 0)
				case i < signing:
					s.payOverCandidates(b, 0)
				default:
					s.payOverCandidates(b, 1)
					txid := txidOf(s.hub.Channel(b.id).Candidates[0].FundingOutpoint)
					s.Broadcast(txid)
					s.lockThroughCut(b, txid, lost)
					b.splice(change)
					s.payOverCandidates(b, 0)
				}
			})
		}
	}
}

// neverSigned follows a splice that the peer aborts after the hub has signed its input. The peer could
// still publish it, so the hub must go on signing for it.
func (s *scene) neverSigned(b *book) {
	s.payOverCandidates(b, 1)
	require.Positive(s, s.tap.count(step{byPeer, lnwire.TypeTxAbort}))
	require.Empty(s, s.Mempool())
	before := walletOf(s.hub)
	s.forceClose(b, byHub)
	s.recovers(b, before)
}

func TestCLNLeaderDiesMidSplice(t *testing.T) {
	start := coreLightning(t)
	t.Parallel()
	for _, lost := range []step{{byHub, lnwire.TypeCommitmentSigned}, {byPeer, lnwire.TypeTxSignatures}, {byHub, lnwire.TypeTxSignatures}} {
		t.Run(lost.String(), func(t *testing.T) {
			s := newScene(t, start)
			b := s.open(byHub, 1_000_000, 400_000)
			s.tap.lose(lost)
			s.hubAsks(b, "in")
			s.Until("the message is lost", s.tap.lost)
			s.killLeader()
			s.reconnect()
			txid := s.hub.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
			s.Broadcast(txid)
			s.payOverCandidates(b, 1)
			s.lock(b, txid)
			s.hubsPart(b, "in")
			s.payOverCandidates(b, 0)
		})
	}
}

// payDuringAndAfterSplice has Core Lightning pay the phone in the pause of its own splice, and again after it.
func (s *scene) payDuringAndAfterSplice(b *book) (paidBoth bool) {
	during, after := invoiceOf(s.phone, unit), invoiceOf(s.phone, unit)
	pay := func(inv *pb.Invoice) { background(func() error { return s.them.pay(inv.Text) }) }
	paid := func(inv *pb.Invoice) bool {
		return s.invoiceAt(s.phone, inv.PaymentHash).Status == pb.InvoiceStatus_INVOICE_STATUS_PAID
	}
	s.cln().whileQuiet = func() {
		pay(during)
		s.Until("it has begun the payment", func() bool {
			var list struct{ Payments []struct{} }
			s.cln().call(&list, "listsendpays", object{})
			return len(list.Payments) > 0
		})
	}
	s.peerSplices(b, amounts["out"], firstFee)
	pay(after)
	s.Until("the second invoice is paid", func() bool { return paid(after) && s.hub.Channel(b.id).Htlcs == 0 })
	return paid(during)
}
