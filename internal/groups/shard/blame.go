package shard

import (
	"time"

	"harborlane.example/spliced/internal/groupkit/quarantine"
)

// Step implements group.App.
func (s *shard) Step(events []any) time.Time {
	clear(s.intake.taken)
	finished := false
	defer func() {
		if !finished {
			s.implicateIntake()
		}
	}()
	wake := s.step(events)
	finished = true
	return wake
}

// implicateIntake names what a Step that is panicking has read. On a busy shard that arrived in earlier Steps.
func (s *shard) implicateIntake() {
	var sources []quarantine.Source
	for _, a := range s.intake.taken {
		if a.peer != nil {
			sources = append(sources, quarantine.OfPeer(a.peer.id))
		} else if a.mail != nil {
			sources = append(sources, quarantine.OfMail(a.mail.From))
		}
	}
	s.Quarantine.Implicate(s.env.Self(), s.env.Now(), sources...)
}
