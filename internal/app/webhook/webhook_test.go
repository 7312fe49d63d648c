package webhook

import (
	"context"
	"encoding/base64"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

// The values are the test vector of the Standard Webhooks libraries.
func TestTheSignatureIsTheStandardOne(t *testing.T) {
	key, err := base64.StdEncoding.DecodeString("MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	require.NoError(t, err)
	m := Message{ID: "msg_p5jXN8AQM9LWM0D4loKWxJek", Body: []byte(`{"test": 2432232314}`)}
	require.Equal(t, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=", Secret(key).sign(m, "1614265330"))
}

func TestARedirectIsNoDelivery(t *testing.T) {
	server := httptest.NewServer(http.RedirectHandler("/elsewhere", http.StatusFound))
	defer server.Close()
	require.EqualError(t, Post(t.Context(), server.URL, Secret{1}, Message{}), "HTTP status 302")
}

const events, batch = 240, 4

// history is a Source whose nth event and cursor are the byte n.
type history struct {
	mu   sync.Mutex
	hook op.Webhook
	// readers counts the calls of Follow that are under way.
	readers int
}

func (h *history) with(change func()) op.Webhook {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
	return h.hook
}

func (h *history) Follow(ctx context.Context, _ *op.Webhook, from *op.WebhookProgress, deliver func([]Message, []byte) error) error {
	cursor := from.Cursor
	h.with(func() { h.readers++ })
	defer h.with(func() { h.readers-- })
	for n := cursor[0]; n < events; n += batch {
		if n == cursor[0]+3*batch {
			return errors.New("a shard is out of reach")
		}
		var messages []Message
		for i := range byte(batch) {
			messages = append(messages, Message{Body: []byte{n + i}})
		}
		if err := deliver(messages, []byte{n + batch}); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func (h *history) Advance(_ context.Context, r *op.AdvanceWebhook) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r.Lease != h.hook.Lease {
		return op.Errorf(op.NotFound, "the lease has ended")
	}
	h.hook.Progress = r.Progress
	return nil
}

func (*history) Leads() bool               { return false }
func (*history) Secret(*op.Webhook) Secret { return nil }

// lead starts a machine that takes the webhook over.
func (h *history) lead(t *testing.T, post poster) (kill func()) {
	ctx, kill := context.WithCancel(t.Context())
	d := NewDispatcher(slog.New(slog.DiscardHandler))
	d.Assign([]op.Webhook{h.with(func() { h.hook.Lease++ })})
	go d.run(ctx, h, post)
	return kill
}

func newHistory() *history {
	return &history{hook: op.Webhook{Progress: op.WebhookProgress{Cursor: []byte{0}}}}
}

func TestEveryEventArrivesInOrderThroughFailuresAndFailovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, next, dice := newHistory(), byte(0), rand.New(rand.NewPCG(1, 2))
		endpoint := func(_ context.Context, _ string, _ Secret, m Message) (err error) {
			time.Sleep(70 * time.Millisecond)
			h.with(func() {
				assert.LessOrEqual(t, m.Body[0], next, "an event has passed an earlier one")
				if dice.IntN(4) == 0 {
					err = errors.New("down")
				} else {
					next = max(next, m.Body[0]+1)
				}
			})
			return err
		}
		for i := range 20 {
			kill := h.lead(t, endpoint)
			time.Sleep(time.Duration(i) * 230 * time.Millisecond)
			if i%2 == 0 { // The others are deposed, and run on until they find out.
				kill()
			}
		}
		time.Sleep(time.Hour)
		h.with(func() {
			require.EqualValues(t, events, next)
			require.Equal(t, []byte{events}, h.hook.Progress.Cursor)
			require.Empty(t, h.hook.Progress.Failure)
			require.Equal(t, 1, h.readers)
		})
	})
}

func TestADeadEndpointIsTriedEachMinuteAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began, tries := newHistory(), time.Now(), 0
		h.lead(t, func(context.Context, string, Secret, Message) error {
			h.with(func() { tries++ })
			return errors.New("down")
		})
		time.Sleep(time.Hour)
		h.with(func() {
			require.Equal(t, op.WebhookProgress{Cursor: []byte{0}, Failure: "down", FailingSince: began}, h.hook.Progress)
			require.Equal(t, 65, tries)
		})
	})
}
