package wallet

import (
	"math"
	"slices"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
)

// A fee limit that a request names bounds its transaction together with the bumps that the wallet makes for it unasked.

// Bumping says when a transaction that is left out of blocks is bumped unasked, and by how much.
type Bumping struct {
	// Patient has it wait for a day, which suits a rate that the caller chose.
	Patient bool
	// FeeLimit, if set, is the most that it may cost with those bumps.
	FeeLimit ln.Sat
}

// bumped returns how a transaction that pays that fee is kept.
func (w *Wallet) bumped(how Bumping, fee ln.Sat) own {
	o := own{BumpAt: w.bumpAt(how.Patient)}
	if how.FeeLimit != 0 {
		o.Headroom = new(max(0, how.FeeLimit-fee))
	}
	return o
}

// Format 9 has no field for Headroom, so it is stored in BumpAt, as a height that no chain reaches. A leader of that format then
// makes no bump, which keeps the limit too. The distance below MaxInt32 is twice the headroom, and one more for a patient transaction.
const mostFolded = 1<<29 - 1

// folded returns p as the cluster's format stores it.
func (p *published) folded() *published {
	if p.Own == nil || p.Own.Headroom == nil || format.Has(format.BumpLimits) {
		return p
	}
	stored, o := *p, *p.Own
	o.BumpAt, o.Headroom = math.MaxInt32-2*int32(min(*o.Headroom, mostFolded)), nil
	if p.Own.BumpAt >= p.Since+patientBumpAfter {
		o.BumpAt--
	}
	stored.Own = &o
	return &stored
}

func (p *published) unfold() {
	if p.Own == nil || p.Own.BumpAt < math.MaxInt32-2*mostFolded-1 {
		return
	}
	below := math.MaxInt32 - p.Own.BumpAt
	p.Own.BumpAt, p.Own.Headroom = p.Since+bumpAfter, new(ln.Sat(below/2))
	if below%2 == 1 {
		p.Own.BumpAt = p.Since + patientBumpAfter
	}
}

// awaited returns the overdue transactions whose outputs a refused reservation needs. What waits for
// such an output bears the bump, as a transaction that spends it does, so no fee limit holds that up.
func (w *Wallet) awaited(b *bill) (needed []*published) {
	if len(w.waiting) == 0 {
		return nil
	}
	var coming, late []*coin // without a bump, and only with one
	prospects, _ := w.prospects("")
	for _, c := range prospects {
		switch p := w.find(c.OutPoint.Hash); {
		case c.Owner != "": // Its holder may be waiting too.
		case !slices.Contains(b.unpaid, p):
			coming = append(coming, c)
		case w.overdue(p):
			late = append(late, c)
		}
	}
	for _, n := range w.waiting {
		if _, err := w.pickFrom(slices.Clone(coming), n); err == nil {
			continue
		}
		chosen, _ := w.pickFrom(slices.Concat(coming, late), n) // none, if no bump would give it enough
		for _, c := range chosen {
			if slices.Contains(late, c) {
				needed = union(needed, []*published{w.find(c.OutPoint.Hash)})
			}
		}
	}
	return needed
}

func (w *Wallet) isBump(p *published) bool { return p.Own.Sweep && !w.sweepsOut(p) }

// charges are the parts of a bump, for each of the transactions that it is made for.
type charges map[*published]ln.Sat

// charges divides a bump by weight. One that serves an earlier bump is made for what that served, or once that is mined, for the first bump left.
// So what a transaction pays for its ancestors counts against its own limit, as it does when it is built.
func (w *Wallet) charges(b *bill, served []*published, added ln.Sat) charges {
	var bearers []*published
	for _, p := range served {
		line := b.lines[p.id]
		if !w.isBump(p) || len(line) == 0 {
			line = []*published{p}
		} else if asked := slices.DeleteFunc(slices.Clone(line), w.isBump); len(asked) > 0 {
			line = asked
		} else {
			line = line[:1]
		}
		bearers = union(bearers, line)
	}
	var weight ln.Weight
	for _, p := range bearers {
		weight += p.weight()
	}
	parts := charges{}
	for _, p := range bearers {
		parts[p] = ln.Sat(math.Ceil(float64(added) * float64(p.weight()) / float64(weight)))
	}
	return parts
}

// withinLimits reports whether no part passes what a fee limit has left.
func (c charges) withinLimits() bool {
	for p, part := range c {
		if p.Own.Headroom != nil && part > *p.Own.Headroom {
			return false
		}
	}
	return true
}

// useHeadroom takes the parts of a new bump from the limits. If all its bearers have one, the bumps of its line keep what those
// have left, since they may wait on after the bearers are mined.
func (w *Wallet) useHeadroom(c charges, bump *published) {
	limited, left := len(c) > 0, ln.Sat(0)
	for _, p := range w.published {
		if part, ok := c[p]; ok && p.Own.Headroom != nil {
			p.Own.Headroom = new(max(0, *p.Own.Headroom-part))
			left = min(left+*p.Own.Headroom, ln.MaxMoney)
			w.savePublished(p)
		} else if ok {
			limited = false
		}
	}
	if !limited {
		return
	}
	for _, p := range w.billAt(0, nil).lines[bump.id] {
		if w.isBump(p) && (p == bump || p.Own.Headroom != nil && *p.Own.Headroom > left) {
			p.Own.Headroom = new(left)
			w.savePublished(p)
		}
	}
}
