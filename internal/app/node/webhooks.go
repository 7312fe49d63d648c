package node

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/app/webhook"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// CreateWebhook stores a webhook that begins with the next event. Package api checks its name, URL and events.
func (n *Node) CreateWebhook(ctx context.Context, w *op.Webhook) (*op.Webhook, error) {
	next, err := n.startOf(ctx, Watch{})
	if err != nil {
		return nil, err
	}
	r := &op.CreateWebhook{Webhook: *w}
	r.Webhook.Progress.Cursor = n.cursor(next)
	return call[op.Webhook](ctx, n, group.Control, r)
}

// DeleteWebhook ends a webhook's deliveries.
func (n *Node) DeleteWebhook(ctx context.Context, r *op.DeleteWebhook) (*op.Done, error) {
	all, err := n.GetWebhooks(ctx, &op.GetWebhooks{})
	if err != nil {
		return nil, err
	}
	done, err := call[op.Done](ctx, n, group.Control, r)
	if hasCode(err, op.NotFound) && slices.ContainsFunc(all.Webhooks, func(w op.Webhook) bool { return w.Name == r.Name }) {
		return &op.Done{}, nil // The call was repeated after its answer was lost.
	}
	return done, err
}

// GetWebhooks returns them all.
func (n *Node) GetWebhooks(ctx context.Context, r *op.GetWebhooks) (*op.Webhooks, error) {
	return call[op.Webhooks](ctx, n, group.Control, r)
}

// ReviewWebhooks stores which of them a rotation has stopped, for a restore to go by. An app's own node has no issuers.
func (n *Node) ReviewWebhooks(ctx context.Context, issuers []uint64) error {
	if len(issuers) == 0 {
		return nil
	}
	_, err := call[op.Done](ctx, n, group.Control, &op.ReviewWebhooks{Issuers: issuers})
	return err
}

// WebhookSecret is the same on every machine.
func (n *Node) WebhookSecret(w *op.Webhook) webhook.Secret {
	secret := n.ring.Secret("webhook secret", binary.BigEndian.AppendUint64([]byte(w.Name), w.Nonce))
	return secret[:]
}

// WebhookBody returns what to post to a webhook for an event, or nil if it does not want that one.
type WebhookBody func(*op.Webhook, *Event) ([]byte, error)

// DeliverWebhooks posts events whenever this machine leads the control group, until ctx ends. Call it once.
// A webhook that has an Issuer gets them only while that is among the issuers.
func (n *Node) DeliverWebhooks(ctx context.Context, issuers []uint64, body WebhookBody) {
	n.webhooks.Run(ctx, webhookSource{n, issuers, body})
}

// webhookSource implements webhook.Source.
type webhookSource struct {
	node    *Node
	issuers []uint64
	body    WebhookBody
}

var errRotated = errors.New("the admin token that created it has been rotated; create it again to go on, or delete it")

func (s webhookSource) Follow(ctx context.Context, w *op.Webhook, from *op.WebhookProgress, deliver func([]webhook.Message, []byte) error) error {
	rotated := w.Issuer != 0 && len(s.issuers) > 0 && !slices.Contains(s.issuers, w.Issuer)
	if rotated != w.Rotated {
		if err := s.node.ReviewWebhooks(ctx, s.issuers); err != nil {
			return err
		}
	}
	if rotated {
		return errRotated
	}
	if w.Issuer == 0 && len(s.issuers) > 0 {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		go s.adopt(ctx)
	}
	// The stream's other readers may deliver once more after a failure, with a cursor that is past the events which failed.
	var failure error
	lost := from.Lost()
	return s.node.SubscribeEvents(ctx, Watch{Cursor: from.Cursor, SpanGaps: true}, func(events []Event, cursor []byte) error {
		if !lost.IsZero() {
			events, lost = append([]Event{{At: lost, Body: &Gap{}}}, events...), time.Time{}
		}
		var messages []webhook.Message
		if failure == nil {
			messages, failure = s.messages(w, events)
		}
		if failure == nil {
			failure = deliver(messages, cursor)
		}
		return failure
	})
}

// adopt gives the webhooks their issuers.
func (s webhookSource) adopt(ctx context.Context) {
	for s.node.ReviewWebhooks(ctx, s.issuers) != nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (s webhookSource) messages(w *op.Webhook, events []Event) (messages []webhook.Message, _ error) {
	for _, e := range events {
		body, err := s.body(w, &e)
		if err != nil {
			return nil, err
		}
		if body != nil {
			// The time tells apart two events that a restore has given one number.
			id := sha256.Sum256(fmt.Appendf(nil, "%s %d %d %d", s.node.ID(), e.Group, e.Number, e.At.UnixMilli()))
			messages = append(messages, webhook.Message{ID: fmt.Sprintf("msg_%x", id[:16]), Body: body})
		}
	}
	return messages, nil
}

func (s webhookSource) Advance(ctx context.Context, r *op.AdvanceWebhook) error {
	_, err := call[op.Done](ctx, s.node, group.Control, r)
	return err
}

func (s webhookSource) Leads() bool {
	leader, known := s.node.cfg.Host.Leader(s.node.groupID(group.Control))
	return known && leader == s.node.Machine()
}

func (s webhookSource) Secret(w *op.Webhook) webhook.Secret { return s.node.WebhookSecret(w) }
