package lanes

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// lattice returns i·(a1, -b1) + j·(a2, a1).
func lattice(i, j int64) (x, y *big.Int) {
	combine := func(a *big.Int, i int64, b *big.Int) *big.Int {
		return a.Add(a.Mul(a, big.NewInt(i)), b.Mul(b, big.NewInt(j)))
	}
	return combine(toBig(a1), i, toBig(a2)), combine(toBig(b1), -i, toBig(a1))
}

func withLambda(k1, k2 *big.Int) modular.Int {
	return toInt(new(big.Int).Add(k1, new(big.Int).Mul(k2, toBig(lambda))), order)
}

func TestSplitFitsAndAddsUp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var scalars []modular.Int
	for range 2000 {
		scalars = append(scalars, drawScalar(random))
	}
	// The halves are largest at the corners of the lattice's cell, which lie next to zero.
	for i := range int64(81) {
		scalars = append(scalars, withLambda(big.NewInt(i/9-4), big.NewInt(i%9-4)))
	}
	for _, l := range []ladder{pointLadder, baseLadder, wideLadder, widerLadder} {
		length := l.window * l.windows
		spelled := func(v modular.Int) *big.Int {
			n := toBig(v)
			require.LessOrEqual(t, n.BitLen(), length)
			return n.Sub(n.SetBit(n.Lsh(n, 1), 0, 1), new(big.Int).Lsh(big.NewInt(1), uint(length)))
		}
		for _, k := range scalars {
			v1, v2 := l.split(k)
			require.Equal(t, k, withLambda(spelled(v1), spelled(v2)))
		}
	}
}

// A meeting is the two points of one addition.
type meeting struct{ total, next model }

var exceptions = map[string]func(next model) (total model){
	"equal":    func(next model) model { return next },
	"opposite": model.negated,
	"infinity": func(model) model { return model{} },
}

// observe returns what the first lane's additions meet during a stage.
func observe(t *testing.T, m *Machine, stage func()) (met []meeting) {
	m.watch = func() {
		next := m.next.lane(0)
		if btcec.S256().IsOnCurve(next.x.big(), next.y.big()) {
			next.z = one // pickBase leaves it unset
		}
		met = append(met, meeting{m.total.lane(0).model(t), next.model(t)})
	}
	stage()
	return met
}

// bothLayouts runs a test with a scalar's halves in two lanes, and in one.
func bothLayouts(t *testing.T, test func(t *testing.T, m *Machine, count int)) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		for _, count := range []int{m.half(), m.width} {
			t.Run(fmt.Sprint(count, " at once"), func(t *testing.T) { test(t, m, count) })
		}
	})
}

// Only the additions that join the halves, and then the start, can meet an exception.
func TestTheFixedBaseLadderMeetsEveryException(t *testing.T) {
	t.Run("secret", func(t *testing.T) { steerFixedBase(t, baseLadder) })
	t.Run("public", func(t *testing.T) { steerFixedBase(t, wideLadder) })
	t.Run("public and busy", func(t *testing.T) { steerFixedBase(t, widerLadder) })
}

func steerFixedBase(t *testing.T, l ladder) {
	scalars := []modular.Int{drawScalar(rand.New(rand.NewPCG(1, 1)))}
	for i := range int64(25) { // halves that give the same point, or opposite ones
		x, _ := lattice(i/5-2, i%5-2)
		scalars = append(scalars, toInt(x.Lsh(x, 1), order))
	}
	for w := range l.windows { // halves with one digit that is not the least
		power := new(big.Int).Lsh(big.NewInt(1), uint(w*l.window))
		scalars = append(scalars, withLambda(power, power), withLambda(new(big.Int).Neg(power), big.NewInt(1)))
	}
	bothLayouts(t, func(t *testing.T, m *Machine, count int) {
		seen := map[string]bool{}
		if l == widerLadder {
			m.publicTable = m.makePublicTable(l)
		}
		for _, k := range scalars {
			kG := modelG.times(k)
			for _, start := range []model{{}, kG, kG.negated(), modelG} {
				sums := make([]*Sum, count)
				for i := range sums {
					sums[i] = &Sum{Base: k, PublicBase: l != baseLadder, Count: 1, Terms: [2]Term{{value: start.point()}}}
				}
				met := observe(t, m, func() { m.addBase(sums) })
				require.Len(t, met, 2)
				for name, wanted := range exceptions {
					seen[name] = seen[name] || met[0].total == wanted(met[0].next)
				}
				for _, s := range sums {
					require.Equal(t, start.plus(kG), s.total().model(t))
				}
			}
		}
		require.True(t, seen["equal"] && seen["opposite"], "the halves met %v", seen)
	})
}

