// Package workload reads a workload file and turns it into a schedule: who pays whom and when, who
// is online, and who splices. The schedule depends on the file, the scale and the load alone, so
// every host of a run computes it for itself.
package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// Workload is a file as written, with its defaults filled in.
type Workload struct {
	Seed             int64
	Duration, Warmup time.Duration
	// ChannelCap is in payments a second, sent plus received.
	ChannelCap        float64
	Phones, Merchants Population
	// RoutingPeers has a Count of zero if the hub has none.
	RoutingPeers Population
	Flows        []Flow
	Splices      []Splice
	Intakes      []Intake
	Hub          Hub
	Chain        Chain
	Faults       []Fault
	Limits       Limits
	// LeastSat is the amount to which a smaller payment is raised. A file cannot set it.
	LeastSat ln.Sat
}

// AboveDust returns the same workload, but that every HTLC has an output on the commitments.
func (w Workload) AboveDust() *Workload {
	w.LeastSat = DustLimitSat
	return &w
}

// Has reports whether the file has a fault of the kind.
func (w *Workload) Has(kind FaultKind) bool {
	return slices.ContainsFunc(w.Faults, func(f Fault) bool { return f.Kind == kind })
}

// HeedsWakes reports whether any phone depends on the hub's wake events.
func (w *Workload) HeedsWakes() bool { return w.Phones.SuspendShare > 0 || w.hasSleepers() }

func (w *Workload) hasSleepers() bool {
	return slices.ContainsFunc(w.Splices, func(s Splice) bool { return s.AsleepShare > 0 })
}

// Population describes the phones, the merchants or the routing peers.
type Population struct {
	Count, Channels int
	CapacitySat     int64
	RTTMillis       Spread
	// RiskSat, unless it is zero, has the hub and each of these peers name each other with that risk_sat.
	RiskSat int64
	// On and Off are the mean lengths of a session and of the gap after it. Zero means always on.
	On, Off     time.Duration
	WakeSeconds Spread
	// SuspendShare of the sessions end by suspension.
	SuspendShare float64
}

// DrawWake draws how long a phone takes to come.
func (p Population) DrawWake(r *rand.Rand) time.Duration { return seconds(p.WakeSeconds.draw(r)) }

// Group names a set of peers.
type Group string

// The groups.
const (
	Phones    Group = "phones"
	Merchants Group = "merchants"
	// Everyone is the phones and the merchants, and Outside the remote nodes beyond the routing peers.
	Everyone Group = "all"
	Outside  Group = "outside"
)

// Flow is one stream of payments.
type Flow struct {
	From, To         Group
	Rate             Curve
	Even             bool
	FromZipf, ToZipf float64
	AmountSat        Spread
	HoldSeconds      Spread
	RejectShare      float64
}

// Pick says which channels a wave takes.
type Pick string

// The picks.
const (
	PickRandom  Pick = "random"
	PickBusiest Pick = "busiest"
	PickAgain   Pick = "again"
)

// Winner says which candidate of a settlement is mined.
type Winner string

// The winners.
const (
	WinnerNewest Winner = "newest"
	WinnerOldest Winner = "oldest"
	WinnerRandom Winner = "random"
)

// Splice describes a wave. Bumps and Mine count from At.
type Splice struct {
	At        time.Duration
	Requests  int
	Pick      Pick
	InShare   float64
	AmountSat Spread
	Bumps     []time.Duration
	Mine      time.Duration
	Winner    Winner
	// AsleepShare of the phones among the members ask early, and then come only when the hub wakes them.
	AsleepShare float64
	Bad         []Bad
}

// FirstAsk is the earliest time at which a member asks.
func (s Splice) FirstAsk() time.Duration {
	if s.AsleepShare > 0 {
		return max(0, s.At-AsleepLead)
	}
	return max(0, s.At-RequestWindow)
}

// Act is a way for a member to misbehave.
type Act string

// The acts.
const (
	Stall       Act = "stall"
	Vanish      Act = "vanish"
	DoubleSpend Act = "double_spend"
)

// Step is a point in a splice, as a member sees it.
type Step string

// The steps, in order.
const (
	StepQuiesce   Step = "quiesce"
	StepBuild     Step = "build"
	StepCommitSig Step = "commit_sig"
	StepInputSig  Step = "input_sig"
	StepBroadcast Step = "broadcast"
	StepLocked    Step = "locked"
)

var steps = []Step{StepQuiesce, StepBuild, StepCommitSig, StepInputSig, StepBroadcast, StepLocked}

