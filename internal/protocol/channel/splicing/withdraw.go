package splicing

import (
	"cmp"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// A candidate is kept until the peer agrees to drop it. Our request, its coins and its balance are not: this
// file frees them without the peer, once no candidate can carry the request out.

// letGoAfter is the blocks that a peer has to agree that a candidate is dead, or a hub to replace it.
const letGoAfter = 6

// cancelAfter is the blocks that a peer has to finish signing before a cancel takes our coins back. That costs two
// transactions, so a dropped connection must not be enough.
const cancelAfter = 36

func (k *Candidate) longDead(node *base.Node) bool {
	return chain.Depth(k.fate(node).ConflictAt, node.Height) >= chain.FinalDepth+letGoAfter
}

const cannotConfirm = "its transaction can no longer confirm"

// letGo ends the part, but for its candidates, if they are all dead.
func (p *part) letGo(dead func(*Candidate, *base.Node) bool) {
	alive := func(k *settlementCandidate) bool { return !k.Dead.Has(base.ByUs) || !dead(&k.Candidate, p.sp.node) }
	if p.Over || len(p.Candidates) == 0 || slices.ContainsFunc(p.Candidates, alive) {
		return
	}
	p.leave(errors.New(cannotConfirm))
	r := p.request()
	p.Over, p.Request, p.Own, p.Planned.Stake = true, 0, splice.Share{}, stake{}
	for _, k := range p.Candidates {
		k.Request = 0
	}
	r.requeue(cannotConfirm)
}

// letGo frees our request from candidates that are dead, and withdraws it from one that has stood half signed for long.
func (s *standardSplice) letGo() {
	sp := s.sp
	s.giveUpUnsigned()
	for _, k := range s.Candidates {
		// The wallet misses a spend of the peer's coin from before it was given the transaction.
		if k.Phase == inputsComplete && !k.disowned && k.conflicted(sp.node) {
			k.disowned = true
			sp.host.Raise(&events.Lost{TxIDs: []chainhash.Hash{k.OutPoint.Hash}})
		}
		if r := sp.Request; k.Withdrawn && r != nil && k.Request == r.ID { // A block may have shown that the return cost less than its estimate.
			k.FeeLimit = r.feeLeft()
		}
		if k.Request != 0 && (k.longDead(sp.node) || k.conflicted(sp.node) && sp.Request != nil && sp.Request.Cancelling) {
			k.Request = 0
			sp.Request.requeue(cannotConfirm)
		}
	}
	s.recall()
	s.clearWithdrawn()
	s.overtakeClearing()
}

// giveUpUnsigned fails our request once the peer has had its time. One that does not let us refuse would keep the channel paused
// for our signatures. So the request stays until the return of its coins is final, and until then we can still sign.
func (s *standardSplice) giveUpUnsigned() {
	sp, k := s.sp, s.withdrawable()
	switch {
	case k == nil || !k.Withdrawn && !k.overdue(sp.node, &k.TriedAt):
	case sp.Withdraws || k.Withdrawn && k.conflicted(sp.node):
		s.withdraw(k)
		sp.Request.finish(op.SpliceFailed, "the peer never finished signing it")
	default:
		s.takeCoinsBack(k)
	}
}

// overdue reports whether the peer has had its time to finish signing. That ends only with a block that we were there to see found.
// A phone may never see one, so it also ends once the peer has been tried in two runs, letGoAfter apart.
func (k *Candidate) overdue(node *base.Node, triedAt *int32) bool {
	switch {
	case k.Height == 0 || node.Height < k.Height+base.StuckBlocks:
		return false
	case node.Watched > 0 && node.Missed == 0:
		return true
	case node.Coordinator || !node.TriedPeers():
		return false
	}
	*triedAt = cmp.Or(*triedAt, node.Height)
	return node.Height >= *triedAt+letGoAfter
}

// recall spends our coins back from a splice that we have signed, once the peer has long kept it from being mined: by
// withholding its signatures, or with a coin that is not in the chain. The request stays with it until one of the two is final.
func (s *standardSplice) recall() {
	sp, r := s.sp, s.sp.Request
	if !r.carriedBy(func(is Standing) bool { return is.signed }) || len(sp.purse.Coins) == 0 {
		return
	}
	var held []*standardCandidate
	for k := range s.unmined {
		if k.Request != r.ID {
			continue
		}
		if k.Withdrawn || !k.overdue(sp.node, &k.TriedAt) || k.Phase == inputsComplete && (!k.looked || !k.unvouched()) && !s.timeLocked(k) {
			return
		}
		held = append(held, k)
	}
	if len(held) > 0 {
		sp.spendBack(sp.purse.Coins)
	}
	for _, k := range held {
		k.Withdrawn, k.FeeLimit = true, r.feeLeft()
	}
}

// mempoolLife is for how many blocks a member leaves its coins in a settlement that waits in the mempool.
const mempoolLife = 2016

// recall is that for a member, whose hub has kept every transaction that it has signed out of blocks. The request stays with them until
// the return is final. That could replace a settlement which only waits for fees to fall, so the mempool is asked first.
func (s *memberSplice) recall() {
	sp, height := s.sp, s.sp.node.Height
	switch {
	case !s.holdsCoinsLong():
	case height >= s.Pace.Since+mempoolLife:
		sp.spendBack(sp.purse.Coins)
	case !s.asking && s.askedAt != height:
		s.asking, s.askedAt = true, height
		sp.host.Raise(&events.CheckMempool{Coin: sp.purse.Coins[0].OutPoint})
	}
}

// MempoolChecked answers CheckMempool.
func (sp *Splicer) MempoolChecked(spent bool) {
	s := as[*memberSplice](sp)
	if s == nil || !s.asking {
		return
	}
	if s.asking = false; !spent && sp.node.Height >= sp.node.Tip && s.holdsCoinsLong() { // an unread block may have it
		sp.spendBack(sp.purse.Coins)
	}
}

// holdsCoinsLong reports whether a candidate with our coins is overdue, and none is mined.
func (s *memberSplice) holdsCoinsLong() (signed bool) {
	sp := s.sp
	if s.request() == nil || len(sp.purse.Coins) == 0 {
		return false
	}
	for _, k := range s.Candidates {
		if k.fate(sp.node).ConfirmedAt != 0 {
			return false
		}
		signed = signed || k.Phase == memberSigned && !k.conflicted(sp.node) && k.overdue(sp.node, &s.TriedAt)
	}
	return signed
}

// timeLocked finds the candidates that 0.4.0 did not refuse.
func (s *standardSplice) timeLocked(k *standardCandidate) bool {
	return slices.ContainsFunc(s.sp.node.Txs.Tx(k.OutPoint.Hash).TxIn, func(in *wire.TxIn) bool { return splice.TimeLocked(in.Sequence) })
}

func (sp *Splicer) spendBack(coins []wallet.Coin) {
	*sp.purse = base.Purse{Script: sp.purse.Script}
	limit := sp.Request.feeLeft()
	sp.Request.Returns.add(coins, sp.node.FeeRate, limit)
	sp.host.Raise(&events.ReleaseCoins{Signed: coins, FeeLimit: limit})
}

// withdrawable returns the candidate whose inputs we have yet to sign, if no other carries our request. One
// with no coin of ours to spend can always confirm once we sign, so the peer must be one that lets us refuse.
func (s *standardSplice) withdrawable() *standardCandidate {
	k, r := cmp.Or(s.unfinished(), s.provisional()), s.sp.Request
	if k == nil || r == nil || k.Request != r.ID || k.Phase != inputsUnsigned || len(k.Coins) == 0 && !s.sp.Withdraws ||
		r.carriedBy(func(is Standing) bool { return is.signed }) {
		return nil
	}
	if k.fate(s.sp.node).ConfirmedAt != 0 || s.sp.host.Condition().Freshness >= recovery.Suspect { // a lost state has signed it, or may have
		return nil
	}
	return k
}

// withdraw frees our request from the candidate. To drop that is no way out: the peer may have signed its inputs, and then
// cannot. If it lets us refuse, we never sign. Otherwise we spend our coins back, and sign once the transaction can never confirm.
func (s *standardSplice) withdraw(k *standardCandidate) {
	if s.sp.Withdraws {
		k.Coins = nil
	}
	s.takeCoinsBack(k)
	k.Request = 0
}

func (s *standardSplice) takeCoinsBack(k *standardCandidate) {
	if !k.Withdrawn && len(k.Coins) > 0 {
		s.sp.spendBack(k.Coins)
	}
	k.Withdrawn, k.FeeLimit = true, s.sp.Request.feeLeft()
}

// release frees a request that is to be cancelled from its candidates, as far as it can.
func (r *request) release() {
	sp := r.sp
	switch s := sp.splice.(type) {
	case *standardSplice:
		if s.holds(r.ID) && s.provisional() != nil {
			s.abortNegotiation(errRequestCancelled)
		}
		switch k := s.withdrawable(); {
		case k == nil || sp.node.Height < k.Height+cancelAfter:
		case sp.Withdraws:
			s.withdraw(k)
		default: // as in giveUpUnsigned
			r.Cancelling = true
			s.takeCoinsBack(k)
		}
	case *memberSplice, *hubSplice:
		if p := sp.part(); p.holds(r.ID) {
			p.letGo((*Candidate).conflicted)
		}
	case noSplice:
	}
}
