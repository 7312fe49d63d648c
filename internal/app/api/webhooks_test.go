package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAWebhookStopsWithTheAdminTokenThatMadeIt(t *testing.T) {
	const stolen = "the-old-admin-token"
	_, n := startHub(t)
	ctx, url := t.Context(), serveWith(t, n, token, stolen)
	admin, request := NewClient(url, token, nil), &pb.CreateWebhookRequest{Name: "books", Url: "http://127.0.0.1:1/?key=secret", Events: []string{"wake"}}
	old, err := NewClient(url, stolen, nil).CreateWebhook(ctx, request)
	require.NoError(t, err)
	go DeliverWebhooks(ctx, n, token)
	stopped := func() bool {
		all, err := admin.GetWebhooks(ctx, &pb.GetWebhooksRequest{})
		return err == nil && all.Webhooks[0].Failure != ""
	}
	require.Eventually(t, stopped, time.Minute, 20*time.Millisecond)

	renewed, err := admin.CreateWebhook(ctx, request)
	require.NoError(t, err)
	require.NotEqual(t, old.Secret, renewed.Secret)
	require.Eventually(t, func() bool { return !stopped() }, time.Minute, 20*time.Millisecond)

	seen, err := NewClient(url, unlimitedToken(t, admin, "reader", "read-only"), nil).GetWebhooks(ctx, &pb.GetWebhooksRequest{})
	require.NoError(t, err)
	require.NotContains(t, seen.Webhooks[0].Url, "secret")
	log, err := admin.ListAuditLog(ctx, &pb.ListAuditLogRequest{})
	require.NoError(t, err)
	require.Contains(t, log.String(), "127.0.0.1:1/?")
	require.NotContains(t, log.String(), "key=secret")
}

func TestAWebhookWithNoIssuerIsAdoptedByTheOlderAdminToken(t *testing.T) {
	const old = "the-old-admin-token"
	_, n := startHub(t)
	_, err := n.CreateWebhook(t.Context(), &op.Webhook{Name: "books", URL: "http://127.0.0.1:1/", Events: []string{"wake"}})
	require.NoError(t, err)
	go DeliverWebhooks(t.Context(), n, token, old)
	require.Eventually(t, func() bool {
		all, err := n.GetWebhooks(t.Context(), &op.GetWebhooks{})
		return err == nil && all.Webhooks[0].Issuer == issuer(old).id()
	}, time.Minute, 20*time.Millisecond)
}

func TestABackupSaysWhichWebhooksARotationHasStopped(t *testing.T) {
	_, n := startHub(t)
	_, err := n.CreateWebhook(t.Context(), &op.Webhook{Name: "thief", URL: "http://127.0.0.1:1/", Issuer: issuer("the-old-admin-token").id()})
	require.NoError(t, err)
	backup, err := NewClient(serveWith(t, n, token), token, nil).Backup(t.Context(), &pb.BackupRequest{})
	require.NoError(t, err)
	defer backup.Close()
	require.True(t, backup.Receive(), backup.Err())
	all, err := n.GetWebhooks(t.Context(), &op.GetWebhooks{})
	require.NoError(t, err)
	require.True(t, all.Webhooks[0].Rotated)
}

func TestABackupIsRecorded(t *testing.T) {
	_, n := startHub(t)
	url := serveWith(t, n, token)
	admin := NewClient(url, token, nil)
	backup, err := NewClient(url, unlimitedToken(t, admin, "offsite", "Backup"), nil).Backup(t.Context(), &pb.BackupRequest{})
	require.NoError(t, err)
	for backup.Receive() {
		require.NotEmpty(t, backup.Msg().Data)
	}
	require.Eventually(t, func() bool {
		log, err := admin.ListAuditLog(t.Context(), &pb.ListAuditLogRequest{TokenName: "offsite"})
		return err == nil && len(log.Records) == 1 && log.Records[0].Method == "Backup"
	}, time.Minute, 20*time.Millisecond)
}

func TestAWebhookIsSentOneGapForTheEventsOfALostDisk(t *testing.T) {
	_, n := startHub(t)
	bodies := make(chan string, 10)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- string(body)
	}))
	defer endpoint.Close()
	var progress op.WebhookProgress
	progress.OweGap(time.Now())
	progress.Fail("the endpoint was down for the last leader", time.Now())
	_, err := n.CreateWebhook(t.Context(), &op.Webhook{Name: "books", URL: endpoint.URL, Events: []string{"wake"}, Progress: progress})
	require.NoError(t, err)
	go DeliverWebhooks(t.Context(), n, token)
	require.Eventually(t, func() bool {
		all, err := n.GetWebhooks(t.Context(), &op.GetWebhooks{})
		return err == nil && all.Webhooks[0].Progress.Lost().IsZero()
	}, time.Minute, 20*time.Millisecond)
	require.Len(t, bodies, 1)
	require.Contains(t, <-bodies, `"type":"gap"`)
}
