package modular

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/stretchr/testify/require"
)

var moduli = map[*Modulus]*big.Int{N: btcec.S256().N, P: btcec.S256().P}

func toBig(a Int) *big.Int {
	b := a.Bytes()
	return new(big.Int).SetBytes(b[:])
}

// check compares every operation on any two numbers with math/big.
func check(t *testing.T, a, b Int) {
	high, low := a.Mul(b)
	whole := new(big.Int).Lsh(toBig(high), 256)
	require.Zero(t, whole.Add(whole, toBig(low)).Cmp(new(big.Int).Mul(toBig(a), toBig(b))))
	_, low = Int{w0: a.w0, w1: a.w1}.Mul(Int{w0: b.w0, w1: b.w1})
	require.Equal(t, low, a.MulLow(b))
	require.Equal(t, a == Int{}, a.Zero() == 1)
	for m, prime := range moduli {
		same := func(name string, want *big.Int, got Int) {
			if new(big.Int).Mod(want, prime).Cmp(toBig(got)) != 0 {
				t.Fatalf("%s of %x and %x modulo %x gave %x", name, toBig(a), toBig(b), prime, toBig(got))
			}
		}
		require.Equal(t, toBig(a).Cmp(prime) < 0, m.Holds(a))
		same("Reduce", toBig(a), m.Reduce(a, 0))
		a, b := m.Reduce(a, 0), m.Reduce(b, 0)
		x, y := toBig(a), toBig(b)
		same("Add", new(big.Int).Add(x, y), m.Add(a, b))
		same("Sub", new(big.Int).Sub(x, y), m.Sub(a, b))
		same("Mul", new(big.Int).Mul(x, y), m.Mul(a, b))
		same("Half", x, m.Add(m.Half(a), m.Half(a)))
		smaller := new(big.Int).Sub(prime, x)
		if x.Cmp(smaller) < 0 {
			smaller = x
		}
		same("Smaller", smaller, m.Smaller(a))
		inverse := new(big.Int)
		inverse.ModInverse(x, prime) // leaves zero for zero
		same("Invert", inverse, m.Invert(a))
		if a != (Int{}) && b != (Int{}) {
			all := []Int{a, b, a, Small(1)}
			m.InvertAll(all, make([]Int, len(all)))
			require.Equal(t, []Int{m.Invert(a), m.Invert(b), m.Invert(a), Small(1)}, all)
		}
	}
}

func TestAgreesWithBig(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	// Each word is random, or near one at which a carry or a comparison turns.
	draw := func() Int {
		word := func(n, p uint64) uint64 {
			near := []uint64{0, 0, 1 << 63, n, n, p, n >> 1, 1 << random.IntN(64), random.Uint64()}
			return near[random.IntN(len(near))] + []uint64{0, 0, 1, 1<<64 - 1}[random.IntN(4)]
		}
		return Int{word(N.m.w0, P.m.w0), word(N.m.w1, P.m.w1), word(N.m.w2, P.m.w2), word(N.m.w3, P.m.w3)}
	}
	for range 5000 {
		check(t, draw(), draw())
		check(t, Int{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()}, draw())
	}
	for _, centre := range []Int{{}, N.m, P.m, N.Half(Small(1)), P.Half(Small(1))} {
		for offset := range uint64(4) {
			above, _ := centre.Add(Small(offset))
			below, _ := centre.Sub(Small(offset))
			check(t, above, below)
			check(t, below, below)
		}
	}
}

func FuzzAgreesWithBig(f *testing.F) {
	f.Add(N.m.w0, N.m.w1, N.m.w2, N.m.w3, P.m.w0, P.m.w1, P.m.w2, P.m.w3)
	f.Fuzz(func(t *testing.T, a0, a1, a2, a3, b0, b1, b2, b3 uint64) {
		check(t, Int{a0, a1, a2, a3}, Int{b0, b1, b2, b3})
	})
}
