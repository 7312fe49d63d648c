package interop

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/lnwire"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// fee is what the hub's settings charge to forward.
func (l *line) fee(msat int64) int64 {
	return l.info.Policy.BaseFeeMsat + msat*int64(l.info.Policy.FeePpm)/1_000_000
}

// payPhone has both far nodes pay the phone, and checks what the hub has earned.
func (l *line) payPhone() {
	l.Helper()
	before := l.balance()
	for _, far := range []*lnd{l.west, l.east} {
		require.NoError(l, far.pay(invoiceOf(l.phone, 5*unit).Text))
	}
	require.Equal(l, before+2*l.fee(5*unit), l.balance())
}

func TestFarNodesPayAPhone(t *testing.T) {
	l := newLine(t)
	l.payPhone()
	for i, far := range []*lnd{l.west, l.east} {
		var known struct {
			Node struct {
				Alias     string
				Addresses []any
			}
		}
		l.Until("the far node has the hub's announcement", func() bool {
			far.call(&known, "GET /v1/graph/node/"+l.hub.ID, nil)
			return known.Node.Alias == "the hub" && len(known.Node.Addresses) == 3
		})

		// Asleep.
		before, inv := l.balance(), invoiceOf(l.phone, unit)
		l.phone.Kill()
		paying := background(func() error { return far.pay(inv.Text) })
		l.Until("the hub holds the payment", func() bool {
			return slices.ContainsFunc(channelsOf(l.hub), func(c *pb.Channel) bool { return c.Htlcs > 0 })
		})
		clitest.Start(l.phone)
		require.NoError(t, <-paying)
		require.Equal(t, before+l.fee(unit), l.balance())

		// New.
		fresh := l.InitNode(fmt.Sprint("fresh", i), 1)[0]
		clitest.Start(fresh)
		l.connect(fresh)
		inv = clitest.Answer[pb.CreateInvoiceResponse](fresh, "invoice", "create", "50000sat", "--buy-channel", "2000sat", "--trust-unconfirmed").Invoice
		require.NoError(t, far.pay(inv.Text))
		l.Until("the new wallet has its money", func() bool { return channelsOf(fresh)[0].LocalMsat == 48_000_000 })
	}
}

func TestAFarNodePaysInPartsOverBothRoutingPeers(t *testing.T) {
	l := newLine(t)
	l.Until("west has a channel to Core Lightning too", func() bool {
		l.west.connect(idOf(l.cln), l.cln.addr)
		_, err := l.west.open(idOf(l.cln), lineCapacity, 0)
		return err == nil
	})
	opened := clitest.Answer[pb.OpenChannelsResponse](l.hub, "open", l.phone.ID, sat(2*lineCapacity))
	l.Broadcast(opened.Txid)
	l.mine(6)
	l.Until("west can use both", func() bool {
		list := l.west.list()
		return len(list) == 2 && list[0].Active && list[1].Active
	})
	const amount = 3 * lineCapacity / 4 * 1000
	inv := invoiceOf(l.phone, amount)
	require.NoError(t, l.west.pay(inv.Text))
	require.EqualValues(t, amount, clitest.Answer[pb.GetInvoiceResponse](l.phone, "invoice", "show", inv.PaymentHash).Invoice.ReceivedMsat)
	l.balance()
	for _, id := range []string{l.toLND, l.toCLN} {
		require.Greater(t, l.hub.Channel(id).LocalMsat, int64(lineCapacity/2*1000))
	}
}

func TestFarNodesLearnOfASpliceAndANewPolicy(t *testing.T) {
	l := newLine(t)
	old := l.hub.Channel(l.toCLN).Routing.ShortChannelId
	l.hub.Text("splice", "in", l.toCLN, "1000000sat")
	l.Until("the splice is in the mempool", func() bool { return len(l.Mempool()) == 1 })
	l.mine(4)
	restart := l.killLeaderOf(idOf(l.cln))
	l.awaitPeers()
	l.mine(2)
	l.Until("the splice is announced", func() bool { return l.hub.Channel(l.toCLN).Routing.ShortChannelId != old })
	l.mine(2)
	l.converge()
	l.payPhone()
	restart()

	for _, id := range []string{l.toLND, l.toCLN} {
		l.hub.Text("policy", id, "--base-fee", "0msat", "--fee-ppm", "40")
		for _, far := range []*lnd{l.west, l.east} {
			l.Until("the far node has the new policy", func() bool {
				return *far.edges()[l.hub.Channel(id).FundingOutpoint].from(l.hub.ID) == lndPolicy{FeePPM: 40}
			})
		}
	}
	l.Until("both channels are online", func() bool { return l.hub.Channel(l.toLND).Online && l.hub.Channel(l.toCLN).Online })
	before := l.balance()
	require.NoError(t, l.west.keysend(idOf(l.east), 100_000_000))
	require.Equal(t, before+4000, l.balance())
	l.reconcile()
}

func TestFarNodesLearnOfChannelsThroughFaults(t *testing.T) {
	t.Parallel()
	steps := []step{
		{byPeer, lnwire.TypeAnnouncementSignatures}, {byHub, lnwire.TypeAnnouncementSignatures},
		{byHub, lnwire.TypeChannelAnnouncement}, {byHub, lnwire.TypeChannelUpdate}, {byHub, lnwire.TypeNodeAnnouncement},
	}
	for _, lost := range steps {
		for _, failover := range []bool{false, true} {
			t.Run(fmt.Sprint(lost, ", failover ", failover), func(t *testing.T) {
				l := startLine(t, true)
				// On each connection lnd asks only for gossip from then on. So the far nodes' own channels must be known before any cut.
				l.Until("lnd has asked for gossip", func() bool { return l.taps[l.lnd].count(step{byPeer, lnwire.TypeGossipTimestampFilter}) > 0 })
				l.mine(6)
				l.converge()
				updates := func(n foreign) int { return l.taps[n].count(step{byHub, lnwire.TypeChannelUpdate}) }
				toLND, toCLN := updates(l.lnd), updates(l.cln)
				l.openAll()
				l.mine(5)
				l.Until("the channels are open", func() bool { return updates(l.lnd) > toLND && updates(l.cln) > toCLN })
				for _, tap := range l.taps {
					if tap.count(lost) == 0 || lost.kind != lnwire.TypeAnnouncementSignatures { // Core Lightning has sent its own
						tap.lose(lost)
					}
				}
				l.mine(1)
				for _, n := range []foreign{l.lnd, l.cln} {
					l.Until("the message is lost", l.taps[n].lost)
				}
				if failover {
					l.killLeaderOf(idOf(l.lnd))()
					l.killLeaderOf(idOf(l.cln))
				}
				l.awaitPeers()
				l.converge()
				l.payPhone()
			})
		}
	}
}

// lnd forgets a channel at its splice's first confirmation, and learns of it again at the sixth.
func TestAFarNodePaysAtEachBlockOfASplice(t *testing.T) {
	l := newLine(t)
	l.open(idOf(l.cln))
	l.mine(6)
	l.converge()
	l.hub.Text("splice", "in", l.toCLN, "1000000sat")
	l.Until("the splice is in the mempool", func() bool { return len(l.Mempool()) == 1 })
	for range 8 {
		require.NoError(t, l.east.pay(invoiceOf(l.phone, unit).Text))
		l.mine(1)
	}
	l.converge()
	l.reconcile()
}
