// Package fees keeps a channel's fees in step with the market: the commitment's feerate (update_fee), the fees of
// prepaid HTLC transactions, and the allowance that limits each end's HTLC outputs. Package risk prices a close for it.
package fees

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// MaxHTLCs is the most that BOLT 2 lets one end offer.
const MaxHTLCs = risk.MaxHTLCs

// An anchor commitment needs only to get into mempools, since its child pays for the rest.
const MaxCommitRate ln.FeeRate = 2500

// Host is what this package asks of its channel.
type Host interface {
	base.Host
	// Position describes what is at stake, and Outline is the part of it that is about the commitments alone.
	Position() *risk.Position
	Outline() risk.Commitments
	Limits() *risk.Policy
	// Room is what the balances leave at a feerate, also on the PlannedStakes of splices that are not yet signed.
	Room(rate ln.FeeRate) commitments.Room
	PlannedStakes() (inSettlement, queued *commitments.Stake)
	// Lingers reports whether our next signature is being held back for a later payment.
	Lingers() bool
	// ShutDown reports whether either end may have sent shutdown.
	ShutDown() bool
	// AllowanceLapsed reports whether the peer has had its time to answer a cut. ReviewRisk follows an answer.
	AllowanceLapsed() bool
	ReviewRisk()
	// Reconnect re-establishes the channel, which takes back our unsigned updates.
	Reconnect(reason string)
}

// State is what outlasts a connection. The channel stores it.
type State struct {
	// Prepays says that it has ever offered prepaid transactions, so that it cannot pass for one that has none.
	Prepays bool `cbor:"13,keyasint,omitzero"`
	// FeeFloor is a market rate that we have told the opener. It may lower the commitment's to no less than half of it.
	FeeFloor ln.FeeRate `cbor:"14,keyasint,omitzero"`
	// Allowed is the most outputs that the peer may have on offer by an allowance of ours, on any connection.
	// It is zero only on a channel of an earlier release, until its peer takes one.
	Allowed uint16 `cbor:"15,keyasint,omitzero"`
	Grace   grace  `cbor:"16,keyasint,omitzero"`
}

// Rates keeps the commitment's feerate, and the fees of prepaid HTLC transactions, in step with the market.
type Rates struct {
	*State
	estimates estimates

	host    Host
	node    *base.Node
	terms   *commitments.Terms
	commits *commitments.State
}

// NewRates returns those of one channel.
func NewRates(host Host, p base.Parts, state *State) Rates {
	return Rates{State: state, host: host, node: p.Node, terms: p.Terms, commits: p.Commits}
}

// BeginSession forgets the estimates of the last connection.
func (r *Rates) BeginSession() { r.estimates = estimates{} }

// Reestablish takes the estimate in the peer's channel_reestablish.
func (r *Rates) Reestablish(m *lnwire.ChannelReestablish) {
	r.ReceiveEstimate(m.Estimate)
	r.estimates.idleFrom = r.node.Now.Add(greetingWait)
}

// Allowance limits the HTLC outputs that each end may add, by what a close would cost.
type Allowance struct {
	*State
	allowances
	rates *Rates

	host    Host
	terms   *commitments.Terms
	commits *commitments.State
}

// NewAllowance returns that of the channel which has those Rates.
func NewAllowance(r *Rates) Allowance {
	return Allowance{State: r.State, rates: r, host: r.host, terms: r.terms, commits: r.commits}
}

// BeginSession forgets the allowances of the last connection.
func (a *Allowance) BeginSession() { a.allowances = allowances{} }

// Reestablish takes the allowance in the peer's channel_reestablish. tellsAwaiting says that the peer sets Awaiting
// whenever that is true. Without it, the peer then has no HTLC to repeat, and reads our allowance before it offers a new one.
func (a *Allowance) Reestablish(m *lnwire.ChannelReestablish, tellsAwaiting bool) {
	a.got = m.Allowance
	if a.rates.TakesAllowance() && !a.firm && tellsAwaiting && !m.Awaiting {
		a.confirm()
	}
}

// TakesAllowance reports whether the connected peer can be told an allowance.
func (r *Rates) TakesAllowance() bool { return r.host.Conn().Init.Has(lnwire.Allowances) }
