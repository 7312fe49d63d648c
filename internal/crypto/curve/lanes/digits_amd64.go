package lanes

import "harborlane.example/spliced/internal/crypto/curve/modular"

// A ladder reads a number v of L bits in windows, and takes the w bits b of each for the odd digit
// 2b + 1 - 2^w. So it multiplies by 2v + 1 - 2^L, and never meets a zero digit.
type ladder struct{ window, windows int }

// multiples is how many magnitudes a digit can have.
func (l ladder) multiples() int { return 1 << (l.window - 1) }

const (
	pointWindow = 5
	baseWindow  = 7
	wideWindow  = 11
	widerWindow = 15
	// halfBits is the least L that holds either half of a split scalar.
	halfBits     = 130
	pointWindows = halfBits / pointWindow
	baseWindows  = (halfBits + baseWindow - 1) / baseWindow
	wideWindows  = (halfBits + wideWindow - 1) / wideWindow
)

var (
	pointLadder = ladder{pointWindow, pointWindows}
	baseLadder  = ladder{baseWindow, baseWindows}
	wideLadder  = ladder{wideWindow, wideWindows}
	widerLadder = ladder{widerWindow, (halfBits + widerWindow - 1) / widerWindow}
)

// digits holds each lane's v, with a whole number of windows in each word.
type digits [3]vector

func (d *digits) set(lane int, l ladder, v modular.Int) {
	for i := range d {
		d[i][lane], v = v.Shift(uint(64 / l.window * l.window))
	}
}

// setDigits gives a lane the first half of k. The second goes to the upper lane if apart, and to the
// second set of digits if not.
func (m *Machine) setDigits(to *[2]digits, lane int, l ladder, k modular.Int, apart bool) {
	v1, v2 := l.split(k)
	to[0].set(lane, l, v1)
	if apart {
		to[0].set(m.half()+lane, l, v2)
	} else {
		to[1].set(lane, l, v2)
	}
}

// shifts holds each count in every lane.
var shifts = func() *[64]vector {
	all := aligned[[64]vector]()
	for i := range 64 * maxWidth {
		all[i/maxWidth][i%maxWidth] = uint64(i / maxWidth)
	}
	return all
}()

// at locates window w.
func (d *digits) at(l ladder, w int) (word, shift *vector) {
	perWord := 64 / l.window
	return &d[w/perWord], &shifts[w%perWord*l.window]
}

// The curve has λ·(x, y) = (β·x, y). The vectors (a1, -b1) and (a2, a1) are a short basis of the
// pairs with k1 + k2·λ = 0, and g1 and g2 are 2^384/n times a1 and b1.
var (
	lambda = modular.FromWords(0xdf02967c1b23bd72, 0x122e22ea20816678, 0xa5261c028812645a, 0x5363ad4cc05c30e0)
	beta   = modular.FromWords(0xc1396c28719501ee, 0x9cf0497512f58995, 0x6e64479eac3434e9, 0x7ae96a2b657c0710)
	a1     = modular.FromWords(0xe86c90e49284eb15, 0x3086d221a7d46bcd, 0, 0)
	b1     = modular.FromWords(0x6f547fa90abfe4c3, 0xe4437ed6010e8828, 0, 0)
	a2     = modular.FromWords(0x57c1108d9d44cfd8, 0x14ca50f7a8e2f3f6, 1, 0)
	g1     = modular.FromWords(0xe893209a45dbb031, 0x3daa8a1471e8ca7f, 0xe86c90e49284eb15, 0x3086d221a7d46bcd)
	g2     = modular.FromWords(0x1571b4ae8ac47f71, 0x221208ac9df506c6, 0x6f547fa90abfe4c4, 0xe4437ed6010e8828)

	onePlusLambda = modular.N.Add(lambda, modular.Small(1))
)

// split returns the two v whose multiples of P and λP add up to k·P.
func (l ladder) split(k modular.Int) (v1, v2 modular.Int) {
	// With s = k1 + k2·λ, k is (2·k1 + 1) + (2·k2 + 1)·λ.
	s := modular.N.Half(modular.N.Sub(k, onePlusLambda))
	c1, c2 := topQuarter(s, g1), topQuarter(s, g2)
	// Rounding c1 and c2 down leaves |k1| and |k2| under 1.3·2^128, so adding this makes them fit L bits.
	offset := modular.FromWords(0, 0, 1<<(l.window*l.windows-1-128), 0)
	v1, _ = offset.Add(s)
	v1, _ = v1.Sub(c1.MulLow(a1))
	v1, _ = v1.Sub(c2.MulLow(a2))
	w0, w1, _, _ := c2.Words()
	v1, _ = v1.Sub(modular.FromWords(0, 0, w0, w1)) // for the top bit of a2
	v2, _ = offset.Add(c1.MulLow(b1))
	v2, _ = v2.Sub(c2.MulLow(a1))
	return v1, v2
}

func topQuarter(a, b modular.Int) modular.Int {
	high, _ := a.Mul(b)
	_, _, w2, w3 := high.Words()
	return modular.FromWords(w2, w3, 0, 0)
}
