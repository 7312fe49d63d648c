package drive

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// receivePosts gives the hub a webhook, and records what it posts. Now and then the server fails, and stores nothing.
func (c client) receivePosts(ctx context.Context) {
	luck := c.fork("") // drawn from under the record's lock
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		c.note(func(rec *record.Record) {
			if err != nil || luck.chance(0.003) {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			rec.Posts = append(rec.Posts, record.Post{
				At: c.now(), ID: r.Header.Get("Webhook-Id"), Timestamp: r.Header.Get("Webhook-Timestamp"), Signature: r.Header.Get("Webhook-Signature"), Body: string(body),
			})
		})
	}))
	defer server.Close()
	c.need(c.rig.Hub, &pb.CreateWebhookRequest{Name: "check", Url: server.URL})
	<-ctx.Done()
}
