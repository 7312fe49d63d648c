package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
)

// hubsPatience is how long a call waits for an answer of the hub's that it can do without.
const hubsPatience = 3 * time.Second

// SetReceiving sets the standing fee policy. A nil Policy removes it.
type SetReceiving struct {
	// Policy may name no hub if the node dials only one.
	Policy *op.Receiving
	// TrustUnconfirmed is as in Purchase. A policy that pays no fee does not need it.
	TrustUnconfirmed bool
}

// ReceivingSet answers SetReceiving.
type ReceivingSet struct {
	Policy *op.Receiving
	// Warning says why the hub does not act on it yet.
	Warning string
}

func (n *Node) keepsPolicy() bool {
	return !n.cfg.Coordinator && len(n.slots().Owners()) == 1
}

// defaultFeeLimitPPM keeps a dishonest hub from taking nearly all of each small payment, since a wallet cannot check that one needed room.
const defaultFeeLimitPPM = 250_000

// SetReceiving stores the policy even if the hub is away. The node tells the hub when it next connects.
func (n *Node) SetReceiving(ctx context.Context, r *SetReceiving) (*ReceivingSet, error) {
	if !n.keepsPolicy() {
		return nil, op.Errorf(op.Unsupported, "only a wallet with one shard has a policy for receiving")
	}
	if r.Policy == nil {
		none, err := call[op.Receiving](ctx, n, group.Shard(0), &op.SetReceiving{})
		return &ReceivingSet{Policy: none}, err
	}
	policy := *r.Policy
	if policy.FeeLimit > 0 {
		policy.FeeLimitPPM = cmp.Or(policy.FeeLimitPPM, defaultFeeLimitPPM)
	}
	var err error
	if policy.Hub == (ln.NodeID{}) {
		policy.Hub, err = n.onlyDialled(ctx)
	}
	if err := cmp.Or(err, n.checkPeer("node_id", policy.Hub), checkPolicy(&policy, r.TrustUnconfirmed)); err != nil {
		return nil, err
	}
	order := &op.PlaceStandingOrder{Peer: policy.Hub, Token: policy.Token}
	_, unplaced := n.placeStandingOrder(ctx, order)
	if refusal, ok := errors.AsType[*op.Error](unplaced); ok && refusal.Field == "token" {
		return nil, refusal
	}
	if _, err := call[op.Receiving](ctx, n, group.Shard(0), &op.SetReceiving{Policy: policy}); err != nil {
		return nil, err
	}
	if unplaced == nil { // The order now asks for requests too.
		_, unplaced = n.placeStandingOrder(ctx, order)
	}
	return &ReceivingSet{Policy: &policy, Warning: warnOfUnplaced(unplaced)}, nil
}

func warnOfUnplaced(err error) string {
	if refusal, ok := errors.AsType[*op.Error](err); ok && refusal.Code == op.Unsupported {
		return "the hub takes no standing orders, so the policy covers only invoices that have an amount and lack room when they are made"
	}
	if err != nil {
		return "the hub has not taken the standing order yet; the node places it when it next connects"
	}
	return ""
}

func checkPolicy(p *op.Receiving, trusts bool) error {
	switch {
	case p.FeeLimit != 0 && !trusts:
		return errNoTrust
	case len(p.Token) > lsps.MaxToken:
		return errLongToken
	case p.FeeLimitPPM > 1_000_000:
		return op.BadField("fee_limit_ppm", "must be at most 1,000,000")
	case p.MaxAmount > 0 && p.MaxAmount < p.MinAmount:
		return op.BadField("max_amount_msat", "is less than min_amount_msat")
	}
	return cmp.Or(checkAmount("fee_limit_msat", p.FeeLimit, 0), checkAmount("min_amount_msat", p.MinAmount, 0), checkAmount("max_amount_msat", p.MaxAmount, 0))
}

// GetReceiving returns the policy, which names no hub if there is none.
func (n *Node) GetReceiving(ctx context.Context, r *op.GetReceiving) (*op.Receiving, error) {
	if !n.keepsPolicy() {
		return new(op.Receiving), nil
	}
	return call[op.Receiving](ctx, n, group.Shard(0), r)
}

func (n *Node) placeStandingOrder(ctx context.Context, r *op.PlaceStandingOrder) (*op.ChannelOrder, error) {
	if !n.keepsPolicy() {
		return nil, op.Errorf(op.Unsupported, "only a wallet with one shard places standing orders")
	}
	ctx, cancel := context.WithTimeout(ctx, hubsPatience)
	defer cancel()
	return call[op.ChannelOrder](ctx, n, group.Shard(0), r)
}

