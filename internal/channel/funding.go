package channel

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

type stake = commitments.Stake

// funding is an output that commitments spend.
type funding struct {
	commitments.Funding
	// ShortID is where a splice was last mined, if payments may name the channel so.
	ShortID ln.ShortID `cbor:",omitzero"`
	// Since is the first of the peer's commitments that we may have signed on it.
	Since uint64 `cbor:",omitzero"`
	// ConfirmedAt is kept from the lock on. Until then the Ledger knows.
	ConfirmedAt int32 `cbor:",omitzero"`
	// Signatures are ours for the standard splice that made it, in case the peer asks again.
	Signatures *lnwire.TxSignatures `cbor:",omitzero"`
}

// candidate is a funding that may replace the current one.
type candidate struct {
	funding
	// Signed says that input signatures exist: ours, or on the hub the member's. From then on only
	// a lock or death removes the candidate.
	Signed bool
	// Height is that at which it was made.
	Height int32 `cbor:",omitzero"`
	// Request is the one of ours that it carries out, at a cost to us of Fee.
	Request uint64 `cbor:",omitzero"`
	Fee     ln.Sat `cbor:",omitzero"`

	// Standard is nil for a candidate of a settlement, which uses the rest.
	Standard          *standard `cbor:",omitzero"`
	Roll              uint64
	Asked             bool
	DeadSent, DeadGot bool `cbor:",omitzero"`
	// attempt is the one that made it, if that was on this connection.
	attempt uint32
	made    time.Time
}

// retired is a funding that a lock replaced at Height.
type retired struct {
	funding
	Height int32
}

func (f *funding) output() wire.TxOut {
	return wire.TxOut{Value: int64(f.Capacity), PkScript: commit.FundingOutput(f.LocalKey, f.RemoteKey)}
}

// spendHash is what both sides sign to spend f in a splice or a close.
func (f *funding) spendHash(h *commit.Hasher, input int) [32]byte {
	return h.SigHash(input, commit.FundingScript(f.LocalKey, f.RemoteKey), f.Capacity)
}

func (c *Channel) fundingKey(f *funding) curve.Scalar { return c.commits.FundingKey(&f.Funding) }

// newFunding starts a funding with a fresh key of ours.
func (c *Channel) newFunding() funding {
	f := funding{Funding: commitments.Funding{KeyIndex: c.serial()}, Since: c.commits.AckedNumber()}
	f.LocalKey = c.public(c.fundingKey(&f))
	return f
}

// restoreFundings gives the commitments of a channel that was just loaded what the book holds for them.
func (c *Channel) restoreFundings() {
	c.commits.Restore(&c.Terms, (*host)(c), &c.Funding.Funding)
	for _, k := range c.Candidates {
		c.commits.AddCandidate(&k.Funding)
		if k.DeadSent {
			c.commits.Waive(&k.Funding)
		}
	}
}

func (c *Channel) candidate(id chainhash.Hash) *candidate {
	for _, k := range c.Candidates {
		if k.OutPoint.Hash == id {
			return k
		}
	}
	return nil
}

func (c *Channel) addCandidate(k *candidate) {
	k.made, k.Height = c.env.Now, c.env.Height
	c.Candidates = append(c.Candidates, k)
	c.commits.AddCandidate(&k.Funding)
	c.changed()
}

// drop forgets the candidates that match, and the peer's signatures on them.
func (c *Channel) drop(match func(*candidate) bool) {
	c.Candidates = slices.DeleteFunc(c.Candidates, func(k *candidate) bool {
		if !match(k) {
			return false
		}
		id := k.OutPoint.Hash
		c.commits.Drop(&k.Funding)
		if c.LockGot == id {
			c.LockGot = chainhash.Hash{}
		}
		c.withhold(id)
		c.changed()
		return true
	})
}

// withhold takes back input signatures that this Step was about to send, since the record that they
// wait for will no longer hold their commitment.
func (c *Channel) withhold(id chainhash.Hash) {
	if s := c.session; s != nil {
		s.conn.Out = slices.DeleteFunc(s.conn.Out, func(m lnwire.Message) bool {
			signatures, ok := m.(*lnwire.TxSignatures)
			return ok && signatures.ID == c.ID && signatures.TxID == id
		})
	}
}

// final reports whether something mined at that height is past any reorg that we allow for.
func (c *Channel) final(height int32) bool {
	return chain.Depth(height, c.env.Height) >= chain.FinalDepth
}

