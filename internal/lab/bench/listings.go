package bench

import (
	"context"

	"harborlane.example/spliced/internal/lab/hub"
	"harborlane.example/spliced/internal/lab/listings"
)

// timeListings has the first machine's host read the hub's API for as long as payments arrive.
func (m *machine) timeListings(ctx context.Context) error {
	if !m.Listings || m.number != 0 {
		return nil
	}
	var access hub.Access
	m.locked(func() { access = m.access })
	lines, err := listings.Time(ctx, access, len(m.channels), m.clock.Zero.Add(m.file.Duration))
	for _, line := range lines {
		m.say("%s", line)
	}
	return err
}
