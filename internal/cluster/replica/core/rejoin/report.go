package rejoin

import (
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

// Question asks a member for its Report.
type Question struct {
	// Nonce keeps out answers from before the restart.
	Nonce uint64 `cbor:"1,keyasint"`
	// Lineage is as in a Core's LastWord, or zero.
	Lineage uint64 `cbor:"3,keyasint"`
	// Fence, unless it is zero, is a term that the member must have flushed before it answers.
	Fence uint64 `cbor:"4,keyasint,omitzero"`
}

// Report is what a replica says of its log and its disk.
type Report struct {
	Nonce uint64 `cbor:"1,keyasint"`
	Term  uint64 `cbor:"2,keyasint"`
	// Last counts unflushed entries too, since a leader sends entries before it has flushed them.
	Last terms.Position `cbor:"3,keyasint"`
	// Blank says that the disk was found empty, so that its ignorance proves nothing.
	Blank bool `cbor:"4,keyasint"`
	// Copied and Stale are as in a Core's Config. Stale ends once the sender has caught up.
	Copied bool `cbor:"5,keyasint"`
	Stale  bool `cbor:"17,keyasint,omitzero"`
	// Floor is an entry that every member is known to have flushed. One that lacks it, and has not
	// Joined since it started, has an old disk.
	Floor  uint64 `cbor:"6,keyasint"`
	Joined bool   `cbor:"7,keyasint"`
	Led    bool   `cbor:"8,keyasint"`
	// Settled says that the sender leads, and that no change of membership is under way in its log.
	Settled   bool      `cbor:"9,keyasint"`
	Condition Condition `cbor:"10,keyasint"`
	// Retiring says that the sender is about to stop.
	Retiring bool `cbor:"11,keyasint"`
	// Heard has the replicas that the sender has heard lately.
	Heard []int `cbor:"12,keyasint"`
	// DoubtsSideline says that the sidelined machine may have been recalled.
	DoubtsSideline bool `cbor:"13,keyasint"`
	// Lineage is as in a Question. Vouches says that the sender has heard no other lineage of the asker's machine since the asker's was in Raft.
	// While a machine is sidelined, it says only that no override can have passed the sender over.
	Lineage uint64 `cbor:"15,keyasint"`
	Vouches bool   `cbor:"16,keyasint"`
	// Fence is that of the question, which the sender has obeyed.
	Fence uint64 `cbor:"18,keyasint,omitzero"`
	// Overridden says that the operator has let the sender go on, and that it has yet to.
	Overridden bool `cbor:"19,keyasint,omitzero"`
	// LacksHistory says that the sender has yet to backfill its penalty history.
	LacksHistory bool `cbor:"20,keyasint,omitzero"`
	// Unsound says that it gives its entries to others, and not its rows. It needs format.UnsoundReports.
	Unsound bool `cbor:"21,keyasint,omitzero"`
	// Discarded says that it emptied itself once every other member had all its entries, and has neither joined nor restarted since.
	// So it still knows its term. It needs format.DiscardReports.
	Discarded bool `cbor:"22,keyasint,omitzero"`
}

// Condition is what speaks against a machine as a leader. The zero value is nothing.
type Condition struct {
	Unfit    bool          `cbor:"1,keyasint"`
	DiskWait time.Duration `cbor:"2,keyasint"`
	Slow     bool          `cbor:"3,keyasint"`
}

// bad reports whether the sender's disk is known to be empty or old.
func (r *Report) bad(floor uint64) bool { return r.Stale || r.short(floor) }

// doubtful reports whether it is bad, or may be.
func (r *Report) doubtful(floor uint64) bool { return r.bad(floor) || r.Copied && !r.Joined }

// short reports whether the logs alone show that.
func (r *Report) short(floor uint64) bool { return r.Blank || !r.Joined && r.Last.Index < floor }

// labelled reports whether the sender has a backup's rows, and has yet to join with them.
func (r *Report) labelled() bool {
	return !r.Joined && r.Last.Index > 0 && r.Term == r.Last.Term+terms.RollbackLeap
}
