package splicing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// hubSplice is the hub's part in a settlement. It takes the member through the coordinator's orders.
type hubSplice struct {
	part
	Phase hubPhase
	// Member is what the member brings, to carry out PeerRequest.
	Member      splice.Share
	PeerRequest uint64
	// Step is the coordinator's last order, while it counts on this channel. Until is how long it waits
	// for the member to be woken, and zero if it wakes none.
	Step  letters.Step
	Until time.Time
	Place place
	// DraftedAt is a height at which the inputs of every draft so far were in the chain.
	DraftedAt int32
	// Superseded says that the wallet counts a transaction of the settlement which lacks this channel.
	Superseded bool
	// Half is the settlement that has taken the channel over from Roll, if any.
	Half uint64

	pursuit
}

type hubPhase uint8

const (
	// planning says that our share waits for the wallet.
	planning hubPhase = iota
	// called says that roll_call is sent.
	called
	// agreed says that the member's share is fixed too, so that drafts may follow.
	agreed
)

// place is what the coordinator still wants of the channel.
type place uint8

const (
	released place = iota
	// held says that it may order more, so the part outlives a connection.
	held
	// dropped says that it went on without the member, and wants to hear when that is back.
	dropped
)

func newHubSplice(sp *Splicer) *hubSplice {
	s := new(hubSplice)
	s.sp, s.end = sp, s
	return s
}

func (s *hubSplice) layout() *splice.Part { return s.layoutWith(s.Member, s.Own) }

func (s *hubSplice) fixes(request uint64) bool { return s.Phase != planning && s.holds(request) }

// superseded takes a nil splice.
func (s *hubSplice) superseded() bool { return s != nil && s.Superseded }

func (s *hubSplice) locked() { s.sp.withdraw(s.PeerRequest) }

func (s *hubSplice) leaving(reason string) {
	s.release()
	if reason != "" {
		s.noteLeftOut(reason)
	}
	s.refuse(reason, false)
}

func (s *hubSplice) release() {
	if s.Place == held {
		s.Place = released
	}
}

// noteLeftOut records why the member's request is not in the newest transaction.
func (s *hubSplice) noteLeftOut(reason string) {
	if r := s.sp.PeerRequest; r != nil && !s.sp.purchaseIsBehind() {
		r.LeftOut = reason
	}
}

// Obey takes one of the coordinator's steps with the member. For the four that are reported on, a
// Report follows. A draft's transaction must be in the TxWatcher.
func (sp *Splicer) Obey(o *letters.Order) {
	if o.Step == letters.Call && sp.Waiting() {
		s := newHubSplice(sp)
		sp.splice = s
		s.join(o.Roll, o.FeeRate)
		s.callAgain()
		s.step(o)
		return
	}
	if s := as[*hubSplice](sp); s != nil && s.Roll == o.Roll && (sp.host.Condition().Active || o.Step == letters.Sent) && !s.Over {
		s.obey(o)
	} else if o.Step <= letters.Ask {
		sp.host.Raise((*events.Report)(Refusal(o, sp.host.Alias(), "it has left the settlement, or is offline")))
	}
}

// Refusal is the report of a channel that cannot start on an order.
func Refusal(o *letters.Order, alias ln.ShortID, reason string) *letters.Report {
	return &letters.Report{Step: o.Step, Roll: o.Roll, Channel: alias, TxID: o.TxID, Refusal: reason, Offline: true}
}

func (s *hubSplice) obey(o *letters.Order) {
	sp := s.sp
	s.keepAlive()
	//exhaustive:enforce
	switch o.Step {
	case letters.Call, letters.Draft, letters.Commit, letters.Ask:
		s.step(o)
	case letters.Abort:
		why := errors.New("the settlement is changing its transaction")
		s.Step = 0
		s.abortAttempt(why)
		s.abortUnasked(func(k *settlementCandidate) bool { return k.OutPoint.Hash == o.TxID }, why)
	case letters.Sent:
		outside := s.find(o.TxID) == nil
		s.Superseded = outside
		sp.host.ViewChanged()
		if outside {
			return
		}
		s.release()
		s.noteLeftOut("")
		s.raw = nil
		if sp.host.Online() {
			sp.send(&lnwire.CandidateSent{On: sp.host.On(), TxID: o.TxID})
		}
	case letters.End:
		s.Step = 0
		s.leave(errors.New(o.Reason))
		if o.Missed {
			s.Place, sp.Missed = dropped, missed{Count: sp.Missed.Count + 1, Since: cmp.Or(sp.Missed.Since, sp.node.Now)}
			if !s.absent && sp.host.Online() {
				sp.MemberHeard() // it came as its time ran out
			}
		}
	case letters.Echo: // the shard answers it
	}
}

