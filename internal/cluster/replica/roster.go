package replica

import (
	"cmp"
	"maps"
)

// listing is what the operator has said about a machine since the node began.
type listing struct {
	// Mesh and Peer are empty for a founder, whose addresses are in every machine's settings.
	Mesh    string `cbor:"1,keyasint,omitempty" json:"mesh,omitempty"`
	Peer    string `cbor:"2,keyasint,omitempty" json:"peer,omitempty"`
	Drained bool   `cbor:"3,keyasint,omitempty" json:"drained,omitempty"`
}

// merge has no addresses to choose between, since the registry gives a number once. It still prefers the
// greater, so that no order of merging can matter. Draining is for good.
func (l listing) merge(other listing) listing {
	drained := l.Drained || other.Drained
	if cmp.Or(cmp.Compare(other.Mesh, l.Mesh), cmp.Compare(other.Peer, l.Peer)) > 0 {
		l = other
	}
	l.Drained = drained
	return l
}

// roster has the listings by machine. It only grows, and merges to the same in any order, so the
// machines just pass theirs round. It says where replicas should go. Who holds one is decided by each
// group's own log, so a stale roster loses nothing. A roster is never changed in place.
type roster map[int]listing

func (r roster) merge(other roster) roster {
	merged := roster{}
	maps.Copy(merged, r)
	for machine, l := range other {
		merged[machine] = merged[machine].merge(l)
	}
	return merged
}

// knows reports whether the other roster has nothing new for this one.
func (r roster) knows(other roster) bool {
	for machine, l := range other {
		if have := r[machine]; have.merge(l) != have {
			return false
		}
	}
	return true
}
