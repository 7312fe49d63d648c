package fair

import "container/list"

// Places records who holds what, and chooses what to take away when there is no room. Its zero value is empty.
// It is not safe for concurrent use.
type Places[K, V comparable] struct {
	census Census[K]
	places map[V]place[K]
	// These have each V, the oldest first.
	all      list.List
	byHolder map[K]*list.List
}

type place[K comparable] struct {
	holder          K
	inAll, inHolder *list.Element
}

// Put makes v the newest, whether or not it had a place.
func (p *Places[K, V]) Put(holder K, v V) {
	if at, held := p.places[v]; held && at.holder == holder {
		p.all.MoveToBack(at.inAll)
		p.byHolder[holder].MoveToBack(at.inHolder)
		return
	}
	p.Remove(v)
	if p.places == nil {
		p.places, p.byHolder = map[V]place[K]{}, map[K]*list.List{}
	}
	if p.byHolder[holder] == nil {
		p.byHolder[holder] = list.New()
	}
	p.places[v] = place[K]{holder, p.all.PushBack(v), p.byHolder[holder].PushBack(v)}
	p.census.Add(holder, 1)
}

// Remove does nothing if v has no place.
func (p *Places[K, V]) Remove(v V) {
	at, held := p.places[v]
	if !held {
		return
	}
	own := p.byHolder[at.holder]
	if own.Remove(at.inHolder); own.Len() == 0 {
		delete(p.byHolder, at.holder)
	}
	p.all.Remove(at.inAll)
	delete(p.places, v)
	p.census.Add(at.holder, -1)
}

// Len counts the places that are held.
func (p *Places[K, V]) Len() int { return len(p.places) }

// modest is as many as an honest holder often has.
const modest = 2

// Evict removes the oldest of the holder that has most, or the oldest of all if every holder is modest. Len must not be zero.
func (p *Places[K, V]) Evict() V {
	from := &p.all
	if p.census.Most() > modest {
		from = p.byHolder[p.census.Largest()]
	}
	v := from.Front().Value.(V)
	p.Remove(v)
	return v
}
