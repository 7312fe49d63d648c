package blockcursor

import (
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
)

// A machine with no battery clock starts in 1970, or at the time of its last shutdown. What it dated by that clock would
// enter closed periods of the books, and be pruned as old. The chain proves that the present is no earlier than its newest
// block, so every date that a group stores has that floor. Timers and the judgement of the chain server keep to the clock.

const (
	// blockDrift is how far ahead of the present Bitcoin lets a block be dated.
	blockDrift = 2 * time.Hour
	// maxTick is the most that the floor gains between two Steps, since a longer gap may be a jump of the clock.
	maxTick = time.Minute
)

// dateFloor is a time that the present is known to have reached. It runs on between blocks, so that dates keep their order.
type dateFloor struct {
	at time.Time
	// ticked is the clock's reading when at last ran on.
	ticked time.Time
	// stored follows the latest date that an earlier run stored or an export was given, which a fast clock may have given. So it counts only if
	// it is within blockDrift of the newest block, and runs on at half speed, which lets a right clock overtake it.
	stored time.Time
}

func (f *dateFloor) date() time.Time {
	if f.stored.After(f.at.Add(2 * blockDrift)) {
		return f.at
	}
	return group.Later(f.at, f.stored)
}

func (f *dateFloor) tick(now time.Time) {
	passed := min(max(now.Sub(f.ticked), 0), maxTick)
	if !f.at.IsZero() {
		f.at = f.at.Add(passed)
	}
	if !f.stored.IsZero() {
		f.stored = f.stored.Add(passed / 2)
	}
	f.ticked = now
}

func (f *dateFloor) raise(blockDate time.Time) {
	if least := blockDate.Add(-blockDrift); least.After(f.at) {
		f.at = least
	}
}

// noteBlockDate has the cursor carry a block's date, for a start on which no chain server answers.
func (r *Reader) noteBlockDate(b *chain.Block) {
	if !b.Stamp.IsZero() {
		r.at.Date = b.Stamp.Unix()
	}
}

// DateFloor is the earliest date that the group may store in this Step.
func (r *Reader) DateFloor() time.Time { return r.floor.date() }

// Dated returns the group's Env with the DateFloor under its Now, for code that reads the clock only to date its records.
func (r *Reader) Dated() group.Env { return datedEnv{r.env, &r.floor} }

type datedEnv struct {
	group.Env
	floor *dateFloor
}

func (e datedEnv) Now() time.Time { return group.Later(e.Env.Now(), e.floor.date()) }

// Recall takes the latest date that the group has stored, when it starts, and the date of each export.
// If the clock has passed that, only its hour must hold, since that is where an exported period ends.
func (e datedEnv) Recall(latest time.Time) {
	now := e.Env.Now()
	if !latest.After(now) {
		latest = latest.Truncate(time.Hour)
	}
	if latest.After(e.floor.stored) {
		e.floor.stored, e.floor.ticked = latest, now
	}
}
