package channel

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

// mayRide reports whether a preimage that is sent now can wait for the next write.
func (c *Channel) mayRide() bool {
	return c.env.Crowded && c.commits.AwaitsRevocation() && c.session.rounds.near
}

// endRound lets out what was riding, whether or not a signature follows.
func (c *Channel) endRound() {
	s := c.session
	s.rounds.near = s.rounds.near || c.env.Now.Sub(s.rounds.began).Abs() < nearRound
	s.conn.Riding = 0
}
