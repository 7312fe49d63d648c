package api

import (
	"context"
	"encoding/json"
	"net/url"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// eventSubject has a field for each kind of event.
func eventSubject() protoreflect.OneofDescriptor {
	return new(pb.Event).ProtoReflect().Descriptor().Oneofs().ByName("subject")
}

func (s *service) CreateWebhook(ctx context.Context, r *pb.CreateWebhookRequest) (*pb.CreateWebhookResponse, error) {
	p := s.parser()
	w := &op.Webhook{Name: strings.TrimSpace(r.Name), URL: p.webhookURL(r.Url), Events: p.eventKinds(r.Events)}
	if !tokenName.MatchString(w.Name) {
		p.fail("name", "must be 1 to 64 lower-case letters, digits, hyphens and underscores")
	}
	if !s.local {
		w.Issuer = issuer(visitOf(ctx).bearer).id()
	}
	return ask(ctx, p, s.node.CreateWebhook, w, func(w *op.Webhook) *pb.CreateWebhookResponse {
		return &pb.CreateWebhookResponse{Webhook: webhookView(w), Secret: s.node.WebhookSecret(w).Text()}
	})
}

// webhookURL may be on a private network, since only the admin token can give it.
func (p *parser) webhookURL(value string) string {
	value = strings.TrimSpace(value)
	switch u, err := url.Parse(value); {
	case err != nil || u.Hostname() == "" || u.Scheme != "https" && u.Scheme != "http":
		p.fail("url", "must look like https://HOST/PATH")
	case u.Scheme == "http" && !config.IsLoopback(u.Hostname()):
		p.fail("url", "must be https, or events would cross the network in the clear")
	case u.User != nil:
		p.fail("url", "must have no user name or password, since the read-only token can see it; check the signature instead")
	}
	return value
}

func (p *parser) eventKinds(values []string) []string {
	kinds := each(values, func(kind *string) string { return strings.TrimSpace(*kind) })
	for _, kind := range kinds {
		if eventSubject().Fields().ByName(protoreflect.Name(kind)) == nil {
			p.fail("events", "%q is not a kind of event, such as invoice, payment or wake", clip(kind))
		}
	}
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

func (s *service) DeleteWebhook(ctx context.Context, r *pb.DeleteWebhookRequest) (*pb.DeleteWebhookResponse, error) {
	_, err := s.node.DeleteWebhook(ctx, &op.DeleteWebhook{Name: strings.TrimSpace(r.Name)})
	return &pb.DeleteWebhookResponse{}, err
}

func (s *service) GetWebhooks(ctx context.Context, _ *pb.GetWebhooksRequest) (*pb.GetWebhooksResponse, error) {
	return ask(ctx, s.parser(), s.node.GetWebhooks, &op.GetWebhooks{}, func(all *op.Webhooks) *pb.GetWebhooksResponse {
		views := each(all.Webhooks, webhookView)
		if visitOf(ctx).grant.scope != config.Admin {
			for _, view := range views {
				hideQuery(view)
			}
		}
		return &pb.GetWebhooksResponse{Webhooks: views}
	})
}

// hideQuery is for a lesser token, since many endpoints take a secret there. A failure may quote the URL.
func hideQuery(w *pb.Webhook) {
	for _, text := range []*string{&w.Url, &w.Failure} {
		if before, _, found := strings.Cut(*text, "?"); found {
			*text = before + "?..."
		}
	}
}

func webhookView(w *op.Webhook) *pb.Webhook {
	return &pb.Webhook{
		Name: w.Name, Url: w.URL, Events: w.Events, CreatedAt: timestamp(w.Created),
		DeliveredAt: timestamp(w.Progress.Delivered), Failure: w.Progress.Failure, FailingSince: timestamp(w.Progress.FailingSince),
	}
}

// DeliverWebhooks posts n's events in the API's JSON until ctx ends. Each machine must run it once.
func DeliverWebhooks(ctx context.Context, n *node.Node, admins ...string) {
	n.DeliverWebhooks(ctx, each(admins, func(admin *string) uint64 { return issuer(*admin).id() }), (&service{node: n}).webhookBody)
}

// webhookPayload is the envelope that Standard Webhooks recommends.
type webhookPayload struct {
	Type      string          `json:"type"`
	Timestamp time.Time       `json:"timestamp"`
	Data      json.RawMessage `json:"data"`
}

func (s *service) webhookBody(w *op.Webhook, e *node.Event) ([]byte, error) {
	if _, lost := e.Body.(*node.Gap); lost {
		return json.Marshal(webhookPayload{"gap", e.At.UTC(), []byte("{}")})
	}
	view := s.eventView(e).ProtoReflect()
	kind := view.WhichOneof(eventSubject())
	if kind == nil || len(w.Events) > 0 && !slices.Contains(w.Events, string(kind.Name())) {
		return nil, nil
	}
	data, err := JSON.Marshal(view.Get(kind).Message().Interface())
	if err != nil {
		return nil, err
	}
	return json.Marshal(webhookPayload{string(kind.Name()), e.At.UTC(), data})
}
