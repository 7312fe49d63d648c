package lanes

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// eachTarget runs a test on every target that this processor supports.
func eachTarget(t *testing.T, test func(t *testing.T, m *Machine)) {
	for _, target := range Targets {
		t.Run(target.Name, func(t *testing.T) {
			if !target.Supported {
				t.Skip("this processor lacks it")
			}
			test(t, target.NewMachine())
		})
	}
}

var prime, order = btcec.S256().P, btcec.S256().N

func toBig(a modular.Int) *big.Int {
	b := a.Bytes()
	return new(big.Int).SetBytes(b[:])
}

func toInt(a, modulus *big.Int) modular.Int {
	return modular.FromBytes((*[32]byte)(new(big.Int).Mod(a, modulus).FillBytes(make([]byte, 32))))
}

func drawScalar(random *rand.Rand) modular.Int {
	return modular.N.Reduce(modular.FromWords(random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()), 0)
}

func (e element) big() *big.Int {
	n := new(big.Int)
	for i, limb := range e {
		n.Add(n, new(big.Int).Lsh(new(big.Int).SetUint64(limb), uint(i*limbBits)))
	}
	return n.Mod(n, prime)
}

func product(factors ...*big.Int) *big.Int {
	total := big.NewInt(1)
	for _, f := range factors {
		total.Mod(total.Mul(total, f), prime)
	}
	return total
}

func total(terms ...*big.Int) *big.Int {
	sum := new(big.Int)
	for _, term := range terms {
		sum.Add(sum, term)
	}
	return sum.Mod(sum, prime)
}

// model is a point for btcec to work on. The zero value is infinity.
type model struct{ x, y modular.Int }

func fromBtcec(x, y *big.Int) model { return model{toInt(x, prime), toInt(y, prime)} }

var modelG = fromBtcec(btcec.S256().Gx, btcec.S256().Gy)

func (a model) plus(b model) model {
	return fromBtcec(btcec.S256().Add(toBig(a.x), toBig(a.y), toBig(b.x), toBig(b.y)))
}

func (a model) times(k modular.Int) model {
	return fromBtcec(btcec.S256().ScalarMult(toBig(a.x), toBig(a.y), toBig(k).Bytes()))
}

func (a model) negated() model { return model{a.x, modular.P.Sub(modular.Int{}, a.y)} }

func (a model) point() point {
	if a == (model{}) {
		return infinity
	}
	return point{toElement(a.x), toElement(a.y), one}
}

// model fails the test on (0, 0, 0), which is what an incomplete formula gives and is not infinity.
func (p point) model(t *testing.T) model {
	inverse := new(big.Int).ModInverse(p.z.big(), prime)
	if inverse != nil {
		return fromBtcec(product(p.x.big(), inverse), product(p.y.big(), inverse))
	}
	if p.x.big().Sign() != 0 || p.y.big().Sign() == 0 {
		t.Fatalf("%x is not a point", p)
	}
	return model{}
}
