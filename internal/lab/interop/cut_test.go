package interop

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestCLNOpeningIsCut(t *testing.T) { openingIsCut(t, coreLightning(t)) }
func TestLNDOpeningIsCut(t *testing.T) { openingIsCut(t, lightningDaemon(t)) }

// openingIsCut loses each signature, after which nothing may be published, and then channel_ready.
func openingIsCut(t *testing.T, start implementation) {
	t.Parallel()
	for _, opener := range bothEnds {
		t.Run(fmt.Sprint(opener, " opens"), func(t *testing.T) {
			s := newScene(t, start)
			s.mine(3)
			before := walletOf(s.hub)
			for _, lost := range []step{{opener, lnwire.TypeFundingCreated}, {opener.other(), lnwire.TypeFundingSigned}} {
				s.tap.lose(lost)
				if opener == byHub {
					require.True(t, s.hub.Refusal("open", s.theirID.String(), "1000000sat").Retryable)
				} else {
					_, err := s.them.open(s.hub.ID, 1_000_000, 0)
					require.Error(t, err)
				}
				s.cut()
				require.Empty(t, s.Mempool())
				require.Equal(t, before, walletOf(s.hub))
			}
			s.propose(opener, 1_000_000, 400_000)
			s.tap.lose(step{opener, lnwire.TypeChannelReady})
			s.mine(6)
			s.cut()
			s.payAround()
		})
	}
}

func TestCLNPaymentsAreCut(t *testing.T) { paymentsAreCut(t, coreLightning(t)) }
func TestLNDPaymentsAreCut(t *testing.T) { paymentsAreCut(t, lightningDaemon(t)) }

// paymentsAreCut loses each signing message of a payment through the hub, in either direction.
func paymentsAreCut(t *testing.T, start implementation) {
	s := newScene(t, start)
	b := s.open(byPeer, 2_000_000, 1_000_000)
	for _, from := range bothEnds {
		for _, kind := range []lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeRevokeAndAck, lnwire.TypeUpdateFulfillHTLC} {
			if kind != lnwire.TypeUpdateFulfillHTLC || from == byPeer {
				s.tap.lose(step{from, kind})
				paying := s.phone.Background("pay", s.theirInvoice(unit))
				s.cut()
				require.Zero(t, paying().Status, step{from, kind})
				s.paidByPhone(b, unit)
				s.check()
			}
			if kind != lnwire.TypeUpdateFulfillHTLC || from == byHub {
				inv := invoiceOf(s.phone, unit)
				s.tap.lose(step{from, kind})
				paying := background(func() error { return s.them.pay(inv.Text) })
				s.cut()
				require.NoError(t, <-paying, step{from, kind})
				s.paidPhone(b, unit)
				s.check()
			}
		}
	}
}

func TestCLNClosingIsCut(t *testing.T) { closingIsCut(t, coreLightning(t)) }
func TestLNDClosingIsCut(t *testing.T) { closingIsCut(t, lightningDaemon(t)) }

func closingIsCut(t *testing.T, start implementation) {
	t.Parallel()
	for _, opener := range bothEnds {
		for _, lost := range []step{{byPeer, lnwire.TypeShutdown}, {byHub, lnwire.TypeClosingSigned}, {byPeer, lnwire.TypeClosingSigned}} {
			t.Run(fmt.Sprintf("%s opens, %s", opener, lost), func(t *testing.T) {
				s := newScene(t, start)
				b := s.open(opener, 1_000_000, 400_000)
				s.payAround()
				s.tap.lose(lost)
				s.closeTogether(b, opener, func() {
					s.hub.Text("close", b.id)
					s.cut()
				})
			})
		}
	}
}

func TestCLNReplacementIsCut(t *testing.T) {
	start := coreLightning(t)
	t.Parallel()
	for _, from := range bothEnds {
		for _, kind := range []lnwire.Type{lnwire.TypeCommitmentSigned, lnwire.TypeTxSignatures} {
			t.Run(step{from, kind}.String(), func(t *testing.T) {
				s := newScene(t, start)
				b := s.open(byHub, 1_000_000, 400_000)
				s.hubSplices(b, "in")
				s.payOverCandidates(b, 1)
				s.tap.lose(step{from, kind})
				s.hub.Try("splice", "bump", b.id, "--sat-per-vbyte", "15") // It is signed, whatever the answer.
				s.cut()
				s.payOverCandidates(b, 2)
				txid := txidOf(s.hub.Channel(b.id).Candidates[1].FundingOutpoint)
				s.Broadcast(txid)
				s.lock(b, txid)
				s.hubsPart(b, "in")
				s.payOverCandidates(b, 0)
			})
		}
	}
}
