package audit

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// checkHistories follows each end of each channel through its changes.
func (a *auditor) checkHistories() {
	for i := range a.channels {
		c := &a.channels[i]
		var last ends
		for _, s := range c.states {
			before := last.hub
			if s.Machine == record.AtPeer {
				before = last.peer
			}
			a.checkState(c, s)
			if before.Status == op.ChannelOpen {
				a.checkChange(c, before, s)
			}
			last.apply(s)
		}
		a.checkSigningOrder(c)
	}
}

func (a *auditor) checkState(c *channel, s record.State) {
	name := endName(s.Machine != record.AtPeer)
	if s.Status != op.ChannelOpening && s.Status != op.ChannelOpen {
		a.fail("The %s began to close channel %d at %.1f s", name, c.number, s.At.Seconds())
	}
	a.result.MaxCandidates = max(a.result.MaxCandidates, len(openCandidates(s)))
	signed := slices.ContainsFunc(s.Candidates, func(c op.Candidate) bool { return c.Signed && !c.Dead })
	shown := slices.ContainsFunc(s.Candidates, func(c op.Candidate) bool { return c.LocalDelta == s.Pending })
	if signed && !shown {
		a.fail("At %.1f s the %s did not show the open splice of channel %d as pending", s.At.Seconds(), name, c.number)
	}
	for _, candidate := range s.Candidates {
		if candidate.LockSent && a.ledger.finalAt(candidate.Funding.Hash) > s.At {
			a.fail("At %.1f s the %s announced a lock of channel %d before 3 confirmations", s.At.Seconds(), name, c.number)
		}
	}
}

func (a *auditor) checkChange(c *channel, before, s record.State) {
	atHub := s.Machine != record.AtPeer
	name := endName(atHub)
	if s.LocalNumber < before.LocalNumber || s.RemoteNumber < before.RemoteNumber {
		a.fail("At %.1f s the %s went back to an earlier commitment of channel %d", s.At.Seconds(), name, c.number)
	}
	if id := s.Funding.Hash; s.Funding != before.Funding {
		if a.ledger.finalAt(id) > s.At {
			a.fail("At %.1f s the %s locked channel %d before 3 confirmations", s.At.Seconds(), name, c.number)
		} else if !c.announced(!atHub, id, s.At) {
			a.fail("At %.1f s the %s locked channel %d before the other end had announced it", s.At.Seconds(), name, c.number)
		}
		return
	}
	open := openCandidates(s)
	for _, old := range before.Candidates {
		if _, kept := open[old.Funding]; old.Signed && !old.Dead && !kept && a.deadAt(old.Funding.Hash) > s.At {
			a.fail("At %.1f s the %s gave up a signed candidate of channel %d that could still confirm", s.At.Seconds(), name, c.number)
		}
	}
}

// announced reports whether an end's announcement of a lock had passed by time t.
func (c *channel) announced(hub bool, id chainhash.Hash, t time.Duration) bool {
	step := workload.StepLocked
	if hub {
		step = record.HubLocked
	}
	return slices.ContainsFunc(c.steps, func(s record.Step) bool { return s.Step == step && s.TxID == id && s.At <= t })
}

// deadAt is when a candidate could no longer confirm, whether or not it was ever broadcast.
func (a *auditor) deadAt(id chainhash.Hash) time.Duration {
	return a.ledger.deadAt(id, a.run.Drafts[id])
}

// checkSigningOrder checks that a member signed inputs only for a candidate whose commitment
// signatures had passed both ways.
func (a *auditor) checkSigningOrder(c *channel) {
	type taken struct {
		step workload.Step
		id   chainhash.Hash
	}
	seen := map[taken]bool{}
	for _, s := range c.steps {
		seen[taken{s.Step, s.TxID}] = true
		if s.Step == workload.StepInputSig && (!seen[taken{workload.StepCommitSig, s.TxID}] || !seen[taken{record.HubCommitSig, s.TxID}]) {
			a.fail("At %.1f s channel %d sent input signatures before both commitment signatures had passed", s.At.Seconds(), c.number)
		}
	}
}
