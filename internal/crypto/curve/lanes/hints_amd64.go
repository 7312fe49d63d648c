package lanes

import (
	"sync/atomic"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// hints remembers the y of recent points by the lowest bits of their x, since a channel names the same
// keys in each commitment and a root takes 266 multiplications. A hint is checked against the curve's
// equation before use, so one that is another point's, or half written by another core, costs only time.
type hints [1 << 16][4]atomic.Uint64

func (h *hints) of(x *element) *[4]atomic.Uint64 { return &h[x[0]%uint64(len(h))] }

func (h *hints) recall(x *element) modular.Int {
	y := h.of(x)
	return modular.FromWords(y[0].Load(), y[1].Load(), y[2].Load(), y[3].Load())
}

func (h *hints) remember(x *element, y modular.Int) {
	w0, w1, w2, w3 := y.Words()
	for i, w := range [4]uint64{w0, w1, w2, w3} {
		h.of(x)[i].Store(w)
	}
}
