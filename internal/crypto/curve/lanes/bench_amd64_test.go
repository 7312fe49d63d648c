package lanes

import "testing"

// BenchmarkKernels times each kernel as the ladders use it, with each call waiting for the last.
func BenchmarkKernels(b *testing.B) {
	for _, target := range Targets {
		if !target.Supported {
			continue
		}
		m := target.NewMachine()
		p, q, word := &m.total, &m.next, &m.digits[0][0]
		for _, kernel := range []struct {
			name string
			run  func()
		}{
			{"mul", func() { m.mul(&p.x, &p.x, &q.x) }},
			{"squareOne100", func() { m.squareOne(&p.x, &p.x, 100) }},
			{"squareTwo100", func() { m.squareTwo(&m.roots.y, &m.roots.y, 100) }},
			{"double", func() { m.double(p, p) }},
			{"add", func() { m.add(p, p, q) }},
			{"addAffine", func() { m.addAffine(p, p, q) }},
			{"addEntry", func() { m.addEntry(&m.running[0], &m.running[0], q) }},
			{"pickPoint", func() { m.pickPoint(q, &m.table, word, &shifts[0]) }},
			{"pickBase", func() { m.pickBase(&m.picked, &m.base[0], word, &shifts[0]) }},
		} {
			b.Run(target.Name+"/"+kernel.name, func(b *testing.B) {
				for b.Loop() {
					kernel.run()
				}
			})
		}
	}
}
