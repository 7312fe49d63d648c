package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// endpoint is a webhook's receiver. It is down while it has no secret.
type endpoint struct {
	t      *testing.T
	mu     sync.Mutex
	secret string
	ids    map[string]bool
	// statuses has those of each invoice in order of arrival, without the repeated messages.
	statuses map[string][]string
}

func (e *endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	e.mu.Lock()
	defer e.mu.Unlock()
	if err != nil || e.secret == "" {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	key, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(e.secret, "whsec_"))
	id, mac := r.Header.Get("Webhook-Id"), hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s.%s.%s", id, r.Header.Get("Webhook-Timestamp"), body)
	assert.Equal(e.t, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)), r.Header.Get("Webhook-Signature"))
	var event struct {
		Type string
		Data map[string]any
	}
	assert.NoError(e.t, json.Unmarshal(body, &event))
	assert.Equal(e.t, "invoice", event.Type)
	if hash := fmt.Sprint(event.Data["payment_hash"]); !e.ids[id] {
		e.ids[id], e.statuses[hash] = true, append(e.statuses[hash], fmt.Sprint(event.Data["status"]))
	}
}

func (e *endpoint) accept(secret string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.secret = secret
}

func TestAWebhookGetsEveryEventThroughAFailover(t *testing.T) {
	t.Parallel()
	receiver := &endpoint{t: t, ids: map[string]bool{}, statuses: map[string][]string{}}
	server := httptest.NewServer(receiver)
	t.Cleanup(server.Close)
	w := clitest.NewWorld(t)
	hubs := w.InitNode("hub", 3, "--hub", "--shards", "2", "--listen", clitest.FreeAddrs(3))
	clitest.Start(hubs...)
	want := map[string][]string{}
	raiseEvents := func(m *clitest.Machine) {
		node := withToken(m, m.Text("token", "invoice"))
		for range 3 {
			w.Until("an invoice is made and cancelled", func() bool {
				made, err := node.CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{IdempotencyKey: fmt.Sprint(len(want))})
				if err == nil {
					_, err = node.CancelInvoice(t.Context(), &pb.CancelInvoiceRequest{PaymentHash: made.Invoice.PaymentHash})
				}
				if api.Detail(err).GetRetryable() {
					return false
				}
				require.NoError(t, err)
				want[made.Invoice.PaymentHash] = []string{"INVOICE_STATUS_OPEN", "INVOICE_STATUS_CANCELLED"}
				return true
			})
		}
	}
	allArrived := func() bool {
		receiver.mu.Lock()
		defer receiver.mu.Unlock()
		return assert.ObjectsAreEqual(want, receiver.statuses)
	}
	listed := func(m *clitest.Machine) []*pb.Webhook {
		return clitest.Answer[pb.GetWebhooksResponse](m, "webhook", "list").Webhooks
	}

	hubs[0].Text("invoice", "create") // A webhook is sent nothing from before it was made.
	require.Equal(t, "events", hubs[0].Refusal("webhook", "create", "shop", server.URL, "--events", "invoices").Field)
	hubs[0].Text("webhook", "create", "wakes", server.URL, "--events", "wake")
	secret := hubs[0].Text("webhook", "create", "shop", server.URL, "--events", "invoice")
	require.Equal(t, secret, hubs[1].Text("webhook", "create", "shop", server.URL, "--events", "invoice"))
	require.Equal(t, "conflict", hubs[2].Refusal("webhook", "create", "shop", server.URL).Code)
	receiver.accept(secret)
	raiseEvents(hubs[0])
	w.Until("the first events arrive", allArrived)

	receiver.accept("")
	raiseEvents(hubs[1])
	w.Until("the failure shows", func() bool { return listed(hubs[2])[0].Failure == "HTTP status 503" })
	leader := int(clitest.Answer[pb.GetClusterResponse](hubs[0], "cluster", "status").Groups[0].GetLeader())
	hubs[leader].Kill()
	receiver.accept(secret)
	survivor := hubs[(leader+1)%3]
	raiseEvents(survivor)
	w.Until("all events arrive", allArrived)

	w.Until("the webhook is deleted", func() bool {
		survivor.Try("webhook", "delete", "shop")
		return len(listed(survivor)) == 1
	})
}
