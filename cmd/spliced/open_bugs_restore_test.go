package main

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/lab/openbugs"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// withEarlierReleases runs a test with each program from before 0.3.0.
func withEarlierReleases(t *testing.T, test func(*testing.T, release)) {
	withReleases(t, []string{"c30e0fd", "5e3de31"}, test)
}

// upgrade moves a machine from a release to this code, and lets it read some blocks.
func upgrade(m *clitest.Machine) {
	m.Stop(syscall.SIGTERM)
	m.Program = ""
	clitest.Start(m)
	m.Mine(10, m)
}

// copiedVillage has a phone on a release, and returns what puts back a copy of its data from when its channel was new.
func (r release) copiedVillage(t *testing.T) (v *village, restore func()) {
	v = villageOn(t, r.program)
	v.open()
	v.channels[0] = v.hub.Channel(v.channels[0]).ChannelId // the name that both ends know
	v.alice.Stop(syscall.SIGTERM)
	restore = copyData(t, v.alice)
	clitest.Start(v.alice)
	v.Until("its channel is at rest", func() bool { return clitest.AtRest(v.alice.Channel(v.channels[0])) })
	return v, restore
}

func (v *village) aliceHasClosed() bool {
	return v.alice.Channel(v.channels[0]).Status == pb.ChannelStatus_CHANNEL_STATUS_CLOSED
}

func (v *village) mineUntilClosed() {
	v.Until("the channel is closed", func() bool {
		v.Mine(1, v.hub, v.alice)
		return v.aliceHasClosed()
	})
}

func TestOpenBugACopyThatAReleaseHasStartedEmptyStaysEmpty(t *testing.T) {
	withEarlierReleases(t, func(t *testing.T, old release) {
		w := clitest.NewWorld(t)
		w.Release = old.program
		m := w.InitNode("alice", 1)[0]
		restore := copyData(t, m)
		clitest.Start(m)
		m.Fund(700_000)
		w.Mine(20, m)
		require.EqualValues(t, 700_000, balanceOf(m).Wallet.SpendableSat)
		restore()
		w.Mine(1, m)
		upgrade(m)
		openbugs.Expect(t, "operator-3", balanceOf(m).Wallet.SpendableSat > 0, "the upgrade finds its coins")
	})
}

func TestOpenBugALostSplicesCloseThatAReleaseHasReadPastNeverEnds(t *testing.T) {
	withEarlierReleases(t, func(t *testing.T, old release) {
		v, restore := old.copiedVillage(t)
		v.alice.Text("splice", "out", v.channels[0], "100000sat", "--mode", "now")
		v.Broadcast(v.alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid)
		v.Mine(3, v.hub, v.alice)
		v.alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_LOCKED)
		v.alice.Text("close", v.channels[0])
		v.Until("the close is published", func() bool { return len(v.Mempool()) > 0 })
		v.mineUntilClosed()
		restore()
		v.Until("the release has found the splice", func() bool {
			return v.alice.Channel(v.channels[0]).Status == pb.ChannelStatus_CHANNEL_STATUS_FORCE_CLOSING
		})
		for range 10 { // one by one, so that its shard keeps up with its wallet
			v.Mine(1, v.alice)
		}
		upgrade(v.hub)
		upgrade(v.alice)
		openbugs.Expect(t, "closes-6", v.aliceHasClosed(), "the upgrade ends the channel")
	})
}

func TestOpenBugASweepThatAReleaseHasBookedAsADepositStaysOne(t *testing.T) {
	withEarlierReleases(t, func(t *testing.T, old release) {
		v, restore := old.copiedVillage(t)
		v.hub.Text("close", v.channels[0], "--force")
		v.Until("the close is published", func() bool { return len(v.Mempool()) > 0 })
		v.mineUntilClosed()
		require.Positive(t, balanceOf(v.alice).Wallet.SpendableSat)
		restore()
		v.Mine(10, v.alice)
		upgrade(v.hub)
		upgrade(v.alice)
		openbugs.Expect(t, "leads-13", !strings.Contains(v.alice.Text("export"), ",deposit,"), "a phone that had no deposit exports none")
	})
}

func TestOpenBugASmallPaymentThatTheFirstReleaseArchivedStaysUnknown(t *testing.T) {
	old := release{program: filepath.Join(releasesDir(t), "c30e0fd", "spliced")}
	t.Parallel()
	v, _ := old.copiedVillage(t)
	preimage := strings.Repeat("01", 32)
	invoice := clitest.Answer[pb.CreateInvoiceResponse](v.hub, "invoice", "hold", hashOf(preimage), "200sat").Invoice
	ended := v.alice.Background("pay", invoice.Text)
	v.Until("the payment is held", func() bool { return strings.Contains(v.hub.Text("invoice", "show", invoice.PaymentHash), "held") })
	v.alice.Text("disconnect", v.hub.ID)
	v.hub.Text("invoice", "settle", preimage)
	v.hub.Text("close", v.channels[0], "--force")
	v.Until("the close is published", func() bool { return len(v.Mempool()) > 0 })
	v.mineUntilClosed()
	ended()
	v.alice.Text("connect", v.hub.ID+"@"+v.addr)
	v.Mine(300, v.hub, v.alice)
	status := func() pb.PaymentStatus {
		return clitest.Answer[pb.GetPaymentResponse](v.alice, "payment", invoice.PaymentHash).Payment.Status
	}
	require.Equal(t, pb.PaymentStatus_PAYMENT_STATUS_UNKNOWN, status())
	upgrade(v.hub)
	upgrade(v.alice)
	openbugs.Expect(t, "leads-13", status() != pb.PaymentStatus_PAYMENT_STATUS_UNKNOWN, "the upgrade decides the payment")
}
