package splicing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// standardSplice is a splice of BOLT 2, from splice_init until it locks or has nothing left. The methods
// that only ask take a nil one.
type standardSplice struct {
	rivals[*standardCandidate]
	// negotiation is that of the first candidate or of a replacement, until we sign it.
	negotiation *negotiation
	bump        *bump
	// hastenedAt is the height of the last bump for a push that waits.
	hastenedAt int32
	// Given outlasts the candidates that are dropped.
	Given givenCommitments
	// Spare is a transaction that the peer may have stored. It is no candidate: see spare.go.
	Spare *standardCandidate
}

// standardPhase is how far the signing of a standard candidate's inputs has got.
type standardPhase uint8

const (
	inputsUnsigned standardPhase = iota
	// inputsSigned says that ours are. From then on only a lock removes the candidate.
	inputsSigned
	// inputsComplete says that we have the peer's too, or that the chain has.
	inputsComplete
)

type standardCandidate struct {
	Candidate
	// Vouched says that the chain has shown the peer's coins. It was last asked at askedAt, and looked says that it has answered.
	Vouched bool
	askedAt int32
	looked  bool
	// Withdrawn says that Coins are being spent elsewhere. Once its request has ended, we sign only when that is final, and never
	// if it has none. It was last replaced at clearedAt. FeeLimit is then that of its request.
	Withdrawn bool
	clearedAt int32
	FeeLimit  ln.Sat
	// uncleared says why the last try at that failed.
	uncleared string
	// Aborted says that one end will not sign its inputs, though the peer keeps it. Commitments are still signed on it, but no pause waits for it.
	Aborted bool
	// TriedAt is the height of the first run in which we found it overdue, and waited for the peer in vain.
	TriedAt int32
	// disowned says that the wallet has been told that it is dead.
	disowned bool

	Phase standardPhase
	Tx    splice.Result
	Coins []wallet.Coin
	// restsUntil follows witnesses that were bad, since checking them costs far more than sending them again.
	restsUntil time.Time
}

const witnessRest = time.Minute

func (k *standardCandidate) standing() Standing {
	unsigned := k.Phase == inputsUnsigned
	return Standing{binding: true, signed: !unsigned, forsaken: k.Withdrawn || unsigned && k.Aborted}
}

func (k *standardCandidate) sharedInput() int {
	return slices.IndexFunc(k.Tx.Inputs, func(in splice.Input) bool { return in.Shared })
}

// ourInputs lists where our coins are. They were added, and so are sorted, in their own order.
func (k *standardCandidate) ourInputs() (inputs []int) {
	for i, in := range k.Tx.Inputs {
		if in.Ours && !in.Shared {
			inputs = append(inputs, i)
		}
	}
	return inputs
}

func newStandardSplice(sp *Splicer) *standardSplice {
	s := new(standardSplice)
	s.sp, s.Given.Whole = sp, true
	return s
}

// last returns the newest candidate, or nil.
func (s *standardSplice) last() *standardCandidate {
	if s == nil || len(s.Candidates) == 0 {
		return nil
	}
	return s.Candidates[len(s.Candidates)-1]
}

// unfinished returns the candidate whose signing a disconnection would interrupt, or nil.
func (s *standardSplice) unfinished() *standardCandidate {
	if k := s.last(); k != nil && k.Phase != inputsComplete && !k.Aborted {
		return k
	}
	return nil
}

func (s *standardSplice) negotiating() bool { return s != nil && s.negotiation != nil }

func (s *standardSplice) holds(request uint64) bool {
	return s.negotiating() && s.negotiation.request == request
}

func (s *standardSplice) fixes(request uint64) bool { return s.holds(request) }

func (s *standardSplice) abortNegotiation(reason error) {
	if s.negotiating() {
		s.sp.session.negotiator.abort(reason)
	}
}

func (s *standardSplice) pauseEnded() {
	s.negotiation = nil
	s.endIfEmpty()
}

