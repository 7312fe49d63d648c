package interop

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/lnwire"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// staysConnected dials for the peer, as it would itself.
func (s *scene) staysConnected() {
	ctx, hub := s.Context(), s.hub.ID
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			s.them.connect(hub, s.tap.addr)
		}
	}()
}

// outlastsPause holds up a message of the replacement that begin starts, while the hub comes to owe the peer a preimage.
func (s *scene) outlastsPause(b *book, late step, begin func()) {
	preimage, held := s.hold(unit)
	s.staysConnected()
	s.tap.delay(late, 2500*time.Millisecond)
	begin()
	s.Until("the message is held up", s.tap.delayed)
	s.phone.Text("invoice", "settle", preimage)
	require.NoError(s, <-held)
	s.paidPhone(b, unit)
	s.payAround()
}

func (s *scene) paysThroughCut(b *book, lost step) {
	s.tap.lose(lost)
	paying := s.hub.Background("pay", s.theirInvoice(unit), "--timeout", "1m")
	s.cut()
	require.Zero(s, paying().Status)
	b.local += unit
	s.check()
}

// locksAny mines whichever candidate pays best.
func (s *scene) locksAny(b *book) {
	s.mine(3)
	s.Until("the splice is locked", func() bool { return len(s.hub.Channel(b.id).Candidates) == 0 })
	s.hub.Text("pay", s.theirInvoice(unit))
}

func replacementSteps(starter sender) []step {
	other := starter.other()
	return []step{
		{other, lnwire.TypeStfu}, {other, lnwire.TypeTxAckRBF}, {starter, lnwire.TypeTxComplete},
		{starter, lnwire.TypeCommitmentSigned}, {other, lnwire.TypeCommitmentSigned}, {other, lnwire.TypeTxSignatures},
	}
}

func TestCLNBumpOutlastsItsPause(t *testing.T) {
	start := coreLightning(t)
	t.Parallel()
	for _, starter := range bothEnds {
		for _, late := range replacementSteps(starter) {
			t.Run(fmt.Sprint(starter, " bumps, ", late), func(t *testing.T) {
				s := newScene(t, start)
				b := s.open(byPeer, 1_000_000, 400_000)
				if starter == byHub {
					s.hubSplices(b, "in")
					var bumping func() clitest.Result
					s.outlastsPause(b, late, func() { bumping = s.hub.Background("splice", "bump", b.id, "--sat-per-vbyte", "15") })
					bumping()
				} else {
					s.peerSplices(b, amounts["in"], firstFee)
					_, sign := s.cln().splice(b.id, amounts["in"], secondFee)
					s.outlastsPause(b, late, func() { go sign() }) //nolint:errcheck // The channel shows what came of it.
				}
				s.paysThroughCut(b, step{byHub, lnwire.TypeCommitmentSigned})
				s.locksAny(b)
			})
		}
	}
}

// It aborts a next_funding that it will not finish, and then resumes no payment on that connection.
func TestCLNDisownsItsBump(t *testing.T) {
	start := coreLightning(t, "--dev-max-fee-multiplier=20") // the third candidate pays 14 times the market's rate
	t.Parallel()
	for _, lost := range []step{{byHub, lnwire.TypeCommitmentSigned}, {byPeer, lnwire.TypeRevokeAndAck}} {
		t.Run(lost.String(), func(t *testing.T) {
			s := newScene(t, start)
			b := s.open(byPeer, 1_000_000, 400_000)
			s.peerSplices(b, amounts["in"], firstFee)
			s.tap.lose(step{byHub, lnwire.TypeTxSignatures})
			_, sign := s.cln().splice(b.id, amounts["in"], secondFee)
			go sign() //nolint:errcheck // The channel shows what came of it.
			s.cut()
			s.payOverCandidates(b, 2)
			s.paysThroughCut(b, lost)
			s.hub.Text("splice", "bump", b.id, "--sat-per-vbyte", "70", "--fee-limit", "20000sat")
			s.payOverCandidates(b, 3)
			s.locksAny(b)
		})
	}
}

// A late answer to the proposal leaves no time for a turn for each coin.
func TestCLNSplicesInManyCoinsOnASlowLink(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 400_000)
	s.tap.delay(step{byPeer, lnwire.TypeSpliceAck}, 400*time.Millisecond)
	s.hub.Text("splice", "in", b.id, "22000000sat")
	txid := s.hub.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	s.Broadcast(txid)
	s.lock(b, txid)
	b.capacity += 22_000_000
	s.hub.Text("pay", s.theirInvoice(unit))
	b.local += unit
	s.check()
}
