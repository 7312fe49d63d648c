package judge

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// The small run has no sleeper, no suspension, no change of machines and no child, so their records are built by hand.

func TestAHeldPaymentKeepsItsTime(t *testing.T) {
	for _, test := range []struct {
		name             string
		result           string
		end, until, back float64 // it is sent at 50; an until of 0 is no wake event
		held             bool
	}{
		{"the payee stays away", "peer_offline", 70.1, 70, 80, true},
		{"the payee returns", record.OK, 56, 70, 55, true},
		{"the payee returns at the last moment", "peer_offline", 70.1, 70, 69.9, true},
		{"forged: a failover drops it", "peer_offline", 53, 70, 80, false},
		{"forged: a failover starts the wait again", "peer_offline", 76, 70, 80, false},
		{"forged: it waits longer than the setting", "peer_offline", 80.1, 80, 90, false},
		{"forged: it is not forwarded on the return", "peer_offline", 70.1, 70, 55, false},
		{"forged: it is shed on the return", "busy", 55.1, 70, 55, false},
		{"forged: nobody is told to wake the phone", "peer_offline", 70.1, 0, 80, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			send := &record.Call{Start: 50, End: test.end, Op: record.Asleep, Result: test.result, Request: &pb.KeysendRequest{NodeId: "phone's id"}}
			read := answered(101, "payer", &pb.GetPaymentResponse{Payment: &pb.Payment{PaymentHash: "hash"}})
			read.Op = send.Op
			calls := []*record.Call{send, read, viewed(test.back, &pb.Channel{Alias: "alias", Online: true})}
			if test.until > 0 {
				wake := &pb.Event_Wake{Wake: &pb.Wake{Channel: "alias", PaymentHash: "hash", Until: at(test.until)}}
				calls = append(calls, answered(50, record.Hub, &pb.SubscribeEventsResponse{Events: []*pb.Event{{At: at(50), Subject: wake}}}))
			}
			j := handBuilt(nil, calls...)
			j.checkSleepers()
			assert.Equal(t, test.held, len(j.Breaches) == 0, j.Breaches)
		})
	}
}

func TestASuspendedPhoneIsWokenAndNotSignedTo(t *testing.T) {
	for _, test := range []struct {
		name, kind string
		htlcs      int32
		wake       float64 // it is suspended from 50; 0 is no wake event
		held       bool
	}{
		{"a payment waits at the hub", record.SuspendIdle, 0, 0, true},
		{"forged: a payment is signed to it", record.SuspendIdle, 1, 0, false},
		{"it is woken for its HTLC", record.SuspendHolding, 1, 54, true},
		{"forged: it is never woken", record.SuspendHolding, 1, 0, false},
		{"forged: it is woken too late", record.SuspendHolding, 1, 91, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			calls := []*record.Call{viewed(55, &pb.Channel{NodeId: "its id", Htlcs: test.htlcs})}
			if test.wake > 0 {
				wake := &pb.Event_Wake{Wake: &pb.Wake{NodeId: "its id", Reason: pb.WakeReason_WAKE_REASON_HTLC}}
				calls = append(calls, answered(test.wake, record.Hub, &pb.SubscribeEventsResponse{Events: []*pb.Event{{At: at(test.wake), Subject: wake}}}))
			}
			j := handBuilt(nil, calls...)
			j.Nodes["suspended"], j.Faults = "its id", []record.Fault{{Start: 50, End: 95, Kind: test.kind, Node: "suspended"}}
			j.checkSuspended()
			assert.Equal(t, test.held, len(j.Breaches) == 0, j.Breaches)
		})
	}
}

