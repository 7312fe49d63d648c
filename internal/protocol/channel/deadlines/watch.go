// Package deadlines decides when an HTLC must take its channel on chain. It weighs the CLTV expiry, a rise in fees, the
// claim window, whether the peer has had time to answer, and whether our state may be a stale backup.
package deadlines

import (
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// Host is what a Watch asks of its channel.
type Host interface {
	Position() *risk.Position
	Limits() *risk.Policy
	// HasCandidates reports whether a splice may confirm ahead of a close.
	HasCandidates() bool
	// NeedsPrepaid reports whether we may have no UTXO with which to pay for a claim.
	NeedsPrepaid() bool
}

// State is what a Watch remembers. The channel stores it.
type State struct {
	Rise rise `cbor:"17,keyasint,omitzero"`
	Run  *run `cbor:"41,keyasint,omitzero"`
}

// Watch decides when an HTLC must take its channel on chain. It changes nothing but its own state.
type Watch struct {
	*State
	asking asking

	host    Host
	node    *base.Node
	terms   *commitments.Terms
	commits *commitments.State
	guard   *recovery.Guard
}

// NewWatch returns that of one channel.
func NewWatch(host Host, p base.Parts, state *State) Watch {
	return Watch{State: state, host: host, node: p.Node, terms: p.Terms, commits: p.Commits, guard: p.Guard}
}

// AllowanceLapsed reports whether an honest peer would by now have answered the cut that a rise calls for.
func (w *Watch) AllowanceLapsed() bool { return w.node.Lasted(w.Rise.Outgrown, lapseBlocks) }
