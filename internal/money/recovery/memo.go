package recovery

// Memo holds what a channel has learned about its state since its group started, while the channel is out of memory.
// It is never stored, since it is true only until the next start.
type Memo struct {
	run     int32
	witness witness
}

// Remember is for a Guard that MayRevoke.
func Remember(g *Guard, d *Doubts) Memo {
	m := Memo{witness: g.witness}
	if d.Started != nil {
		m.run = int32(d.Started.run)
	}
	return m
}

// Recall takes the place of Guard.Load and Doubts.Start, when the channel is read again.
func (m Memo) Recall(g *Guard, d *Doubts, t *Trust) {
	g.trust, g.witness = t, m.witness
	if d.Started != nil {
		d.Started.run = int(m.run)
	}
}
