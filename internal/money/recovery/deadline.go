package recovery

// A deadline can make it worth the risk to publish a commitment that the peer has not confirmed. One that has
// passed cannot, since that is just what a stale disk would show. A payment of our own loses nothing by waiting.

const (
	// BriefWait is how many blocks the peer has to answer in, while waiting would lose an HTLC.
	BriefWait = 2
	// forwardLead is what a Suspect channel leaves itself to get the close of an expired forward mined.
	forwardLead = 18
)

// Claim describes an incoming HTLC that is due to be claimed on chain.
type Claim struct {
	Expired bool
	// LastCall says that it has only the blocks left that it takes to enforce it.
	LastCall bool
	// Costly says that a wait for the last call would put much at stake: the claims are large beside our balance, or fees are rising past them.
	Costly bool
}

// RisksClaim reports whether the channel goes on chain for a claim. watched counts the blocks that the peer has had to answer in.
func (g *Guard) RisksClaim(c Claim, watched int32) bool {
	switch freshness := g.toPublish(); {
	case freshness == Current:
		return true
	case freshness == Stale || watched < BriefWait || c.Expired:
		return false
	default:
		return c.LastCall || freshness == Unverified && c.Costly
	}
}

// Forward describes an expired outgoing HTLC, by the blocks that are left to get the commitment and the timeout mined.
type Forward struct{ ToCommit, ToTimeOut int32 }

// RisksForward is RisksClaim for a forward.
func (g *Guard) RisksForward(f Forward, watched int32) bool {
	switch freshness := g.Freshness(); {
	case freshness == Current:
		return true
	case freshness == Stale || watched < BriefWait:
		return false
	case freshness == Suspect:
		return 0 < f.ToCommit && f.ToCommit <= forwardLead
	}
	return f.ToTimeOut > 0 || watched >= Patience
}
