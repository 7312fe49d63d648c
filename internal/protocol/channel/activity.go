package channel

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
)

// Activity is the stored form of op.Activity. The shard keeps it up, and it is saved with the payments that it counts.
// It stays zero, and has no row, on a node that does not forward.
type Activity struct {
	Idleness
	Since, LastSeen op.UnixTime
	In, Out         op.Volume
}

// Idleness is the part that stays in memory when the channel is evicted.
type Idleness struct {
	// LastReclaim is when the treasury last asked to take our balance out.
	LastUsed, LastReclaim op.UnixTime
}

// Walk implements codec.Flat.
func (i *Idleness) Walk(w *codec.Walker) {
	codec.Number(w, &i.LastUsed)
	codec.Number(w, &i.LastReclaim)
}

// Walk implements codec.Flat.
func (a *Activity) Walk(w *codec.Walker) {
	a.Idleness.Walk(w)
	codec.Number(w, &a.Since)
	codec.Number(w, &a.LastSeen)
	for _, v := range [...]*op.Volume{&a.In, &a.Out} {
		codec.Number(w, &v.Count)
		codec.Number(w, &v.Amount)
		codec.Number(w, &v.Fees)
	}
}

func (a *Activity) view(openedHeight int32) op.Activity {
	if a.Since == 0 {
		return op.Activity{}
	}
	return op.Activity{Since: a.Since, LastSeen: a.LastSeen, LastUsed: a.LastUsed, In: a.In, Out: a.Out, OpenedHeight: openedHeight}
}
