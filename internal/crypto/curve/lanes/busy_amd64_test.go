package lanes

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

func (m *Machine) combOf(p model) *comb {
	key := compressed(p)
	return m.combs.setOf(&key).find(&key)
}

func TestBusyAndQuietKeysShareABatch(t *testing.T) {
	withEmptyCache(t, func(t *testing.T, m *Machine) {
		random := rand.New(rand.NewPCG(1, 1))
		var keys []model
		for range 2 * m.width {
			keys = append(keys, modelG.times(drawScalar(random)))
		}
		busy := keys[:m.width+1]
		multiply(t, m, busyLap-1, lambda, busy...)
		require.Nil(t, m.combOf(busy[0]).large.Load())
		multiply(t, m, 1, lambda, busy...)
		for _, key := range busy {
			require.NotNil(t, m.combOf(key).large.Load())
		}
		factors := []modular.Int{modular.Small(1), modular.N.Sub(modular.Int{}, modular.Small(1)), onePlusLambda}
		for count := 1; count <= len(keys); count++ {
			multiply(t, m, 1, factors[count%len(factors)], keys[:count]...)
			multiply(t, m, 1, drawScalar(random), keys[len(keys)-count:]...)
		}
	})
}

func TestEveryEntryOfALargeComb(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		teeth := []model{modelG}
		for len(teeth) < largeTeeth {
			teeth = append(teeth, teeth[len(teeth)-1].times(modular.Small(1<<largeLadder.windows)))
		}
		for i, entry := range m.makeLargeComb(&generator) {
			want := teeth[largeTeeth-1]
			for bit, tooth := range teeth[:largeTeeth-1] {
				if i>>bit&1 == 0 {
					tooth = tooth.negated()
				}
				want = want.plus(tooth)
			}
			require.Equal(t, want, model(entry), "entry %d", i)
		}
	})
}

func TestAKeyThatIsSeldomUsedEarnsNoLargeComb(t *testing.T) {
	withEmptyCache(t, func(t *testing.T, m *Machine) {
		for range 3 {
			multiply(t, m, busyLap/2, lambda, modelG)
			m.combs.clock.Add(busyLap * mostLarge)
		}
		require.Nil(t, m.combOf(modelG).large.Load())
	})
}

func TestOnlyALargeCombThatIsIdleGivesWay(t *testing.T) {
	var busy busyKeys
	holders := make([]comb, mostLarge)
	for i := range holders {
		require.True(t, busy.admit(&holders[i]))
		holders[i].large.Store(new(largeComb))
	}
	holders[0].uses.Add(1)
	require.False(t, busy.admit(new(comb)))
	require.NotNil(t, holders[0].large.Load())
	require.True(t, busy.admit(new(comb)))
	require.Nil(t, holders[1].large.Load())
}

func TestAComparedSumIsRightOnlyForItsOwnX(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		x := modelG.times(lambda).x
		sums := []Sum{{Base: lambda, WantX: x}, {Base: lambda, WantX: modelG.x}, {WantX: x}, {}}
		for i := range sums {
			sums[i].HasBase, sums[i].Compare = true, true
		}
		m.Run(sums)
		for i, s := range sums {
			require.Equal(t, i == 0, s.OK, "sum %d", i)
		}
	})
}