func TestAWalletsChildIsAccountedFor(t *testing.T) {
	for _, test := range []struct {
		name, parent, owner string
		fee                 int64 // its parent pays out 5,000, and has change of 4,900
		held                bool
	}{
		{"it is within the limit", "withdrawal", record.Hub, 549, true},
		{"forged: it is over the limit", "withdrawal", record.Hub, 550, false},
		{"forged: no wallet lists it", "withdrawal", "", 300, false},
		{"forged: it bumps nothing", "", record.Hub, 300, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			j := handBuilt([]record.Tx{
				{ID: "grant", Inputs: []string{"coinbase:0"}, Outputs: []record.Output{{Sat: 10_000}}},
				{ID: "withdrawal", Inputs: []string{"grant:0"}, Outputs: []record.Output{{Sat: 4_900}, {Sat: 5_000}}},
				{ID: "child", Inputs: []string{"withdrawal:0"}, Outputs: []record.Output{{Sat: 4_900 - test.fee}}},
			}, answered(101, record.Hub, &pb.ListSettlementsResponse{}))
			j.paid["withdrawal"], j.bumpable[test.parent], j.ownSpends["child"] = 100, true, test.owner
			j.enterFees(nil)
			assert.Equal(t, test.held, len(j.Breaches) == 0, j.Breaches)
		})
	}
}

func TestADrainedMachineCanBeSpared(t *testing.T) {
	cluster := func(at float64, drained bool, unsettled string, holders ...int32) *record.Call {
		return answered(at, record.Hub, &pb.GetClusterResponse{
			Machines: []*pb.Machine{{Index: 0, Drained: drained}, {Index: 1}, {Index: 2}, {Index: 3}},
			Groups:   []*pb.Group{{Machines: holders}}, Unsettled: unsettled,
		})
	}
	for _, test := range []struct {
		name         string
		during, last *record.Call
		held         bool
	}{
		{"the replica moves", cluster(60, true, "moving", 0, 1, 2, 3), cluster(101, true, "", 1, 2, 3), true},
		{"forged: it is settled before the move", cluster(60, true, "", 0, 1, 2), cluster(101, true, "", 1, 2, 3), false},
		{"forged: it is settled with two replicas", cluster(60, true, "", 1, 2), cluster(101, true, "", 1, 2, 3), false},
		{"forged: the drain is forgotten", cluster(60, true, "moving", 0, 1, 2, 3), cluster(101, false, "", 1, 2, 3), false},
	} {
		t.Run(test.name, func(t *testing.T) {
			drain := answered(50, record.Hub, &pb.DrainMachineResponse{})
			drain.Method, drain.Request = "DrainMachine", &pb.DrainMachineRequest{Machine: proto.Int32(0)}
			j := handBuilt(nil, drain, test.during, test.last)
			j.checkMachines()
			assert.Equal(t, test.held, len(j.Breaches) == 0, j.Breaches)
		})
	}
}

func TestASettlementsChildIsAccountedFor(t *testing.T) {
	for _, test := range []struct {
		name        string
		named       string
		fee, budget int64 // the child on the chain pays 300, and its parent 100
		held        bool
	}{
		{"it is the one named", "child", 300, 400, true},
		{"it was mined before a dearer one", "later", 450, 550, true},
		{"forged: its fee is understated", "child", 299, 400, false},
		{"forged: it is dearer than the one named", "later", 200, 400, false},
		{"forged: none is named", "", 0, 400, false},
		{"forged: it is over the budget", "child", 300, 399, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			j := handBuilt([]record.Tx{
				{ID: "grant", Inputs: []string{"coinbase:0"}, Outputs: []record.Output{{Sat: 10_000}}},
				{ID: "parent", Inputs: []string{"grant:0"}, Outputs: []record.Output{{Sat: 9_900}}},
				{ID: "child", Inputs: []string{"parent:0"}, Outputs: []record.Output{{Sat: 9_600}}},
			}, answered(101, record.Hub, &pb.ListSettlementsResponse{Settlements: []*pb.Settlement{{
				Status: pb.SettlementStatus_SETTLEMENT_STATUS_LOCKED, ConfirmedTxid: "parent", FeeBudgetSat: test.budget,
				Transactions: []*pb.SettlementTransaction{{Txid: "parent", HubFeeSat: 100, ChildTxid: test.named, ChildFeeSat: test.fee}},
			}}}))
			j.enterFees(nil)
			assert.Equal(t, test.held, len(j.Breaches) == 0, j.Breaches)
			if test.held {
				assert.EqualValues(t, -400, j.ledger[record.Hub].wallet)
			}
		})
	}
}
