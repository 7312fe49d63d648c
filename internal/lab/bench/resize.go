package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/workload"
)

// founders is how many machines the hub begins with. The others wait until it grows.
func (h *host) founders() int {
	if h.file.Has(workload.Grow) {
		return config.MinMachines
	}
	return h.HubMachines
}

// serving counts the machines that the hub has after some faults.
func (h *host) serving(earlier []fault) int {
	machines := h.founders()
	for _, f := range earlier {
		switch f.Kind {
		case workload.Grow:
			machines = h.HubMachines
		case workload.Shrink:
			machines = h.founders()
		}
	}
	return machines
}

// resize gives the operator's command, and watches the hub until it has settled.
func (m *machine) resize(ctx context.Context, f fault) (err error) {
	began := time.Now()
	switch f.Kind {
	case workload.Grow:
		err = errors.Join(m.insist(ctx, hub.Grow), added.Post(ctx, m.board, only, true))
	case workload.Shrink:
		err = m.insist(ctx, hub.Shrink)
	default:
		_, err = insistOn(ctx, m, hub.Split, fmt.Sprint("split ", f.number))
	}
	if err != nil {
		return err
	}
	var aliases []ln.ShortID
	for _, c := range m.channels {
		aliases = append(aliases, c.Hint.Channel)
	}
	seen, err := insistOn(ctx, m, hub.AwaitSettled, aliases)
	if err != nil {
		return err
	}
	if seen.Wrong != "" {
		return fmt.Errorf("during a %s, %s", f.Kind, seen.Wrong)
	}
	m.say("the cluster has settled %v after the %s, with %s; %s and listings were right meanwhile, and no slot went over %v without answering",
		seen.At.Sub(began).Round(100*time.Millisecond), f.Kind, count(seen.Shards, "shard"), count(seen.Audits, "export"), seen.Outage.Round(time.Millisecond))
	return nil
}

// serveWhileNeeded runs a machine that is no founder, from when it is added until it has been drained.
func (m *machine) serveWhileNeeded(ctx context.Context) error {
	if _, err := added.Await(ctx, m.board, only); err != nil {
		return err
	}
	m.locked(func() { m.off-- })
	if err := m.boot(ctx, m.starts == 0); err != nil {
		return err
	}
	shrink := slices.IndexFunc(m.file.Faults, func(f workload.Fault) bool { return f.Kind == workload.Shrink })
	if shrink < 0 {
		return nil
	}
	if _, err := strikes.Of(shrink).Gather(ctx, m.board, 1); err != nil {
		return err
	}
	_, err := m.powerOff(ctx, fault{Fault: workload.Fault{Kind: workload.Wipe}})
	return err
}
