// Package format numbers the forms of all that a node stores and its machines send each other, and says which one
// this process writes. A cluster's format is its cluster version: a new release goes on writing the previous format,
// so that the previous release can run beside it, until the operator finalizes the upgrade.
//
// docs/internals/storage.md explains how to introduce a format.
package format

import "sync/atomic"

// Number names a format.
type Number uint16

// active belongs to the process, because every encoder needs it. A process runs at most one machine of a cluster,
// and any other node is always at Newest.
var active atomic.Uint32

// Active returns the format that this process writes. It can rise at any moment, and never falls once a node has started.
func Active() Number {
	if n := active.Load(); n != 0 {
		return Number(n)
	}
	return Newest
}

// Activate is called with the format of the data directory, when that is opened and when it rises.
func Activate(n Number) {
	for was := active.Load(); was < uint32(n); was = active.Load() {
		active.CompareAndSwap(was, uint32(n))
	}
}

// State is where one machine stands.
type State struct {
	// Current is the format of its data directory, which is the one that it writes.
	Current Number `cbor:"1,keyasint" json:"format"`
	// Agreed says that the cluster was founded at Current or has been finalized at it. Otherwise Current is only the
	// oldest that some program on this machine could write, which binds no other machine.
	Agreed bool `cbor:"2,keyasint" json:"agreed"`
}
