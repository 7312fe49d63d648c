package onchain

// void ends a channel whose funding will never be mined. Nothing can be claimed, by us or by the peer.
func (t *pass) void() {
	s := &t.state
	for i, h := range t.snap.HTLCs {
		p := &s.HTLCs[i]
		if !h.Offered || p.Reported {
			continue
		}
		p.Reported = true
		if p.Preimage != nil || !p.Undecided {
			// The peer may have passed a payment of ours on before the channel closed.
			t.result.Outcomes = append(t.result.Outcomes, Outcome{ID: h.ID, Origin: h.Origin, Preimage: p.Preimage, Undecided: h.Own && p.Preimage == nil})
		}
	}
	t.keepLeases()
	t.returnCoins()
	t.result.Status = Status{Final: true, Settled: true, Finished: len(s.Coins) == 0 && s.Asking == 0}
}
