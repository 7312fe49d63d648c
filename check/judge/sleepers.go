package judge

import (
	"math"
	"slices"
	"strings"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// All in seconds.
const (
	holdFor = 20.0 // the default in docs/configuration.md
	// holdSlack is for the hosts' clocks, and answerSlack for a failure or a forward to make its way.
	holdSlack   = 0.2
	answerSlack = 5.0
	// wakeWithin is the longest quiet before a ping, and the wait after a failover.
	wakeWithin = 30.0 + 10.0
)

// checkSleepers holds the payments to phones that were off to the time that their wake events named.
func (j *judge) checkSleepers() {
	wakes := map[string]*pb.Event{} // the first, by hash
	for _, c := range slices.Backward(j.Calls) {
		for _, e := range slices.Backward(eventsIn(c)) {
			if e.GetWake() != nil {
				wakes[e.GetWake().PaymentHash] = e
			}
		}
	}
	woken := map[string]bool{} // by payee
	for op, calls := range sorted(j.ops) {
		if !strings.HasPrefix(op, record.Asleep) {
			continue
		}
		payee := calls[0].Request.(*pb.KeysendRequest).NodeId
		var wake *pb.Event
		if i := slices.IndexFunc(calls, func(c *record.Call) bool { return paymentIn(c) != nil }); i >= 0 {
			wake = wakes[paymentIn(calls[i]).PaymentHash]
		}
		if woken[payee] = woken[payee] || wake != nil; wake != nil {
			j.checkHeld(calls[0], wake)
		}
	}
	for payee, was := range sorted(woken) {
		if !was {
			j.breach(Held, "no payment to %s raised a wake event while it was off", j.names[payee])
		}
	}
}

// checkSuspended checks that nothing is signed to a phone that has stopped, and that one which stops with a payment is woken.
func (j *judge) checkSuspended() {
	for _, f := range j.Faults {
		if f.Kind != record.SuspendIdle && f.Kind != record.SuspendHolding {
			continue
		}
		woken := false
		for _, c := range j.Calls {
			signed := c.Start > f.Start && c.End < f.End && slices.ContainsFunc(channelsIn(c), func(ch *pb.Channel) bool {
				return ch.NodeId == j.Nodes[f.Node] && ch.Htlcs > 0
			})
			if signed && f.Kind == record.SuspendIdle {
				j.breach(Suspended, "%s stopped at %.3f, and has an HTLC in %v", f.Node, f.Start, c)
				break
			}
			woken = woken || slices.ContainsFunc(eventsIn(c), func(e *pb.Event) bool {
				since := e.At.AsTime().Sub(j.Began).Seconds() - f.Start
				return e.GetWake().GetNodeId() == j.Nodes[f.Node] && e.GetWake().Reason == pb.WakeReason_WAKE_REASON_HTLC && since > -holdSlack && since < wakeWithin
			})
		}
		if f.Kind == record.SuspendHolding && !woken {
			j.breach(Suspended, "%s stopped at %.3f with a payment, and no wake came in time", f.Node, f.Start)
		}
	}
}

func (j *judge) checkHeld(send *record.Call, e *pb.Event) {
	j.Seen["payments held for a sleeper: "+send.Result]++
	from, until := e.At.AsTime().Sub(j.Began).Seconds(), e.GetWake().Until.AsTime().Sub(j.Began).Seconds()
	switch {
	case math.Abs(until-from-holdFor) > holdSlack:
		j.breach(Held, "%v is held from %.3f to %.3f", send, from, until)
	case send.End > until+answerSlack:
		j.breach(Held, "%v was to be held only until %.3f", send, until)
	case send.OK():
	case send.Result != "peer_offline" || send.End < until-holdSlack:
		j.breach(Held, "%v was to be held until %.3f", send, until)
	default:
		for _, c := range j.Calls {
			if c.Node == record.Hub && c.Start > from+holdSlack && c.End < until-answerSlack && slices.ContainsFunc(channelsIn(c), func(ch *pb.Channel) bool {
				return ch.Alias == e.GetWake().Channel && ch.Online
			}) {
				j.breach(Held, "%v was held until %.3f, and its payee was back in %v", send, until, c)
				return
			}
		}
	}
}
