package payer

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// maxSteps lets a filling try every set of 16 channels, which is as many parts as a payment has.
const maxSteps = 1 << 17

// filling is a search for parts that take one channel each. It prices each channel once, so it can try far more sets than a division.
type filling struct {
	// whole has the choices, in rising order of their proportional fees. So only a set's last part need be less than whole.
	whole []choice
	fees  []ln.Msat
	// beyond has the sum of the amounts from each on.
	beyond []ln.Msat
	// lesser marks a choice whose way the one before it has too. It is worth trying only if that one is taken.
	lesser []bool
	taken  map[*room]bool
	steps  int
}

// fill is divide for channels that are too many for it. gaveUp says that it has not tried every set.
func fill(ways []Way, rooms []room, amount, feeLimit ln.Msat, maxParts int) (_ []leg, gaveUp bool) {
	f := filling{taken: map[*room]bool{}}
	for _, w := range ways {
		for i, r := range rooms {
			if r.peer != w.Route.Node(0) {
				continue
			}
			if fits := w.Route.largest(min(amount, w.Most), r.left); fits > 0 {
				f.whole = append(f.whole, choice{w.Route, &rooms[i], fits})
			}
		}
	}
	slope := func(c choice) ln.Msat { return c.route.fee(amount) - c.route.fee(1) }
	slices.SortStableFunc(f.whole, func(a, b choice) int { return cmp.Or(cmp.Compare(slope(a), slope(b)), cmp.Compare(b.amount, a.amount)) })
	f.fees, f.beyond = make([]ln.Msat, len(f.whole)), make([]ln.Msat, len(f.whole)+1)
	f.lesser = make([]bool, len(f.whole))
	for i, c := range slices.Backward(f.whole) {
		f.lesser[i] = i > 0 && slices.Equal(c.route.Hops, f.whole[i-1].route.Hops) && c.route.sameNodes(f.whole[i-1].route)
		f.fees[i], f.beyond[i] = c.route.fee(c.amount), min(amount, f.beyond[i+1]+c.amount)
	}
	legs := f.from(0, amount, feeLimit, maxParts)
	return legs, f.steps >= maxSteps
}

// from uses only the choices from that index on.
func (f *filling) from(first int, amount, feeLimit ln.Msat, maxParts int) []leg {
	for i := first; f.beyond[i] >= amount && maxParts > 0 && f.steps < maxSteps; i++ {
		f.steps++
		c, fee := f.whole[i], f.fees[i]
		if c.amount > amount {
			c.amount, fee = amount, c.route.fee(amount)
		}
		if fee > feeLimit || f.taken[c.from] || f.lesser[i] && !f.taken[f.whole[i-1].from] {
			continue
		}
		part := leg{route: c.route, amount: c.amount}
		if part.route.Channel = c.from.channel; c.amount == amount {
			return []leg{part}
		}
		f.taken[c.from] = true
		others := f.from(i+1, amount-c.amount, feeLimit-fee, maxParts-1)
		if f.taken[c.from] = false; others != nil {
			return append(others, part)
		}
	}
	return nil
}
