package op

import (
	"strings"
	"time"

	"harborlane.example/spliced/internal/base/codec"
)

// Webhook is an endpoint to which the node posts its events.
type Webhook struct {
	Name string `cbor:"1,keyasint"`
	URL  string `cbor:"2,keyasint"`
	// Events has the kinds to send, in order of name. It is empty for all.
	Events  []string  `cbor:"3,keyasint,omitzero"`
	Created time.Time `cbor:"4,keyasint,omitzero"`
	// Nonce and the seed give the signing secret, which is not stored.
	Nonce uint64 `cbor:"5,keyasint,omitzero"`
	// Lease is a fencing token. It changes with each leader of the control group, whose machine does the posting.
	Lease    uint64          `cbor:"6,keyasint,omitzero"`
	Progress WebhookProgress `cbor:"7,keyasint"`
	// Issuer stands for the admin token that last created it, as in a Token. It is zero for an app's own node, and until
	// a review adopts one that is from before format 8 or a restore.
	Issuer uint64 `cbor:"8,keyasint,omitzero"`
	// Rotated says that its Issuer was no admin token at the last ReviewWebhooks.
	Rotated bool `cbor:"9,keyasint,omitzero"`
}

// WebhookProgress is how far a webhook's deliveries have got.
type WebhookProgress struct {
	// Cursor resumes the stream of events. The endpoint has accepted all that it wants of those before it.
	Cursor    []byte    `cbor:"1,keyasint"`
	Delivered time.Time `cbor:"2,keyasint,omitzero"`
	// Failure is empty unless the last attempt failed.
	Failure      string    `cbor:"3,keyasint,omitzero"`
	FailingSince time.Time `cbor:"4,keyasint,omitzero"`
}

// gapOwed begins the Failure until the endpoint has accepted a gap. A field of its own could not be stored while an upgrade from format 7 is on trial.
const gapOwed = "a gap for lost events is yet to be delivered"

// OweGap notes that the node has found that it has lost records.
func (p *WebhookProgress) OweGap(now time.Time) { p.Failure, p.FailingSince = gapOwed, now }

// Lost is the time from OweGap, or zero once the endpoint has accepted that gap.
func (p *WebhookProgress) Lost() (at time.Time) {
	if strings.HasPrefix(p.Failure, gapOwed) {
		at = p.FailingSince
	}
	return at
}

// Fail notes an attempt that has failed.
func (p *WebhookProgress) Fail(failure string, now time.Time) {
	if p.Failure == "" {
		p.FailingSince = now
	} else if !p.Lost().IsZero() {
		failure = gapOwed + ": " + failure
	}
	p.Failure = failure
}

// CreateWebhook answers with the stored Webhook.
type CreateWebhook struct {
	Webhook Webhook `cbor:"1,keyasint"`
}

// DeleteWebhook answers Done.
type DeleteWebhook struct {
	Name string `cbor:"1,keyasint"`
}

// GetWebhooks answers Webhooks.
type GetWebhooks struct{}

// Webhooks has all of a node's, in order of name.
type Webhooks struct {
	Webhooks []Webhook `cbor:"1,keyasint,omitzero"`
}

// AdvanceWebhook stores a webhook's progress. It answers Done, or NotFound if the lease has ended.
type AdvanceWebhook struct {
	Name     string          `cbor:"1,keyasint"`
	Lease    uint64          `cbor:"2,keyasint"`
	Progress WebhookProgress `cbor:"3,keyasint"`
}

// ReviewWebhooks notes which webhooks have lost their Issuer, and gives the oldest to those that have none, since that
// token may have read their secrets. It answers Done.
type ReviewWebhooks struct {
	// Issuers has the admin tokens that are accepted, newest first. It is not empty.
	Issuers []uint64 `cbor:"1,keyasint"`
}

func init() {
	codec.Register(codec.Messages{
		600:  &Webhook{},
		601:  &CreateWebhook{},
		602:  &DeleteWebhook{},
		603:  &GetWebhooks{},
		604:  &Webhooks{},
		605:  &AdvanceWebhook{},
		1582: &ReviewWebhooks{},
	})
}
