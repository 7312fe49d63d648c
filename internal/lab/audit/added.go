package audit

import "time"

// roundTripsPerPeer is how many BOLT 2 needs with the payer, and as many with the payee, until the payer has its proof.
const roundTripsPerPeer = 2

// added gathers what the clear and the splicing payments took beyond the network's delay. That is the hub's doing, and a
// little of it the peers'.
type added struct {
	measured histogram
	bySecond map[int]*histogram
}

func (a *auditor) countAdded(p *outcome) {
	if p.class != Clear && p.class != Splicing || a.isOutside(p.Payment) {
		return
	}
	beyond := p.latency
	if !p.failed() {
		payer, payee := &a.plan.Peers[a.channels[p.From].Peer], &a.plan.Peers[a.channels[p.To].Peer]
		beyond -= roundTripsPerPeer * (payer.RTT + payee.RTT)
	}
	second := int(p.At / time.Second)
	if a.added.bySecond[second] == nil {
		a.added.bySecond[second] = &histogram{coarse: true}
	}
	a.added.bySecond[second].add(beyond)
	if p.At >= a.plan.Warmup {
		a.added.measured.add(beyond)
	}
}

func (a *auditor) reportAdded() {
	a.result.P50Added, a.result.P99Added = a.added.measured.percentile(50), a.added.measured.percentile(99)
	for n, times := range a.added.bySecond {
		if s := a.second(time.Duration(n) * time.Second); s != nil {
			s.P50Added, s.P99Added = times.percentile(50), times.percentile(99)
		}
	}
}
