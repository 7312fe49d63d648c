package refusal

// generation is the least that a recent remembers, and half of the most.
const generation = 2048

// recent remembers the latest values, by name.
type recent[V any] struct {
	young, old         map[string]V
	lastYoung, lastOld V
}

func (r *recent[V]) get(name string) (V, bool) {
	v, ok := r.young[name]
	if !ok {
		v, ok = r.old[name]
	}
	return v, ok
}

// put returns the latest of the values that it forgot, if it did.
func (r *recent[V]) put(name string, v V) (forgotten V, ok bool) {
	if len(r.young) == generation {
		forgotten, ok = r.lastOld, r.old != nil
		r.young, r.old, r.lastOld = nil, r.young, r.lastYoung
	}
	if r.young == nil {
		r.young = map[string]V{}
	}
	r.young[name], r.lastYoung = v, v
	return forgotten, ok
}