// purchaseByPolicy returns what the policy lets an invoice buy, or nil.
func (n *Node) purchaseByPolicy(ctx context.Context, amount ln.Msat) (*Purchase, error) {
	policy, err := n.GetReceiving(ctx, &op.GetReceiving{})
	if err != nil || policy.FeeLimit == 0 {
		return nil, err
	}
	return &Purchase{Peer: policy.Hub, Token: policy.Token, FeeLimit: policy.LimitFor(amount), TrustUnconfirmed: true, policy: policy}, nil
}

// nameStandingOrder has an invoice buy room if it lacks that when it is paid, and reports whether the hub allows it.
func (n *Node) nameStandingOrder(ctx context.Context, inv *invoice.Invoice, add *op.AddInvoice, p *Purchase) bool {
	order, err := n.placeStandingOrder(ctx, &op.PlaceStandingOrder{Peer: p.Peer, Token: p.Token, Amount: inv.Amount, Until: inv.Expires()})
	if err != nil {
		return false
	}
	// Only a wallet with no channel has an order that ends, and its invoice could not be paid without one.
	if !order.Expires.IsZero() {
		inv.Expiry = min(inv.Expiry, order.Expires.Sub(inv.Created).Truncate(time.Second))
	}
	inv.Hints = liquidity.HintsTo(order.Hint)
	inv.FinalDelta += liquidity.OpeningBlocks
	add.Seller, add.OpeningFee, add.Fallback = &p.Peer, p.FeeLimit, true
	if p.policy != nil {
		add.FollowPolicy(p.policy)
	}
	return true
}

// buyByPolicy is buyFor for an invoice that lacks room, and has no terms of its own. It is made whatever the hub answers.
func (n *Node) buyByPolicy(ctx context.Context, inv *invoice.Invoice, add *op.AddInvoice, p *Purchase, roomiest *op.Channel) (warning string) {
	standing := n.nameStandingOrder(ctx, inv, add, p)
	lacks := unpayable(inv.Amount, p.room(roomiest), len(inv.Hints) > 0)
	switch {
	case inv.Amount == 0 && standing:
		return ""
	case inv.Amount == 0:
		return lacks
	case p.FeeLimit == 0:
		return lacks + "; the policy for receiving does not cover its amount"
	}
	ctx, cancel := context.WithTimeout(ctx, hubsPatience)
	defer cancel()
	var err error
	if standing {
		warning, err = n.checkPrice(ctx, inv.Amount, p, roomiest)
	} else {
		warning, err = n.orderNow(ctx, inv, add, p, roomiest)
	}
	refusal, _ := errors.AsType[*op.Error](err)
	switch {
	case refusal != nil && !refusal.Code.Retryable() && refusal.Code != op.NoAnswer:
		return fmt.Sprintf("%s; no room can be bought now: %s", lacks, refusal.Message)
	case err != nil && !standing:
		return lacks
	}
	return warning
}

// checkPrice says what would become of a payment that came now.
func (n *Node) checkPrice(ctx context.Context, amount ln.Msat, p *Purchase, roomiest *op.Channel) (warning string, err error) {
	quote, err := n.OrderChannel(ctx, &op.OrderChannel{Peer: p.Peer, Token: p.Token, Amount: amount})
	if err != nil {
		return "", err
	}
	if quote.Fee > p.FeeLimit {
		return "", op.Errorf(op.Rejected, "the hub asks %d msat, and the policy allows %d", quote.Fee, p.FeeLimit)
	}
	return warnOfReserve(amount, quote, roomiest), nil
}

// RequestInvoice fetches an invoice from a wallet, and checks that it is the one that was asked for.
func (n *Node) RequestInvoice(ctx context.Context, r *op.RequestInvoice) (*op.RequestedInvoice, error) {
	if !n.cfg.Coordinator {
		return nil, op.Errorf(op.Unsupported, "only a hub asks its wallets for invoices")
	}
	if err := cmp.Or(n.checkPeer("node_id", r.Peer), checkAmount("amount_msat", r.Amount, 1)); err != nil {
		return nil, err
	}
	answer, err := call[op.RequestedInvoice](ctx, n, n.shardOf(r.Peer[:]), r)
	if err != nil {
		return nil, err
	}
	inv, err := invoice.Decode(answer.Text)
	if err != nil || inv.Payee != r.Peer || inv.Amount != r.Amount || inv.Network != invoice.Network(n.cfg.Params) ||
		inv.DescriptionHash == nil || *inv.DescriptionHash != r.DescriptionHash {
		return nil, op.Errorf(op.Rejected, "the wallet's answer is not the invoice that was asked for")
	}
	return answer, nil
}