// step takes on an order that is reported on. Advance carries it out, now or once the member is back.
func (s *hubSplice) step(o *letters.Order) {
	sp := s.sp
	switch {
	case sp.host.Condition().Closing:
		sp.host.Raise((*events.Report)(Refusal(o, sp.host.Alias(), "it is closing")))
		return
	case o.Step == letters.Draft:
		s.Draft, s.raw, s.draft, s.tries = o.TxID, o.Tx, draftDue, 0
		s.DraftedAt = max(s.DraftedAt, o.Height)
	case o.Step != letters.Call && (s.Step != o.Step-1 || s.Draft != o.TxID):
		sp.host.Raise((*events.Report)(Refusal(o, sp.host.Alias(), "it lost its place in the round")))
		return
	}
	s.Step, s.Place, s.Until, s.Half = o.Step, held, time.Time{}, o.Half
	if o.Wait > 0 {
		s.Until = sp.node.Now.Add(o.Wait)
	}
	s.noteLeftOut("")
	wasAbsent := s.absent
	s.absent = false
	switch {
	case !sp.host.Online():
		s.lapsed = true
		s.reportAbsent(peerOffline)
	case wasAbsent:
		s.reportAbsent(peerSilent)
	case s.draft == draftLapsed:
		s.reportAbsent(errNotAsked.Error())
	case o.Step == letters.Call && s.Phase == agreed:
		s.report(&letters.Report{Part: s.layout()})
	}
	if s.draft == draftLapsed {
		s.draft = draftDue
	}
}

// report tells the coordinator about the step that it last ordered, if it is counting on us.
func (s *hubSplice) report(r *letters.Report) {
	if s.Step == 0 {
		return
	}
	r.Step, r.Roll, r.Channel, r.TxID = s.Step, s.Roll, s.sp.host.Alias(), s.Draft
	s.sp.host.Raise((*events.Report)(r))
	s.answerDue = time.Time{}
	if r.Refusal != "" || r.Witnesses != nil {
		s.Step = 0
	}
}

func (s *hubSplice) refuse(reason string, offline bool) {
	s.report(&letters.Report{Refusal: cmp.Or(reason, "it left"), Offline: offline})
}

// callAgain starts the part afresh, with the requests as they are now.
func (s *hubSplice) callAgain() {
	sp := s.sp
	s.Phase, s.Planned, s.Member, s.Own, s.draft = planning, base.FundingOutput{}, splice.Share{}, splice.Share{}, draftDue
	s.Request, s.PeerRequest = 0, 0
	sp.prepareSale()
	if sp.ownRequestDue() && (s.without != base.ByUs || sp.Request.Sale != nil) {
		s.Request = sp.Request.ID
	}
	if sp.peerRequestDue() && s.without != base.ByPeer {
		s.PeerRequest = sp.PeerRequest.ID
	}
	if s.Request == 0 && s.PeerRequest == 0 {
		s.leave(errRequestCancelled)
	}
}

// callForOne follows a roll call that came to nothing, and reports whether it has begun another. A refusal does not say
// which of two requests it is for, so each is then called alone, ours first.
func (s *hubSplice) callForOne(reason error) bool {
	r := s.request()
	switch {
	case r == nil || r.Sale != nil:
		return false
	case errors.Is(reason, lnwire.AbortPolicy):
		s.Phase = planning // the call is over, so the member's own request need not leave with ours
		r.finish(op.SpliceFailed, "the peer refuses it: "+reason.Error())
		s.without = base.ByUs
	case s.PeerRequest != 0:
		s.noteLeftOut(reason.Error())
		s.without = base.ByPeer
	case s.without == base.ByPeer:
		s.Phase = planning
		r.hinder(reason.Error())
		s.without = base.ByUs
	default:
		return false
	}
	if s.without == base.ByUs && !s.sp.peerRequestDue() {
		return false
	}
	s.keepAlive()
	s.callAgain()
	return true
}

// callRoll sends the roll call, once the wallet has given us coins.
func (s *hubSplice) callRoll() {
	// The member pays for moving the channel, unless only the hub wants it moved.
	r, common := s.request(), ln.Weight(0)
	if r != nil && s.PeerRequest == 0 {
		common = splice.ChannelWeight
	}
	err := s.plan(r, common)
	switch {
	case err == nil:
		s.Phase, s.Push, s.Joined = called, r.push(), r.joined()
		r.countCall(s.Roll)
		s.ask(&lnwire.RollCall{
			On: s.sp.host.On(), Settlement: s.Roll, FeeRate: s.Rate, Request: s.PeerRequest, HubDelta: s.Own.Delta, FundingKey: s.Planned.LocalKey, Push: s.Push,
			Joined: s.Joined,
		})
	case errors.Is(err, errWaiting):
	case r == nil || s.PeerRequest == 0:
		s.leave(err)
	default: // the hub's own wish must not cost the member its place
		s.Request, s.Planned.Stake = 0, stake{}
		s.callRoll()
	}
}

