package onchain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestACloseBuildsNoScriptForAnotherChannelsPayout(t *testing.T) {
	const ours, other ln.ShortID = 1, 2
	forwards := slices.Repeat([]LostForward{{Most: ln.MaxMoney, From: Source{Channel: other}}}, 50_000)
	forwards = append(forwards, LostForward{Preimage: ln.Preimage{1}, Most: ln.MaxMoney, From: Source{Channel: ours}}, LostForward{Preimage: ln.Preimage{2}, Most: ln.MaxMoney})
	taken, fitting := new(Matching).take(forwards, func(s Source) bool { return s.MayBeOn(ours) }, []ln.Sat{5000})
	require.Equal(t, len(forwards), taken)
	require.Equal(t, []ln.Preimage{{1}, {2}}, fitting)

	taken, fitting = new(Matching).take(forwards, func(Source) bool { return true }, []ln.Sat{5000})
	require.Len(t, fitting, taken, "a channel of unknown alias tries all")
	require.Less(t, taken, len(forwards))
}

func TestACloseBuildsNoScriptForAPayoutThatFitsNoOutput(t *testing.T) {
	forwards := []LostForward{{Least: 1000, Most: 4999}, {Preimage: ln.Preimage{1}, Least: 5000, Most: 5000}, {Least: 5001, Most: 8999}, {Least: 9001, Most: ln.MaxMoney}}
	taken, fitting := new(Matching).take(forwards, func(Source) bool { return true }, []ln.Sat{9000, 5000})
	require.Equal(t, len(forwards), taken)
	require.Equal(t, []ln.Preimage{{1}}, fitting)
}

func TestManyClosesShareOneBoundAndNoneIsStarved(t *testing.T) {
	const closes, perStep, least = 480, 16_384, 32
	forwards := slices.Repeat([]LostForward{{Most: ln.MaxMoney}}, 50_000)
	var m Matching
	for range 2 {
		m.Renew()
		scripts := 0
		for range closes {
			_, fitting := m.take(forwards, func(Source) bool { return true }, []ln.Sat{5000})
			scripts += len(fitting)
			require.GreaterOrEqual(t, len(fitting), least)
			require.LessOrEqual(t, scripts, perStep+closes*least)
		}
	}
}
