package curve

import (
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/stretchr/testify/require"
)

// No one can find a hash whose first nonce is out of range, so the nonce is planted.
func TestUnusableNonceGoesToLibsecp(t *testing.T) { eachVector(t, plantNonces) }

func plantNonces(t *testing.T, fast backend) {
	s := newSource(0)
	for _, planted := range []Scalar{{}, order, toScalar(btcec.S256().P)} {
		jobs := []job{s.job(kindSign), s.job(kindSign), s.job(kindVerify)}
		want, p := oracle(jobs), &pass{machine: fast.(vector).target.NewMachine()}
		for i := range jobs {
			p.admit(&jobs[i])
		}
		p.machine.Nonces(p.nonces)
		p.nonces[0].K = planted.number()
		p.invert()
		p.machine.Run(p.sums)
		p.finish()
		require.Equal(t, want, jobs)
	}
}
