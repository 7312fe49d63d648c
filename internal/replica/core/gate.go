package core

// gate is the one place where anything that an App sends, answers or defers is let out.
//
// A Step's effects are held with the index of the last entry proposed so far, its own included.
// They leave in order once that entry is committed. The gate belongs to one leadership and is dropped
// with it, so an index here can only be reached by the very entry that this leader proposed.
type gate struct {
	held []heldStep
	// committed is the last entry that is known to be.
	committed uint64
}

type heldStep struct {
	index   uint64
	effects []func()
}

func (g *gate) hold(index uint64, effects []func()) {
	if len(effects) > 0 {
		g.held = append(g.held, heldStep{index, effects})
	}
}

// passed counts the effects that open would let out.
func (g *gate) passed() (effects int) {
	for i := 0; i < len(g.held) && g.held[i].index <= g.committed; i++ {
		effects += len(g.held[i].effects)
	}
	return effects
}

func (g *gate) open() {
	for len(g.held) > 0 && g.held[0].index <= g.committed {
		for _, effect := range g.held[0].effects {
			effect()
		}
		g.held[0] = heldStep{}
		g.held = g.held[1:]
	}
}
