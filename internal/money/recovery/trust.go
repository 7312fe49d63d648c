package recovery

// History is what a group stores about the times that its disk was found stale.
type History struct {
	// Verdict and Replicated are the Evidence's Rollback and Rollbacks at the last such finding that the group has dealt with.
	// They are apart because only the second outlasts a single machine's becoming a cluster.
	Verdict    uint64 `cbor:"1,keyasint,omitzero"`
	Replicated uint32 `cbor:"4,keyasint,omitzero"`
	// Rollbacks counts them. A channel that was made under a lower count is stale for good.
	Rollbacks uint32 `cbor:"2,keyasint,omitzero"`
	// Halted says that the operator has yet to order the recovery from the last. Until then the node begins nothing.
	Halted bool `cbor:"3,keyasint,omitzero"`
	// Proved is the signs of a restore as they stood when a peer or the chain last proved one.
	Proved uint64 `cbor:"5,keyasint,omitzero"`
}

// Evidence is all that a group knows about its records when it starts.
type Evidence struct {
	Disk
	// Overrides counts the times that a cluster's group has gone on from disks which may lack confirmed records,
	// and Rollbacks those when the freshness marks proved that they did.
	Overrides, Rollbacks uint32
}

// Trust is a running group's view of its own records.
type Trust struct {
	History
	// Alone, Vaulted and Process are the Disk's.
	Alone, Vaulted bool
	Process        uint64
	// RolledBack says that this start is the first to deal with a finding that the records are stale.
	RolledBack bool
	// signs comes from the Evidence, and proofs from the peers.
	signs, proofs uint64
	// proved says that a Proof has been obeyed since the start.
	proved bool
}

// Assess weighs the evidence against what the group has stored. If the result has RolledBack, the group must store
// its History in the same record as all that it does about that.
func Assess(e Evidence, stored History) *Trust {
	t := &Trust{History: stored, Alone: e.Alone, Vaulted: e.Vaulted, Process: e.Process, signs: e.Imprint + uint64(e.Overrides)}
	// A mark that has been lost since says zero, which accuses nothing.
	if e.Rollback != 0 && e.Rollback != stored.Verdict || e.Rollbacks != 0 && e.Rollbacks != stored.Replicated {
		t.History, t.RolledBack = History{Verdict: e.Rollback, Replicated: e.Rollbacks, Rollbacks: stored.Rollbacks + 1, Halted: true}, true
	}
	return t
}

// NoteProofs takes a number that changes with each run in which the disk has proved stale. One channel's proof is
// a sign for the others.
func (t *Trust) NoteProofs(proofs uint64) { t.proofs = proofs }

// Epoch changes with each sign of a restore, and is zero if there has been none.
func (t *Trust) Epoch() uint64 { return t.signs + t.proofs }

// span names a time in which no record can be lost: a cluster's epoch, or within that a lone hub's process. It is zero if there is none.
func (t *Trust) span() uint64 {
	if t.Alone && t.Process == 0 {
		return 0
	}
	return t.Epoch() + t.Process
}

// MayHaveLostRecords reports whether any start, now or earlier, may have been on a restored disk.
func (t *Trust) MayHaveLostRecords() bool { return t.Alone || t.Epoch() != 0 }

// Doubts reports whether something that was stored in an epoch, before this start, may have changed in records that
// are lost. A cluster loses none within an epoch.
func (t *Trust) Doubts(epoch uint64) bool { return t.Alone || epoch != t.Epoch() }
