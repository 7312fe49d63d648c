package splicing

import (
	"errors"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Candidate is a funding that may replace the current one. Each kind of splice adds its own phases.
type Candidate struct {
	base.FundingOutput `cbor:"1,keyasint"`
	// Height is that at which it was made.
	Height int32 `cbor:"2,keyasint,omitzero"`
	// Request is the one of ours that it carries out, at a cost to us of Fee.
	Request uint64 `cbor:"3,keyasint,omitzero"`
	Fee     ln.Sat `cbor:"4,keyasint,omitzero"`
	// Push is the payment that it delivers to the member, if any. Its Stake includes that.
	Push lnwire.Push `cbor:"20,keyasint,omitzero"`
	// Joined is as in the roll call.
	Joined []lnwire.Push `cbor:"45,keyasint,omitzero"`
}

func (k *Candidate) base() *Candidate { return k }

// Standing is what a candidate's phase means to the rest of the channel.
type Standing struct {
	// binding says that we are no longer free to drop it.
	binding bool
	// signed says that input signatures exist, so that it may confirm.
	signed bool
	// dead says that we have announced that it cannot.
	dead bool
	// forsaken says that we will not sign it, or are spending our coins in it elsewhere, though it is kept for the peer.
	forsaken bool
}

// lock names the candidate that each side has announced in splice_locked, until both name the same.
type lock struct{ Sent, Got chainhash.Hash }

// rivals are the candidates of one splice. All spend the same funding, so one at most can lock.
type rivals[K interface{ base() *Candidate }] struct {
	Candidates []K
	Lock       lock
	// Owed has the bonds of those that were dropped. The peer keeps their commitments, and the same txid can come again.
	Owed commitments.Past

	sp *Splicer
}

func (r *rivals[K]) candidateCount() int         { return len(r.Candidates) }
func (r *rivals[K]) inherited() commitments.Past { return r.Owed }
func (r *rivals[K]) locks() lock                 { return r.Lock }

func (r *rivals[K]) index(id chainhash.Hash) int {
	return slices.IndexFunc(r.Candidates, func(k K) bool { return k.base().OutPoint.Hash == id })
}

// find returns the candidate with that txid, or nil.
func (r *rivals[K]) find(id chainhash.Hash) (k K) {
	if i := r.index(id); i >= 0 {
		return r.Candidates[i]
	}
	return k
}

func (r *rivals[K]) add(k K) {
	k.base().Height, k.base().Past = r.sp.node.Height, r.Owed
	r.Candidates = append(r.Candidates, k)
	r.sp.commits.AddCandidate(&k.base().Funding)
}

// drop forgets the candidates that match, and the peer's signatures on them.
func (r *rivals[K]) drop(match func(K) bool) {
	sp := r.sp
	r.Candidates = slices.DeleteFunc(r.Candidates, func(k K) bool {
		if !match(k) {
			return false
		}
		id := k.base().OutPoint.Hash
		r.Owed.Join(k.base().Past)
		sp.commits.Drop(&k.base().Funding)
		if r.Lock.Got == id {
			r.Lock.Got = chainhash.Hash{}
		}
		r.withhold(id)
		return true
	})
}

// withhold takes back input signatures that this Step was about to send, since the record that they
// wait for will no longer hold their commitment.
func (r *rivals[K]) withhold(id chainhash.Hash) {
	if conn := r.sp.host.Conn(); conn != nil {
		conn.Out = slices.DeleteFunc(conn.Out, func(m lnwire.Message) bool {
			signatures, ok := m.(*lnwire.TxSignatures)
			return ok && signatures.ID == r.sp.host.On().ID && signatures.TxID == id
		})
	}
}

// beaten reports whether k is about to go by another's lock. No input is signed for it then, because
// that may erase its commitment in this very record, before that was ever on disk.
func (r *rivals[K]) beaten(k K) bool {
	return slices.ContainsFunc(r.Candidates, func(other K) bool {
		return other.base() != k.base() && other.base().confirmed(r.sp.node)
	})
}

// announceLock sends splice_locked for a candidate that is deep enough, and reports whether there is one.
func (r *rivals[K]) announceLock() bool {
	sp := r.sp
	for _, k := range r.Candidates {
		if k.base().confirmed(sp.node) && !sp.lacksSignature(k.base()) {
			r.Lock.Sent = k.base().OutPoint.Hash
		}
	}
	if r.Lock.Sent == (chainhash.Hash{}) {
		return false
	}
	if sp.host.Online() && sp.session.announced != r.Lock.Sent {
		sp.session.announced = r.Lock.Sent
		sp.send(&lnwire.SpliceLocked{On: sp.host.On(), TxID: r.Lock.Sent})
	}
	return true
}

// receiveLock ignores a txid that is no candidate: it is a late repeat, or from another branch.
func (r *rivals[K]) receiveLock(id chainhash.Hash) {
	if r.index(id) >= 0 {
		r.Lock.Got = id
	}
}

// winner returns the candidate that both sides have announced, or nil.
func (r *rivals[K]) winner() (k K) {
	if r.Lock.Sent == r.Lock.Got {
		return r.find(r.Lock.Sent)
	}
	return k
}

// decide ends the splice, and makes the winner the funding if it is a candidate. It names the others to
// the wallet, which cannot see for itself that a transaction had lost before it was published.
func (r *rivals[K]) decide(winner chainhash.Hash) (locked bool) {
	sp, lost := r.sp, &events.Lost{}
	loses := func(k K) bool { return k.base().OutPoint.Hash != winner }
	for _, k := range r.Candidates {
		if loses(k) {
			lost.TxIDs = append(lost.TxIDs, k.base().OutPoint.Hash)
		}
	}
	if len(lost.TxIDs) > 0 {
		sp.host.Raise(lost)
	}
	r.drop(loses)
	sp.splice = noSplice{}
	if len(r.Candidates) == 0 {
		return false
	}
	sp.adopt(r.Candidates[0].base())
	return true
}

// signable reports whether input signatures for k may be made or accepted: only while we hold the
// peer's signature on our current commitment for it.
func (r *rivals[K]) signable(k *Candidate) bool {
	return k.Sent && k.Got && r.sp.commits.SigsOn(&k.Funding) != nil
}

// signInputs signs the channel's funding, at input shared of the transaction, and our coins.
func (r *rivals[K]) signInputs(id chainhash.Hash, shared int, inputs []int, coins []wallet.Coin) *lnwire.TxSignatures {
	sp := r.sp
	hasher := sp.node.Txs.Hasher(id)
	sig := sp.node.Sign(sp.commits.FundingKey(&sp.host.Funding().Funding), sp.host.Funding().SpendHash(hasher, shared))
	m := &lnwire.TxSignatures{On: sp.host.On(), TxID: id, SharedSignature: &sig}
	for i, coin := range coins {
		m.Witnesses = append(m.Witnesses, wallet.Sign(sp.node.Curve, sp.node.Ring, hasher, inputs[i], coin))
	}
	return m
}

// verifyShared checks the peer's signature for spending the channel's funding.
func (r *rivals[K]) verifyShared(m *lnwire.TxSignatures, input int) error {
	sp := r.sp
	if m.SharedSignature == nil || !sp.node.Verify(sp.host.Funding().RemoteKey, sp.host.Funding().SpendHash(sp.node.Txs.Hasher(m.TxID), input), *m.SharedSignature) {
		return errors.New("tx_signatures has no valid signature for the channel's funding")
	}
	return nil
}

func (k *Candidate) fate(node *base.Node) chain.Fate { return node.Txs.Fate(k.OutPoint.Hash) }

// confirmed reports whether k is final, and conflicted whether another spend of one of its inputs is.
func (k *Candidate) confirmed(node *base.Node) bool  { return node.Final(k.fate(node).ConfirmedAt) }
func (k *Candidate) conflicted(node *base.Node) bool { return node.Final(k.fate(node).ConflictAt) }

// adopt makes a candidate the funding, and ends the requests that it carries out.
func (sp *Splicer) adopt(k *Candidate) {
	k.ConfirmedAt = k.fate(sp.node).ConfirmedAt
	if r := sp.pushOf(k.Push.Hash); r != nil && k.Request == 0 && r.push() == k.Push { // It was let go while k was taken for dead.
		k.Request = r.ID
	}
	sp.host.Raise((*events.Resized)(sp.Resized(k)))
	for r := range sp.unfinished {
		if r.ID == k.Request {
			r.showIn(k, &r.Splice)
		}
	}
	sp.host.Adopt(&k.FundingOutput)
	sp.Buried = nil
	sp.notePushLocked(k)
	sp.noteSale(k)
	sp.Request.countReplacement(k)
	for r := range sp.unfinished {
		if r.ID == k.Request {
			r.finish(op.SpliceLocked, "")
		} else if r.Clears {
			r.finish(op.SpliceCancelled, clearedWithout)
		}
	}
}
