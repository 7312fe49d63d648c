package shard

import (
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/contract/group"
)

// The lines that peers can cause in a shard's log: so many at once, and then one in each interval.
const (
	linesOfAPeer, linesOfAll = 10, 50
	peerLineEvery, lineEvery = 10 * time.Second, time.Second
)

// complaints paces those lines.
type complaints struct {
	all *rate.Limiter
	// omitted counts those left out since the last.
	omitted int
}

func newComplaints() complaints {
	return complaints{all: rate.NewLimiter(rate.Every(lineEvery), linesOfAll)}
}

// complain logs something that a peer can cause at will.
func (s *host) complain(r *remote, text string, args ...any) {
	c, now := &s.complaints, s.shared.Now
	if r.lines == nil {
		r.lines = rate.NewLimiter(rate.Every(peerLineEvery), linesOfAPeer)
	}
	if !r.lines.AllowN(now, 1) || !c.all.AllowN(now, 1) {
		c.omitted++
		return
	}
	args = append([]any{"peer", r.id}, args...)
	if c.omitted > 0 {
		args, c.omitted = append(args, "lines_omitted", c.omitted), 0
	}
	s.env.Emit(group.Free{}, func() { s.Log.Warn(text, args...) }) // A leader that has been deposed unawares finds faults that are none.
}
