package onion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

func TestALocalRelayHoldsAnInvoicesUsualHints(t *testing.T) {
	p := TrampolinePayload{Amount: 1e11, Expiry: 1_000_000, Payment: PaymentData{Total: 1e11}, Payee: ln.NodeID{2}}
	p.Features = p.Features.Offer(lnwire.BasicMPP)
	fitting := 0
	for {
		p.Hints = append(p.Hints, []ln.Hop{{Node: ln.NodeID{3}, Channel: 1}})
		if packet, _ := BuildLocalRelay(curve.Scalar{1}, p.Encode()); packet == nil {
			break
		}
		fitting++
	}
	require.Equal(t, 2, fitting, "docs/internals/protocol.md gives this number")
}

func FuzzLocalRelay(f *testing.F) {
	f.Add([]byte("payload"), byte(7))
	f.Add([]byte{}, byte(255))
	f.Fuzz(func(t *testing.T, payload []byte, length byte) {
		packet, secrets := BuildLocalRelay(curve.Scalar{1}, payload)
		if packet == nil {
			return
		}
		require.True(t, IsLocalRelay(packet))
		outer, inner := ReadLocalRelay(packet)
		require.Equal(t, secrets, []Secret{outer, inner.Secret})
		require.Equal(t, string(payload), string(inner.Payload))

		packet[localPayloadAt-1] = length
		_, inner = ReadLocalRelay(packet)
		require.Equal(t, int(length) > ShortSize-localPayloadAt, inner.Payload == nil)
	})
}
