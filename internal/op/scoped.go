package op

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/slot"
)

// Scoped carries a request about all that a hub's shard has. The shard answers WrongGroup unless it has exactly those Slots,
// so a caller that asks every owner on one map hears of each slot once, whatever moves meanwhile.
type Scoped struct {
	Request any
	Slots   slot.Set
	// Steady asks for WrongGroup also while the shard holds or relays letters for slots that have just moved.
	Steady bool
}

// Unscoped returns the request that a Scoped carries, and any other as it is.
func Unscoped(request any) any {
	if s, ok := request.(*Scoped); ok {
		return s.Request
	}
	return request
}

// Walk implements codec.Flat.
func (s *Scoped) Walk(w *codec.Walker) {
	w.Packed(&s.Request)
	codec.List(w, (*[]slot.Range)(&s.Slots), func(r *slot.Range, w *codec.Walker) {
		codec.Number(w, &r.First)
		codec.Number(w, &r.Last)
	})
	w.Flags(&s.Steady)
}

func init() { codec.Register(codec.Messages{800: &Scoped{}}) }
