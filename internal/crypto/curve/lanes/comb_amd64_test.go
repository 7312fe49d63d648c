package lanes

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

func compressed(p model) [33]byte {
	value := p.point()
	out, _ := value.encode()
	return out
}

// multiply runs count multiples of each point together, checks them, and returns how many combs had to be made.
func multiply(t *testing.T, m *Machine, count int, k modular.Int, points ...model) (made int) {
	var sums []Sum
	for range count {
		for _, p := range points {
			sums = append(sums, Sum{Count: 1, Terms: [2]Term{{Point: compressed(p), Scaled: true, Factor: k, Recurs: true}}})
		}
	}
	m.Run(sums)
	for i, p := range points {
		want := compressed(p.times(k))
		for n := i; n < len(sums); n += len(points) {
			require.True(t, sums[n].OK)
			require.Equal(t, want, sums[n].Result)
		}
	}
	return len(m.unknown)
}

func withEmptyCache(t *testing.T, test func(t *testing.T, m *Machine)) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		m.combs = new(combCache)
		test(t, m)
	})
}

func TestARecurringKeyGetsOneComb(t *testing.T) {
	withEmptyCache(t, func(t *testing.T, m *Machine) {
		random := rand.New(rand.NewPCG(1, 1))
		for count := 1; count <= 2*m.width+1; count++ {
			keys := make([]model, count)
			for i := range keys {
				keys[i] = modelG.times(drawScalar(random))
			}
			require.Equal(t, count, multiply(t, m, 2, drawScalar(random), keys...))
			for _, k := range []modular.Int{modular.Small(1), modular.N.Sub(modular.Int{}, modular.Small(1)), lambda, onePlusLambda, drawScalar(random)} {
				require.Zero(t, multiply(t, m, 1, k, keys...))
			}
		}
	})
}

func TestNoSecretFactorReachesAComb(t *testing.T) {
	withEmptyCache(t, func(t *testing.T, m *Machine) {
		multiply(t, m, 1, lambda, modelG)
		m.Run([]Sum{{Count: 1, Terms: [2]Term{{Point: compressed(modelG), Scaled: true, Factor: lambda}}}})
		require.Empty(t, m.combed)
	})
}

func TestAKeyNeverUsesTheCombOfAnotherWithItsTag(t *testing.T) {
	withEmptyCache(t, func(t *testing.T, m *Machine) {
		require.Equal(t, 1, multiply(t, m, 1, lambda, modelG))
		for range 2 { // An invalid key gets no comb either.
			sums := []Sum{{Count: 1, Terms: [2]Term{{Point: compressed(modelG), Scaled: true, Factor: lambda, Recurs: true}}}}
			sums[0].Terms[0].Point[0] = 4
			m.Run(sums)
			require.False(t, sums[0].OK)
		}
		require.Equal(t, 1, multiply(t, m, 1, lambda, modelG.negated()))
	})
}

func TestACombGivesInfinityForZero(t *testing.T) {
	bothLayouts(t, func(t *testing.T, m *Machine, count int) {
		sums := slices.Repeat([]Sum{{Count: 1, Terms: [2]Term{{Point: compressed(modelG), Scaled: true, Recurs: true}}}}, count)
		m.Run(sums)
		for _, s := range sums {
			require.False(t, s.OK)
		}
	})
}

func TestTheLeastRecentlyUsedCombGivesWay(t *testing.T) {
	var set combSet
	var combs [combWays + 1]comb
	for i := range combs {
		combs[i].key[3] = byte(i + 1)
	}
	for i := range combWays {
		set.add(&combs[i])
	}
	require.Same(t, &combs[0], set.find(&combs[0].key))
	set.add(&combs[combWays])
	for i := range combs {
		require.Equal(t, i != 1, set.find(&combs[i].key) == &combs[i])
	}
}
