package core

import (
	"slices"
	"time"
)

// gate is the one place where anything that an App sends, answers or defers is let out.
//
// A Step's effects are held with the index of the last entry proposed so far, its own included.
// They leave in order once that entry is committed. The gate belongs to one leadership and is dropped
// with it, so an index here can only be reached by the very entry that this leader proposed.
type gate struct {
	held []heldStep
	// effects holds those of all the Steps, in order.
	effects []func()
	// ahead holds the effects that wait for no entry.
	ahead []func()
	// committed is the last entry that is known to be.
	committed uint64
	// failure is the panic of an effect, which shuts the gate for good.
	failure error
}

type heldStep struct {
	index   uint64
	effects int
	began   time.Time
}

// hold copies the list.
func (g *gate) hold(index uint64, effects []func(), began time.Time) {
	if len(effects) > 0 {
		g.held, g.effects = append(g.held, heldStep{index, len(effects), began}), append(g.effects, effects...)
	}
}

// passed counts the effects that open would let out.
func (g *gate) passed() int {
	_, effects := g.released()
	return len(g.ahead) + effects
}

func (g *gate) released() (steps, effects int) {
	for ; steps < len(g.held) && g.held[steps].index <= g.committed; steps++ {
		effects += g.held[steps].effects
	}
	return steps, effects
}

// count adds the waits of the effects that open would let out.
func (g *gate) count(m *Meter, now time.Time) {
	steps, effects := g.released()
	var waited time.Duration
	for _, step := range g.held[:steps] {
		waited += now.Sub(step.began) * time.Duration(step.effects)
	}
	m.GateTime.Add(int64(waited))
	m.Effects.Add(int64(effects))
}

func (g *gate) open() {
	for _, effect := range g.ahead {
		effect()
	}
	g.ahead = slices.Delete(g.ahead, 0, len(g.ahead))
	steps, effects := g.released()
	for _, effect := range g.effects[:effects] {
		effect()
	}
	g.held, g.effects = slices.Delete(g.held, 0, steps), slices.Delete(g.effects, 0, effects)
}
