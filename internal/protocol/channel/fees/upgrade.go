package fees

import "harborlane.example/spliced/internal/money/risk"

// An earlier release let a peer have more outputs than CheckOutputs does, and the peer can take back neither those nor
// what it had signed at the upgrade. So it may have twice as many until they have gone, or we take on more that it could steal.

// grace is how far a channel has come since its upgrade.
type grace uint8

const (
	// unheard is what such a release's records give: the peer has signed nothing since.
	unheard grace = iota
	// crowded says that each commitment since has had too many outputs for us to take a payment.
	crowded
	judged
)

// unexcused is what counts toward a refusal. A cheat can send the same, so it is never less than half.
func (g grace) unexcused(o risk.Outputs) int {
	if g == judged {
		return o.All()
	}
	return (o.All() + 1) / 2
}

// NoteCommitment follows each that the peer signs.
func (a *Allowance) NoteCommitment() {
	if a.Grace == judged {
		return
	}
	a.Grace = judged
	o := a.host.Outline()
	outputs := o.Outputs.WithAllowed(0).All()
	if a.Allowed == 0 && (a.terms.Opener && outputs > a.host.Limits().FeeRoom(&o, o.Highest) || outputs > a.host.Limits().CloseRoom(o.Floor, o.Market)) {
		a.Grace = crowded
	}
}

// Admitted follows each payment that we offer or take. While the peer is unheard, all of its own date from before the upgrade.
func (g *grace) Admitted(h risk.HTLC, s risk.Stake, l *risk.Policy) {
	if (*g == crowded || *g == unheard && !h.Incoming) && h.Output && s.Total > l.MaxHeldUp.Msat() {
		*g = judged
	}
}
