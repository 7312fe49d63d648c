package node

import (
	"context"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payments"
)

var (
	errBlindedHub = op.Errorf(op.Unsupported, "the payee is behind blinded paths, and the hub does not pay to those; it needs a newer release")
)

// addPaths has a payment go to blinded paths, and lists the channels at which it may begin without a search.
func (n *Node) addPaths(ctx context.Context, pay *op.Pay, paths []ln.PaymentPath, expires time.Time) error {
	now, _ := n.date()
	pay.Paths, pay.Hints = payments.FitSlack(paths[:min(len(paths), ln.MaxPaymentPaths)], expires.Sub(now)), nil
	var starts []ln.NodeID
	for _, p := range pay.Paths {
		if id := p.Path.Introduction.Node; id != (ln.NodeID{}) && !slices.Contains(starts, id) {
			starts = append(starts, id)
		}
	}
	channels, err := n.channelsToward(ctx, starts)
	if err != nil {
		return err
	}
	oldHub, otherWay := false, n.graph != nil
	for _, c := range channels {
		if !c.IsOutlet() {
			continue
		}
		outlet := c.Outlet()
		if outlet.Price != (ln.Policy{}) && !c.BlindedRelays {
			outlet.Price, oldHub = ln.Policy{}, true
		}
		otherWay = otherWay || c.BlindedRelays || outlet.Away() || slices.Contains(starts, c.Peer)
		pay.Outlets = append(pay.Outlets, outlet)
	}
	if oldHub && !otherWay {
		return errBlindedHub
	}
	return nil
}

// channelsToward lists all the live channels of a node that is no hub. Of a hub's it lists those with some peers, but for
// routing peers, whose channels a search knows.
func (n *Node) channelsToward(ctx context.Context, peers []ln.NodeID) (all []op.Channel, _ error) {
	if !n.cfg.Coordinator {
		return n.ListChannels(ctx, &op.ListChannels{Live: true})
	}
	for _, peer := range slices.DeleteFunc(slices.Clone(peers), n.cfg.Named.Routes) {
		channels, err := n.ListChannels(ctx, &op.ListChannels{Peer: peer, Live: true})
		if err != nil {
			return nil, err
		}
		all = append(all, channels...)
	}
	return all, nil
}
