package workload

// Turn is the peers with numbers from First up to End. Their channels are consecutive too.
type Turn struct{ First, End int }

// ChannelsOf returns the numbers of a turn's channels.
func (s *Schedule) ChannelsOf(t Turn) (numbers []int) {
	for _, p := range s.Peers[t.First:t.End] {
		numbers = append(numbers, p.Channels...)
	}
	return numbers
}

// OnlineShare is the part of the time that one of the group spends in its periods online.
func (p Population) OnlineShare() float64 {
	if p.On == 0 {
		return 1
	}
	return p.On.Seconds() / (p.On + p.Off).Seconds()
}

// PeakOnline estimates the most peers that are connected at once before the arrivals stop.
func (w *Workload) PeakOnline(scale, load float64) int {
	// wokenSeconds is about how long a phone stays that was woken for a payment.
	const wokenSeconds = 8
	p := w.Phones
	online := p.OnlineShare()*float64(p.Count) + float64(w.Merchants.Count+w.RoutingPeers.Count)
	if p.On > 0 {
		// A suspended phone keeps its socket.
		online += p.SuspendShare * float64(p.Count) * w.Duration.Seconds() / (p.On + p.Off).Seconds()
	}
	for _, f := range w.Flows {
		if f.To == Phones || f.To == Everyone {
			online += f.Rate.Peak() * load * wokenSeconds
		}
	}
	for _, s := range w.Splices {
		online += float64(s.Requests)
	}
	return min(w.PeerCount(scale), int(online*scale)+1)
}
