package pacing

import "time"

// On a full channel, most socket writes would hold one preimage and nothing else. So on a crowded machine,
// while a revocation is due, a preimage rides with the write that answers it. That costs the payer half a
// round on average. A distant peer is spared it, since its payments are the slowest already.
// See journal/gathering.md.
const nearRound = 100 * time.Millisecond

// rounds times a connection's signatures, each until its revocation.
type rounds struct {
	began time.Time
	// near says that one was quick. It is never taken back, or a hub that fell behind would make more
	// writes for that reason.
	near bool
}

// MayRide reports whether a preimage that is sent now can wait for the next write.
func (p *Pacer) MayRide() bool {
	return p.node.Crowded && p.commits.AwaitsRevocation() && p.rounds.near
}

// EndRound lets out what was riding, whether or not a signature follows.
func (p *Pacer) EndRound() {
	p.rounds.near = p.rounds.near || p.node.Now.Sub(p.rounds.began).Abs() < nearRound
	p.host.Conn().Riding = 0
}
