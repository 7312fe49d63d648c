package interop

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/contract/slot"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const shards = 4

// book is what a channel with the hub should hold: its capacity in satoshis, and the other end's
// share in millisatoshis. It is kept from the amounts asked for, and both ends are held to it.
type book struct {
	id              string
	capacity, local int64
}

func (b *book) splice(sat int64) { b.capacity, b.local = b.capacity+sat, b.local+sat*1000 }

// scene is a hub of three machines, with a channel to one of our phones. A foreign node reaches it
// through a machine that does not lead its shard.
type scene struct {
	*clitest.World
	machines []*clitest.Machine
	// hub is the machine that the foreign node is connected to.
	hub, phone *clitest.Machine
	info       *pb.GetInfoResponse
	them       foreign
	theirID    ln.NodeID
	tap        *tap
	phones     book
	// theirs are the foreign node's channels.
	theirs []*book
}

func newScene(t *testing.T, start implementation, hubFlags ...string) *scene {
	t.Parallel()
	s := &scene{World: clitest.NewWorld(t)}
	s.machines = s.InitNode("hub", 3, append(hubFlags, "--hub", "--listen", clitest.FreeAddrs(3), "--shards", fmt.Sprint(shards), "--settle-every", "never")...)
	s.hub, s.phone = s.machines[0], s.InitNode("phone", 1)[0]
	clitest.Start(append(s.machines, s.phone)...)
	s.info, s.them = clitest.Answer[pb.GetInfoResponse](s.hub, "info"), start(s.World)
	ring, err := config.Dir(s.hub.Dir).Ring()
	require.NoError(t, err)
	key, _ := s.them.identity()
	s.tap = newTap(t, noise.NewIdentity(ring.NodeKey()), noise.NewIdentity(key))
	s.theirID = s.tap.peer.Public()

	for range 8 {
		s.hub.Fund(5_000_000)
		s.Send(s.them.address(), 5_000_000)
	}
	s.mine(3)
	s.connectPhone()
	s.reconnect()
	s.phones = book{id: s.hubOpens(s.phone.ID, 4_000_000, 2_000_000), capacity: 4_000_000, local: 2_000_000_000}
	return s
}

func (s *scene) connectPhone() {
	s.phone.Text("connect", s.hub.ID+"@"+strings.Join(s.info.Addresses, ","))
}

// leader returns the machine that leads the foreign node's shard.
func (s *scene) leader() (machine int) {
	s.Until("the shard has a leader", func() bool {
		cluster := clitest.Answer[pb.GetClusterResponse](s.hub, "cluster", "status")
		g := cluster.Groups[slot.Founding(shards).OwnerOfKey(s.theirID[:])]
		machine = int(g.GetLeader())
		return g.Leader != nil && cluster.Machines[machine].Reachable
	})
	return machine
}

// reconnect gives the foreign node a new link, through a living machine that is not its leader.
func (s *scene) reconnect() {
	s.Helper()
	door := (s.leader() + 1) % 3
	if s.machines[door] == nil {
		door = (door + 1) % 3
	}
	s.hub = s.machines[door]
	s.tap.aim("")
	s.Until("the old link is down", func() bool { return !s.connected() })
	s.tap.aim(s.info.Addresses[door])
	s.Until("the peer is connected", func() bool {
		s.them.connect(s.hub.ID, s.tap.addr)
		return s.connected()
	})
}

func (s *scene) connected() bool {
	return slices.ContainsFunc(clitest.Answer[pb.ListPeersResponse](s.hub, "peers").Peers, func(p *pb.Peer) bool {
		return p.NodeId == s.theirID.String() && p.Connected
	})
}

// cut waits for the message that the tap was told to lose, and reconnects.
func (s *scene) cut() {
	s.Helper()
	s.Until("the message is lost", s.tap.lost)
	s.reconnect()
}

func (s *scene) mine(blocks int) {
	s.Helper()
	s.Mine(blocks, s.hub, s.phone)
	tip := s.Height()
	s.Until("the peer has the tip", func() bool { return s.them.height() == tip })
}

func (s *scene) setMarket(satPerVByte float64) {
	s.Sim.SetFeeRate(ln.SatPerVByte(satPerVByte))
	for _, m := range s.machines {
		s.Until("the hub knows the market", func() bool { return clitest.Answer[pb.GetInfoResponse](m, "info").FeeRateSatPerVbyte == satPerVByte })
	}
}

