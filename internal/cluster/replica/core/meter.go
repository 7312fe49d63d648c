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
}
