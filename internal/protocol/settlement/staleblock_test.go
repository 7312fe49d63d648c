package settlement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

// unmined returns a member whose settlement no block takes until mine.
func unmined(t *testing.T) (h *harbor, p *rig.End, mine func()) {
	h = queued(t, 1)
	h.settle(brief)
	p = h.phones[0]
	funding := p.View().Funding
	h.Chain.Hold(funding)
	return h, p, func() {
		h.Chain.Release(funding)
		h.Mine(1)
	}
}

// answerFromStaleBlocks has some look-ups lack their first input, as of a block that is so far past the tip.
func (h *harbor) answerFromStaleBlocks(lookUps, ahead int) {
	h.hub.Lookups = func(outputs []chain.Output, done func([]chain.Output)) {
		if lookUps--; lookUps >= 0 {
			for i := range outputs {
				outputs[i].Confirmations += ahead
			}
			outputs[0] = chain.Output{}
		}
		done(outputs)
	}
}

func TestAnAnswerFromAStaleBlockKillsNoCandidate(t *testing.T) {
	for _, c := range []struct{ lookUps, ahead int }{{1, 1}, {100, 1}, {100, 2}, {2, 0}} {
		h, p, mine := unmined(t)
		h.answerFromStaleBlocks(c.lookUps, c.ahead)
		h.Mine(8)
		require.False(t, p.Far.View().Candidates[0].Dead, c)
		h.hub.Lookups = nil
		mine()
		h.Mine(2)
		h.locked(p)
	}
}

// disown leaves the hub as 0.6.0 did after a stale block, and has a payment go by. The hub's look-ups wait for upgrade.
func (h *harbor) disown(p *rig.End) (upgrade func()) {
	shard := p.Far.Shard()
	h.hub.Lookups = func([]chain.Output, func([]chain.Output)) {}
	id := p.View().Candidates[0].Funding.Hash
	shard.Env().Put(append([]byte(keyspace.WatchedFates), id[:]...), codec.Marshal(&chain.Fate{ConflictAt: h.Chain.Tip().Height - 4}))
	shard.Step()
	shard.Commit()
	h.hub.Tamper(func(c *channel.Channel) {
		record := c.Splicer.Record()
		record.Candidates[0].DeadSent = true
		c.Splicer.Decode(codec.Marshal(record))
	})
	h.Heal()
	p.Pay(p.Far, 1_000_000).Succeeds()
	h.Advance(long)
	require.True(h.T, p.Far.View().Candidates[0].Dead)
	require.Len(h.T, p.Far.Active(), 1, "the hub has no commitment on the candidate")
	return func() {
		h.hub.Lookups = nil
		h.hub.Crash()
		h.Run()
	}
}

func TestAHubMendsACandidateThatTheLastReleaseTookForDead(t *testing.T) {
	for _, minedBefore := range []bool{false, true} {
		h, p, mine := unmined(t)
		h.Mine(5)
		if minedBefore {
			mine()
		}
		upgrade := h.disown(p)
		h.Mine(4)
		upgrade()
		require.False(t, p.Far.View().Candidates[0].Dead)
		require.Contains(t, p.Far.View().Alarm, "taken for dead")

		h.Heal()
		h.Advance(long)
		require.Empty(t, p.Far.View().Alarm)
		p.Safe()
		mine()
		h.Mine(2)
		h.locked(p)
		require.False(t, rig.Ask[op.Recovery](h.hub, &op.GetRecovery{}).Halted)
		h.civil()
	}
}

func TestABlockOverrulesTheDeathOfACandidate(t *testing.T) {
	h, p, mine := unmined(t)
	h.Mine(5)
	h.disown(p)
	mine()
	h.Mine(2)
	h.Advance(long)
	h.locked(p)
}

func TestAMissedSpendIsFoundOnAFundingThatIsDatedTooEarly(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{})
	h.hub.Tamper(func(c *channel.Channel) { c.Funding.ConfirmedAt-- })
	h.Heal()
	h.Advance(time.Hour)
	h.request(h.phones...)
	h.missTheWinner(h.phones[0])
}