func (s *scene) hubOpens(peer string, capacity, push int64) (channel string) {
	opened := clitest.Answer[pb.OpenChannelsResponse](s.hub, "open", peer, sat(capacity), "--push", sat(push))
	s.Broadcast(opened.Txid)
	return s.hub.Channel(opened.Channels[0]).ChannelId
}

// open makes a channel in which the foreign node has local satoshis.
func (s *scene) open(opener sender, capacity, local int64) *book {
	s.Helper()
	b := s.propose(opener, capacity, local)
	s.mine(6)
	s.check()
	return b
}

// propose is open up to the broadcast of the funding.
func (s *scene) propose(opener sender, capacity, local int64) *book {
	s.Helper()
	b := &book{capacity: capacity, local: local * 1000}
	if opener == byHub {
		b.id = s.hubOpens(s.theirID.String(), capacity, local)
	} else {
		txid, err := s.them.open(s.hub.ID, capacity, capacity-local)
		require.NoError(s, err)
		s.Broadcast(txid)
		for _, c := range channelsOf(s.hub) {
			if txidOf(c.FundingOutpoint) == txid {
				b.id = c.ChannelId
			}
		}
	}
	s.theirs = append(s.theirs, b)
	return b
}

func sat(n int64) string { return fmt.Sprint(n, "sat") }

func txidOf(outpoint string) string { return outpoint[:64] }

// check waits for the channels to have nothing in flight, and holds each end to the books.
func (s *scene) check() {
	s.Helper()
	var ours *pb.Channel
	for _, b := range s.theirs {
		var theirs foreignChannel
		s.Until("both ends are at rest on one funding", func() bool {
			ours, theirs = s.hub.Channel(b.id), s.them.channels()[b.id]
			require.Contains(s, []pb.ChannelStatus{pb.ChannelStatus_CHANNEL_STATUS_OPENING, pb.ChannelStatus_CHANNEL_STATUS_OPEN}, ours.Status, ours.CloseReason)
			return ours.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN && ours.Online && !ours.Paused && ours.Htlcs == 0 &&
				theirs.online && theirs.htlcs == 0 && theirs.funding == ours.FundingOutpoint && theirs.candidates == len(ours.Candidates)
		})
		require.Equal(s, *b, book{b.id, ours.CapacitySat, ours.RemoteMsat}, "at the hub")
		require.Equal(s, *b, book{b.id, theirs.capacity, theirs.local}, "at the peer")
	}
	s.checkPhone()
}

func (s *scene) checkPhone() {
	s.Helper()
	var c *pb.Channel
	s.Until("the phone's channel is at rest", func() bool {
		c = s.phone.Channel(s.phones.id)
		return clitest.AtRest(c)
	})
	require.Equal(s, s.phones, book{c.ChannelId, c.CapacitySat, c.LocalMsat}, "at the phone")
}

// fee is what the hub charges to forward.
func (s *scene) fee(msat int64) int64 {
	return s.info.Policy.BaseFeeMsat + msat*int64(s.info.Policy.FeePpm)/1_000_000
}

// paidPhone and paidByPhone enter a payment through the hub.
func (s *scene) paidPhone(b *book, msat int64) {
	b.local, s.phones.local = b.local-msat-s.fee(msat), s.phones.local+msat
}

func (s *scene) paidByPhone(b *book, msat int64) {
	b.local, s.phones.local = b.local+msat, s.phones.local-msat-s.fee(msat)
}

func (s *scene) theirInvoice(msat int64) string {
	text, err := s.them.invoice(msat, s.info.NodeId, s.info.Policy)
	require.NoError(s, err)
	return text
}

func invoiceOf(m *clitest.Machine, msat int64) *pb.Invoice {
	return clitest.Answer[pb.CreateInvoiceResponse](m, "invoice", "create", fmt.Sprint(msat, "msat")).Invoice
}

// unit is an amount, in millisatoshis, whose forwarding fee is whole satoshis, which is all that lnd shows.
const unit = 10_000_000

// payAround makes a payment each way with the hub, and each way with the phone, over the only channel.
func (s *scene) payAround() {
	s.Helper()
	b := s.theirs[0]
	s.check()
	require.NoError(s, s.them.pay(invoiceOf(s.hub, unit).Text))
	s.hub.Text("pay", s.theirInvoice(2*unit))
	require.NoError(s, s.them.pay(invoiceOf(s.phone, 3*unit).Text))
	s.phone.Text("pay", s.theirInvoice(2*unit))
	b.local += unit
	s.paidPhone(b, 3*unit)
	s.paidByPhone(b, 2*unit)
	s.check()
}

// background runs a call that may not return before the test has done something more.
func background(call func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	return done
}
