package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/protocol/channel"
)

// Purchase lets an invoice buy a channel, if those that the node has cannot receive it when it is paid.
type Purchase struct {
	// Peer may be zero if the node dials only one.
	Peer  ln.NodeID
	Token string
	// FeeLimit is the most that the peer may keep of the payment.
	FeeLimit ln.Msat
	// TrustUnconfirmed must be set. Until the channel confirms, its opener can take back all that it has paid.
	TrustUnconfirmed bool
	// policy is set if these terms are the standing policy's, and not the invoice's own.
	policy *op.Receiving
}

var (
	errNoTrust   = op.BadField("trust_unconfirmed", "must be set to buy a channel: until that confirms, the hub could take the payment back")
	errLongToken = op.BadField("token", "is longer than %d bytes", lsps.MaxToken)
)

func (p *Purchase) check(amount ln.Msat) error {
	if p == nil {
		return nil
	}
	if !p.TrustUnconfirmed {
		return errNoTrust
	}
	return cmp.Or(checkAmount("amount_msat", amount, 1), checkAmount("opening_fee_limit_msat", p.FeeLimit, 1))
}

// buyFor lets an invoice buy room, and gives add its fee and its seller. roomiest is the channel that can receive the most, or nil.
func (n *Node) buyFor(ctx context.Context, inv *invoice.Invoice, add *op.AddInvoice, p *Purchase, roomiest *op.Channel) (warning string, err error) {
	if roomiest != nil && inv.Amount > p.room(roomiest) {
		channels, err := n.openChannels(ctx)
		if err != nil {
			return "", err
		}
		if parts := op.InParts(channels, p.Peer, inv.Amount); parts != nil {
			if !n.nameStandingOrder(ctx, inv, add, p) {
				inv.Hints, add.Seller = op.HintsTo(parts), &p.Peer
			}
			return inPartsOnly(parts[0].Receivable), nil
		}
	}
	switch {
	case max(inv.Amount, 1) > p.room(roomiest) && p.policy != nil:
		return n.buyByPolicy(ctx, inv, add, p, roomiest), nil
	case inv.Amount > p.room(roomiest):
		return n.orderNow(ctx, inv, add, p, roomiest)
	case p.Peer != ln.NodeID{}:
		// It is payable as it is, so it is made even if the hub is away. The order takes the place of that hub's channels.
		add.Seller = &p.Peer
		others := slices.DeleteFunc(slices.Clone(inv.Hints), func(hint []ln.Hop) bool { return hint[0].Node == p.Peer })
		if (len(others) == 0 || n.sellerSuffices(ctx, p, inv.Amount, roomiest)) && n.nameStandingOrder(ctx, inv, add, p) {
			inv.Hints = append(others, inv.Hints...)
		}
	}
	return "", nil
}

// sellerSuffices reports whether the hub that sells room is online, and has a channel that can take the amount, or else the most.
// Otherwise its order would have the wallet pay for room that it has elsewhere, or wait for parts that have gone that way.
func (n *Node) sellerSuffices(ctx context.Context, p *Purchase, amount ln.Msat, roomiest *op.Channel) bool {
	channels, err := n.openChannels(ctx)
	return err == nil && slices.ContainsFunc(channels, func(c op.Channel) bool {
		return c.Peer == p.Peer && c.Online && p.room(&c) >= cmp.Or(amount, p.room(roomiest))
	})
}

// orderNow fixes the price of an invoice's room, and so ends the invoice with the hub's quote.
func (n *Node) orderNow(ctx context.Context, inv *invoice.Invoice, add *op.AddInvoice, p *Purchase, roomiest *op.Channel) (warning string, err error) {
	order, err := n.OrderChannel(ctx, &op.OrderChannel{Peer: p.Peer, Token: p.Token, Amount: inv.Amount, FeeLimit: p.FeeLimit})
	if err != nil {
		return "", err
	}
	inv.Hints = [][]ln.Hop{{order.Hint}}
	inv.Expiry = min(inv.Expiry, order.Expires.Sub(inv.Created).Truncate(time.Second))
	inv.FinalDelta += liquidity.OpeningBlocks
	add.OpeningFee = order.Fee
	add.Seller = &order.Peer
	return warnOfReserve(inv.Amount, order, roomiest), nil
}

func warnOfReserve(amount ln.Msat, quote *op.ChannelOrder, roomiest *op.Channel) string {
	reserve := cmp.Or(quote.Reserve, channel.MinReserve)
	if left := (amount - quote.Fee).Sat(); roomiest == nil && left <= reserve {
		return fmt.Sprintf("the %d sat that the opening fee leaves cannot be spent until the channel holds more than its reserve, which is at least %d sat", left, reserve)
	}
	return ""
}

// withPeer returns a Purchase, which may be nil, with the one peer that we dial as its hub if it names none.
// If there is no such peer it still names none, and so trusts nobody.
func (n *Node) withPeer(ctx context.Context, p *Purchase) (*Purchase, error) {
	if p == nil || p.Peer != (ln.NodeID{}) {
		return p, nil
	}
	dialled, err := n.dialled(ctx)
	if len(dialled) == 1 {
		p = new(*p)
		p.Peer = dialled[0]
	}
	return p, err
}

