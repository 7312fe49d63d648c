package consensus_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/simchain"
)

func encoded(t *testing.T, headers ...wire.BlockHeader) []byte {
	var raw bytes.Buffer
	for i := range headers {
		require.NoError(t, headers[i].Serialize(&raw))
	}
	return raw.Bytes()
}

func TestWhichHeadersShowThatBlocksAreMissing(t *testing.T) {
	// The blocks come so fast that the target falls to a sixteenth.
	const tip = 3*period + 5
	chain, costly := grow(nil, tip+period, time.Minute), *small
	costly.MaxTarget = small.PowLimit
	first, err := costly.NewHeaders(2*period, &chain[2*period])
	require.NoError(t, err)
	ours, err := first.Extend(2*period, chain[2*period+1:tip+1], now)
	require.NoError(t, err)
	require.Equal(t, encoded(t, chain[tip-2:tip+1]...), ours.Evidence())

	forged := func(bits uint32, solve func(*wire.BlockHeader)) []byte {
		run := append([]wire.BlockHeader(nil), chain[tip+1:tip+4]...)
		for i := range run {
			if run[i].Bits = bits; i > 0 {
				run[i].PrevBlock = run[i-1].BlockHash()
			}
			solve(&run[i])
		}
		return encoded(t, run...)
	}
	unsolved := func(h *wire.BlockHeader) {
		for small.CheckProofOfWork(h) == nil {
			h.Nonce++
		}
	}
	require.True(t, ours.Lacks(forged(chain[tip].Bits, simchain.Solve)))
	require.True(t, ours.Lacks(encoded(t, chain[len(chain)-3:]...)), "they need not follow our tip")
	for name, evidence := range map[string][]byte{
		"none":                nil,
		"too few":             encoded(t, chain[tip+1:tip+3]...),
		"one is ours":         encoded(t, chain[tip:tip+3]...),
		"unlinked":            encoded(t, chain[tip+1], chain[tip+2], chain[tip+4]),
		"older than our base": encoded(t, chain[2*period-3:2*period]...),
		"too easy":            forged(small.PowLimitBits, simchain.Solve),
		"without their work":  forged(chain[tip].Bits, unsolved),
	} {
		require.False(t, ours.Lacks(evidence), name)
	}

	rival := grow(chain[:tip], 2, 2*time.Minute)
	reorged, err := ours.Extend(tip-1, rival[tip:], now)
	require.NoError(t, err)
	require.Equal(t, encoded(t, rival[tip-1:]...), reorged.Evidence())
	cheap := checked(t, chain[:tip+1], 2*period)
	require.Nil(t, cheap.Evidence())
	require.False(t, cheap.Lacks(encoded(t, chain[tip+1:tip+4]...)))
}
