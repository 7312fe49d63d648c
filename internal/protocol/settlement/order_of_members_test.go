package settlement_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// A sleeper goes last in the draft, and a new leader loads the members in order of alias.
func TestANewLeaderGivesEachInputItsOwnWitness(t *testing.T) {
	for sleeper := range 2 {
		h := sleepy(t, 2, 0)
		slow := h.phones[1-sleeper]
		putAway(h.phones[sleeper])
		h.Advance(time.Minute)
		slow.Out.HoldAt(lnwire.TypeTxSignatures)
		h.settleAmongSleepers(h.phones[sleeper])
		h.hub.Failover(h.hub.Control())
		slow.Out.Release()
		h.Advance(5 * time.Second)
		h.released(2)
		h.Mine(3)
		h.locked(h.phones...)
	}
}
