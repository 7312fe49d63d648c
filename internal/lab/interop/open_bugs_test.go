package interop

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/openbugs"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Each of these waits for the good end or the bad one, so that a slow host does not fail it.

func isOpen(c *pb.Channel) bool { return c.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN }

func TestOpenBugCLNStopsTheChannelByPayingMoreThanItsSpliceOutLeaves(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 400_000)
	s.peerSplices(b, -300_000, firstFee)
	text := invoiceOf(s.hub, 150_000_000).Text
	paying := background(func() error { return s.them.pay(text) })
	refused := func() bool { return s.tap.count(step{byHub, lnwire.TypeWarning}) > 0 }
	s.Until("the payment has ended, or the hub has had to refuse it", func() bool { return len(paying) > 0 || refused() })
	if s.cln().text("version", "getinfo", object{}) >= "v26.12" { // which has fixed it
		require.False(t, refused())
		return
	}
	openbugs.Expect(t, "links-5", !refused(), "a payment that is too large only fails")
}

func TestOpenBugCLNLosesAPaymentThatItIsGivenDuringASplice(t *testing.T) {
	s := newScene(t, coreLightning(t))
	openbugs.Expect(t, "unlisted-41", s.payDuringAndAfterSplice(s.open(byHub, 1_000_000, 400_000)), "a payment that is made during a splice is sent after it")
}

func TestOpenBugCLNFailsTheChannelIfAReorgSwapsCandidates(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 400_000)
	txid := s.hubSplices(b, "out")
	first := s.Tx(txid)
	s.hubBumps(b)
	s.mine(1)
	s.Until("the peer has locked the replacement", func() bool { return s.tap.count(step{byPeer, lnwire.TypeSpliceLocked}) > 0 })
	require.NoError(t, s.Sim.Reorg(time.Now(), 1, first))
	s.mine(6)
	var c *pb.Channel
	s.Until("the splice is locked, or the channel has failed", func() bool {
		c = s.hub.Channel(b.id)
		return !isOpen(c) || txidOf(c.FundingOutpoint) == txid && s.them.channels()[b.id].funding == c.FundingOutpoint
	})
	openbugs.Expect(t, "edges-12", isOpen(c), "a reorg of one block closes no channel", c.CloseReason)
}

func TestOpenBugCLNAnswersNoShutdownAfterACutAtItsLastTxComplete(t *testing.T) {
	s := newScene(t, coreLightning(t))
	b := s.open(byHub, 1_000_000, 400_000) // as the opener it would send update_fee, which shows its splice
	s.tap.lose(step{byPeer, lnwire.TypeTxComplete})
	_, sign := s.cln().splice(b.id, amounts["in"], firstFee)
	go sign() //nolint:errcheck // The channel shows what came of it.
	s.cut()
	s.hub.Text("close", b.id)
	answered := func() bool { return s.tap.count(step{byPeer, lnwire.TypeShutdown}) > 0 }
	gaveUp := func() bool { return s.tap.count(step{byHub, lnwire.TypeWarning}) > 0 } // which takes a minute
	require.Eventually(t, func() bool { return answered() || gaveUp() }, 3*time.Minute, time.Second)
	if strings.HasPrefix(s.cln().text("version", "getinfo", object{}), "v26.06-") { // The fault came with 26.06.11 and 26.12.
		require.True(t, answered())
		return
	}
	openbugs.Expect(t, "links-8", answered(), "a channel can be closed cooperatively")
}