// announceFates acts on what our own chain says of the candidates. Offline it only records that,
// for channel_reestablish to list; between the two channel_reestablish messages it waits.
func (c *Channel) announceFates() {
	if c.session != nil && !c.session.live {
		return
	}
	for _, k := range c.Candidates {
		fate := c.env.Ledger.Fate(k.OutPoint.Hash)
		if fate.ConfirmedAt != 0 && k.Standard != nil && k.Signed && !k.Standard.Complete {
			c.completeSplice(k) // the chain has the signatures that the peer never sent
		}
		if c.final(fate.ConfirmedAt) && c.LockSent != k.OutPoint.Hash {
			c.LockSent = k.OutPoint.Hash
			c.changed()
		}
	}
	if c.LockSent != (chainhash.Hash{}) {
		if c.Online() && c.session.announced != c.LockSent {
			c.session.announced = c.LockSent
			c.send(&lnwire.SpliceLocked{On: c.on(), TxID: c.LockSent})
		}
		c.promote()
		return
	}
	for _, k := range c.Candidates {
		if k.Standard == nil && !k.DeadSent && c.final(c.env.Ledger.Fate(k.OutPoint.Hash).ConflictAt) {
			k.DeadSent = true
			c.commits.Waive(&k.Funding)
			c.changed()
			c.send(&lnwire.CandidateDead{On: c.on(), TxID: k.OutPoint.Hash})
		}
	}
	c.bury()
}

// bury drops the candidates that both sides have announced dead.
func (c *Channel) bury() {
	dead := func(k *candidate) bool { return k.DeadSent && k.DeadGot }
	if a := c.running(); a != nil && a.candidate != nil && dead(a.candidate) {
		c.abortAttempt("the transaction can no longer confirm")
	}
	if slices.ContainsFunc(c.Candidates, dead) {
		c.drop(dead)
		c.requeue("its transaction can no longer confirm")
	}
}

// receiveLock ignores a txid that is no candidate: it is a late repeat, or from another branch.
func (c *Channel) receiveLock(id chainhash.Hash) {
	if c.candidate(id) != nil && c.LockGot != id {
		c.LockGot = id
		c.changed()
	}
	c.lockIfDue()
}

// lockIfDue completes a lock that only our own announcement was missing from, before another message
// of a dead round is answered.
func (c *Channel) lockIfDue() {
	if c.LockGot != (chainhash.Hash{}) {
		c.announceFates()
	}
}

const overtaken = "an earlier transaction of the splice has confirmed"

// beaten reports whether k is about to go by a lock or death. No input is signed for it then, because
// that may erase its commitment in this very record, before that was ever on disk.
func (c *Channel) beaten(k *candidate) bool {
	dead := k.Standard == nil && c.final(c.env.Ledger.Fate(k.OutPoint.Hash).ConflictAt)
	return dead || slices.ContainsFunc(c.Candidates, func(other *candidate) bool {
		return other != k && c.final(c.env.Ledger.Fate(other.OutPoint.Hash).ConfirmedAt)
	})
}

// promote makes a candidate the funding, once both sides have announced it.
func (c *Channel) promote() {
	k := c.candidate(c.LockSent)
	if k == nil || c.LockGot != c.LockSent {
		return
	}
	c.abortAttempt(overtaken)
	c.abortNegotiation(overtaken)
	c.endBump(op.Errorf(op.Conflict, overtaken))
	if dead := c.unfinished(); dead != nil && !dead.Signed && c.Online() {
		c.sendAbort(overtaken) // the peer's commitment_signed for it may be on its way
	} else if dead != nil {
		c.resume()
	}
	c.adopt(k)
	c.answerTo(k.ShortID)
}

// adopt makes a candidate the funding. The signatures on the old one stay until the next commitment,
// in case a deep reorg brings it back.
func (c *Channel) adopt(k *candidate) {
	c.dropLosers(k)
	k.ConfirmedAt = c.env.Ledger.Fate(k.OutPoint.Hash).ConfirmedAt

	c.raise((*Resized)(c.resized(k)))
	moved := k.Stake
	c.Retired = append(c.Retired, &retired{funding: *c.Funding, Height: c.env.Height})
	for _, old := range c.Retired {
		old.Stake.LocalDelta -= moved.LocalDelta
		old.Stake.RemoteDelta -= moved.RemoteDelta
	}
	c.commits.Lock(&k.Funding)
	c.Funding, c.Candidates = &k.funding, nil
	c.LockSent, c.LockGot = chainhash.Hash{}, chainhash.Hash{}
	c.changed()

	if c.Part != nil {
		c.withdraw(c.Part.PeerRequest)
	}
	c.setInRound(false)
	c.Part = nil
	if r := c.Request; r != nil && r.ID == k.Request {
		r.Fee, r.TxID = k.Fee, k.OutPoint.Hash
		c.finishRequest(op.SpliceLocked, "")
	}
}

// dropLosers drops every candidate but the winner, if any, and tells the wallet. It cannot see for
// itself that a transaction had lost before it was published.
func (c *Channel) dropLosers(winner *candidate) {
	lost := &Lost{}
	for _, k := range c.Candidates {
		if k != winner {
			lost.TxIDs = append(lost.TxIDs, k.OutPoint.Hash)
		}
	}
	if len(lost.TxIDs) > 0 {
		c.raise(lost)
	}
	c.drop(func(k *candidate) bool { return k != winner })
}

// Watching lists the transactions that the Ledger must keep for this channel.
func (c *Channel) Watching(keep func(chainhash.Hash)) {
	for _, k := range c.Candidates {
		keep(k.OutPoint.Hash)
	}
	if c.Part != nil {
		keep(c.Part.Draft)
	}
}
