package splicing

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

// A hub's shard begins to watch a draft when the order comes, and may by then have read a block that the coordinator had
// not. So it looks up the inputs of each candidate that a later block leaves out.

// assumedLag is how far behind its coordinator a shard may have been, for formats 4 and 5, which have no DraftedAt.
const assumedLag = 20

func (s *hubSplice) followChain() {
	s.seekMissedSpends()
	s.revive()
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
		// Ours go last, in case a block comes between the answers.
		others := slices.DeleteFunc(sp.node.Txs.Inputs(id), func(o wire.OutPoint) bool { return o == sp.host.Funding().OutPoint })
		sp.lookUp(id, append(others, sp.host.Funding().OutPoint, k.OutPoint))
	}
}

// inputsChecked takes a missing input for a conflict only if our funding is unspent, since the candidate itself
// would have spent that too. The funding's depth then shows which block the answer is from.
func (s *hubSplice) inputsChecked(id chainhash.Hash, outputs []chain.Output) {
	txs, n := s.sp.node.Txs, len(outputs)
	switch inputs, spent, made := outputs[:n-1], outputs[n-2], outputs[n-1]; {
	case made.Unspent:
		txs.FoundMined(id, made.Confirmations)
	case missing(spent):
	case slices.ContainsFunc(inputs, missing):
		txs.FoundMissing(id, s.sp.host.Funding().ConfirmedAt+int32(spent.Confirmations)-1)
	default:
		txs.FoundInputs(id)
	}
}

// revive takes back the death of a candidate that the chain shows to be alive. The member signs for it until it has seen a conflict itself.
func (s *hubSplice) revive() {
	for _, k := range s.Candidates {
		if k.Dead.Has(base.ByUs) && s.sp.node.Txs.Lives(k.OutPoint.Hash) {
			k.Dead &^= base.ByUs
			s.sp.commits.Require(&k.Funding)
		}
	}
}

// doubted reports whether a hub has yet to check the conflict of a candidate. Until then it neither announces nor drops it.
func (k *Candidate) doubted(node *base.Node) bool {
	return node.Coordinator && node.Txs.Doubted(k.OutPoint.Hash)
}

// lacksSignature reports whether a commitment has come without the peer's signature on a candidate, while that was taken for dead.
func (sp *Splicer) lacksSignature(k *Candidate) bool {
	return k.Got && !sp.commits.SignedOn(&k.Funding)
}

// AwaitsSignature reports whether such a candidate lives. The peer's next commitment brings the signature.
func (sp *Splicer) AwaitsSignature() bool {
	if s := as[*hubSplice](sp); s != nil {
		return slices.ContainsFunc(s.Candidates, func(k *settlementCandidate) bool { return !k.Dead.Has(base.ByUs) && sp.lacksSignature(&k.Candidate) })
	}
	return false
}

// awaitedSignature is the alarm for that.
const awaitedSignature = "a settlement that was taken for dead can confirm, and we have no commitment on it until the peer signs its next; until then only the peer can close"
