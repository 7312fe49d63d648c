package node

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
)

// Announce is what a node with public channels tells the network about itself.
type Announce struct {
	Alias lnwire.NodeAlias
	// Addrs are where other nodes reach it. With none, it gives the address of each machine.
	Addrs []string
}

// HasDNSName reports whether an address could be pointed at another host.
func HasDNSName(addr string) bool {
	host, _, err := net.SplitHostPort(addr)
	_, notIP := netip.ParseAddr(host)
	return err == nil && notIP != nil && strings.Contains(host, ".") && !strings.HasSuffix(host, ".onion")
}

// dnsNames returns the announced addresses by which a phone can find the hub when every machine that it knew is gone.
func (n *Node) dnsNames() []string {
	return slices.DeleteFunc(slices.Clone(n.cfg.Announce.Addrs), func(addr string) bool { return !HasDNSName(addr) })
}

// describe returns the node_announcement for the control group to sign, or nil if none should be.
func (n *Node) describe() *lnwire.NodeAnnouncement {
	if len(n.cfg.Named.Routing()) == 0 || n.cfg.Host.DateUnknown() {
		return nil
	}
	addrs := n.cfg.Announce.Addrs
	if len(addrs) == 0 {
		addrs = slices.DeleteFunc(n.peerAddrs(), func(addr string) bool {
			at, _ := netip.ParseAddrPort(addr)
			_, err := lnwire.NewNodeAddresses([]string{addr})
			return err != nil || at.Addr().IsUnspecified() // a lone machine may listen on a wildcard
		})
	}
	encoded, _ := lnwire.NewNodeAddresses(addrs) // the settings' have been checked
	features := lnwire.Offered()
	if n.cfg.StandardOnly {
		features = features.Standard()
	}
	return &lnwire.NodeAnnouncement{Features: features.Offer(lnwire.GossipQueries, lnwire.GossipQueriesEx), Alias: n.cfg.Announce.Alias, Addresses: encoded}
}

// SetPolicy changes what the node charges to forward over one channel.
func (n *Node) SetPolicy(ctx context.Context, r *op.SetPolicy) (*op.Channel, error) {
	most := htlc.MaxOwnPolicy
	switch changes := r.BaseFee != nil || r.FeePPM != nil || r.ExpiryDelta != nil; {
	case r.Reset && changes:
		return nil, op.BadField("use_default", "cannot be combined with a fee or an expiry delta")
	case !r.Reset && !changes:
		return nil, op.Errorf(op.Invalid, "give a fee or an expiry delta, or ask for the default")
	case r.BaseFee != nil && (*r.BaseFee < 0 || *r.BaseFee > most.BaseFee):
		return nil, op.BadField("base_fee_msat", "must be from 0 to %d", most.BaseFee)
	case r.FeePPM != nil && *r.FeePPM > most.FeePPM:
		return nil, op.BadField("fee_ppm", "must be at most %d", most.FeePPM)
	case r.ExpiryDelta != nil && (*r.ExpiryDelta < risk.MinExpiryDelta || *r.ExpiryDelta > most.ExpiryDelta):
		return nil, op.BadField("expiry_delta_blocks", "must be from %d to %d", risk.MinExpiryDelta, most.ExpiryDelta)
	}
	return callChannel[op.Channel](ctx, n, r.Channel, r)
}
