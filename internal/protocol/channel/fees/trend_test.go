package fees

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestOnlyRepeatedRecentRisesAreAClimb(t *testing.T) {
	for name, c := range map[string]struct {
		byBlock  []ln.FeeRate
		climbing bool
	}{
		"a jump":      {[]ln.FeeRate{1000, 9000, 9000}, false},
		"a drift":     {[]ln.FeeRate{1000, 1030, 1060, 1090, 1130, 1160, 1200, 1240, 1280}, false},
		"a climb":     {[]ln.FeeRate{1000, 1200, 1400}, true},
		"small steps": {[]ln.FeeRate{1000, 1100, 1200, 1300, 1400}, true},
		"a plateau":   {[]ln.FeeRate{1000, 1200, 1400, 1400, 1400, 1400}, false},
		"a fall":      {[]ln.FeeRate{1000, 1200, 1400, 1300}, false},
	} {
		var trend Trend
		for i, market := range c.byBlock {
			trend.Observe(market, 100+int32(i))
		}
		require.Equal(t, c.climbing, trend.Climbing(), name)
	}
}
