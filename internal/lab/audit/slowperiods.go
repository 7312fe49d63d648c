package audit

import (
	"maps"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/lab/workload"
)

// SlowPeriod is a run of seconds in each of which over 1% of the payments were slow. It says what most of those had in
// common, so that a machine that stalled can be told from a busy shard, a busy merchant or a busy host of the lab.
type SlowPeriod struct {
	Start   int `json:"start_s"`
	End     int `json:"end_s"`
	Offered int `json:"offered"`
	Slow    int `json:"slow"`
	// Shard goes by the map that the hub began with.
	Machine  Suspect `json:"machine"`
	Shard    Suspect `json:"shard"`
	Peer     Suspect `json:"peer"`
	PeerHost Suspect `json:"peers_host"`
	// Machines has the means over these seconds.
	Machines []Machine `json:"machines"`
	// Peers has them for the suspected peers host. PeersStalled says that its workers' stalls add up to the whole period.
	Peers        Host `json:"peers"`
	PeersStalled bool `json:"peers_stalled"`
}

// Suspect is the one of its kind that the most slow payments passed through.
type Suspect struct {
	Number int `json:"number"`
	Slow   int `json:"slow"`
}

// passages counts slow payments by the number of something that they passed through.
type passages map[int]int

func (p passages) add(from, to int) {
	p[from]++
	if to != from {
		p[to]++
	}
}

// slowSecond holds the slow payments that were scheduled in one second.
type slowSecond struct{ machines, shards, peers, peerHosts passages }

type slowness struct {
	shards   *slot.Map
	bySecond map[int]slowSecond
}

func (a *auditor) countSlow(pay *workload.Payment) {
	if a.slowness.shards == nil {
		a.slowness = slowness{slot.Founding(max(1, a.run.Rig.HubShards)), map[int]slowSecond{}}
	}
	second := int(pay.At / time.Second)
	s, ok := a.slowness.bySecond[second]
	if !ok {
		s = slowSecond{passages{}, passages{}, passages{}, passages{}}
		a.slowness.bySecond[second] = s
	}
	from, to, hosts := &a.channels[pay.From], &a.channels[pay.To], max(1, len(a.run.PeerHosts))
	fromEnds, _ := from.at(pay.At)
	toEnds, _ := to.at(pay.At)
	s.machines.add(fromEnds.hub.Machine, toEnds.hub.Machine)
	s.shards.add(int(a.slowness.shards.OwnerOfKey(from.opened.Peer[:])), int(a.slowness.shards.OwnerOfKey(to.opened.Peer[:])))
	s.peers.add(from.Peer, to.Peer)
	s.peerHosts.add(from.Peer%hosts, to.Peer%hosts)
}

func (a *auditor) reportSlowPeriods() {
	var periods []SlowPeriod
	for _, s := range a.result.Timeline {
		if !abnormal(s) {
			continue
		}
		if len(periods) == 0 || periods[len(periods)-1].End < s.T {
			periods = append(periods, SlowPeriod{Start: s.T})
		}
		p := &periods[len(periods)-1]
		p.End, p.Offered, p.Slow = s.T+1, p.Offered+s.Offered, p.Slow+s.Slow
	}
	var slow, slowInStalls int
	for i := range periods {
		p := &periods[i]
		p.Machine = a.suspect(p, func(s slowSecond) passages { return s.machines })
		p.Shard = a.suspect(p, func(s slowSecond) passages { return s.shards })
		p.Peer = a.suspect(p, func(s slowSecond) passages { return s.peers })
		p.PeerHost = a.suspect(p, func(s slowSecond) passages { return s.peerHosts })
		p.Machines = a.machines(p.Start, p.End)
		if p.PeerHost.Number < len(a.run.PeerHosts) {
			// A stall is counted when it ends, and a payment is still under way in the second after it was due.
			p.Peers = hostOf(usageIn(a.run.PeerHosts[p.PeerHost.Number], p.Start, p.End+1))
			p.Peers.Slow = p.PeerHost.Slow
		}
		p.PeersStalled = time.Duration(p.Peers.Stalls) >= time.Duration(p.End-p.Start)*time.Second
		slow += p.Slow
		if p.PeersStalled {
			slowInStalls += p.Slow
		}
	}
	a.result.SlowPeriods, a.result.PeersStalled = periods, 2*slowInStalls > slow
}

func (a *auditor) suspect(p *SlowPeriod, kind func(slowSecond) passages) (most Suspect) {
	sums := passages{}
	for second := p.Start; second < p.End; second++ {
		for number, slow := range kind(a.slowness.bySecond[second]) {
			sums[number] += slow
		}
	}
	for _, number := range slices.Sorted(maps.Keys(sums)) {
		if sums[number] > most.Slow {
			most = Suspect{number, sums[number]}
		}
	}
	return most
}
