package lanes

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/curve/modular"
)

func compressed(p model) [33]byte {
	value := p.point()
	out, _ := value.encode()
	return out
}

// multiply runs count multiples of each point together, checks them, and returns how many found a table.
func multiply(t *testing.T, m *Machine, public bool, count int, k modular.Int, points ...model) (tabled int) {
	var sums []Sum
	for range count {
		for _, p := range points {
			sums = append(sums, Sum{Count: 1, Terms: [2]Term{{Point: compressed(p), Scaled: true, Factor: k, PublicFactor: public}}})
		}
	}
	m.Run(sums)
	for i, p := range points {
		want := compressed(p.times(k))
		for n := i; n < len(sums); n += len(points) {
			require.Equal(t, want, sums[n].Result)
		}
	}
	return len(m.tabled)
}

func TestBusyKeysGetTables(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		random := rand.New(rand.NewPCG(1, 1))
		p, q := modelG.times(drawScalar(random)), modelG.times(drawScalar(random))
		require.Zero(t, multiply(t, m, false, 2*mostLead, drawScalar(random), p), "a secret factor")
		require.NotZero(t, multiply(t, m, true, 2*mostLead, drawScalar(random), p, q))
		require.Zero(t, multiply(t, m, false, m.width, drawScalar(random), p), "a secret factor, once there is a table")
		for count := 1; count <= m.width+1; count++ {
			for _, k := range []modular.Int{modular.Small(1), modular.N.Sub(modular.Int{}, modular.Small(1)), lambda, onePlusLambda, drawScalar(random)} {
				require.Equal(t, count, multiply(t, m, true, count, k, p))
				require.Equal(t, 2*count, multiply(t, m, true, count, k, p, q))
			}
		}
		// The opposite point has the same slot, and the same bits in it.
		require.Zero(t, multiply(t, m, true, m.width, drawScalar(random), p.negated()))
	})
}

func TestAKeyThatIsNoLongerUsedGivesWay(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		slot := func(p model) int { c := compressed(p); return (int(c[1]) | int(c[2])<<8) % busySlots }
		p, k := modelG.times(modular.Small(12345)), modular.Small(77)
		rival := p.plus(modelG)
		for slot(rival) != slot(p) {
			rival = rival.plus(modelG)
		}
		require.NotZero(t, multiply(t, m, true, 3*mostLead, k, p))
		require.Equal(t, m.width, multiply(t, m, true, m.width, k, p, rival))
		require.NotZero(t, multiply(t, m, true, mostLead+2*busyAfter, k, rival))
		require.Zero(t, multiply(t, m, true, m.width, k, p))
	})
}
