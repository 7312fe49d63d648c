package onion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// pathKeys has a point, and then bytes that are none. lnd and Core Lightning hang up on a message that has one of those.
var pathKeys = map[string]curve.Point{
	"a point": curve.Public(curve.Scalar{31: 9}), "zero": {}, "a wrong prefix": {4, 32: 1}, "off the curve": {2, 32: 5},
}

var hubKey, nextKey, sessionKey = curve.Scalar{31: 1}, curve.Scalar{31: 2}, curve.Scalar{31: 3}

func TestOnlyAPointIsForwardedAsAnHTLCsPathKey(t *testing.T) {
	for name, key := range pathKeys {
		t.Run(name, func(t *testing.T) {
			b, data := curve.NewBatch(), &HopData{Next: new(curve.Public(nextKey)), NextKey: &key, Relay: &ln.Policy{}}
			path, err := Blind(b, sessionKey, []Hop{{Node: curve.Public(hubKey), Payload: data.Encode()}})
			require.NoError(t, err)
			layer := Layer{Payload: (&BlindedPayload{Data: path.Hops[0].Data, PathKey: &path.Key}).Encode(), Next: make([]byte, PaymentSize)}
			payload, introduces := Unblinded(b, hubKey, Incoming{Amount: 1000, Expiry: 100}, &layer)
			require.True(t, introduces)
			require.Equal(t, name == "a point", payload != nil)
		})
	}
}

func TestOnlyAPointIsTakenFromAnOnionMessageAsAPathKey(t *testing.T) {
	for name, key := range pathKeys {
		b, hub := curve.NewBatch(), []ln.NodeID{curve.Public(hubKey)}
		check := func(t *testing.T, path ln.BlindedPath, content Content) {
			message, err := BuildMessage(b, sessionKey, &path, content)
			require.NoError(t, err)
			_, err = PeelMessage(b, hubKey, message)
			if name == "a point" {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errPathKey)
			}
		}
		onward, err := MessagePath(b, sessionKey, []ln.NodeID{curve.Public(nextKey)}, &HopData{})
		require.NoError(t, err)
		onward.Key = key
		t.Run("for the next node/"+name, func(t *testing.T) {
			path, err := Prepend(b, sessionKey, hub, onward)
			require.NoError(t, err)
			check(t, path, Content{})
		})
		t.Run("for the reply/"+name, func(t *testing.T) {
			path, err := MessagePath(b, sessionKey, hub, &HopData{})
			require.NoError(t, err)
			check(t, path, Content{ReplyPath: &onward})
		})
	}
}
