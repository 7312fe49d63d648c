package audit

import (
	"slices"

	"harborlane.example/spliced/internal/lab/record"
)

// checkRecounts holds each end to what it had sent. A revocation depends on the next commitment, a
// commitment signature on the record of it, and input signatures on both ends' having the candidate.
func (a *auditor) checkRecounts() {
	for _, r := range a.run.Recounts {
		c := a.byID[r.Channel]
		if c == nil {
			continue
		}
		if r.Restarted {
			a.result.Recounts++
		} else {
			a.result.Reconnections++
		}
		a.checkRecount(c, r)
	}
}

func (a *auditor) checkRecount(c *channel, r record.Recount) {
	at, name := r.At.Seconds(), endName(r.Hub)
	if r.Stored.Held < r.Told.Held {
		a.fail("At %.1f s the %s was back at commitment %d of channel %d, which it had revoked", at, name, r.Stored.Held, c.number)
	}
	if r.Stored.Signed < r.Told.Signed {
		a.fail("At %.1f s the %s had no record of commitment %d of channel %d, whose signature had left it", at, name, r.Told.Signed, c.number)
	}
	for _, id := range r.Told.Candidates {
		if !slices.Contains(r.Stored.Candidates, id) && r.At < min(a.ledger.finalAt(id), a.deadAt(id)) {
			a.fail("At %.1f s the %s had lost candidate %v of channel %d, whose inputs were signed", at, name, id, c.number)
		}
	}
}
