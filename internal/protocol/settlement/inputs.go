package settlement

import (
	"bytes"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/splice"
)

// inputsChecked is the event that brings the chain's word on every input of the next round.
type inputsChecked struct {
	settlement *settlement
	asked      []wire.OutPoint
	outputs    []chain.Output
	// read is how far the group had read when it asked, and tip how far its server was when it answered.
	read, tip    int32
	waitForBlock bool
}

func (s *settlement) checkInputs() {
	if s.check != nil || s.c.Env.Now().Before(s.deadline) {
		return
	}
	s.deadline = time.Time{}
	// No transaction of ours is in a block that we have read. The first coin cannot be changed for another,
	// since it is what makes the rounds conflict.
	if s.c.Wallet.Spent(s.Coins[0]) {
		s.giveUp("the hub's coin was spent elsewhere")
		return
	}
	if slices.ContainsFunc(s.Coins, s.c.Wallet.Spent) {
		s.Coins, s.dirty = slices.DeleteFunc(s.Coins, s.c.Wallet.Spent), true
	}
	check := &inputsChecked{settlement: s, read: s.c.Height()}
	for _, coin := range s.Coins {
		check.asked = append(check.asked, coin.OutPoint)
	}
	for _, m := range s.present() {
		check.asked = append(check.asked, m.Part.Inputs()...)
	}
	s.check = check
	env, source := s.c.Env, s.c.Chain
	source.Outputs(check.asked, func(outputs []chain.Output) {
		check.outputs, check.tip = outputs, source.Tip().Height
		env.Post(check)
	})
}

func (s *settlement) inputsChecked(check *inputsChecked) {
	if s.check != check {
		return
	}
	if check.tip < check.read {
		// An earlier leader's server was ahead of ours, so a spend may be in neither this answer nor a block to come.
		s.check, s.deadline = nil, s.c.Env.Now().Add(time.Second)
		return
	}
	own := len(s.Coins)
	if slices.ContainsFunc(check.outputs[:own], func(out chain.Output) bool { return !out.Unspent }) {
		// A block that we have yet to read will say whether that was one of our own transactions.
		check.waitForBlock = true
		return
	}
	// The answer can be from past the server's last known tip.
	check.tip = max(check.tip, s.c.Wallet.MinedAt(s.Coins[0])+int32(check.outputs[0].Confirmations)-1)
	unspent := make(map[wire.OutPoint]chain.Output, len(check.asked))
	for i, out := range check.outputs[own:] {
		if out.Unspent {
			unspent[check.asked[own+i]] = out
		}
	}
	found := false
	for _, m := range s.present() {
		if fault := takeInputs(m.Part, unspent); fault != "" {
			// A reorg can bring the input back, so it is looked at again for a later bump.
			s.leaveOut(m, fault, true)
			found = true
		}
	}
	for _, m := range s.present() {
		if m.Objection != "" && !found {
			m.Objections++
			if m.Objections >= maxObjections {
				s.leaveOut(m, m.Objection, false)
			}
		}
	}
	s.draft()
}

// takeInputs removes the part's coins from unspent, so that no other part can use them, or says what
// is wrong with one of its inputs.
func takeInputs(p *splice.Part, unspent map[wire.OutPoint]chain.Output) (fault string) {
	if _, ok := unspent[p.Spends]; !ok {
		return "its funding is spent"
	}
	for _, coin := range p.Coins() {
		out, ok := unspent[coin.OutPoint]
		switch {
		case !ok:
			return "one of its coins is spent, unconfirmed or offered twice"
		case out.Amount != coin.Amount || !bytes.Equal(out.Script, bolt3.KeyOutput(coin.Key)):
			return "one of its coins is not what it claimed"
		case out.Confirmations < chain.FinalDepth || out.Coinbase && out.Confirmations < chain.CoinbaseMaturity:
			return "one of its coins is not deep enough"
		}
		delete(unspent, coin.OutPoint)
	}
	return ""
}
