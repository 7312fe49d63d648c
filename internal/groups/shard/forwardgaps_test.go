package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestTheHistoryHasAGapForTheTimeThatARestoreLost(t *testing.T) {
	for name, c := range map[string]struct {
		alone, lost bool
		restart     func(*rig.Node, rig.Disk)
	}{
		"an override":           {false, true, (*rig.Node).Override},
		"a stale backup":        {true, true, (*rig.Node).RollBack},
		"a copied directory":    {true, true, (*rig.Node).RestoreCopy},
		"the seed alone":        {true, true, func(hub *rig.Node, _ rig.Disk) { hub.RestoreSeed(1) }},
		"a crash":               {false, false, func(hub *rig.Node, _ rig.Disk) { hub.Crash() }},
		"a crash of a lone hub": {true, false, func(hub *rig.Node, _ rig.Disk) { hub.Crash() }},
	} {
		t.Run(name, func(t *testing.T) {
			w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 1, Alone: c.alone})
			phones[0].Pay(phones[1], ticket).Succeeds()
			backup := hub.Backup()
			w.Advance(time.Minute)
			phones[0].Pay(phones[1], ticket).Succeeds()
			paid := forwards.StampOf(w.Now())
			w.Advance(time.Minute)

			// A search expects the archives to cover all the time up to the end of the newest span.
			var spans forwards.Spans
			phones[0].Far.Shard().OnWrite = func(key string, value []byte) {
				if key == keyspace.LatestForwards {
					spans = append(spans, codec.Stored[forwards.Batch](value).Span)
				}
			}
			c.restart(hub, backup)
			w.Advance(time.Minute)
			hub.Crash()
			w.Run()
			if !c.lost {
				require.Empty(t, spans)
				return
			}
			require.Len(t, spans, 1)
			require.Greater(t, spans[0].After, paid)
		})
	}
}
