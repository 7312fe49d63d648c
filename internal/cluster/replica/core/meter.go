package core

import (
	"sync/atomic"
	"time"
)

// Long is the time from which a Step, or one pass of a worker, is counted as having kept others waiting.
const Long = 50 * time.Millisecond

// Meter counts what a machine's Cores have done. It may be read from any goroutine.
type Meter struct {
	// StepTime is the nanoseconds that Steps took on all threads, for so many Events.
	StepTime, Events atomic.Int64
	// LoadTime is the same for the Steps that loaded a group, which those leave out. Loading counts the loads under way.
	LoadTime, Loading atomic.Int64
	// LongStepTime is the part of StepTime in shares that were Long. StallTime is the nanoseconds of a worker's Long passes, in
	// which none of its groups could be served.
	LongStepTime, StallTime atomic.Int64
	// GateTime is the nanoseconds from the start of a turn until its effects left, for so many Effects.
	GateTime, Effects atomic.Int64
	// Elections counts the leads won by a campaign, and not handed over.
	Elections atomic.Int64
	// Handovers counts the leads that it began to hand over, and SlowHandovers those of them that were
	// because this machine is slower than the others.
	Handovers, SlowHandovers atomic.Int64
	// UnsavedBytes is the memory that holds what the next checkpoint will save.
	UnsavedBytes atomic.Int64
	// Panics counts those that were contained.
	Panics atomic.Int64
	// DamageFound counts the times that stored data was found damaged, and Repairs the replicas that were discarded for that, to be copied again.
	DamageFound, Repairs atomic.Int64
	// Comparisons counts the times that a replica here has had the same rows as a majority, and Divergences the times that it has not.
	Comparisons, Divergences atomic.Int64
	// BackfilledBytes counts the penalty history that replicas have copied after they joined.
	BackfilledBytes atomic.Int64
	// HistoriesLost counts the groups that an override has had go on without their older penalty history.
	HistoriesLost atomic.Int64
	// ScrubbedBytes counts what has been read only to check it.
	ScrubbedBytes atomic.Int64
}
