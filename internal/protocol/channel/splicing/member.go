package splicing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/protocol/splice"
)

// memberSplice is a member's part in a settlement. The hub leads, so it only answers.
type memberSplice struct {
	part
	Phase memberPhase
	Pace  pace
	// TriedAt is as in a standardCandidate.
	TriedAt int32

	// accepted says that our own chain has vouched for the Draft's inputs, on this connection.
	accepted bool
	// draftRate is what that draft pays.
	draftRate ln.FeeRate
	// askedAt is the height at which the mempool was last asked for our coin, and asking says that it has yet to answer.
	askedAt int32
	asking  bool
	// inRound says that the hub is about to ask more of us.
	inRound bool
}

type memberPhase uint8

const (
	// answering says that we have been called, and wait for the wallet.
	answering memberPhase = iota
	// answered says that roll_answer is sent, so that drafts may follow.
	answered
)

func newMemberSplice(sp *Splicer) *memberSplice {
	s := new(memberSplice)
	s.sp, s.end = sp, s
	return s
}

func (s *memberSplice) layout() *splice.Part { return s.layoutWith(s.Own, splice.Share{}) }

func (s *memberSplice) fixes(request uint64) bool { return s.Phase == answered && s.holds(request) }

func (s *memberSplice) leaving(string) { s.setInRound(false) }

// The hub decides what follows an attempt.
func (s *memberSplice) attemptSigned()                       {}
func (s *memberSplice) attemptFailed(error, attemptProgress) {}
func (s *memberSplice) locked()                              {}

func (s *memberSplice) followChain() {
	s.recall()
	s.part.followChain()
}

func (s *memberSplice) forgetSession() {
	s.part.forgetSession()
	s.accepted, s.inRound = false, false
}

func (s *memberSplice) setInRound(in bool) {
	if s.inRound != in {
		s.inRound = in
		s.sp.host.ViewChanged()
	}
}

// answerRoll sends our answer, once the wallet has given us coins.
func (s *memberSplice) answerRoll() {
	if s.Phase != answering {
		return
	}
	if s.request().isPayout() {
		s.sp.chooseFirst(s.Rate)
	}
	// The member pays for moving the channel, unless only the hub wants it moved.
	sp, r, common := s.sp, s.request(), ln.Weight(0)
	if r != nil {
		common = splice.ChannelWeight
	}
	if err := s.plan(r, common); err != nil {
		if !errors.Is(err, errWaiting) {
			s.leave(err)
		}
		return
	}
	s.Phase = answered
	s.fixCapacity()
	m := &lnwire.RollAnswer{On: sp.host.On(), Settlement: s.Roll, Delta: s.Own.Delta, FundingKey: s.Planned.LocalKey, Outputs: s.Own.Outputs}
	m.Call = new(s.Planned.RemoteKey)
	for _, coin := range s.Own.Coins {
		proof := sp.node.Sign(sp.node.Ring.Wallet(coin.Path.Change, coin.Path.Index), splice.ProofHash(sp.host.On().ID, s.Roll, coin.OutPoint))
		m.Inputs = append(m.Inputs, lnwire.ProvenInput{OutPoint: coin.OutPoint, Amount: coin.Amount, Key: coin.Key, Proof: proof})
	}
	sp.send(m)
}

// takeDraft checks that the transaction holds our part, then asks our own chain about its inputs.
func (s *memberSplice) takeDraft(tx *wire.MsgTx) error {
	sp := s.sp
	if _, err := s.layout().Locate(tx); err != nil {
		return err
	}
	for _, in := range tx.TxIn {
		if in.Sequence > splice.Sequence || in.Sequence < 1<<31 || len(in.SignatureScript)+len(in.Witness) > 0 {
			return errors.New("a draft's inputs must be bare, replaceable and free of time locks")
		}
	}
	if tx.Version != 2 || int64(tx.LockTime) > int64(sp.node.Height) {
		return errors.New("a draft must be of version 2, and final")
	}
	s.abortAttempt(errors.New("a new draft has come"))
	// Watching starts before the look-up, so that no spend of an input can fall between the two.
	s.Draft, s.accepted = sp.node.Txs.Watch(tx), false
	s.setInRound(true)
	sp.Request.explain("")
	s.checkInputs()
	return nil
}

// checkInputs keeps one look-up under way at most, however fast drafts come.
func (s *memberSplice) checkInputs() {
	sp := s.sp
	if sp.checking {
		return
	}
	sp.lookUp(s.Draft, sp.node.Txs.Inputs(s.Draft))
}

// inputsChecked answers the draft. Every input must be segwit, or its owner could change the txid
// after we have signed, and leave us with no commitment on the output that confirms.
func (s *memberSplice) inputsChecked(id chainhash.Hash, outputs []chain.Output) {
	sp := s.sp
	if s.Draft == (chainhash.Hash{}) || !sp.host.Online() {
		return
	}
	if s.Draft != id {
		s.checkInputs()
		return
	}
	ack := &lnwire.DraftAck{On: sp.host.On(), TxID: id}
	bad := slices.IndexFunc(outputs, func(o chain.Output) bool { return !o.Unspent || !txscript.IsWitnessProgram(o.Script) })
	s.accepted = bad < 0
	if s.accepted {
		s.priceDraft(outputs)
	} else {
		ack.Refusal = fmt.Sprintf("input %d is spent, unconfirmed or not native segwit", bad)
	}
	sp.send(ack)
}

// receiveAsk signs nothing for a candidate that is about to go by a lock or by death.
func (s *memberSplice) receiveAsk(id chainhash.Hash) {
	sp, k := s.sp, s.find(id)
	if !s.inputsSignable(k) || s.beaten(k) || k.conflicted(sp.node) {
		return
	}
	at, _ := s.layout().Locate(sp.node.Txs.Tx(id))
	sp.send(s.signInputs(id, at.Input, at.Coins, s.Own.Coins))
	k.Phase = memberSigned
}

func (s *memberSplice) expire() (wake time.Time) {
	// The next connection may be up already. The hub keeps our place on that, and would take a roll_end for a refusal.
	if s.expires.IsZero() && len(s.Candidates) == 0 && !s.attempting() {
		s.quit(errors.New("its connection ended"))
		return wake
	}
	now := s.sp.node.Now
	s.abortUnasked(func(k *settlementCandidate) bool { return !now.Before(k.made.Add(askTimeout)) }, errNotAsked)
	for _, k := range s.Candidates {
		if k.Phase != memberSigned {
			wake = group.Sooner(wake, k.made.Add(askTimeout))
		}
	}
	if !now.Before(s.expires) {
		s.setInRound(false)
	} else if s.inRound {
		wake = group.Sooner(wake, s.expires)
	}
	return group.Sooner(wake, s.part.expire())
}
