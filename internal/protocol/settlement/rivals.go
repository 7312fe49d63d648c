package settlement

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
)

// rivalsSeen is the event that says which transactions in the mempool spend the members' inputs.
type rivalsSeen struct {
	settlement *settlement
	txs        []*wire.MsgTx
}

// invited reports whether the next replacement may hold the member.
func (m *member) invited() bool { return m.Released && (m.LeftOut == "" || m.Offline) }

// included returns the members that the standing transaction holds, or that the next one may.
func (s *settlement) included() []*member {
	return s.where(func(m *member) bool { return m.invited() || m.Released && s.standing().holds(m) })
}

// seekRivals asks the mempool why it refuses the newest transaction. The wallet tries that one again
// after each block, so a failover loses nothing.
func (s *settlement) seekRivals() {
	var inputs []wire.OutPoint
	for _, m := range s.included() {
		inputs = append(inputs, m.Part.Inputs()...)
	}
	env := s.c.Env
	s.c.Chain.Mempool(inputs, func(txs []*wire.MsgTx) { env.Post(&rivalsSeen{s, txs}) })
}

// rivalsSeen goes on without the members that have spent an input elsewhere. To wait for a block would
// let one of them hold up all the others, with a spend that costs much to evict and is never mined.
func (s *settlement) rivalsSeen(txs []*wire.MsgTx) {
	if s.Phase != watching || s.confirmed() != nil {
		return
	}
	taken := map[wire.OutPoint]bool{}
	for _, tx := range txs {
		if s.released(tx) == nil {
			for _, in := range tx.TxIn {
				taken[in.PreviousOutPoint] = true
			}
		}
	}
	s.rivalled = false
	for _, m := range s.included() {
		if !slices.ContainsFunc(m.Part.Inputs(), func(o wire.OutPoint) bool { return taken[o] }) {
			continue
		}
		if s.rivalled = true; m.invited() {
			s.leaveOut(m, "the mempool holds another spend of one of its inputs", false)
			s.retryAt = 0
		}
	}
	if s.rivalled && s.c.Height() >= s.retryAt {
		s.retryAt = s.c.Height() + resendEvery
		s.replace()
	}
}

// released returns the draft of tx, if that is one of the settlement's own.
func (s *settlement) released(tx *wire.MsgTx) *draft {
	id := tx.TxHash()
	for _, d := range s.Released {
		if d.TxID == id {
			return d
		}
	}
	return nil
}
