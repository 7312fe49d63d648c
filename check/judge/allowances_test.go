package judge

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// These sequences are too rare to count on in a run, so their records are built by hand.

const phone = "phone1"

func answered(at float64, node string, response proto.Message) *record.Call {
	return &record.Call{Start: at, End: at + 0.1, Node: node, Result: record.OK, Response: response}
}

func at(seconds float64) *timestamppb.Timestamp {
	return timestamppb.New(time.Time{}.Add(time.Duration(seconds * float64(time.Second))))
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

// leaver is a run in which the phone's channel is called to a settlement at 20 s and left out, and another
// member, which signed the draft at height 10, drops it at height 17.
type leaver struct {
	leftOut     string
	released    string
	splice      *pb.Splice // the phone's, as listed at 19 s
	coin        int32      // the height of what the spend spends, if not the phone's funding
	spend       int32
	withdrawals []float64
}

func (l leaver) excused() bool {
	calls := []*record.Call{
		viewed(19, &pb.Channel{ChannelId: "left", Alias: "hub's", NodeId: "phone's id", FundingOutpoint: "left:0"}),
		answered(19, phone, &pb.GetChannelResponse{Channel: &pb.Channel{ChannelId: "left", Alias: "phone's"}}),
		listed(19, phone, l.splice),
		viewed(21, hubsEnd("funding:0", &pb.Candidate{FundingOutpoint: "draft:0", SettlementId: 1, Signed: true})),
		viewed(35, hubsEnd("funding:0")),
		answered(101, record.Hub, &pb.GetSettlementResponse{Settlement: &pb.Settlement{
			SettlementId: 1, CreatedAt: at(20), Transactions: []*pb.SettlementTransaction{{Txid: l.released}},
			Members: []*pb.Member{{Channel: "hub's", NodeId: "phone's id", LeftOut: l.leftOut}},
		}}),
	}
	for _, at := range l.withdrawals {
		calls = append(calls, answered(at, phone, &pb.WithdrawResponse{Txid: "spend"}))
	}
	input := "coin:0"
	if l.coin == 0 {
		input = "left:0"
	}
	j := handBuilt([]record.Tx{{ID: "coin", Height: l.coin}, {ID: "spend", Height: l.spend, Inputs: []string{input}}}, calls...)
	member := end{record.Hub, "channel"}
	j.checkSignedKept(member, j.views[member])
	return len(j.Breaches) == 0
}

func TestADroppedDraftNeedsAMemberThatLeftAndSpent(t *testing.T) {
	honest := func() leaver {
		in := &pb.Splice{IdempotencyKey: "in", Channel: "phone's", AmountSat: 30_000, CreatedAt: at(18)}
		return leaver{leftOut: "it left", released: "later", splice: in, coin: 8, spend: 15, withdrawals: []float64{25}}
	}
	closes := func(l *leaver) { l.coin, l.withdrawals = 0, nil }
	assert.True(t, honest().excused(), "it spends a coin")
	closed := honest()
	closes(&closed)
	assert.True(t, closed.excused(), "it closes its channel")

	for name, forge := range map[string]func(*leaver){
		"nobody left":                         func(l *leaver) { l.leftOut = "" },
		"the draft was released":              func(l *leaver) { l.released = "draft" },
		"the spend is not final":              func(l *leaver) { l.spend = 16 },
		"the close is not final":              func(l *leaver) { closes(l); l.spend = 16 },
		"the funding had been replaced":       func(l *leaver) { closes(l); l.spend = 7 },
		"the coin was not yet spendable":      func(l *leaver) { l.coin = 9 },
		"an earlier withdrawal is repeated":   func(l *leaver) { l.withdrawals = []float64{15, 25} },
		"it was a splice-out":                 func(l *leaver) { l.splice.AmountSat = -30_000 },
		"the splice was of another channel":   func(l *leaver) { l.splice.Channel = "another" },
		"the splice had ended":                func(l *leaver) { l.splice.Status = pb.SpliceStatus_SPLICE_STATUS_CANCELLED },
		"the splice was asked for afterwards": func(l *leaver) { l.splice.CreatedAt = at(22) },
	} {
		l := honest()
		forge(&l)
		assert.False(t, l.excused(), name)
	}
}

func TestOnlyAReplacementThatLacksTheChannelEndsItsPendingAmount(t *testing.T) {
	type scene struct {
		node          string
		viewedAt      float64
		replacements  []float64 // when each was released
		member        string    // the one of them that has the channel
		pending       int64
		confirmations int32
		broken        bool
	}
	for name, s := range map[string]scene{
		"left out":                    {node: record.Hub, viewedAt: 21, replacements: []float64{20}},
		"just taken back":             {node: record.Hub, viewedAt: 31, replacements: []float64{20, 30}, member: "third"},
		"taken back before a calm":    {node: record.Hub, viewedAt: 51, replacements: []float64{20, 30}, member: "third", broken: true},
		"never replaced":              {node: record.Hub, viewedAt: 21, broken: true},
		"not yet replaced":            {node: record.Hub, viewedAt: 19, replacements: []float64{20}, broken: true},
		"replaced with the channel":   {node: record.Hub, viewedAt: 21, replacements: []float64{20}, member: "second", broken: true},
		"mined all the same":          {node: record.Hub, viewedAt: 31, replacements: []float64{20}, confirmations: 1, broken: true},
		"an amount of no candidate's": {node: record.Hub, viewedAt: 21, replacements: []float64{20}, pending: 1, broken: true},
		"at the member":               {node: phone, viewedAt: 21, replacements: []float64{20}, broken: true},
	} {
		settlement := &pb.Settlement{SettlementId: 1}
		for i, released := range append([]float64{10}, s.replacements...) {
			settlement.Transactions = append(settlement.Transactions, &pb.SettlementTransaction{Txid: []string{"first", "second", "third"}[i], ReleasedAt: at(released)})
		}
		ch := hubsEnd("funding:0", &pb.Candidate{FundingOutpoint: "first:0", SettlementId: 1, Signed: true, LocalChangeSat: 500, Confirmations: s.confirmations})
		if ch.PendingSat = s.pending; s.member != "" {
			ch.Candidates = append(ch.Candidates, &pb.Candidate{FundingOutpoint: s.member + ":0", SettlementId: 1, Signed: true, LocalChangeSat: 500})
		}
		txs := []record.Tx{{ID: "funding", Height: 1}}
		if s.confirmations > 0 {
			txs = append(txs, record.Tx{ID: "first", Height: 12})
		}
		j := handBuilt(txs, answered(s.viewedAt, s.node, &pb.GetChannelResponse{Channel: ch}), answered(100, record.Hub, &pb.GetSettlementResponse{Settlement: settlement}))
		here := end{s.node, ch.ChannelId}
		assert.Equal(t, s.broken, !j.countsOnlyWhatIsFinal(here, j.views[here][0]), name)
	}
}
