package core

// gate is the one place where anything that an App sends, answers or defers is let out.
//
// A Step's effects are held with the index of the last entry proposed so far, its own included.
// They leave in order once that entry is committed. The gate belongs to one reign and is dropped
// with it, so an index here can only be reached by the very entry that this leader proposed.
type gate struct {
	held []heldStep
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

func (g *gate) open(committed uint64) {
	for len(g.held) > 0 && g.held[0].index <= committed {
		for _, effect := range g.held[0].effects {
			effect()
		}
		g.held[0] = heldStep{}
		g.held = g.held[1:]
	}
}
