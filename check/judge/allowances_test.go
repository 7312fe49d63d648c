package judge

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// These sequences are too rare to count on in a run, so their records are built by hand.

const phone = "phone1"

func answered(at float64, node string, response proto.Message) *record.Call {
	return &record.Call{Start: at, End: at + 0.1, Node: node, Result: record.OK, Response: response}
}

// hubsEnd is the hub's end of its channel with the phone.
func hubsEnd(funding string, candidates ...*pb.Candidate) *pb.Channel {
	return &pb.Channel{ChannelId: "channel", NodeId: "phone's id", Status: open, FundingOutpoint: funding, Candidates: candidates}
}

func viewed(at float64, ch *pb.Channel) *record.Call {
	return answered(at, record.Hub, &pb.GetChannelResponse{Channel: ch})
}

func listed(at float64, node string, splices ...*pb.Splice) *record.Call {
	return answered(at, node, &pb.ListSplicesResponse{Splices: splices})
}

// handBuilt has a block every 2 s, from height 0, and two rounds.
func handBuilt(txs []record.Tx, calls ...*record.Call) *judge {
	slices.SortStableFunc(calls, func(a, b *record.Call) int { return cmp.Compare(a.Start, b.Start) })
	r := &record.Record{
		Nodes: map[string]string{record.Hub: "hub's id", phone: "phone's id"},
		Calms: []float64{40, 90}, Audit: 100, Recovery: 110, Txs: txs, Calls: calls,
	}
	for height := range int32(60) {
		r.Tips = append(r.Tips, record.Tip{At: float64(2 * (height + 1)), Height: height})
	}
	return newJudge(r)
}

func TestAShareOfThePeersSpliceNeedsABump(t *testing.T) {
	first := &pb.Candidate{FundingOutpoint: "first:0", Signed: true}
	second := &pb.Candidate{FundingOutpoint: "second:0", Signed: true, LocalChangeSat: -600}
	third := &pb.Candidate{FundingOutpoint: "third:0", Signed: true}
	fourth := &pb.Candidate{FundingOutpoint: "fourth:0", Signed: true, LocalChangeSat: -600}
	greedy := &pb.Candidate{FundingOutpoint: "second:0", Signed: true, LocalChangeSat: -601}
	before, after := viewed(60, hubsEnd("funding:0", first)), viewed(62, hubsEnd("funding:0", first, second))
	// bump has no answer if its channel is nil.
	bump := func(at float64, ch *pb.Channel) *record.Call {
		c := answered(at, record.Hub, &pb.BumpSpliceResponse{Channel: ch})
		c.Method, c.Request = "BumpSplice", &pb.BumpSpliceRequest{Channel: "channel", FeeRateSatPerVbyte: 4}
		if ch == nil {
			c.Result, c.Response = record.NoAnswer, nil
		}
		return c
	}
	for _, test := range []struct {
		name    string
		charged int64
		calls   []*record.Call
	}{
		{"an answered bump", 600, []*record.Call{before, bump(61, hubsEnd("funding:0", first, second)), after}},
		{"an unanswered bump that a fault held up", 600, []*record.Call{bump(50, nil), before, after}},
		{"forged: the bump was of an earlier splice", 0, []*record.Call{bump(50, hubsEnd("older:0", third)), before, after}},
		{"forged: the bump was unanswered a round ago", 0, []*record.Call{bump(9, nil), before, after}},
		{"forged: nothing is replaced", 0, []*record.Call{bump(61, nil), viewed(62, hubsEnd("funding:0", second))}},
		{"forged: it is the one that is replaced", 0, []*record.Call{bump(61, nil), viewed(62, hubsEnd("funding:0", second, third))}},
		{"forged: the share is above the rate", 0, []*record.Call{before, bump(61, hubsEnd("funding:0", first, greedy))}},
		{"forged: one bump for two splices", 600, []*record.Call{before, bump(61, nil), after, viewed(80, hubsEnd("second:0", third, fourth))}},
	} {
		t.Run(test.name, func(t *testing.T) {
			const locked = pb.SpliceStatus_SPLICE_STATUS_LOCKED
			j := handBuilt([]record.Tx{{ID: "second"}, {ID: "fourth"}}, append(test.calls, listed(101, record.Hub),
				listed(101, phone, &pb.Splice{Txid: "second", Status: locked}, &pb.Splice{Txid: "fourth", Status: locked}))...)
			j.enterBumps()
			assert.Empty(t, j.Breaches)
			assert.Equal(t, -1000*test.charged, j.ledger[record.Hub].channels)
			assert.Equal(t, test.charged, j.paid["second"]+j.paid["fourth"])
		})
	}
}

func TestADroppedCandidateNeedsACoinThatCanHaveBeenItsOwn(t *testing.T) {
	for _, test := range []struct {
		name        string
		sat         int64
		height      int32 // the candidate is signed at 10
		withdrawals []float64
		excused     bool
	}{
		{"the coin fits", 30_500, 8, []float64{25}, true},
		{"forged: the coin is too small", 30_499, 8, []float64{25}, false},
		{"forged: the coin was not yet spendable", 30_500, 9, []float64{25}, false},
		{"forged: the coin confirmed after the signing", 30_500, 11, []float64{25}, false},
		{"forged: an earlier withdrawal is repeated", 30_500, 5, []float64{15, 25}, false},
		{"forged: a withdrawal from before the cancel is repeated", 30_500, 5, []float64{21.5, 25}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			calls := []*record.Call{
				listed(20.2, phone, &pb.Splice{IdempotencyKey: "in", AmountSat: 30_000, FeeSat: 500, Txid: "draft"}),
				viewed(21, hubsEnd("funding:0", &pb.Candidate{FundingOutpoint: "draft:0", SettlementId: 1, Signed: true})),
				listed(22, phone, &pb.Splice{IdempotencyKey: "in", AmountSat: 30_000, Status: pb.SpliceStatus_SPLICE_STATUS_CANCELLED}),
				viewed(35, hubsEnd("funding:0")),
			}
			for _, at := range test.withdrawals {
				calls = append(calls, answered(at, phone, &pb.WithdrawResponse{Txid: "withdrawal"}))
			}
			j := handBuilt([]record.Tx{
				{ID: "coin", Height: test.height, Outputs: []record.Output{{Sat: test.sat}}},
				{ID: "withdrawal", Height: 14, Inputs: []string{"coin:0"}},
			}, calls...)
			at := end{record.Hub, "channel"}
			j.checkSignedKept(at, j.views[at])
			assert.Equal(t, test.excused, len(j.Breaches) == 0, j.Breaches)
		})
	}
}