// Bad describes members of a wave that misbehave.
type Bad struct {
	Count int
	Act   Act
	Step  Step
	Round int
	For   time.Duration
}

// Chain describes the miners and the fee market.
type Chain struct {
	BlockEvery time.Duration
	// FeeRate is in sat/vB.
	FeeRate    Curve
	ReorgDepth int
}

// FaultKind is what goes wrong.
type FaultKind string

// The kinds that a file can name.
const (
	Kill          FaultKind = "kill"
	Pause         FaultKind = "pause"
	Partition     FaultKind = "partition"
	SlowDisk      FaultKind = "slow_disk"
	Wipe          FaultKind = "wipe"
	Rollback      FaultKind = "rollback"
	Drop          FaultKind = "drop"
	SlowCPU       FaultKind = "slow_cpu"
	SlowLink      FaultKind = "slow_link"
	HungDisk      FaultKind = "hung_disk"
	ChainUnsynced FaultKind = "blind"
	// Upgrade and Downgrade stop a machine cleanly, and start it on the next release or on this one. Finalize ends the upgrade.
	Upgrade   FaultKind = "upgrade"
	Downgrade FaultKind = "downgrade"
	Finalize  FaultKind = "finalize"
	// Grow adds machines to a hub of three, Shrink drains them, and Split halves the largest shard.
	Grow   FaultKind = "grow"
	Shrink FaultKind = "shrink"
	Split  FaultKind = "split"
)

// Sigkill ends a machine's process and, unlike Kill, leaves it the writes that it had not flushed.
// The demo uses it. A file cannot.
const Sigkill FaultKind = "sigkill"

// OpensWindow reports whether payments are excused while the hub recovers from the fault.
func (k FaultKind) OpensWindow() bool {
	return k != SlowDisk && k != Drop && k != ChainUnsynced && !k.Cripples() && !k.IsPlanned()
}

// IsPlanned reports whether it is the operator's own doing.
func (k FaultKind) IsPlanned() bool { return k.Restarts() || k == Finalize || k.Resizes() }

// Resizes reports whether it changes the number of machines or shards.
func (k FaultKind) Resizes() bool { return k == Grow || k == Shrink || k == Split }

// Restarts reports whether it changes a machine's program.
func (k FaultKind) Restarts() bool { return k == Upgrade || k == Downgrade }

// Cripples reports whether payments are excused for a fixed time, in which the hub is to get round the machine.
func (k FaultKind) Cripples() bool { return k == SlowCPU || k == SlowLink || k == HungDisk }

// Target says which machines a fault hits.
type Target string

// The targets.
const (
	TargetOne     Target = "one"
	TargetSettler Target = "settler"
	TargetAll     Target = "all"
)

// Forever is the length of a fault that never ends. It is later than any run, yet safe to add to.
const Forever = time.Duration(1) << 61

// Fault describes one failure of the hub or the network. Step is empty if it waits for none.
type Fault struct {
	At           time.Duration
	Step         Step
	Kind         FaultKind
	Target       Target
	For          time.Duration
	Write, Delay time.Duration
	Backlog      int
	Share        float64
	// Machines is how many the hub has after a Grow.
	Machines int
	// Zone has the fault hit all the machines of its target's zone.
	Zone bool
}

// Limits says what counts as a pass.
type Limits struct {
	P99, OutsideP99, SlowP99, Pause, Converge time.Duration
	// HitP99 is Forever if there is no such limit.
	HitP99                    time.Duration
	SettledShare, LockedShare float64
	// ZoneResume bounds the wait of any payment for a lost zone. It is Forever if there is no such limit.
	ZoneResume time.Duration
	ExtraTxs   int
	// SurgeGoodput is the fewest successes a second in any 5 s of the surge, before scale and load. If it is
	// not zero, it takes the place of SettledShare for the payments of the surge and of the time to retry them.
	SurgeGoodput float64
	// SurgeP99 bounds the admitted attempts of the surge's payments, if it is not zero.
	SurgeP99 time.Duration
}

// Figures that the format fixes.
const (
	// PerSettlement is the most members in one transaction.
	PerSettlement = 300
	// Patience is how long a payment may take, not counting its hold.
	Patience = 30 * time.Second
	// RequestWindow is how long before its wave a member may ask.
	RequestWindow = 5 * time.Second
	// AsleepLead is how long before its wave a member asks that is to sleep.
	AsleepLead = time.Minute
	// DustLimitSat is the least amount that has an output of its own on a commitment.
	DustLimitSat = 354

	minSpliceSat = 10_000
)
