package htlcswitch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/htlc"
)

func TestTheDeltaOfAReleaseThatStoredNoPolicyIsHonouredForOneGrace(t *testing.T) {
	w := grouptest.New(1)
	var least uint16
	g := w.NewNode().Add(1, func(env group.Env) group.App {
		p := loadPolicies(env, ln.Policy{ExpiryDelta: 144}, 80)
		least = p.LeastExpiryDelta(env.Now())
		return grouptest.Func(func([]any) (never time.Time) { return never })
	})
	w.Run()
	require.EqualValues(t, 80, least)
	w.Skip(htlc.HintGrace)
	g.Crash()
	w.Run()
	require.EqualValues(t, 144, least)
}
