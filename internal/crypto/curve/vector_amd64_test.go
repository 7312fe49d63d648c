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
		jobs[0].nonce = planted
		want := oracle(jobs)
		fast.run(jobs)
		require.Equal(t, want, jobs)
		jobs[0].nonce = Scalar{}
		require.Equal(t, oracle(jobs[:1])[0].sig, want[0].sig, "it is RFC 6979's")
	}
}
