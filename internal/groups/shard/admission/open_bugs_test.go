package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

// For 10 s of a surge the peers still ask, but are too starved to sign. The machine has nothing to do, so its wait is zero.
func TestOpenBugUnfinishedPaymentsPileUpWhileThePeersAreStarved(t *testing.T) {
	m := scenario{length: 20 * second, offered: surge(4), speed: steady(1)}.run()
	require.True(t, m.limiting)
	var admitted []int // by tick
	for end := m.now + 10*second; m.now < end; m.now += tick {
		report := Report{Probes: 1, InFlight: total(admitted[max(0, len(admitted)-int(CountsFor/tick)):])}
		for range int(4 * modelCapacity * tick.Seconds()) {
			report.Requests = append(report.Requests, &Request{Payments: 1})
		}
		_, decided := m.client.Exchange(epoch.Add(m.now), report)
		admitted = append(admitted, 0)
		for _, r := range decided {
			if r.Admitted {
				admitted[len(admitted)-1]++
			}
		}
	}
	backlog := total(admitted) / modelCapacity
	openbugs.Expect(t, "unlisted-27", backlog <= 5, "a machine has at most 5 s of admitted work unfinished", backlog)
}
