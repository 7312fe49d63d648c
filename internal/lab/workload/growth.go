package workload

import "fmt"

// GrowsTo returns how many machines the hub is to have, or zero if it does not grow.
func (w *Workload) GrowsTo() (machines int) {
	for _, f := range w.Faults {
		machines = max(machines, f.Machines)
	}
	return machines
}

func (w *Workload) checkGrowth(t *table) {
	allowed := []FaultKind{Grow, Shrink}
	for i, f := range w.Faults {
		switch {
		case f.Kind != Grow && f.Kind != Shrink:
		case len(allowed) > 0 && f.Kind == allowed[0]:
			allowed = allowed[1:]
		default:
			t.fail(fmt.Sprintf("fault[%d].kind", i+1), "can be %q once, and %q once after that", Grow, Shrink)
		}
	}
}
