package main

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/check/drive"
	"harborlane.example/spliced/check/judge"
	"harborlane.example/spliced/check/record"
	"harborlane.example/spliced/check/rig"
)

// TestSmallRun plays one round, and then shows that the judge rejects doctored copies of its record.
// With -artifacts, the record and the logs are kept.
func TestSmallRun(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 16 processes for a minute")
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
	for _, what := range []string{"payments: succeeded", "payments: failed", "splices: locked", "settlements: locked", "fault: hub blackout"} {
		require.Positive(t, verdict.Seen[what], what)
	}

	for _, forgery := range forgeries {
		t.Run(forgery.name, func(t *testing.T) {
			t.Parallel()
			f := forger{t, *r}
			f.Calls, f.Txs, f.Faults = slices.Clone(r.Calls), slices.Clone(r.Txs), slices.Clone(r.Faults)
			forgery.forge(&f)
			var broken []judge.Promise
			for _, b := range judge.Judge(&f.Record).Breaches {
				broken = append(broken, b.Promise)
			}
			require.Contains(t, broken, forgery.breaks)
		})
	}
}