func (s *standardSplice) endIfEmpty() {
	if s.negotiation == nil && len(s.Candidates) == 0 && s.Spare == nil {
		s.endBump(op.Errorf(op.Conflict, "the splice of channel %v was given up before it could be replaced", s.sp.host.Alias()))
		s.sp.splice = noSplice{}
	}
}

// forgetSession keeps every candidate, since only the peer can abort one that we have signed for.
func (s *standardSplice) forgetSession() {
	s.endBump(op.Errorf(op.PeerOffline, "channel %v went offline", s.sp.host.Alias()))
}

var errTooLate = fmt.Errorf("%w for a quicker try, since too little of the pause was left to sign in", errPassing)

// tooLate reports whether the pause could run out within so many turns, in a splice that has coins of the peer's. That ends
// the connection once the transaction is complete, and Core Lightning then never signs them.
func (n *negotiation) tooLate(turns int) bool {
	return n.sp.terms.Profile().Has(commitments.ForgetsUnsignedSplice) && slices.ContainsFunc(n.builder.Inputs(), isPeerCoin) && !n.hasTimeFor(turns)
}

// answerTurn takes our turn, and signs if that or the peer's has completed the transaction.
func (s *standardSplice) answerTurn(n *negotiation) error {
	n.turns++
	provisional := s.newProvisional(n)
	if provisional != nil {
		if err := s.refuseEarly(n, provisional); err != nil {
			return err
		}
	}
	n.takeTurn()
	if n.builder.Done() {
		return s.signCommitment(n)
	}
	if provisional != nil && n.builder.OneShort() {
		s.add(provisional)
	}
	return nil
}

// newCandidate checks the transaction that a negotiation has built.
func (s *standardSplice) newCandidate(n *negotiation) (*standardCandidate, error) {
	sp := s.sp
	self, peer := sp.node.Ring.NodeID(), sp.host.Peer()
	terms := splice.Terms{
		FeeRate: n.rate, LockTime: n.lockTime, Funding: n.funding.TxOut(), PeerDelta: n.funding.Stake.RemoteDelta,
		LowerID: string(self[:]) < string(peer[:]),
	}
	if last := s.last(); last != nil {
		terms.MinFee = last.Tx.Fee
	}
	tx, result, err := n.builder.Finish(terms)
	if err != nil {
		return nil, err
	}
	k := &standardCandidate{Candidate: Candidate{FundingOutput: n.funding, Request: n.request, Fee: n.share.Fee}, Tx: *result, Coins: n.share.Coins}
	k.OutPoint = wire.OutPoint{Hash: sp.node.Txs.Watch(tx), Index: result.FundingIndex}
	if s.find(k.OutPoint.Hash) != nil {
		return nil, errors.New("that transaction is a candidate already")
	}
	return k, nil
}

// signCommitment turns a finished negotiation into a candidate. From our signature on, it is stored.
func (s *standardSplice) signCommitment(n *negotiation) error {
	k, err := s.newCandidate(n)
	if err != nil {
		return err
	}
	if !n.bindsPeer() && n.tooLate(signingTurns) {
		return errTooLate
	}
	if err := s.checkAsParent(k); errors.Is(err, errHoldsUpClose) {
		return err
	}
	if err := s.Given.admit(k.OutPoint.Hash, k.Stake.LocalDelta); err != nil {
		return err
	}
	s.adoptBump(n)
	s.negotiation = nil
	s.add(k)
	s.lookUpCoins()
	s.signFirst()
	return nil
}

// signFirst sends what the unfinished candidate needs of us before the peer's input signatures.
func (s *standardSplice) signFirst() {
	k := s.unfinished()
	if k == nil || k.Phase != inputsUnsigned {
		return
	}
	if !k.Sent {
		if err := s.checkAsParent(k); errors.Is(err, errWaiting) {
			return
		} else if err != nil {
			s.abortUnsigned(k, err)
			s.sp.Request.direct().refused(err.Error())
			return
		}
		s.sendCommitment(k)
	}
	switch {
	case !k.Got || !k.Tx.SignFirst:
	case s.beaten(k):
		s.abortUnsigned(k, errOvertaken)
	case k.Withdrawn:
		s.abortUnsigned(k, errRequestCancelled)
	default:
		s.sendTxSignatures(k)
	}
}

