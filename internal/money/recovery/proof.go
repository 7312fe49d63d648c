package recovery

// Proof is a peer's or the chain's evidence that the node has had a later state than its records show.
// One restore yields many, as the peers return over weeks, and only the first may halt the node.
type Proof struct {
	// Unexplained says that no sign of a restore, and no earlier proof, came after the state that it disproves.
	// The restore was then one of whole hosts, and any group may have gone back.
	Unexplained bool `cbor:"1,keyasint,omitzero"`
}

// Obey halts the group if a proof shows a restore that it may have been part of, and has not dealt with.
// The group must then store its History in the same record as all that it does about that.
func (t *Trust) Obey(p Proof) bool {
	if t.proved || t.Explains(p) {
		return false
	}
	t.Halted, t.Proved, t.proved = true, t.signs, true
	return true
}

// Explains reports whether a Proof may be of a restore that has been proved already.
func (t *Trust) Explains(p Proof) bool { return !p.Unexplained && t.signs == t.Proved }

// Testify returns the Proof of a channel that has turned out to have had a later state. Each channel gives one at most.
func (g *Guard) Testify(t *Trust) (p Proof, first bool) {
	first, g.Testified = !g.Testified, true
	return Proof{Unexplained: g.Epoch == t.Epoch() || t.proofs != 0 && (g.Agreed == t.Epoch() || !t.Alone && g.Confirmed == t.Epoch())}, first
}
