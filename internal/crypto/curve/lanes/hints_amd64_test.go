package lanes

import (
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// drawTerms gives points of which about half are on the curve, some with a bad prefix, and some twice in a row.
func drawTerms(random *rand.Rand, count int) (terms []*Term) {
	var point [33]byte
	for i := range count {
		if i == 0 || random.IntN(3) > 0 {
			*(*[32]byte)(point[1:]) = drawScalar(random).Bytes()
		}
		point[0] = []byte{2, 2, 2, 3, 3, 3, 0, 6}[random.IntN(8)]
		terms = append(terms, &Term{Point: point})
	}
	return terms
}

func TestNoHintChangesAResult(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		random := rand.New(rand.NewPCG(1, 1))
		for range 200 {
			terms := drawTerms(random, 1+random.IntN(40))
			for range 3 {
				m.decode(terms)
				for _, term := range terms {
					key, err := btcec.ParsePubKey(term.Point[:])
					require.Equal(t, err == nil, term.valid, "%x", term.Point)
					if term.valid {
						require.Equal(t, fromBtcec(key.X(), key.Y()), term.value.model(t))
					}
					y := term.value.y.least()
					w0, w1, _, _ := y.Words()
					torn, largest := modular.FromWords(w0, w1, 0, 0), modular.FromWords(1<<64-1, 1<<64-1, 1<<64-1, 1<<64-1)
					hints := []modular.Int{y, modular.P.Sub(modular.Int{}, y), torn, largest, toInt(prime, order), modelG.y, {}}
					m.hints.remember(&term.value.x, hints[random.IntN(len(hints))])
				}
			}
		}
	})
}

func TestEachRootIsFoundOnce(t *testing.T) {
	eachTarget(t, func(t *testing.T, m *Machine) {
		var terms []*Term
		for k := range uint64(10) {
			p := modelG.times(modular.Small(k/2 + 1)).point()
			m.hints.remember(&p.x, modular.Int{})
			encoded, _ := p.encode()
			terms = append(terms, &Term{Point: encoded})
		}
		m.decode(terms)
		require.Len(t, m.unknown, len(terms)/2)
		other := m.NewMachine()
		other.decode(terms)
		require.Empty(t, other.unknown)
	})
}
