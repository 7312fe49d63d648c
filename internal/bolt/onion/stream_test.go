package onion

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheAEADGivesThePlainCiphersStreamAtEveryLength(t *testing.T) {
	s := Secret{1}
	key, want := streamKey(s.key("rho")), make([]byte, 2*PaymentSize)
	plain := key.cipher()
	plain.XORKeyStream(want, want)
	for size := range want {
		require.Equal(t, want[:size], s.stream("rho", size), size)
	}
}

func BenchmarkStream(b *testing.B) {
	key, room := streamKey{1}, make([]byte, PaymentSize, PaymentSize+streamSlack)
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			c := key.cipher()
			c.XORKeyStream(room, room)
		}
	})
	b.Run("aead", func(b *testing.B) {
		for b.Loop() {
			key.fill(room)
		}
	})
}
