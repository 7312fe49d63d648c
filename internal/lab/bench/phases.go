package bench

import (
	"context"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/peers"
	"harborlane.example/spliced/internal/lab/phases"
	"harborlane.example/spliced/internal/lab/proc"
)

// tabulate fetches the traces from the processes themselves, which all run on the lead's host.
func (l *lead) tabulate(ctx context.Context) (err error) {
	if !l.Phases {
		return nil
	}
	atHub := make([]phases.Trace, len(l.local.machines))
	for i, m := range l.local.machines {
		if child := m.awake(); child != nil {
			if atHub[i], err = hub.Phases.Call(ctx, child, proc.None{}); err != nil {
				return fmt.Errorf("hub machine %d: %w", i, err)
			}
		}
	}
	atPeers, err := askAll(ctx, l.local.crowd.hands, peers.Phases, proc.None{})
	l.Tables = phases.Tabulate(atHub, atPeers, l.HubCores, l.periods())
	return err
}

// periods divides the measured interval into the peak and the rest.
func (l *lead) periods() []phases.Period {
	w, inPeak := l.file, l.file.Peak()
	where := func(peak bool) func(phases.Instant) bool {
		return func(at phases.Instant) bool {
			t := time.Duration(at - phases.At(l.clock.Zero))
			return w.Warmup <= t && t < w.Duration && peak == inPeak(t)
		}
	}
	return []phases.Period{{Name: "Peak", Has: where(true)}, {Name: "Off peak", Has: where(false)}}
}
