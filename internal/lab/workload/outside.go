package workload

import (
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
)

// The routing peers come last among a schedule's Peers, and their public channels last among its Channels. For each
// such channel the routing peer has one remote node beyond it, and a Payment that names the channel is that node's.

// parseRoutingPeers returns a Count of zero if the file has no such table.
func parseRoutingPeers(t *table) Population {
	if len(t.values) == 0 {
		return Population{}
	}
	return parseNamed(t)
}

func (w *Workload) checkOutside(t *table) {
	for i, f := range w.Flows {
		switch key := fmt.Sprintf("flow[%d]", i+1); {
		case f.From == Outside && f.To == Outside:
			t.fail(key+".to", "cannot be %q as well as from", Outside)
		case (f.From == Outside || f.To == Outside) && !w.HasOutside():
			t.fail(key, "names %q, which needs a table routing_peers", Outside)
		}
	}
}

// HasOutside reports whether the hub has routing peers.
func (w *Workload) HasOutside() bool { return w.RoutingPeers.Count > 0 }

// RoutingPeerNumbers returns the range of the routing peers among the peers at a scale.
func (w *Workload) RoutingPeerNumbers(scale float64) (first, end int) {
	_, first = w.MerchantNumbers(scale)
	return first, w.PeerCount(scale)
}

// PrivateChannels counts those of the phones and the merchants.
func (s *Schedule) PrivateChannels() int { return len(s.Channels) - s.PublicChannels }

// IsPublic reports whether a channel joins the hub to a routing peer.
func (s *Schedule) IsPublic(channel int32) bool { return int(channel) >= s.PrivateChannels() }

// sizeRemoteChannels gives a routing peer's channels the size of its largest, since the hub and the peer each choose
// which of them to use. Its channels to the remote nodes have that size too.
func (s *Schedule) sizeRemoteChannels() {
	for n := s.customers; n < len(s.Peers); n++ {
		p := &s.Peers[n]
		for _, c := range p.Channels {
			p.RemoteOpening = max(p.RemoteOpening, s.Channels[c].Opening)
		}
		for _, c := range p.Channels {
			s.Channels[c].Opening = p.RemoteOpening
		}
	}
}

// Routes reports whether the peer is a routing peer.
func (p *Peer) Routes() bool { return p.RemoteOpening > 0 }

// RemoteCapacity is the sum that a routing peer puts into its channels to the remote nodes.
func (p *Peer) RemoteCapacity() ln.Sat { return 2 * p.RemoteOpening * ln.Sat(len(p.Channels)) }