// These digits are at the ends of their range, where a total is nearest to its next entry.
func TestNoDigitsMakeTheFasterAdditionFail(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		random := rand.New(rand.NewPCG(1, 1))
		for of, digits := range map[ladder]*[2]digits{baseLadder: &m.digits, wideLadder: &m.publicDigits} {
			for range 40 {
				v, middle := new(big.Int), int64(of.multiples())
				for range of.windows {
					v.Lsh(v, uint(of.window)).Add(v, big.NewInt([]int64{0, middle - 1, middle, 2*middle - 1}[random.IntN(4)]))
				}
				digits[0].set(0, of, toInt(v, order))
				map[ladder]func(int){baseLadder: m.addRows, wideLadder: m.addWideRows}[of](1)
				m.project(&m.total, &m.running[0])
				spelled := v.Sub(v.SetBit(v.Lsh(v, 1), 0, 1), new(big.Int).Lsh(big.NewInt(1), uint(of.window*of.windows)))
				require.Equal(t, modelG.times(toInt(spelled, order)), m.total.lane(0).model(t))
			}
		}
	})
}

func TestNoSecretReachesTheWideTable(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		random := rand.New(rand.NewPCG(1, 1))
		// fetched gives the indexes that were last read in the table, with the same public scalars each time.
		fetched := func(count int, secrets uint) [2][wideWindows]vector {
			m, sums := m.NewMachine(), make([]Sum, count)
			for i := range sums {
				sums[i] = Sum{HasBase: true, PublicBase: true, Base: modular.Small(uint64(i + 1))}
				if secrets>>i&1 == 1 {
					sums[i] = Sum{HasBase: true, Base: drawScalar(random)}
				}
			}
			m.Run(sums)
			return m.fetched
		}
		for range 300 {
			count, secrets := 1+random.IntN(3*m.width), random.Uint()&random.Uint()
			first, second := fetched(count, secrets), fetched(count, secrets)
			require.Equal(t, first, second, "%d sums, %b", count, secrets)
		}
		require.NotZero(t, fetched(1, 0))
		require.Zero(t, fetched(2, 1))
	})
}

func TestTheEntriesThatASecretPickedAreWiped(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		m.Run([]Sum{{Base: lambda, HasBase: true}})
		require.Zero(t, m.picked)
		require.Zero(t, m.running)
	})
}

// Here the total is a multiple of P too small to wrap around the group until the last window.
func TestVariableBaseLadderMeetsEveryException(t *testing.T) {
	bothLayouts(t, func(t *testing.T, m *Machine, count int) {
		p, seen := modelG.times(modular.Small(7)), map[string]bool{}
		run := func(p model, k modular.Int) {
			terms := make([]*Term, count)
			for i := range terms {
				terms[i] = &Term{Factor: k, value: p.point()}
			}
			for _, met := range observe(t, m, func() { m.scale(terms) }) {
				for name, wanted := range exceptions {
					seen[name] = seen[name] || met.total == wanted(met.next)
				}
			}
			want := model{}
			if p != want {
				want = p.times(k)
			}
			for _, term := range terms {
				require.Equal(t, want, term.value.model(t))
			}
		}
		for d := range int64(63) { // twice the last digit of the second half, or zero
			run(p, withLambda(new(big.Int), big.NewInt(2*(d-31))))
		}
		for i := range int64(25) { // halves that give the same point
			x, _ := lattice(i/5-2, i%5-2)
			run(p, toInt(x.Lsh(x, 1), order))
		}
		require.True(t, seen["equal"])
		require.True(t, seen["opposite"])
		run(model{}, lambda) // no job can give it this point
		require.True(t, seen["infinity"])
	})
}

func TestPairsMeetEveryException(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		all := []model{{}, modelG, modelG.negated(), modelG.times(lambda), modelG.times(lambda).negated()}
		for _, p := range all {
			for _, q := range all {
				s := &Sum{Terms: [2]Term{{value: p.point()}, {value: q.point()}}}
				m.addPairs([]*Sum{s})
				require.Equal(t, p.plus(q), s.total().model(t))
			}
		}
	})
}

func TestInfinitySpoilsNoOtherInverse(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		// Zero has several forms: 0, p and 2p.
		zeros := []element{{}, {0xffffefffffc2f, 1<<52 - 1, 1<<52 - 1, 1<<52 - 1, 1<<48 - 1}, {0xffffdfffff85e, 1<<52 - 1, 1<<52 - 1, 1<<52 - 1, 1<<49 - 1}}
		count := 2*m.width + 3
		for at := range count {
			for _, zero := range zeros {
				require.Zero(t, zero.big().Sign())
				var all []*point
				for i := range uint64(count) {
					z := modular.Small(i + 2)
					all = append(all, &point{toElement(modular.P.Mul(modelG.x, z)), toElement(modular.P.Mul(modelG.y, z)), toElement(z)})
				}
				all[at] = &point{y: one, z: zero}
				m.normalize(all)
				_, finite := all[at].encode()
				require.False(t, finite)
				for _, p := range slices.Delete(all, at, at+1) {
					require.Equal(t, one, p.z)
					require.Equal(t, modelG, p.model(t))
				}
			}
		}
	})
}
