package hashes

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNothingIsAllocated(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		var data [200]byte
		Double(data[:])
		Hash160(data[:])
		HMAC(data[:32], data[:], data[:3])
	}))
}
