package bench

import (
	"context"
	"errors"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/proc"
)

// timeListings has the first machine's host read the hub's API for as long as payments arrive.
func (m *machine) timeListings(ctx context.Context) error {
	if !m.Listings || m.number != 0 {
		return nil
	}
	child := m.awake()
	if child == nil {
		return errors.New("listings: needs a run in which the first machine stays up")
	}
	access, err := hub.ServeAPI.Call(ctx, child, proc.None{})
	if err != nil {
		return err
	}
	lines, err := access.Time(ctx, len(m.channels), m.clock.Zero.Add(m.Plan.Duration))
	for _, line := range lines {
		m.say("%s", line)
	}
	return err
}
