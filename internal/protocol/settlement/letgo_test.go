package settlement_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestADeadCandidateHoldsNothingWhileItsPeerIsAway(t *testing.T) {
	for _, byHub := range []bool{false, true} {
		for _, cancel := range []bool{false, true} {
			h := newHarbor(t, 1, rig.Options{})
			p := h.phones[0]
			asker := map[bool]*rig.End{false: p, true: p.Far}[byHub]
			asker.Request(in, op.SpliceAuto)
			p.Out.HoldAt(lnwire.TypeTxSignatures)
			h.settle(brief)
			putAway(p)
			h.Advance(long)
			if h.Mine(3); cancel {
				rig.Ask[op.Splice](asker.Node, &op.CancelSplice{Channel: asker.Alias})
			} else {
				h.Mine(6)
				rig.Equal(h.World, "status", asker.Splice().Status, op.SpliceQueued)
			}
			h.Must(asker.Wallet().Reserved == 0 && len(asker.View().Candidates) == 1, "only the candidate is kept", asker.Wallet(), asker.View())
			asker.Crash()
			h.Heal()
			h.Advance(2 * time.Minute)
			p.Agree(0)
			if !cancel {
				h.settle(long)
				h.Mine(3)
				rig.Equal(h.World, "status", asker.Splice().Status, op.SpliceLocked)
			}
			h.civil()
		}
	}
}

func TestACandidateDiesOfABlockThatItsShardHasMissed(t *testing.T) {
	for away := range 2 {
		h := newHarbor(t, 2, rig.Options{})
		h.request(h.phones...)
		h.missTheWinner(h.phones[away])
	}
}

func TestALaggingServerHidesNoSpend(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{})
	h.request(h.phones...)
	p := h.phones[0]
	h.miss(p)
	h.hub.Lag(1)
	h.hub.Lookups = func(outputs []chain.Output, done func([]chain.Output)) {
		for i := range outputs {
			outputs[i].Unspent = true
		}
		done(outputs)
	}
	h.hub.Failover(p.Far.Shard())
	h.Heal()
	h.hub.Lookups = nil
	h.hub.See()
	h.outliveTheLoser(p)
}

func (h *harbor) missTheWinner(p *rig.End) {
	h.miss(p)
	h.hub.Failover(p.Far.Shard())
	h.outliveTheLoser(p)
}

// miss has a settlement go on without p, and be mined unseen by p's shard.
func (h *harbor) miss(p *rig.End) {
	h.settle(brief)
	putAway(p)
	h.bump(2*market, brief)
	h.Mine(1)
	// So it is for a shard that read the block before it got the draft.
	shard := p.Far.Shard()
	for _, key := range shard.Keys("f") {
		if codec.Stored[chain.Fate](shard.Committed(key)).ConflictAt != 0 {
			shard.Env().Delete([]byte(key))
		}
	}
	shard.Step()
	shard.Commit()
}

func (h *harbor) outliveTheLoser(p *rig.End) {
	h.Heal()
	h.Mine(6)
	h.Advance(2 * time.Minute)
	h.waiting(p)
	h.finish()
}

func TestALookUpFromPastTheTipKillsNoCandidate(t *testing.T) {
	h := queued(t, 2)
	h.hub.Mute = true
	h.settle(brief)
	h.hub.Lookups = func(outputs []chain.Output, done func([]chain.Output)) { done(make([]chain.Output, len(outputs))) }
	h.Mine(8) // as if its server had the settlement in a block
	h.phones[0].Agree(1)
	h.Must(!h.phones[0].Far.View().Candidates[0].Dead, "the candidate lives")
}
