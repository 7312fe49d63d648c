package payer

import (
	"cmp"
	"slices"
	"sort"

	"harborlane.example/spliced/internal/base/ln"
)

// leastRest keeps the last part from being too small for a hop to forward.
const leastRest ln.Msat = 1_000_000

// maxEffort is how many pairs of a way and a channel a division looks at before it stops going back on its choices.
const maxEffort = 10_000

// division is a search for the parts of an amount. Fees are linear, so in the cheapest set every part but one is as large as it can be.
type division struct {
	ways   []Way
	rooms  []room
	effort int
}

// divide returns parts that add up to an amount within a fee limit, or nil. It tries the largest first, so that there are few.
func divide(ways []Way, rooms []room, amount, feeLimit ln.Msat, maxParts int) []leg {
	legs, _ := divideOrGiveUp(ways, rooms, amount, feeLimit, maxParts)
	return legs
}

// divideOrGiveUp also says whether it ran out of effort, so that finding nothing proves nothing.
func divideOrGiveUp(ways []Way, rooms []room, amount, feeLimit ln.Msat, maxParts int) (legs []leg, gaveUp bool) {
	d := division{ways: ways, rooms: rooms}
	legs = d.parts(amount, feeLimit, amount, maxParts)
	if legs == nil && d.effort > maxEffort {
		legs, gaveUp = fill(ways, rooms, amount, feeLimit, maxParts)
	}
	// A dear first part can take all the effort. Each of the cheaper sets of ways then still gets one try.
	for legs == nil && d.effort > maxEffort && len(d.ways) > 1 {
		dearest := slices.MaxFunc(d.ways, func(a, b Way) int { return cmp.Compare(a.Route.fee(amount), b.Route.fee(amount)) })
		d.ways = slices.DeleteFunc(slices.Clone(d.ways), func(w Way) bool { return w.Route.sameNodes(dearest.Route) })
		legs = d.parts(amount, feeLimit, amount, maxParts)
	}
	return legs, gaveUp
}

// choice is the largest part that one way can take from one channel.
type choice struct {
	route  Route
	from   *room
	amount ln.Msat
}

// choices lists them, the largest first. Of equal channels it has only the first. It is empty if they cannot carry the amount within the limit.
func (d *division) choices(amount, feeLimit ln.Msat, maxParts int) (choices []choice) {
	affordable := false
	for _, w := range d.ways {
		for i, r := range d.rooms {
			alike := func(other room) bool { return other.left == r.left && other.peer == r.peer }
			if r.peer != w.Route.Node(0) || slices.ContainsFunc(d.rooms[:i], alike) {
				continue
			}
			d.effort++
			if fits := w.Route.largest(min(amount, w.Most), r.left); fits > 0 {
				choices = append(choices, choice{w.Route, &d.rooms[i], fits})
				rounding := ln.Msat(maxParts * len(w.Route.Hops))
				affordable = affordable || w.Route.fee(amount) <= feeLimit+rounding
			}
		}
	}
	if !affordable {
		return nil
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return cmp.Compare(b.amount, a.amount) })
	return choices
}

// parts divides what is left. All parts but the last come in falling order from largest on, so that no set is tried twice.
func (d *division) parts(amount, feeLimit, largest ln.Msat, maxParts int) []leg {
	for _, c := range d.choices(amount, feeLimit, maxParts) {
		if c.amount < amount && (c.amount > largest || maxParts == 1) {
			continue
		}
		sizes := []ln.Msat{c.amount}
		if rest := amount - c.amount; 0 < rest && rest < leastRest && amount > 2*leastRest {
			sizes = []ln.Msat{amount - leastRest, c.amount}
		}
		for _, size := range sizes {
			first, fee := leg{route: c.route, amount: size}, c.route.fee(size)
			first.route.Channel = c.from.channel
			if fee > feeLimit {
				continue
			} else if size == amount {
				return []leg{first}
			}
			c.from.left -= size + fee
			others := d.parts(amount-size, feeLimit-fee, c.amount, maxParts-1)
			c.from.left += size + fee
			if others != nil {
				return slices.Insert(others, 0, first)
			} else if d.effort > maxEffort {
				return nil
			}
		}
	}
	return nil
}

func (r Route) fee(amount ln.Msat) ln.Msat {
	sent, _, _ := r.Cost(amount)
	return sent - amount
}

func (r Route) cheaperThan(other Route, amount ln.Msat) bool {
	sent, _, err := r.Cost(amount)
	sentOther, _, errOther := other.Cost(amount)
	return err == nil && (errOther != nil || sent < sentOther)
}

// largest returns the most, up to amount, that the route delivers for what a channel can send.
func (r Route) largest(amount, room ln.Msat) ln.Msat {
	tooMuch := func(amount ln.Msat) bool {
		sent, _, err := r.Cost(amount)
		return err != nil || sent > room
	}
	if !tooMuch(amount) {
		return amount
	}
	return ln.Msat(sort.Search(int(amount), func(i int) bool { return tooMuch(ln.Msat(i) + 1) }))
}
