package onion

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

func TestEachBlindedHopOfTheVectorReadsItsLayer(t *testing.T) {
	v, b := readTree(t, "bolt04/blinded-payment-onion-test.json"), curve.NewBatch()
	hops := v.list("decrypt", "hops")[1:] // The first is not blinded.
	in := Incoming{Amount: 110_125, Expiry: 749_150, Hash: ln.Hash(v.bytes("generate", "associated_data")), Packet: hops[0].bytes("onion")}
	layer, _ := Peel(b, hops[0].scalar("node_privkey"), in.Packet, in.Hash[:])
	payload, introduces := Unblinded(b, hops[0].scalar("node_privkey"), in, &layer)
	require.True(t, introduces)
	for i, hop := range hops[1:] {
		in.Amount, in.Expiry = payload.Amount, payload.Expiry
		in.Packet, in.PathKey = SplitPathKey(layer.Next)
		require.Equal(t, hop.bytes("onion"), in.Packet)
		require.Equal(t, hops[i].point("next_path_key"), *in.PathKey)
		layer, payload = PeelInside(b, hop.scalar("node_privkey"), in)
		require.NotNil(t, payload)
	}
	require.Equal(t, []ln.Msat{100_000, 100_000, 150_000}, []ln.Msat{in.Amount, payload.Amount, payload.Payment.Total})
	require.Equal(t, payload.Expiry, in.Expiry)
}

func TestABlindedHopForwardsTheMostThatLeavesItsFee(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		relay := ln.Policy{BaseFee: ln.Msat(random.IntN(2000)), FeePPM: random.Uint32N(100_000)}
		amount := relay.BaseFee + 1 + ln.Msat(random.Int64N(1<<random.IntN(50)))
		onward := lessFee(amount, relay)
		require.LessOrEqual(t, onward+relay.Fee(onward), amount)
		require.Greater(t, onward+1+relay.Fee(onward+1), amount)
	}
}

func FuzzBlindedPayload(f *testing.F) {
	f.Add((&BlindedPayload{Amount: 1, Total: 2, Expiry: 3, Data: []byte{4}, PathKey: &curve.Point{2}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := DecodeBlindedPayload(data); err == nil {
			again, err := DecodeBlindedPayload(p.Encode())
			require.NoError(t, err)
			require.Equal(t, p.Data, again.Data)
		}
	})
}
