package judge

import (
	"testing"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestOnlyAnOldPayerWithAnOldHintMayFindNoRoute(t *testing.T) {
	// The payment is made and refused at 50, and its payee has been upgraded at 10.
	for name, times := range map[string]struct{ payer, hub, window float64 }{
		"the channel gains the window meanwhile": {payer: 80, hub: 49, window: 51},
		"forged: the payer has been upgraded":    {payer: 20, hub: 49, window: 51},
		"forged: the hub has not been":           {payer: 80, hub: 60, window: 61},
		"forged: the hint is a new one":          {payer: 80, hub: 30, window: 31},
	} {
		hinted := func(at float64, delta uint32) *record.Call {
			return answered(at, phone, &pb.GetChannelResponse{Channel: &pb.Channel{Status: open, Hint: &pb.Hint{Policy: &pb.Policy{ExpiryDeltaBlocks: delta}}}})
		}
		sends := []*record.Call{exchange(50, "pay-1", &pb.KeysendRequest{}, nil)}
		failWith(sends[0], "no_route")
		j := handBuilt(nil, sends[0], hinted(5, 80), hinted(times.window, 80+claimWindow))
		for node, at := range map[string]float64{"payer": times.payer, record.Hub: times.hub, phone: 10} {
			j.Faults = append(j.Faults, record.Fault{Kind: record.Upgrade, Node: node, End: at})
		}
		j.checkRefusals(&payment{payer: "payer", payee: phone, calls: sends, sends: sends})
		assertVerdict(t, name, j)
	}
}