func (s *standardSplice) sendCommitment(k *standardCandidate) {
	sp := s.sp
	sigs := sp.commits.SignFirst(&k.Funding)
	sp.send(&lnwire.CommitmentSigned{On: sp.host.On(), Signature: sigs.Commit, HTLCSignatures: sigs.HTLCs, FundingTxID: new(k.OutPoint.Hash)})
}

// receiveCommitment takes the peer's first signature on the unfinished candidate. An abort answers a bad one.
func (s *standardSplice) receiveCommitment(k *standardCandidate, m *lnwire.CommitmentSigned) {
	if k.Got {
		return
	}
	if err := s.sp.commits.AcceptFirst(&k.Funding, bolt3.Sigs{Commit: m.Signature, HTLCs: m.HTLCSignatures}); err != nil {
		s.abortUnsigned(k, fmt.Errorf("commitment_signed for the splice: %w", err))
		return
	}
	s.signFirst()
}

// dropUnsigned drops a candidate whose inputs we have not signed. The peer may have signed its own,
// but without ours the transaction can never confirm.
func (s *standardSplice) dropUnsigned(k *standardCandidate) {
	s.drop(func(other *standardCandidate) bool { return other == k })
	s.endIfEmpty()
}

// disowned is how Core Lightning aborts a splice whose coins it had yet to sign when the connection ended. It keeps
// that all the same, and fails the channel at a commitment that leaves it out.
const disowned = "next_funding_txid not recognized."

// peerAborts drops the unfinished candidate, if both ends can. Once our input signatures are out, the peer can publish it whatever it says.
func (s *standardSplice) peerAborts(k *standardCandidate, why string) {
	keeps := why == disowned && k.Sent && slices.ContainsFunc(k.Tx.Inputs, isPeerCoin)
	k.Aborted = keeps || k.Phase != inputsUnsigned
	switch {
	case k.Phase != inputsUnsigned:
	case !keeps:
		s.dropUnsigned(k)
	case !k.Got && len(k.ourInputs()) > 0 && k.servesAsSpare(): // our tx_complete may have been the last, and lost
		s.setAside(k)
	default:
		k.Request = 0 // we never sign it now
	}
}

// dropForgotten drops such a candidate after all, if the peer's commitment leaves it out.
func (s *standardSplice) dropForgotten(offered []commitments.Signatures) {
	if k := s.last(); k != nil && k.Aborted && k.Phase == inputsUnsigned && !k.among(offered) {
		s.dropUnsigned(k)
	}
}

func (k *standardCandidate) among(offered []commitments.Signatures) bool {
	return slices.ContainsFunc(offered, func(got commitments.Signatures) bool { return got.TxID == k.OutPoint.Hash })
}

func (s *standardSplice) abortUnsigned(k *standardCandidate, reason error) {
	s.dropUnsigned(k)
	s.sp.session.negotiator.abort(reason)
}

func (s *standardSplice) sendTxSignatures(k *standardCandidate) {
	if k.Phase == inputsUnsigned {
		k.Phase, k.Signatures = inputsSigned, s.signInputs(k.OutPoint.Hash, k.sharedInput(), k.ourInputs(), k.Coins)
	}
	s.sp.send(k.Signatures)
}

