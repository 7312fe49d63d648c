package main

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSimTotalsAddUp(t *testing.T) {
	totals := func(first, count string) (totals simTotals) {
		var out, errs bytes.Buffer
		require.Zero(t, run([]string{"sim", "--json", "--seed", first, "--seeds", count}, &out, &errs), errs.String())
		require.NoError(t, json.Unmarshal(out.Bytes(), &totals))
		return totals
	}
	one, two, both := totals("1", "1"), totals("2", "1"), totals("1", "2")
	require.EqualValues(t, 2, both.Passed)
	require.Positive(t, both.Counts["commitments checked"])
	for name, n := range both.Counts {
		require.Equal(t, one.Counts[name]+two.Counts[name], n, name)
	}
}

func TestSimRefusesBadFlags(t *testing.T) {
	for want, args := range map[string][]string{
		`"meteor" is not one of crash`:      {"sim", "--without", "meteor"},
		`"attic" is not one of late-payees`: {"sim", "--corner", "attic"},
		"must be at least 1":                {"sim", "--seeds", "0"},
		"--trace follows one seed":          {"sim", "--trace", "--seeds", "2"},
	} {
		var out, errs bytes.Buffer
		require.Equal(t, 2, run(args, &out, &errs))
		require.Contains(t, errs.String(), want)
	}
}
