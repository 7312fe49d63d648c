package workload

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// Intake describes new users, who arrive evenly from At over Over. Each has no coin and no channel, and is paid
// Amount by a merchant. The last must have been paid by At + Within.
type Intake struct {
	Count            int
	At, Over, Within time.Duration
	Amount           ln.Sat
}

// Newcomer is one new user, with the merchant's channel From that pays it.
type Newcomer struct {
	Number       int
	At, Deadline time.Duration
	RTT          time.Duration
	Amount       ln.Sat
	From         int
}

func parseIntake(t *table) Intake {
	t.require("count", "at_s")
	in := Intake{
		Count:  t.integer("count", 0, bounds{1, 100_000}),
		At:     t.seconds("at_s", 0, anyTime),
		Over:   t.seconds("over_s", 30, anyTime),
		Within: t.seconds("within_s", 60, someTime),
		// These bounds are those of a hub's default terms.
		Amount: ln.Sat(t.integer("amount_sat", 50_000, bounds{3000, 2_000_000})),
	}
	if in.Within <= in.Over {
		t.fail("within_s", "must be more than over_s")
	}
	return in
}

// drawNewcomers has the merchants' channels pay in turn.
func (s *Schedule) drawNewcomers() {
	r, first := s.stream(streamNewcomers), s.Peers[s.phones].Channels[0]
	for _, in := range s.Intakes {
		count := max(1, scaled(in.Count, s.Scale))
		for i := range count {
			n := Newcomer{
				Number: len(s.Newcomers), At: in.At + in.Over/time.Duration(count)*time.Duration(i), Deadline: in.At + in.Within,
				RTT: seconds(s.Phones.RTTMillis.draw(r) / 1000), Amount: in.Amount, From: first + len(s.Newcomers)%(s.PrivateChannels()-first),
			}
			s.Newcomers = append(s.Newcomers, n)
			s.Channels[n.From].sent += n.Amount
		}
	}
}