func (s *standardSplice) receiveTxSignatures(m *lnwire.TxSignatures) error {
	sp, k := s.sp, s.unfinished()
	switch {
	case k == nil || k.OutPoint.Hash != m.TxID:
		return nil // a repeat, or for a candidate that was aborted
	case !s.signable(&k.Candidate):
		return errors.New("tx_signatures before commitment_signed")
	case k.Withdrawn && k.Phase == inputsUnsigned && len(k.Coins) == 0:
		k.Aborted = true
		sp.session.negotiator.abort(errRequestCancelled)
		return nil
	case k.Withdrawn && k.Phase == inputsUnsigned && k.Request == 0 && !k.conflicted(sp.node):
		return nil // it repeats them when the pause has run out
	case k.Phase == inputsUnsigned && s.beaten(k):
		return nil // the peer has signed and cannot abort, so the lock must end this round
	case sp.node.Now.Before(k.restsUntil):
		return errors.New("tx_signatures again, too soon after bad ones")
	}
	tx := sp.node.Txs.Tx(m.TxID).Copy()
	err := s.verifyShared(m, k.sharedInput())
	if err == nil {
		err = k.Tx.AttachPeer(tx, m.Witnesses)
	}
	if err != nil && k.Phase == inputsSigned {
		k.restsUntil = sp.node.Now.Add(witnessRest)
		return fmt.Errorf("the splice stays open, since we have signed it: %w", err)
	} else if err != nil {
		s.abortUnsigned(k, err)
		return nil
	}
	if k.Phase == inputsUnsigned {
		s.sendTxSignatures(k)
	}
	ours := k.Signatures
	tx.TxIn[k.sharedInput()].Witness = bolt3.FundingWitness(sp.host.Funding().LocalKey, sp.host.Funding().RemoteKey, *ours.SharedSignature, *m.SharedSignature)
	for n, i := range k.ourInputs() {
		tx.TxIn[i].Witness = ours.Witnesses[n]
	}
	if !k.Withdrawn {
		sp.host.Raise(&events.Publish{Tx: tx, Funding: sp.host.Funding().OutPoint, Shared: &wallet.Shared{Ours: k.Tx.Ours}})
	}
	s.complete(k)
	return nil
}

func (s *standardSplice) complete(k *standardCandidate) {
	k.Phase = inputsComplete
	s.sp.Resume()
	if s.bump != nil && s.bump.rate <= k.Tx.FeeRate {
		s.endBump(nil)
	}
}

func (s *standardSplice) greet(m *lnwire.ChannelReestablish) {
	if k := s.unfinished(); k != nil {
		m.NextFunding = &lnwire.FundingRef{TxID: k.OutPoint.Hash}
		if !k.Got {
			m.NextFunding.Retransmit = lnwire.RetransmitCommitment
		}
	}
}

// resend repeats what the peer's next_funding asks for, and reports whether that names a candidate.
func (s *standardSplice) resend(m *lnwire.ChannelReestablish) bool {
	k := s.find(m.NextFunding.TxID)
	if k == nil {
		return false
	}
	wanted := m.NextFunding.Retransmit&lnwire.RetransmitCommitment != 0 || m.NextCommitment == s.sp.commits.AckedNumber()
	if wanted && k.Sent && k.Phase != inputsComplete {
		s.sendCommitment(k)
	}
	if k.Phase != inputsUnsigned {
		s.sendTxSignatures(k)
	} else if k.Aborted {
		s.sp.session.negotiator.sendAbort(errRequestCancelled)
	}
	return true
}

func (s *standardSplice) followChain() {
	sp := s.sp
	for _, k := range s.Candidates {
		if k.Phase == inputsSigned && k.fate(sp.node).ConfirmedAt != 0 {
			s.complete(k) // the chain has the signatures that the peer never sent
		}
	}
	s.lookUpCoins()
	s.letGo()
	s.announceLock()
	winner := s.winner()
	if winner == nil {
		return
	}
	s.abortNegotiation(errOvertaken)
	s.endBump(op.Errorf(op.Conflict, "%v", errOvertaken))
	if k := s.unfinished(); k != nil && k.Phase == inputsUnsigned && sp.host.Online() {
		sp.session.negotiator.abort(errOvertaken) // the peer's commitment_signed for it may be on its way
	} else if k != nil {
		sp.Resume()
	}
	s.decide(winner.OutPoint.Hash)
	sp.host.AnswerTo(winner.ShortID)
}

func (s *standardSplice) closedOn(funding chainhash.Hash) { s.decide(funding) }
