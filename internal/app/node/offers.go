package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

var errIssuesNoOffers = op.Errorf(op.Unsupported, "only a wallet with one shard issues offers")

// CreateOffer makes a BOLT 12 offer whose one path begins at the hub of the policy for receiving.
func (n *Node) CreateOffer(ctx context.Context, r *op.CreateOffer) (*op.Offer, error) {
	if !n.keepsPolicy() {
		return nil, errIssuesNoOffers
	}
	request := *r
	request.Key, request.Expires = cmp.Or(r.Key, rand.Text()), r.Expires.Truncate(time.Second)
	if err := cmp.Or(checkKey(request.Key), checkInvoice(r.Amount, r.Description)); err != nil {
		return nil, err
	}
	policy, err := n.GetReceiving(ctx, &op.GetReceiving{})
	if err != nil {
		return nil, err
	}
	if init := n.peers.InitOf(policy.Hub); init != nil && !init.Has(lnwire.RouteBlinding) {
		return nil, op.Errorf(op.Unsupported, "the hub does not forward in blinded paths")
	}
	return call[op.Offer](ctx, n, group.Shard(0), &request)
}

// ListOffers includes those that are withdrawn or have expired.
func (n *Node) ListOffers(ctx context.Context, r *op.ListOffers) (*op.Offers, error) {
	if !n.keepsPolicy() {
		return new(op.Offers), nil
	}
	return call[op.Offers](ctx, n, group.Shard(0), r)
}

// WithdrawOffer has further requests refused. An invoice that is out can be paid until it expires.
func (n *Node) WithdrawOffer(ctx context.Context, r *op.WithdrawOffer) (*op.Offer, error) {
	if !n.keepsPolicy() {
		return nil, errIssuesNoOffers
	}
	return call[op.Offer](ctx, n, group.Shard(0), r)
}

// answerOffer is the messenger's Answer.
func (n *Node) answerOffer(ctx context.Context, request, pathID []byte) (_ onion.Content, answered bool) {
	if !n.keepsPolicy() {
		return onion.Content{}, false
	}
	answer, err := call[op.OfferAnswer](ctx, n, group.Shard(0), &op.AnswerOffer{Request: request, PathID: pathID})
	switch {
	case err != nil:
		return onion.Content{}, false
	case answer.Refusal != "":
		return onion.Content{Type: onion.InvoiceError, Body: bolt12.Refusal{Message: answer.Refusal}.Encode()}, true
	}
	return onion.Content{Type: onion.Invoice, Body: answer.Invoice}, true
}

// postMessage is the messenger's Post.
func (n *Node) postMessage(ctx context.Context, wallet ln.NodeID, order ln.ShortID, m *lnwire.OnionMessage) (taken bool) {
	_, err := call[op.Done](ctx, n, n.shardOf(wallet[:]), &op.PostMessage{Peer: wallet, Order: order, PathKey: m.PathKey, Packet: m.Packet})
	return err == nil
}
