package onion

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
)

func localHops(first, last int) []Hop {
	return []Hop{{curve.Public(keyA), bytes.Repeat([]byte{7}, first)}, {curve.Public(keyB), bytes.Repeat([]byte{9}, last)}}
}

func TestALocalOnionCarriesBothPayloadsAndBothFailures(t *testing.T) {
	b, hops, hash := curve.NewBatch(), localHops(32, 117), []byte("hash")
	packet, secrets, err := BuildLocal(b, session, hops, hash)
	require.NoError(t, err)
	require.False(t, bytes.Contains(packet, hops[1].Payload[:8]), "the payee's payload is hidden")

	first, code := PeelPayment(nil, keyA, packet, hash) // with no batch, since it takes no curve operation
	require.Zero(t, code)
	require.Equal(t, hops[0].Payload, first.Payload)
	require.False(t, bytes.Contains(first.Next, first.Secret[:localSecretSize]), "the payee could forge the hub's failures")
	last, code := PeelPayment(b, keyB, first.Next, hash)
	require.Zero(t, code)
	require.Equal(t, Layer{Secret: secrets[1], Payload: hops[1].Payload}, last)

	failure := Failure{Code: TemporaryNodeFailure}
	for want, reason := range [][]byte{Fail(first.Secret, failure), Wrap(first.Secret, Fail(last.Secret, failure))} {
		hop, got, err := Unwrap(secrets, reason)
		require.NoError(t, err)
		require.Equal(t, []any{want, failure}, []any{hop, got})
	}

	_, code = PeelPayment(b, keyB, first.Next, []byte("another hash"))
	require.Equal(t, InvalidHMAC, code)
	_, again, _ := BuildLocal(b, curve.Scalar{31: 4}, hops, hash)
	require.NotEqual(t, secrets[0], again[0])
}

func TestOnlyTwoHopsWithSmallPayloadsFitALocalOnion(t *testing.T) {
	for _, hops := range [][]Hop{localHops(33, 2), localHops(2, 118), localHops(2, 2)[1:], slices.Repeat(localHops(2, 2), 2)[1:]} {
		_, _, err := BuildLocal(curve.NewBatch(), session, hops, nil)
		require.Error(t, err)
	}
}

func TestAPayeeWantsAnEmptyHeaderAndNoFurtherHop(t *testing.T) {
	b := curve.NewBatch()
	packet, _, _ := BuildLocal(b, session, localHops(20, 50), nil)
	first, _ := PeelPayment(b, keyA, packet, nil)
	for i := 1; i < localHeaderSize; i++ {
		marked := slices.Clone(first.Next)
		marked[i] = 1
		_, code := PeelPayment(b, keyB, marked, nil)
		require.Equal(t, InvalidVersion, code)
	}

	onward, _, err := Build(b, ShortSize-localHeaderSize, session, localHops(20, 20), nil)
	require.NoError(t, err)
	layer, code := PeelPayment(b, keyA, append(first.Next[:localHeaderSize], onward...), nil)
	require.Equal(t, InvalidPayload, code)
	require.Nil(t, layer.Next)

	_, code = Peel(b, keyA, packet, nil)
	require.Equal(t, InvalidVersion, code, "a trampoline's inner onion cannot be local")
}

// Whatever a payer sends, the hub passes on nothing that a message cannot carry, or that could go a hop further unwrapped.
func FuzzLocalOnion(f *testing.F) {
	b := curve.NewBatch()
	packet, _, _ := BuildLocal(b, session, localHops(20, 50), nil)
	f.Add(packet[:localHeaderSize], uint8(1))
	f.Add([]byte{forPayee}, uint8(1))
	f.Add([]byte{forPayee}, uint8(2))
	f.Add(bytes.Repeat([]byte{forForwarder, 255}, 25), uint8(2))
	f.Fuzz(func(t *testing.T, header []byte, hops uint8) {
		inner, _, err := Build(b, ShortSize-localHeaderSize, session, localHops(20, 20)[:2-hops%2], nil)
		require.NoError(t, err)
		packet := append(make([]byte, localHeaderSize), inner...)
		copy(packet, header)
		if layer, code := PeelPayment(b, keyA, packet, nil); layer.Next != nil {
			require.Zero(t, code)
			require.Len(t, layer.Next, ShortSize)
			require.Equal(t, [localHeaderSize]byte{forPayee}, [localHeaderSize]byte(layer.Next))
		}
	})
}
