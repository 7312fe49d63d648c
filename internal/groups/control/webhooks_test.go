package control_test

import (
	"testing"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestARestoreFreesTheWebhooksThatNoRotationHadStopped(t *testing.T) {
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{})
	for _, name := range []string{"renewed", "stopped"} {
		hub.Control().Ask(&op.CreateWebhook{Webhook: op.Webhook{Name: name, Issuer: 7}})
	}
	hub.Control().Ask(&op.ReviewWebhooks{Issuers: []uint64{8}})
	hub.Control().Ask(&op.CreateWebhook{Webhook: op.Webhook{Name: "renewed", Issuer: 8}})
	w.Run()
	hub.RollBack(hub.Backup())
	w.Heal()
	hooks := hub.Control().Ask(&op.GetWebhooks{}).(*op.Webhooks).Webhooks
	rig.Equal(w, "issuers", [2]uint64{hooks[0].Issuer, hooks[1].Issuer}, [2]uint64{0, 7})
	w.Must(!hooks[0].Progress.Lost().IsZero() && !hooks[1].Progress.Lost().IsZero(), "both are owed a gap")
}

func TestARestoreOwesAGap(t *testing.T) {
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{})
	hub.Control().Ask(&op.CreateWebhook{Webhook: op.Webhook{Name: "books", Issuer: 7}})
	w.Run()
	hub.RollBack(hub.Backup())
	w.Heal()
	hook := hub.Control().Ask(&op.GetWebhooks{}).(*op.Webhooks).Webhooks[0]
	w.Must(hook.Issuer == 0, "the hub knows that it was restored")
	w.Must(!hook.Progress.Lost().IsZero(), "a restored hub owes its webhook a gap")
}
