package lanes

import "testing"

// BenchmarkKernels times each kernel in a chain, as the ladders call them.
func BenchmarkKernels(b *testing.B) {
	needLanes(b)
	m, rows, shift := NewMachine(), baseTable(), uint64(0)
	for _, kernel := range []struct {
		name string
		call func()
	}{
		{"mul", func() { mul(&m.total.x, &m.total.x, &m.next.x) }},
		{"square", func() { square(&m.total.x, &m.total.x) }},
		{"add", func() { add(&m.total, &m.total, &m.next) }},
		{"addAffine", func() { addAffine(&m.total, &m.total, &m.next) }},
		{"double", func() { double(&m.total, &m.total) }},
		{"pickPoint", func() { pickPoint(&m.next, &m.table, &m.digits[0][0], &shift) }},
		{"pickBase", func() { pickBase(&m.next, &rows[0], &m.digits[0][0], &shift) }},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			for b.Loop() {
				kernel.call()
			}
		})
	}
}
func needLanes(t testing.TB) {}
