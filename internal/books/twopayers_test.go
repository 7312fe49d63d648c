package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/groups/group/grouptest"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// interleave has two payers pay the invoice in two parts each, and returns their statuses. The hub gets both first parts before any second.
func (a *arrival) interleave(secondOvertakes bool) (statuses []op.PaymentStatus) {
	a.pay.MultiPart = true
	var slow []*rig.End
	for _, name := range []string{"ann", "bob"} {
		payer := a.Node(name, rig.Options{})
		a.Open(a.hub, 500_000, 200_000_000, payer)
		slow = append(slow, a.Open(a.hub, 500_000, 200_000_000, payer)[0].Far)
	}
	var calls []*grouptest.Call
	late := map[*rig.End][]lnwire.Message{}
	for _, e := range slow {
		e.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
			if on, ok := m.(lnwire.ChannelMessage); ok && on.Channel() == e.View().ID {
				late[e] = append(late[e], m)
				return nil
			}
			return []lnwire.Message{m}
		}
		calls = append(calls, e.Call(new(*a.pay)))
		a.Advance(500 * time.Millisecond)
	}
	if secondOvertakes {
		slices.Reverse(slow)
	}
	for _, e := range slow {
		e.Out.Release()
		e.Out.Slip(late[e]...)
		a.Run()
	}
	a.Advance(3 * time.Minute)
	for _, call := range calls {
		statuses = append(statuses, rig.Answer[op.Payment](a.World, call).Status)
	}
	return statuses
}

func TestTheFirstOfTwoPayersInPartsPaysAnInvoiceThatBuysRoom(t *testing.T) {
	for name, phone := range map[string]rig.Options{"a splice": {}, "a channel": {Features: lnwire.Offered().Without(lnwire.SpliceOnArrival)}} {
		for _, overtakes := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				a := newArrival(t, rig.Options{}, phone)
				require.Equal(t, []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed}, a.interleave(overtakes))
				for _, c := range a.hub.Channels() {
					require.Zero(t, c.Owed)
				}
			})
		}
	}
}
