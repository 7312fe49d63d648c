package op

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/slot"
)

// Scoped carries a request about all that a hub's shard has. The shard answers WrongGroup unless it has exactly those Slots,
// so a caller that asks every owner on one map hears of each slot once, whatever moves meanwhile.
type Scoped struct {
	Request any
	Slots   slot.Set
	// Version is that of the caller's map. A shard that knows a later one refuses too, since slots may have left and come back.
	Version uint64
	// Steady asks for WrongGroup also while the shard holds or relays letters for slots that have just moved.
	Steady bool
}

// Fits reports whether a shard that has some slots, on a map of some version, may answer.
func (s *Scoped) Fits(slots slot.Set, version uint64) bool {
	return slices.Equal(s.Slots, slots) && s.Version >= version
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
	codec.Number(w, &s.Version)
	w.Flags(&s.Steady)
}

func init() { codec.Register(codec.Messages{800: &Scoped{}}) }
