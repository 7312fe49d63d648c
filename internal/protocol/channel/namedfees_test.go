package channel_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// Only a bid at the market's rate shows that a close is pinned, and eight of those would take the whole reserve.
func TestNamedPeersClosesThatBeginInASpikeLeaveEnoughForAllThatWasAdmitted(t *testing.T) {
	t.Parallel()
	for _, closes := range []int{0, 1, 3, 9} {
		t.Run(fmt.Sprint(closes), func(t *testing.T) {
			t.Parallel()
			s := newSmallReserveFor(t, 9, true)
			if closes > 0 {
				s.Fund([]*rig.Node{s.hub}, slices.Repeat([]ln.Sat{oneClose + coinCost}, closes)...)
			}
			var ends []*rig.End
			for i, e := range s.payers {
				if i == closes-1 || i == 8 {
					pass(s.World, 25)
				}
				if _, held := s.admitted([]*rig.End{e}); held != nil {
					ends = append(ends, e)
					vanish(e)
					settling(s.World, e.Far, held[0])
				}
			}
			require.Len(t, ends, closes)
			if closes == 0 {
				return
			}
			last := ends[closes-1]
			for _, e := range ends[:closes-1] {
				s.Chain.Hold(e.Far.View().Funding)
			}
			s.Chain.SetFeeRate(ln.SatPerVByte(24))
			pass(s.World, blocksLeft(s.World, ends[0]))
			s.Chain.SetFeeRate(ln.SatPerVByte(5))
			pass(s.World, blocksLeft(s.World, last))
			s.Must(s.claimed(last), "a payment is claimed after the spike")
		})
	}
}

func TestStrangersThatFillTheWalletsCoverStopNoNamedPeer(t *testing.T) {
	t.Parallel()
	s := newSmallReserveFor(t, 1, true)
	s.Fund([]*rig.Node{s.hub}, oneClose+coinCost)
	var strangers []*rig.End
	for i := range 2 {
		n := s.Node(fmt.Sprint("stranger", i), rig.Options{Features: rig.Standard(), AnchorReserve: 100_000})
		s.Fund([]*rig.Node{n}, rig.Coin)
		strangers = append(strangers, s.Open(n, 1_000_000, 0, s.hub)[0])
	}
	ends, _ := s.admitted(append(strangers, s.payers...))
	require.Equal(t, []*rig.End{strangers[0], s.payers[0]}, ends)
}

// emptyHub returns the two ends of forwards with a claim window.
func emptyHub(t *testing.T) (w *rig.World, hub *rig.Node, from, to *rig.End) {
	t.Parallel()
	w = rig.New(t, 1)
	payer, payee := w.Node("payer", rig.Options{}), w.Node("payee", rig.Options{})
	hub = w.Node("hub", rig.Options{Hub: true, AnchorReserve: 100_000})
	w.Fund([]*rig.Node{payer, payee}, rig.Coin)
	return w, hub, w.Open(payer, 1_000_000, 0, hub)[0], w.Open(payee, 1_000_000, 500_000_000, hub)[0]
}

// The payee's window does not protect the hub's timeout, which needs a coin.
func TestAHubWithAnEmptyWalletForwardsNothingThatItWouldHaveToTimeOut(t *testing.T) {
	w, hub, from, to := emptyHub(t)
	for range 2 {
		from.Hold(to, smallPayment.Msat()).Fails(op.Busy)
		from.Pay(to, 100_000).Succeeds()
		hub.Crash()
		w.Heal()
	}
	w.Fund([]*rig.Node{hub}, 20_000)
	from.Pay(to, smallPayment.Msat()).Succeeds()
}

// Anybody could stop a hub that refused these, by holding payments to itself.
func TestOpenBugAHubForwardsMoreWithAClaimWindowThanItCouldTimeOut(t *testing.T) {
	w, hub, from, to := emptyHub(t)
	w.Fund([]*rig.Node{hub}, 20_000)
	for range 4 {
		from.Hold(to, smallPayment.Msat())
		pass(w, 1)
	}
	openbugs.Expect(t, "reserve-2, seeds-138280356", to.View().HTLCs < 4, "a hub forwards only what it could pay to time out in a spike")
}

// Anybody can make forwards with a claim window, and the hub refuses none while it has a coin.
func TestAStrangersHeldPaymentsLeaveANamedPeerItsCover(t *testing.T) {
	t.Parallel()
	s := newSmallReserveFor(t, 1, true)
	s.Fund([]*rig.Node{s.hub}, oneClose+coinCost)
	sender, holder := s.Node("sender", rig.Options{}), s.Node("holder", rig.Options{})
	s.Fund([]*rig.Node{sender, holder}, rig.Coin)
	from, to := s.Open(sender, 1_000_000, 0, s.hub)[0], s.Open(holder, 1_000_000, 500_000_000, s.hub)[0]
	for range 4 {
		from.Hold(to, smallPayment.Msat())
	}
	pass(s.World, 2)
	require.Equal(t, 4, to.View().HTLCs)
	ends, _ := s.admitted(s.payers)
	require.Len(t, ends, 1)
}

// A stranger can send such payments through any routing peer.
func TestPaymentsHeldOnNamedPeersChannelsStopNoOther(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ peers, closes int }{{2, 3}, {4, 6}} {
		s := newSmallReserveFor(t, c.peers, true)
		s.Fund([]*rig.Node{s.hub}, ln.Sat(c.closes)*oneClose)
		for _, e := range s.payers[1:] {
			for range 9 {
				s.admitted([]*rig.End{e})
			}
		}
		require.Greater(t, s.payers[1].View().HTLCs, 2, "the first can use what is kept for nobody")
		ends, _ := s.admitted(s.payers[:1])
		require.Len(t, ends, 1, c)
	}
}

// With 6 closes for these 4 peers it is admitted, as TestPaymentsHeldOnNamedPeersChannelsStopNoOther shows.
func TestOpenBugHeldPaymentsStopANamedPeerOfAHubWithASmallWallet(t *testing.T) {
	t.Parallel()
	s := newSmallReserveFor(t, 4, true)
	s.Fund([]*rig.Node{s.hub}, 4*oneClose)
	for _, e := range s.payers[1:] {
		for range 9 {
			s.admitted([]*rig.End{e})
		}
	}
	ends, _ := s.admitted(s.payers[:1])
	openbugs.Expect(t, "plumb-3", len(ends) == 1, "a wallet that covers a close for each named peer admits each one's first payment")
}
