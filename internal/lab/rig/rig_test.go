package rig_test

import (
	"fmt"
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestTheSameSeedGivesTheSameRun(t *testing.T) {
	run := func() string {
		w, hub, phones := rig.Star(t, 7, 3, rig.Options{Shards: 2})
		for _, p := range phones {
			p.Request(100_000, op.SpliceAuto)
		}
		phones[0].Pay(phones[1], 5_000_000).Succeeds()
		hub.Call(&op.Settle{Key: "now"})
		w.Advance(time.Second)
		w.Mine(3)
		phones[0].Agree(0)
		return fmt.Sprint(w.Chain.Tip(), phones[0].Wire.Sent, phones[0].Commitments()[0].Tx.WitnessHash())
	}
	if first, second := run(), run(); first != second {
		t.Errorf("two runs differ:\n%s\n%s", first, second)
	}
}