func (s *hubSplice) receiveRollAnswer(m *lnwire.RollAnswer) {
	s.keepAlive()
	// The end of the member's last part can cross a call and pass for its refusal, so that we have called again.
	if s.Phase != called || m.Call == nil || *m.Call != s.Planned.LocalKey {
		return
	}
	if err := s.takeAnswer(m); err != nil {
		if reason := lnwire.AbortAnswerRefused.Errorf("its answer was refused: %v", err); s.PeerRequest != 0 && s.callForOne(reason) {
			s.sp.send(lnwire.NewRollEnd(s.sp.host.On(), s.Roll, reason))
		} else {
			s.leave(reason)
		}
		return
	}
	s.Phase, s.draft = agreed, draftOut // no draft so far holds this answer
	s.fixCapacity()
	s.report(&letters.Report{Part: s.layout()})
}

func (s *hubSplice) takeAnswer(m *lnwire.RollAnswer) (err error) {
	sp, share, common := s.sp, splice.Share{Delta: m.Delta + s.Own.Received(), Outputs: m.Outputs}, splice.ChannelWeight
	for _, in := range m.Inputs {
		share.Coins = append(share.Coins, wallet.Coin{OutPoint: in.OutPoint, Amount: in.Amount, Key: in.Key})
	}
	if s.PeerRequest == 0 {
		common = 0
	}
	share.Fee, err = splice.CheckShare(share, s.Rate, common)
	if err != nil {
		return err
	}
	for _, in := range m.Inputs {
		if !sp.node.Verify(in.Key, splice.ProofHash(sp.host.On().ID, s.Roll, in.OutPoint), in.Proof) {
			return errors.New("a coin has no proof of ownership")
		}
	}
	if !curve.Valid(m.FundingKey) {
		return errors.New("the funding key is not on the curve")
	}
	s.Member, s.Planned.RemoteKey, s.Planned.Stake.RemoteDelta = share, m.FundingKey, m.Delta
	// The member's reserve is checked once the channel has drained, when both see the same balance.
	if sp.commits.Folded().Theirs+m.Delta.Msat()+sp.Room(sp.commits.Rate()).InFlight < 0 || m.Delta > ln.MaxMoney-sp.host.Funding().Capacity {
		return errors.New("it takes out more than it has")
	}
	moved := m.Delta
	if r := s.request(); r != nil && r.Sale != nil {
		moved += r.Sale.Inbound + r.Sale.Price // it is the member that grows the channel
	}
	return sp.node.Accept.CheckSize(sp.host.Funding().Capacity+s.Planned.Stake.LocalDelta+m.Delta, moved)
}

// receiveTxSignatures records that the candidate can now confirm, and passes the channel's witnesses to
// the coordinator. They leave the hub only inside a complete transaction.
func (s *hubSplice) receiveTxSignatures(m *lnwire.TxSignatures) error {
	sp, k := s.sp, s.find(m.TxID)
	if !sp.isHub() || !s.inputsSignable(k) || k.Phase != asked {
		return nil
	}
	sp.MemberHeard()
	at, _ := s.layout().Locate(sp.node.Txs.Tx(m.TxID))
	if err := s.verifyShared(m, at.Input); err != nil {
		return err
	}
	if len(m.Witnesses) != len(s.Member.Coins) {
		return fmt.Errorf("%d witnesses for %d inputs", len(m.Witnesses), len(s.Member.Coins))
	}
	for i, coin := range s.Member.Coins {
		hash := sp.node.Txs.Hasher(m.TxID).SigHash(at.Coins[i], bolt3.KeyScriptCode(coin.Key), coin.Amount)
		sig, ok := keySignature(m.Witnesses[i])
		if !ok || !sp.node.Verify(coin.Key, hash, sig) {
			return fmt.Errorf("witness %d does not spend its coin with SIGHASH_ALL", i)
		}
		m.Witnesses[i] = bolt3.KeyWitness(coin.Key, sig)
	}
	ours := s.signInputs(m.TxID, at.Input, at.Coins[len(s.Member.Coins):], s.Own.Coins)
	k.Phase = memberSigned
	if s.Step == letters.Ask && s.Draft == m.TxID {
		shared := bolt3.FundingWitness(sp.host.Funding().LocalKey, sp.host.Funding().RemoteKey, *ours.SharedSignature, *m.SharedSignature)
		s.report(&letters.Report{Witnesses: slices.Concat([]wire.TxWitness{shared}, m.Witnesses, ours.Witnesses)})
	}
	return nil
}

// keySignature takes the SIGHASH_ALL signature out of a P2WPKH witness.
func keySignature(w wire.TxWitness) (curve.Signature, bool) {
	if len(w) != 2 || len(w[0]) == 0 || w[0][len(w[0])-1] != byte(txscript.SigHashAll) {
		return curve.Signature{}, false
	}
	sig, err := curve.ParseDER(w[0][:len(w[0])-1])
	return sig, err == nil
}
