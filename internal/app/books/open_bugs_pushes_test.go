package books_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugARestoredHubLeavesAQueuedPushToItsOperator(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	for range 3 {
		a.payByPolicy(a.phone.Node, tooLarge)
	}
	backup := a.hub.Backup()
	a.Mine(3)
	a.Advance(time.Second)
	a.restoreHub(backup)
	openbugs.Expect(t, "queue-1", a.status() == op.InvoicePaid, "a payment that the hub has collected is delivered")
}
