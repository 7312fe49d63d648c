package claim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/claim"
)

// Package sweep's tests run the witnesses through a script engine.
func TestWhenEachPathOpensAndIsDue(t *testing.T) {
	const minedAt = 1000
	var secret curve.Scalar
	keys := &bolt3.Keys{}
	revoked := claim.Revoked{Keys: keys}
	guarded := claim.Revoked{Keys: &bolt3.Keys{Scheme: bolt3.TowerKeys}}
	for name, c := range map[string]struct {
		path           claim.Path
		from, deadline int32
	}{
		"to_remote":                {claim.ToRemote(secret, nil), 1000, claim.NoDeadline},
		"to_local":                 {claim.Delayed(secret, nil, 144), 1143, claim.NoDeadline},
		"success":                  {claim.HTLCSuccess(secret, nil, ln.Preimage{}, 1040), 1000, 1040},
		"timeout":                  {claim.HTLCTimeout(secret, keys, bolt3.HTLC{Expiry: 1040}, 1050), 1040, 1050},
		"timeout that is overdue":  {claim.HTLCTimeout(secret, keys, bolt3.HTLC{Expiry: 900}, 1050), 1000, 1050},
		"timeout behind a window":  {claim.HTLCTimeout(secret, keys, bolt3.HTLC{Expiry: 1040, Windowed: true}, 1150), 1143, 1150},
		"penalty on to_local":      {revoked.Delayed(2016, minedAt), 1000, 3015},
		"penalty beside a tower":   {guarded.Delayed(2016, minedAt), 1000, 2511},
		"a tower's penalty":        {guarded.Late(2016, minedAt), 2511, 3015},
		"penalty on an HTLC":       {revoked.HTLC(bolt3.HTLC{}, minedAt), 1000, claim.NoDeadline},
		"penalty on a bonded HTLC": {revoked.HTLC(bolt3.HTLC{Windowed: true, Bonded: true}, minedAt), 1000, 1006},
	} {
		require.Equal(t, c.from, c.path.From(minedAt), name)
		require.Equal(t, c.deadline, c.path.Deadline, name)
	}
}
