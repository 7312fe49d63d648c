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
	// Each change of Zone gets the next revision from the registry. The settings files have revision 0.
	Zone         string `cbor:"10,keyasint,omitzero" json:"zone,omitempty"`
	ZoneRevision uint32 `cbor:"11,keyasint,omitzero" json:"zone_revision,omitempty"`
	// Replicas is revised likewise. It holds for the whole node, and is kept in the listing of machine 0.
	Replicas         int    `cbor:"12,keyasint,omitzero" json:"replicas,omitempty"`
	ReplicasRevision uint32 `cbor:"13,keyasint,omitzero" json:"replicas_revision,omitempty"`
	// HandOver needs format.HandOvers.
	HandOver HandOver `cbor:"14,keyasint,omitzero" json:"hand_over,omitempty"`
}

// HandOver says how far a drained machine has got with its history of forwards. It only rises.
type HandOver uint8

// The stages.
const (
	// NotSeen is a machine that has not been reached since its drain.
	NotSeen HandOver = iota
	// HandingOver is one that has, and may have forwards that the others lack.
	HandingOver
	// HandedOver is one whose forwards the others have, or the operator has given up.
	HandedOver
)

// merge has no addresses to choose between, since the registry gives a number once. It still prefers the
// greater, so that no order of merging can matter. Draining is for good.
func (l listing) merge(other listing) listing {
	if cmp.Or(cmp.Compare(other.Mesh, l.Mesh), cmp.Compare(other.Peer, l.Peer)) > 0 {
		l.Mesh, l.Peer = other.Mesh, other.Peer
	}
	if cmp.Or(cmp.Compare(other.ZoneRevision, l.ZoneRevision), cmp.Compare(other.Zone, l.Zone)) > 0 {
		l.Zone, l.ZoneRevision = other.Zone, other.ZoneRevision
	}
	if cmp.Or(cmp.Compare(other.ReplicasRevision, l.ReplicasRevision), cmp.Compare(other.Replicas, l.Replicas)) > 0 {
		l.Replicas, l.ReplicasRevision = other.Replicas, other.ReplicasRevision
	}
	l.Drained, l.HandOver = l.Drained || other.Drained, max(l.HandOver, other.HandOver)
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

// count returns how many machines there have been, given that there were at least so many.
func (r roster) count(atLeast int) int {
	for machine := range r {
		atLeast = max(atLeast, machine+1)
	}
	return atLeast
}

// active is count without the drained ones.
func (r roster) active(atLeast int) int {
	active := r.count(atLeast)
	for _, l := range r {
		if l.Drained {
			active--
		}
	}
	return active
}

func (r roster) drained(machine int) bool { return r[machine].Drained }
