package books_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugAnInvoiceWithNoAmountBuysRoomThatTwoChannelsHave(t *testing.T) {
	const amount ln.Msat = 400_000_000
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	second := a.Open(a.hub, 300_000, 0, a.phone.Node)[0].Far
	require.Greater(t, a.phone.View().Receivable+second.View().Receivable, amount)
	before := holds(a.phone.Node)
	a.payByPolicy(a.phone.Node, amount)
	a.pass(4)
	openbugs.ExpectOver(t, "arrival-2", before+amount-holds(a.phone.Node), 0, openingFee, "a wallet pays nothing for room that its channels have together")
}

func TestOpenBugAForceCloseOpensAChannelForEachPaymentThatWaits(t *testing.T) {
	a, pays := burst(t, rig.Options{}, 3)
	a.hub.Call(&op.Close{Channel: a.phone.Far.Alias, Force: true})
	a.pass(30)
	a.requireAllPaid(pays)
	openbugs.ExpectOver(t, "arrival-7", len(a.phone.Channels())-1, 1, 2, "one new channel brings all the payments that waited")
}
