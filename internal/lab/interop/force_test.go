package interop

import (
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// chainCosts is more than the fees of one end's part in a forced close, and far less than any of
// the sums at stake in these tests.
const chainCosts = 15_000

func TestCLNForceClose(t *testing.T) { forceClose(t, coreLightning(t)) }
func TestLNDForceClose(t *testing.T) { forceClose(t, lightningDaemon(t)) }

// forceClose closes with a payment through the hub half done in each direction. Each preimage can
// cross only by way of the chain.
func forceClose(t *testing.T, start implementation) {
	t.Parallel()
	for _, closer := range bothEnds {
		t.Run(fmt.Sprint("by ", closer), func(t *testing.T) {
			s := newScene(t, start)
			b := s.open(byPeer, 1_000_000, 400_000)
			s.payAround()
			const inward, outward = 5 * unit, 8 * unit
			preimage, held := s.hold(inward)
			s.Until("the held payment is signed for", func() bool { return s.them.channels()[b.id].htlcs == 1 })
			s.tap.lose(step{byPeer, lnwire.TypeUpdateFulfillHTLC})
			paying := s.phone.Background("pay", s.theirInvoice(outward), "--timeout", "5m")
			s.Until("the preimage is lost", s.tap.lost)
			s.phone.Text("invoice", "settle", preimage)
			s.paidPhone(b, inward)
			s.paidByPhone(b, outward)

			before := walletOf(s.hub)
			s.forceClose(b, closer)
			s.mineUntil("the phone's payment is done", func() bool { return s.phone.Channel(s.phones.id).Htlcs == 0 })
			require.Zero(t, paying().Status)
			s.mineUntil("the peer's payment is done", func() bool { return len(held) > 0 })
			require.NoError(t, <-held)
			s.checkPhone()
			s.recovers(b, before)
		})
	}
}

// With a splice in a block, the commitment must be the new funding's, whether or not it is locked.
func TestCLNForceCloseAfterSplice(t *testing.T) {
	start := coreLightning(t)
	t.Parallel()
	for _, closer := range bothEnds {
		for _, depth := range []int{1, 3} {
			t.Run(fmt.Sprintf("by %s at depth %d", closer, depth), func(t *testing.T) {
				s := newScene(t, start)
				b := s.open(byPeer, 1_000_000, 400_000)
				txid, change := s.peerSplices(b, amounts["in"], firstFee)
				s.payOverCandidates(b, 1)
				funding := s.hub.Channel(b.id).Candidates[0].FundingOutpoint
				b.splice(change)
				if depth == 1 {
					s.mine(1)
				} else {
					s.lock(b, txid)
					s.check()
				}
				s.tap.aim("")
				before := walletOf(s.hub)
				s.publish(b, closer)
				if closer == byPeer && depth == 1 {
					// It puts our previous funding key in the witness, so its commitment is invalid. Its error makes the hub publish.
					s.tap.aim(s.info.Addresses[0])
					s.them.connect(s.hub.ID, s.tap.addr)
				}
				s.mineSpender(funding)
				s.recovers(b, before)
			})
		}
	}
}

// forceClose returns once a commitment is mined.
func (s *scene) forceClose(b *book, closer sender) {
	s.publish(b, closer)
	s.mineSpender(s.hub.Channel(b.id).FundingOutpoint)
}

func (s *scene) publish(b *book, closer sender) {
	if closer == byHub {
		s.hub.Text("close", b.id, "--force")
	} else {
		s.them.close(b.id, true)
	}
}

// spender waits for a transaction that spends a funding output.
func (s *scene) spender(funding string) simchain.Record {
	s.Helper()
	at, err := wire.NewOutPointFromString(funding)
	require.NoError(s, err)
	s.Until("the channel is spent", func() bool { return len(s.Sim.Spenders(*at)) > 0 })
	return s.Sim.Spenders(*at)[0]
}

func (s *scene) mineSpender(funding string) {
	s.Helper()
	require.NoError(s, s.Sim.Force(s.spender(funding).Tx))
	s.mine(1)
}

// mineUntil mines all that is published, since the peer bids under the market while a deadline is far off.
func (s *scene) mineUntil(what string, done func() bool) {
	s.Helper()
	s.Until(what, func() bool {
		was := done()
		for _, id := range s.Sim.Mempool() {
			record, _ := s.Sim.Lookup(id)
			_ = s.Sim.Force(record.Tx) // It may just have been replaced.
		}
		s.mine(1)
		return was
	})
}

// recovers waits out any delay, and checks that the hub's share of the channel reaches its wallet.
func (s *scene) recovers(b *book, before int64) {
	s.Until("the channel is closed", func() bool {
		s.Mine(20, s.hub)
		return s.hub.Channel(b.id).Status == pb.ChannelStatus_CHANNEL_STATUS_CLOSED
	})
	require.InDelta(s, b.capacity-b.local/1000, walletOf(s.hub)-before, chainCosts)
	require.Zero(s, clitest.Answer[pb.GetBalanceResponse](s.hub, "balance").Channels.ClosingMsat)
}
