package books_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// splitPayer is a payer with one channel for each balance. What it sends over the last one comes late.
type splitPayer []ln.Msat

var inTwo = splitPayer{200_000_000, 200_000_000}

// interleave has two payers pay the invoice in parts, and returns their statuses. The hub gets all early parts before any late one.
func (a *arrival) interleave(first, second splitPayer, secondOvertakes bool) (statuses []op.PaymentStatus) {
	a.pay.MultiPart = true
	var slow []*rig.End
	for i, balances := range []splitPayer{first, second} {
		payer := a.Node([]string{"ann", "bob"}[i], rig.Options{})
		var last *rig.End
		for _, balance := range balances {
			last = a.Open(a.hub, balance.Sat()*5/2, balance, payer)[0].Far
		}
		slow = append(slow, last)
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
	if a.betweenParts != nil {
		a.betweenParts()
	}
	for _, e := range slow {
		e.Out.Release()
		e.Out.Slip(late[e]...)
		a.Run()
	}
	a.Advance(3 * time.Minute)
	for _, call := range calls {
		p := rig.Answer[op.Payment](a.World, call)
		a.Must(p.Failure == nil || p.Failure.Code != op.PeerOffline, "no payer is told that the payee is offline", p.Failure)
		statuses = append(statuses, p.Status)
	}
	return statuses
}

func TestTheFirstOfTwoPayersInPartsPaysAnInvoiceThatBuysRoom(t *testing.T) {
	for name, phone := range map[string]rig.Options{"a splice": {}, "a channel": {Features: lnwire.Offered().Without(lnwire.SpliceOnArrival)}} {
		for _, overtakes := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				a := newArrival(t, rig.Options{}, phone)
				require.Equal(t, []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed}, a.interleave(inTwo, inTwo, overtakes))
				for _, c := range a.hub.Channels() {
					require.Zero(t, c.Owed)
				}
			})
		}
	}
}

func TestTheFirstOfTwoPayersInPartsPaysOverRoomThatCameSinceTheInvoice(t *testing.T) {
	withRoom := func() (*arrival, *rig.End) {
		a := newArrival(t, rig.Options{}, rig.Options{})
		return a, a.Open(a.hub, 1_000_000, 0, a.phone.Node)[0]
	}
	alone, control := withRoom()
	alone.send()
	require.Equal(t, op.InvoicePaid, alone.status())
	for _, overtakes := range []bool{false, true} {
		a, room := withRoom()
		mostFirst := splitPayer{200_000_000, 150_000_000} // The two late parts add up to less than the invoice.
		require.Equal(t, []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed}, a.interleave(mostFirst, mostFirst, overtakes))
		require.Equal(t, control.View().Remote, room.View().Remote, "the payee gets what one payer would have brought")
		require.Len(t, a.phone.Channels(), 2)
	}
}

func TestTheFirstOfTwoPayersPaysOverRoomThoughTheHubFailsOverBetweenTheirParts(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.Open(a.hub, 1_000_000, 0, a.phone.Node)
	a.betweenParts = func() {
		a.hub.Failover(a.hub.ShardOf(a.phone.ID[:]))
		a.Heal()
		a.Advance(3 * time.Second)
	}
	mostFirst := splitPayer{200_000_000, 150_000_000}
	require.Equal(t, []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed}, a.interleave(mostFirst, mostFirst, false))
}

func TestTheFirstOfTwoPayersPaysThoughTheirPartsOverfillAnOrder(t *testing.T) {
	t.Parallel()
	inThree := splitPayer{1_300_000_000, 700_000_000, 700_000_000}
	splits := []splitPayer{inThree, {300_000_000, 1_850_000_000}, {1_300_000_000, 800_000_000}, {1_850_000_000, 300_000_000}}
	for name, phone := range map[string]rig.Options{"a splice": {}, "a channel": {Features: lnwire.Offered().Without(lnwire.SpliceOnArrival)}} {
		for i, first := range splits {
			for j, second := range splits {
				for _, overtakes := range []bool{false, true} {
					t.Run(fmt.Sprint(name, i, j, overtakes), func(t *testing.T) {
						a := newArrival(t, rig.Options{}, phone)
						a.pay = a.invoice(a.phone.Node, 2_000_000_000)
						require.Equal(t, []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed}, a.interleave(first, second, overtakes))
						for _, c := range a.hub.Channels() {
							require.Zero(t, c.Owed)
						}
					})
				}
			}
		}
	}
}
