package main

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/check/drive"
	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
)

var (
	records = flag.String("records", "", "a `pattern` of saved records that passed, for TestSavedRecords")
	hits    = flag.Int("hits", 3, "the most calls that each forgery is tried on")
)

// TestSmallRun plays one round, and then shows that the judge rejects doctored copies of its record.
// With -artifacts, the record and the logs are kept.
func TestSmallRun(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 19 processes for a minute")
	}
	config := drive.Config{
		Bin: t.TempDir(), Dir: filepath.Join(t.ArtifactDir(), "run"), Progress: t.Output(),
		Seed: 1, Phones: 12, Rate: 20, Rounds: 1, Round: 35 * time.Second,
	}
	require.NoError(t, rig.Build(config.Bin))
	played, err := play(t.Context(), config)
	require.NoError(t, err)

	var saved bytes.Buffer
	require.NoError(t, played.Write(&saved))
	r, err := record.Read(&saved)
	require.NoError(t, err)
	require.Len(t, r.Calls, len(played.Calls))

	verdict := judge.Judge(r)
	require.NoError(t, report(t.Output(), r, verdict))
	for _, what := range []string{"payments: succeeded", "payments: failed", "splices: locked", "settlements: locked", "fault: hub blackout", "events", "calls outside a token's scope",
		"policies set", "first payments", "purchases of inbound capacity", "withdrawals of all", "splices of all", "payments in flight at a close: succeeded"} {
		require.Positive(t, verdict.Seen[what], what)
	}

	rejectsForgeries(t, r)
}

// TestSavedRecords doctors records of earlier runs, which show timings that one run does not.
func TestSavedRecords(t *testing.T) {
	paths, err := filepath.Glob(*records)
	require.NoError(t, err)
	if *records == "" {
		t.Skip("needs -records")
	}
	require.NotEmpty(t, paths, "-records")
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			file, err := os.Open(path)
			require.NoError(t, err)
			defer file.Close()
			r, err := record.Read(file)
			require.NoError(t, err)
			require.Empty(t, judge.Judge(r).Breaches, "before any forgery")
			rejectsForgeries(t, r)
		})
	}
}

// rejectsForgeries tries each forgery on calls that are spread evenly from the first that suits it to the last.
func rejectsForgeries(t *testing.T, r *record.Record) {
	for _, forgery := range slices.Concat(forgeries, liquidityForgeries, readForgeries, policyForgeries) {
		t.Run(forgery.name, func(t *testing.T) {
			t.Parallel()
			try := func(t *testing.T, hit int) (eligible int) {
				f := forger{t: t, Record: *r, hit: hit}
				f.Calls, f.Txs, f.Faults = slices.Clone(r.Calls), slices.Clone(r.Txs), slices.Clone(r.Faults)
				forgery.forge(&f)
				var broken []judge.Promise
				for _, b := range judge.Judge(&f.Record).Breaches {
					broken = append(broken, b.Promise)
				}
				assert.Contains(t, broken, forgery.breaks, "at call %d of %d", hit, f.eligible)
				return f.eligible
			}
			last := try(t, 0) - 1
			steps := min(*hits-1, last)
			for step := 1; step <= steps; step++ {
				t.Run(fmt.Sprint(step), func(t *testing.T) {
					t.Parallel()
					try(t, step*last/steps)
				})
			}
		})
	}
}
