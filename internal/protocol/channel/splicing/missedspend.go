package splicing

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// A hub's shard begins to watch a draft when the order comes, and may by then have read a block that the coordinator had
// not. So it looks up, once, the inputs of each candidate that a later block leaves out.

// assumedLag is how far behind its coordinator a shard may have been, for formats 4 and 5, which have no DraftedAt.
const assumedLag = 20

func (s *hubSplice) followChain() {
	s.seekMissedSpends()
	s.part.followChain()
}

func (s *hubSplice) seekMissedSpends() {
	sp := s.sp
	if slices.ContainsFunc(s.Candidates, func(k *settlementCandidate) bool { return k.fate(sp.node).ConfirmedAt != 0 }) {
		return // our funding is spent, so another channel of the transaction must ask
	}
	for _, k := range s.Candidates {
		// Before the height of the draft, an input may only be missing because our server has yet to get it.
		since := s.DraftedAt
		if since == 0 {
			since = k.Height + assumedLag
		}
		id := k.OutPoint.Hash
		if sp.checking || sp.node.Height <= since || !sp.node.Txs.NeedsLookUp(id, sp.node.Height) {
			continue
		}
		sp.node.Txs.LookingUp(id, sp.node.Height)
		// Ours goes last, in case a block comes between the answers.
		others := slices.DeleteFunc(sp.node.Txs.Inputs(id), func(o wire.OutPoint) bool { return o == sp.host.Funding().OutPoint })
		sp.lookUp(id, append(others, sp.host.Funding().OutPoint))
	}
}

// inputsChecked takes a missing input for a conflict only if our funding is unspent, since the candidate itself
// would have spent that too. The answer may be a little ahead of our Tip.
func (s *hubSplice) inputsChecked(id chainhash.Hash, outputs []chain.Output) {
	if missing(outputs[len(outputs)-1]) {
		return
	}
	var beatenBy int32
	if slices.ContainsFunc(outputs, missing) {
		beatenBy = max(s.sp.node.Height, s.sp.node.Tip) + 2
	}
	s.sp.node.Txs.LookedUp(id, beatenBy)
}
