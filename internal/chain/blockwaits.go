package chain

import (
	"fmt"
	"time"
)

const (
	// A group is starved once the server has refused its next block for failingFor, or has not given it
	// for hangingFor. That is remembered for starvedLife after the group has gone to another machine, so
	// that it is not sent straight back.
	starvedLife = 30 * time.Second
)

// Wait is a group's wait for its next block. A nil Wait does nothing.
type Wait struct {
	lookout *Lookout
	height  int32
	// due is when the server was first seen to have the block.
	due time.Time
}

// blockWaits is what a Lookout knows of the blocks that are waited for.
type blockWaits struct {
	waits map[*Wait]struct{}
	// wanted has the height that each group needs next.
	wanted map[any]int32
	// refusals holds the server's reasons, by the height that was wanted.
	refusals map[int32]error
	// starved is the last Wait that was found overdue, and at when.
	starved *Wait
	at      time.Time
	reason  string
}

// Await says that a group needs the block at a height, until the Wait ends.
func (l *Lookout) Await(height int32) *Wait {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaited.waits == nil {
		l.awaited.waits = map[*Wait]struct{}{}
	}
	w := &Wait{lookout: l, height: height}
	l.awaited.waits[w] = struct{}{}
	return w
}

// End says that the block has come, or else that the group has stopped.
func (w *Wait) End(came bool) {
	if w == nil {
		return
	}
	w.lookout.mu.Lock()
	defer w.lookout.mu.Unlock()
	b := &w.lookout.awaited
	delete(b.waits, w)
	if came {
		delete(b.refusals, w.height)
	}
	if came && b.starved != nil && w.height <= b.starved.height {
		b.starved = nil
	}
}

// Refused gives the server's reason for withholding the block at a height.
func (l *Lookout) Refused(height int32, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaited.refusals == nil {
		l.awaited.refusals = map[int32]error{}
	}
	l.awaited.refusals[height] = err
}

// check looks for the lowest block that is overdue, on a server with the given tip.
func (b *blockWaits) check(now, awake time.Time, tip int32) {
	var worst *Wait
	for w := range b.waits {
		if w.height > tip {
			continue
		}
		if w.due.IsZero() || w.due.Before(awake) {
			w.due = now
		}
		waited := now.Sub(w.due)
		overdue := waited >= hangingFor || waited >= failingFor && b.refusals[w.height] != nil
		if overdue && (worst == nil || w.height < worst.height) {
			worst = w
		}
	}
	if worst == nil {
		return
	}
	b.starved, b.at, b.reason = worst, now, fmt.Sprintf("the chain server does not give block %d", worst.height)
	if err := b.refusals[worst.height]; err != nil {
		b.reason += ": " + err.Error()
	}
}

func (b *blockWaits) starving(now time.Time) bool {
	return b.starved != nil && now.Sub(b.at) < starvedLife
}

// Reading says which block a group needs next, or with zero that it has stopped.
func (l *Lookout) Reading(group any, height int32) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.awaited.wanted == nil {
		l.awaited.wanted = map[any]int32{}
	}
	if l.awaited.wanted[group] = height; height == 0 {
		delete(l.awaited.wanted, group)
	}
}

// Unread returns how many of the server's blocks the slowest group has yet to read. It asks no group, since one that is catching up answers nothing.
func (l *Lookout) Unread() (blocks int32) {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, height := range l.awaited.wanted {
		blocks = max(blocks, l.report.Height-height+1)
	}
	return blocks
}
