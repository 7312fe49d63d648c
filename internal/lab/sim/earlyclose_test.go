package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestOnlyTheManualsGroundsExcuseAnEarlyClose(t *testing.T) {
	t.Parallel()
	rate, pile, one := ln.SatPerVByte, slices.Repeat([]ln.Sat{3000}, 100), []ln.Sat{150_000}
	for name, c := range map[string]struct {
		rise
		excused bool
	}{
		"small claims in a calm market":      {rise{market: rate(5), inFlight: pile, unsigned: pile}, false},
		"small claims that take over half":   {rise{market: rate(10), inFlight: pile, unsigned: pile}, true},
		"only a few of those":                {rise{market: rate(10), inFlight: pile, unsigned: pile[:30]}, false},
		"many outputs within the CPFP limit": {rise{market: rate(40), inFlight: pile}, false},
		"many outputs past it":               {rise{market: rate(50), inFlight: pile}, true},
		"a phone's own payments":             {rise{market: rate(50), inFlight: pile, uncounted: 150_000}, false},
		"a splice that lacks a little":       {rise{market: rate(50), inFlight: one, spliceLacks: 50_000}, false},
		"a splice that lacks much":           {rise{market: rate(50), inFlight: one, spliceLacks: 50_001}, true},
		"no reserve, and a wide margin":      {rise{market: rate(10), commitmentRate: rate(20), unreserved: true, unsigned: one}, false},
		"no reserve, and a narrow one":       {rise{market: rate(16), commitmentRate: rate(20), unreserved: true, unsigned: one}, true},
	} {
		require.Equal(t, c.excused, c.unsignedCannotWait() || c.closeTooExpensive(), name)
	}
}

func TestAnEarlyCloseIsExcusedOnlyAfterTheManualsWait(t *testing.T) {
	t.Parallel()
	for amount, wait := range map[ln.Sat]int{3000: 1, 30_000: 6} {
		r := rise{market: ln.SatPerVByte(50), inFlight: slices.Repeat([]ln.Sat{amount}, 100)}
		require.False(t, r.waitedEnough(wait-1))
		require.True(t, r.waitedEnough(wait))
	}
}
