package commitments

// PeerProfile is the set of ways in which a channel must allow for a peer of another implementation.
// docs/compatibility.md describes what was seen of each. Allowing for one costs little, so a peer is taken to have
// all that its feature bits do not rule out.
type PeerProfile uint32

// The quirks of Core Lightning.
const (
	// ChecksOnlyCurrentReserve applies the current funding's reserves to every pending splice.
	ChecksOnlyCurrentReserve PeerProfile = 1 << iota
	// NeedsOpenerAboveReserve neither pays an opener nor takes its commitments while the fee cuts into its reserve.
	NeedsOpenerAboveReserve
	// DropsItsPartOnRBF contributes nothing to a replacement of a splice that it has not proposed.
	DropsItsPartOnRBF
	// ForgetsUnsignedSplice never signs its inputs of a splice after a reconnection.
	ForgetsUnsignedSplice
	// AbortEndsReestablish retransmits nothing once it has answered next_funding with tx_abort.
	AbortEndsReestablish
	// RefusesDeepFeeCuts rejects an update_fee under its own mempool's minimum.
	RefusesDeepFeeCuts
	// ClosesOverFeeUpdate begins closing_signed while an update_fee is still unsigned.
	ClosesOverFeeUpdate
	// OverweighsFundingInput counts a splice's shared input as heavier than BOLT 3 does, and aborts if the fee is 1 sat short.
	OverweighsFundingInput
	// CannotAbortOwnSplice stores the splice that it has proposed at its last tx_complete, and fails the channel if we lack or abort it.
	CannotAbortOwnSplice

	// The quirks of lnd.

	// StrictReserve may fail the channel for a commitment whose fee takes it, as the opener, below its reserve.
	StrictReserve
	// IgnoresEarlyShutdown ignores a shutdown that comes before its channel is in use.
	IgnoresEarlyShutdown
	// ShutdownOvertakesAdds can read our shutdown before the HTLCs that came ahead of it, and then stops the channel in silence.
	ShutdownOvertakesAdds
	// MayIgnoreShutdown can leave our shutdown, or a signature that follows its own, unanswered until the next connection.
	MayIgnoreShutdown
	// HangsUpOnClosingFee gives no other sign that it refuses a closing fee.
	HangsUpOnClosingFee
	// AwaitsChannelReady sends no channel_reestablish for a pending channel until it has our channel_ready.
	AwaitsChannelReady
)

// Profile goes by what the peer said of itself when it last connected.
func (t *Terms) Profile() PeerProfile {
	const all = ^PeerProfile(0)
	switch {
	case !t.Foreign:
		return 0
	case t.Splices: // so it is not lnd
		return all &^ (StrictReserve | IgnoresEarlyShutdown | ShutdownOvertakesAdds)
	}
	return all
}

// Has reports whether the profile has that quirk.
func (p PeerProfile) Has(quirk PeerProfile) bool { return p&quirk != 0 }
