package miner

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/lab/workload"
)

// Origin says where a candidate comes from. Wave may be record.FollowUp.
type Origin struct {
	Settlement uint64
	Wave       int
}

// race is the candidates of one settlement that have been broadcast, oldest first.
type race struct {
	Origin
	candidates []chainhash.Hash
}

func (m *miner) allow(_ context.Context, origins map[chainhash.Hash]Origin) (proc.None, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, origin := range origins {
		m.origins[id] = origin
	}
	return proc.None{}, nil
}

// races sorts the broadcast candidates by settlement. One that the operator has not named yet belongs
// with any that spends the same first coin, since every round of a settlement does.
func (m *miner) races() (races []*race) {
	byCoin := map[wire.OutPoint]*race{}
	for _, s := range m.sightings {
		coin := s.tx.TxIn[0].PreviousOutPoint
		origin, named := m.origins[s.id]
		r := byCoin[coin]
		if named && (r == nil || r.Origin != origin) {
			r = &race{Origin: origin}
			byCoin[coin], races = r, append(races, r)
		}
		if r != nil && len(s.fundings) > 0 {
			r.candidates = append(r.candidates, s.id)
		}
	}
	return races
}

// rules returns when a race may be won, and by which candidate.
func (m *miner) rules(r *race) (from time.Duration, winner workload.Winner) {
	if r.Wave == record.FollowUp {
		return -workload.Forever, workload.WinnerNewest
	}
	wave := m.Splices[r.Wave]
	return wave.At + wave.Mine, wave.Winner
}

// standing returns the race's candidate that is in a block, if any, and the others that a miner could
// choose. Those that spend a coin which went elsewhere are out, even before that spend is mined.
func (m *miner) standing(r *race) (mined *simchain.Record, others []simchain.Record) {
	for _, id := range r.candidates {
		found, _ := m.chain.Lookup(id)
		if found.Height > 0 {
			mined = &found
		} else if !slices.ContainsFunc(found.Tx.TxIn, func(in *wire.TxIn) bool { return m.elsewhere[in.PreviousOutPoint] }) {
			others = append(others, found)
		}
	}
	return mined, others
}

func (m *miner) draw(r *race, n int) int {
	return rand.New(rand.NewPCG(uint64(m.Seed), r.Settlement)).IntN(n)
}

// pickWinners puts the right candidate of each due race in the next block's way, and returns the
// candidates that miners no longer ignore.
func (m *miner) pickWinners(races []*race) (due map[chainhash.Hash]bool) {
	due = map[chainhash.Hash]bool{}
	for _, r := range races {
		from, winner := m.rules(r)
		if m.Clock.Now() < from {
			continue
		}
		for _, id := range r.candidates {
			due[id] = true
		}
		mined, valid := m.standing(r)
		valid = slices.DeleteFunc(valid, func(c simchain.Record) bool { return !c.Valid })
		// A refusal leaves the race to the mempool's own choice, and the audit sees who won.
		switch {
		case mined != nil || len(valid) == 0:
		case winner == workload.WinnerOldest:
			_ = m.chain.Force(valid[0].Tx)
		case winner == workload.WinnerRandom:
			_ = m.chain.Force(valid[m.draw(r, len(valid))].Tx)
		case !valid[len(valid)-1].InMempool:
			_ = m.chain.Submit(valid[len(valid)-1].Tx)
		}
	}
	return due
}

// reorganise makes the next block the tip of a longer branch, if a wave's reorg is due. Waiting for
// the next block's time lets the nodes see the branch that loses.
func (m *miner) reorganise(races []*race, now time.Time) bool {
	depth := m.Chain.ReorgDepth
	var same, other []*wire.MsgTx
	for _, r := range races {
		if depth == 0 || r.Wave == record.FollowUp || m.reorganised[r.Wave] {
			continue
		}
		mined, rivals := m.standing(r)
		if mined == nil || chain.Depth(mined.Height, m.chain.Tip().Height) != depth {
			continue
		}
		m.reorganised[r.Wave] = true
		same, other = append(same, mined.Tx), append(other, mined.Tx)
		if len(rivals) > 0 {
			other[len(other)-1] = rivals[m.draw(r, len(rivals))].Tx
		}
	}
	for _, tip := range [][]*wire.MsgTx{other, same} {
		if len(tip) > 0 && m.chain.Reorg(now, depth, tip...) == nil {
			for i, tx := range tip {
				m.reorgs = append(m.reorgs, record.Reorg{At: now.Sub(m.Clock.Zero), Lost: same[i].TxHash(), Won: tx.TxHash()})
			}
			return true
		}
	}
	return false
}
