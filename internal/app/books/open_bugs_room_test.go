package books_test

import (
	"testing"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugAForceCloseOpensAChannelForEachPaymentThatWaits(t *testing.T) {
	a, pays := burst(t, rig.Options{}, 3)
	a.hub.Call(&op.Close{Channel: a.phone.Far.Alias, Force: true})
	a.pass(30)
	a.requireAllPaid(pays)
	openbugs.ExpectOver(t, "arrival-7", len(a.phone.Channels())-1, 1, 2, "one new channel brings all the payments that waited")
}
