package main

import (
	"cmp"
	"slices"

	"github.com/mmcloughlin/avo/operand"
)

// schedule orders the operations that the stores need, so that independent multiplications overlap.
// The processor cannot do that alone, since one multiplication nearly fills its queues. Looking
// further ahead than reach operations would only run out of registers.
func schedule(stores []*value, reach int) (order []*value) {
	waiting := needed(stores)
	after := overwritten(waiting)
	done := map[*value]int{} // the cycle in which a result is ready
	for cycle := 0; len(waiting) > 0; cycle++ {
		pending := func(v *value) bool {
			at, started := done[v]
			return v.op != nil && (!started || at > cycle)
		}
		free, total := map[unit]int{anyUnit: 4, multiplier: 2, shifter: 2}, 4
		seen := 0
		for _, v := range waiting {
			if v.op != opStore {
				seen++
				if seen > reach {
					break
				}
			}
			if total == 0 || free[v.op.unit] == 0 || slices.ContainsFunc(v.args, pending) || slices.ContainsFunc(after[v], pending) {
				continue
			}
			if v.op != opStore {
				free[v.op.unit]--
				total--
			}
			done[v] = cycle + v.op.latency
			order = append(order, v)
		}
		waiting = slices.DeleteFunc(waiting, func(v *value) bool { _, started := done[v]; return started })
	}
	return order
}

// needed lists the operations behind the stores, in the order that they were written.
func needed(stores []*value) (all []*value) {
	seen := map[*value]bool{}
	var visit func(v *value)
	visit = func(v *value) {
		if v.op == nil || seen[v] {
			return
		}
		seen[v] = true
		for _, arg := range v.args {
			visit(arg)
		}
		all = append(all, v)
	}
	for _, s := range stores {
		visit(s)
	}
	slices.SortStableFunc(all, func(a, b *value) int { return cmp.Compare(a.serial, b.serial) })
	return all
}

// overwritten gives, for each store, the operations that must come first if the output is also an input.
func overwritten(all []*value) map[*value][]*value {
	place := func(v *value) operand.Op {
		if m, ok := v.home.(operand.Mem); ok {
			return operand.Mem{Disp: m.Disp}
		}
		return v.home
	}
	readers := map[operand.Op][]*value{}
	for _, v := range all {
		for _, arg := range v.args {
			if arg.op == nil && arg.min != arg.max {
				readers[place(arg)] = append(readers[place(arg)], v)
			}
		}
	}
	after := map[*value][]*value{}
	for _, v := range all {
		if v.op == opStore {
			after[v] = readers[place(v)]
		}
	}
	return after
}