// room is what a channel can receive for an invoice with this Purchase. Either may be nil.
func (p *Purchase) room(c *op.Channel) ln.Msat {
	switch {
	case c == nil:
		return 0
	case p != nil && p.Peer == c.Peer:
		return max(c.Receivable, c.ReceivableOnTrust)
	}
	return c.Receivable
}

// OrderChannel asks a peer for its price, and with a FeeLimit places the order. A zero Peer means the one that we dial.
func (n *Node) OrderChannel(ctx context.Context, request *op.OrderChannel) (*op.ChannelOrder, error) {
	r := *request
	if len(r.Token) > lsps.MaxToken {
		return nil, errLongToken
	}
	if r.Peer == (ln.NodeID{}) {
		var err error
		if r.Peer, err = n.onlyDialled(ctx); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(n.checkPeer("node_id", r.Peer), checkAmount("amount_msat", r.Amount, 1)); err != nil {
		return nil, err
	}
	return call[op.ChannelOrder](ctx, n, n.shardOf(r.Peer[:]), &r)
}

func (n *Node) dialled(ctx context.Context) (dialled []ln.NodeID, _ error) {
	answers, err := callShards[op.Peers](ctx, n, &op.ListPeers{})
	if err != nil {
		return nil, err
	}
	for _, a := range answers {
		for _, p := range a.Peers {
			if len(p.Addrs) > 0 {
				dialled = append(dialled, p.ID)
			}
		}
	}
	return dialled, nil
}

func (n *Node) onlyDialled(ctx context.Context) (ln.NodeID, error) {
	dialled, err := n.dialled(ctx)
	if err != nil {
		return ln.NodeID{}, err
	}
	if len(dialled) == 0 {
		return ln.NodeID{}, op.BadField("node_id", "must name the hub, since the node dials no peer; connect to the hub first")
	}
	if len(dialled) > 1 {
		return ln.NodeID{}, op.BadField("node_id", "must name the hub, since the node dials %d peers", len(dialled))
	}
	return dialled[0], nil
}

func inPartsOnly(largest ln.Msat) string {
	return fmt.Sprintf("no channel can receive more than %d msat, so this invoice can be paid only in several parts", largest)
}

// unpayable says why an invoice cannot be paid over channels of which the best receives that much, or returns "".
func unpayable(amount, receivable ln.Msat, hinted bool) string {
	switch {
	case receivable < max(amount, 1) && !hinted:
		return "no channel was open that this invoice could name, so it cannot be paid through a hub, and never will be; make another once one is open"
	case receivable == 0:
		return "no channel can receive anything, so this invoice cannot be paid yet"
	case receivable < amount:
		return fmt.Sprintf("no channel can receive more than %d msat, so this invoice cannot be paid yet", receivable)
	}
	return ""
}

// BuyInbound asks for the hub to add to its side of a channel in the next settlement.
type BuyInbound struct {
	Key     string
	Channel ln.ShortID
	Amount  ln.Sat
	// PriceLimit is the most that the hub is paid, and FeeLimit is as in op.RequestSplice.
	PriceLimit, FeeLimit ln.Sat
	Token                string
}

// BuyInbound stores a request to splice, at the price that the hub asks now.
func (n *Node) BuyInbound(ctx context.Context, r *BuyInbound) (*op.Splice, error) {
	arrived := n.arrival(ctx)
	to, err := n.shardOfAlias(r.Channel)
	err = cmp.Or(checkAmount("amount_sat", r.Amount, 1), checkAmount("price_limit_sat", r.PriceLimit, 1), checkAmount("fee_limit_sat", r.FeeLimit, 0), err)
	if err != nil {
		return nil, err
	}
	// The key is bound to the limit, since the price may differ when the call is repeated.
	request := &op.RequestSplice{Key: r.Key, Channel: r.Channel, Amount: -r.PriceLimit, FeeLimit: r.FeeLimit, Inbound: r.Amount}
	if err := n.bind(ctx, &request.Key, request); err != nil {
		return nil, err
	}
	// A repeat does not wait for the hub.
	if made, err := call[op.Splices](ctx, n, to, &op.ListSplices{Channel: r.Channel}); err == nil {
		if i := slices.IndexFunc(made.Splices, func(s op.Splice) bool { return s.Key == request.Key }); i >= 0 {
			return &made.Splices[i], nil
		}
	}
	price, err := n.priceInbound(ctx, r)
	request.Amount = -price
	return callKeyed[op.Splice](ctx, n, arrived, to, request, err)
}

func (n *Node) priceInbound(ctx context.Context, r *BuyInbound) (ln.Sat, error) {
	c, err := n.Channel(ctx, r.Channel)
	if err != nil {
		return 0, err
	}
	quote, err := n.OrderChannel(ctx, &op.OrderChannel{Peer: c.Peer, Token: r.Token, Amount: r.Amount.Msat()})
	if refusal, ok := errors.AsType[*op.Error](err); ok && refusal.Field == "amount_msat" {
		return 0, op.BadField("amount_sat", "%s", refusal.Message)
	} else if err != nil {
		return 0, err
	}
	price := lsps.RoundUp(quote.Fee)
	if price > r.PriceLimit {
		return 0, op.BadField("price_limit_sat", "the hub asks %d sat, and the limit is %d", price, r.PriceLimit)
	}
	return price, nil
}
