package channel

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/letters"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
	"harborlane.example/spliced/internal/wallet"
)

// answerRefused begins the reason of a hub that will not take a member's part as it is.
const answerRefused = "its answer was refused: "

// part is the channel's place in one settlement, from the roll call until none of its candidates is
// left. It reserves our coins and the balance that we take out.
type part struct {
	// funding is what every candidate of the settlement will be, but for its outpoint.
	funding
	Roll uint64
	Rate ln.FeeRate
	// The requests that it carries out: ours, and on the hub the member's.
	Request, PeerRequest uint64
	Member, Hub          splice.Share
	// Planned says that our share is fixed and sent, and Agreed that both are.
	Planned, Agreed bool
	Draft           chainhash.Hash
	// Step is the coordinator's last order, while it counts on this channel. Hub only.
	Step letters.Step
	// Held says that the coordinator may order more, so the part outlives a connection. Until is how
	// long it waits for the member to be woken, and zero if it wakes none.
	Held  bool      `cbor:",omitzero"`
	Until time.Time `cbor:",omitzero"`
	// Dropped says that the coordinator went on without the member, and wants to hear when it is back.
	Dropped bool `cbor:",omitzero"`
	pursuit

	// checked says that the member has accepted Draft or, on the hub, that it has answered it.
	checked bool
	tries   int
	// expires is when the part goes, if it has no candidate by then.
	expires time.Time
}

func (c *Channel) isHub() bool    { return c.Settles && c.env.Coordinator }
func (c *Channel) isMember() bool { return c.Settles && !c.env.Coordinator }

func (c *Channel) ownShare() *splice.Share {
	if c.env.Coordinator {
		return &c.Part.Hub
	}
	return &c.Part.Member
}

// layout is the part as it appears in a transaction.
func (c *Channel) layout() *splice.Part {
	p := c.Part
	return &splice.Part{Spends: c.Funding.OutPoint, Capacity: c.Funding.Capacity, Funding: p.output(), Member: p.Member, Hub: p.Hub}
}

// free says why the channel cannot enter a settlement, or returns "".
func (c *Channel) free() string {
	switch {
	case c.Status() != op.ChannelOpen:
		return "it is closing"
	case len(c.Candidates) > 0 || c.session != nil && c.session.pause.on():
		return "it has another splice open"
	}
	return ""
}

// Splicing reports whether a splice has begun, and has neither locked nor been given up.
func (c *Channel) Splicing() bool {
	return c.Stage < onChain && (c.Part != nil || len(c.Candidates) > 0)
}

func (c *Channel) join(roll uint64, rate ln.FeeRate) *part {
	c.Part = &part{Roll: roll, Rate: rate, expires: c.env.Now.Add(partTimeout)}
	c.changed()
	return c.Part
}

// answerRoll sends the hub's roll call, or the member's answer, once the wallet has given us coins.
func (c *Channel) answerRoll() {
	p := c.Part
	if p == nil || p.Planned {
		return
	}
	r := c.settling()
	if r != nil && r.ID != p.Request {
		r = nil
	}
	// The member pays for moving the channel, unless only the hub wants it moved.
	common := ln.Weight(0)
	if r != nil && p.PeerRequest == 0 {
		common = splice.ChannelWeight
	}
	share, err := c.share(r, p.Rate, common)
	if errors.Is(err, errWaiting) {
		return
	}
	if err == nil {
		remote := p.Stake.RemoteDelta
		p.Stake = c.ownStake(share.Delta, true)
		p.Stake.RemoteDelta = remote
		err = c.commits.CheckStake(p.Stake)
	}
	if err != nil {
		c.cannotPlan(r, err)
		return
	}
	fresh := c.newFunding()
	fresh.Stake, fresh.RemoteKey = p.Stake, p.RemoteKey
	p.funding, *c.ownShare(), p.Planned = fresh, share, true
	if c.isHub() {
		c.request(&lnwire.RollCall{On: c.on(), Settlement: p.Roll, FeeRate: p.Rate, Request: p.PeerRequest, HubDelta: share.Delta, FundingKey: p.LocalKey})
		return
	}
	c.agree()
	m := &lnwire.RollAnswer{On: c.on(), Settlement: p.Roll, Delta: share.Delta, FundingKey: p.LocalKey, Outputs: share.Outputs}
	for _, coin := range share.Coins {
		proof := c.sign(c.env.Ring.Wallet(coin.Path.Change, coin.Path.Index), splice.ProofHash(c.ID, p.Roll, coin.OutPoint))
		m.Inputs = append(m.Inputs, lnwire.ProvenInput{OutPoint: coin.OutPoint, Amount: coin.Amount, Key: coin.Key, Proof: proof})
	}
	c.send(m)
}

// cannotPlan leaves our request out of this settlement. One that the wallet cannot fund fails.
func (c *Channel) cannotPlan(r *request, err error) {
	p := c.Part
	if r != nil && errors.Is(err, errNoCoins) {
		c.finishRequest(op.SpliceFailed, err.Error())
	} else if r != nil {
		c.hinder(err.Error())
	}
	if r == nil || p.PeerRequest == 0 {
		c.leave(err.Error(), true)
		return
	}
	// The hub's own wish must not cost the member its place.
	p.Request, p.Stake = 0, stake{}
	c.answerRoll()
}

func (c *Channel) agree() {
	p := c.Part
	p.Capacity, p.Agreed = c.Funding.Capacity+p.Stake.LocalDelta+p.Stake.RemoteDelta, true
	c.changed()
}

func (c *Channel) receiveRollCall(m *lnwire.RollCall) {
	refusal := c.free()
	if r := c.settling(); m.Request != 0 && (r == nil || r.ID != m.Request) {
		refusal = requestCancelled
	} else if !curve.Valid(m.FundingKey) || m.FeeRate < ln.MinFeeRate {
		refusal = "the roll call has a bad key or fee rate"
	} else if err := c.env.Accept.checkSize(c.Funding.Capacity+m.HubDelta, m.HubDelta); err != nil {
		refusal = err.Error()
	}
	if refusal != "" {
		c.send(&lnwire.RollEnd{On: c.on(), Settlement: m.Settlement, Reason: refusal})
		return
	}
	p := c.join(m.Settlement, m.FeeRate)
	p.Request, p.RemoteKey, p.Stake.RemoteDelta = m.Request, m.FundingKey, m.HubDelta
	c.setInRound(true)
}

func (c *Channel) receiveRollAnswer(m *lnwire.RollAnswer) {
	p := c.partOf(m.Settlement)
	if p == nil || !p.Planned || p.Agreed {
		return
	}
	if err := c.takeAnswer(m); err != nil {
		c.leave(answerRefused+err.Error(), true)
		return
	}
	c.agree()
	p.sent = true // no draft so far holds this answer
	c.report(&letters.Report{Part: c.layout()})
}

func (c *Channel) takeAnswer(m *lnwire.RollAnswer) (err error) {
	p, share, common := c.Part, splice.Share{Delta: m.Delta, Outputs: m.Outputs}, splice.ChannelWeight
	for _, in := range m.Inputs {
		share.Coins = append(share.Coins, wallet.Coin{OutPoint: in.OutPoint, Amount: in.Amount, Key: in.Key})
	}
	if p.PeerRequest == 0 {
		common = 0
	}
	if share.Fee, err = splice.CheckShare(share, p.Rate, common); err != nil {
		return err
	}
	for _, in := range m.Inputs {
		if !c.verify(in.Key, splice.ProofHash(c.ID, p.Roll, in.OutPoint), in.Proof) {
			return errors.New("a coin has no proof of ownership")
		}
	}
	if !curve.Valid(m.FundingKey) {
		return errors.New("the funding key is not on the curve")
	}
	p.Member, p.RemoteKey, p.Stake.RemoteDelta = share, m.FundingKey, m.Delta
	// The member's reserve is checked once the channel has drained, when both see the same balance.
	if c.commits.Folded().Theirs+m.Delta.Msat()+c.room(c.commits.Rate()).InFlight < 0 || m.Delta > ln.MaxMoney-c.Funding.Capacity {
		return errors.New("it takes out more than it has")
	}
	return c.env.Accept.checkSize(c.Funding.Capacity+p.Stake.LocalDelta+m.Delta, m.Delta)
}

// partOf returns the part if it belongs to that roll call, and notes that the settlement is alive.
func (c *Channel) partOf(roll uint64) *part {
	if c.Part == nil || c.Part.Roll != roll {
		return nil
	}
	c.Part.expires = c.env.Now.Add(partTimeout)
	return c.Part
}

// receiveDraft checks that the transaction holds our part, then asks our own chain about its inputs.
func (c *Channel) receiveDraft(m *lnwire.Draft) error {
	tx, err := chain.DecodeTx(m.Tx)
	if err != nil {
		return fmt.Errorf("draft: %w", err)
	}
	p := c.partOf(m.Settlement)
	if p == nil || !p.Agreed || c.Closing.Wanted {
		c.send(&lnwire.RollEnd{On: c.on(), Settlement: m.Settlement, Reason: "it has left the settlement"})
		return nil
	}
	if _, err := c.layout().Locate(tx); err != nil {
		return err
	}
	for _, in := range tx.TxIn {
		if in.Sequence > splice.Sequence || in.Sequence < 1<<31 || len(in.SignatureScript)+len(in.Witness) > 0 {
			return errors.New("a draft's inputs must be bare, replaceable and free of time locks")
		}
	}
	if tx.Version != 2 || int64(tx.LockTime) > int64(c.env.Height) {
		return errors.New("a draft must be of version 2, and final")
	}
	c.abortAttempt("a new draft has come")
	// Watching starts before the look-up, so that no spend of an input can fall between the two.
	p.Draft, p.checked = c.env.Ledger.Watch(tx), false
	c.changed()
	c.setInRound(true)
	c.explain("")
	c.checkInputs()
	return nil
}

// checkInputs keeps one look-up under way at most, however fast drafts come.
func (c *Channel) checkInputs() {
	if c.checking {
		return
	}
	check := &CheckInputs{TxID: c.Part.Draft}
	for _, in := range c.env.Ledger.Tx(check.TxID).TxIn {
		check.Inputs = append(check.Inputs, in.PreviousOutPoint)
	}
	c.checking = true
	c.raise(check)
}

// InputsChecked answers CheckInputs. Every input must be segwit, or its owner could change the txid
// after we have signed, and leave us with no commitment on the output that confirms.
func (c *Channel) InputsChecked(id chainhash.Hash, outputs []chain.Output) {
	p := c.Part
	if c.checking = false; p == nil || p.Draft == (chainhash.Hash{}) || !c.Online() {
		return
	}
	if p.Draft != id {
		c.checkInputs()
		return
	}
	ack := &lnwire.DraftAck{On: c.on(), TxID: id}
	bad := slices.IndexFunc(outputs, func(o chain.Output) bool { return !o.Unspent || !txscript.IsWitnessProgram(o.Script) })
	if p.checked = bad < 0; !p.checked {
		ack.Refusal = fmt.Sprintf("input %d is spent, unconfirmed or not native segwit", bad)
	}
	c.send(ack)
}

// leave takes the channel out of the settlement's remaining rounds. What is signed stays.
func (c *Channel) leave(reason string, tellPeer bool) {
	p := c.Part
	p.Held = false
	c.changed()
	c.setInRound(false)
	if reason != "" {
		c.noteLeftOut(reason)
	}
	c.refuse(reason, false)
	c.abortAttempt(reason)
	c.abortUnasked(anyCandidate, reason)
	if tellPeer && c.Online() {
		c.send(&lnwire.RollEnd{On: c.on(), Settlement: p.Roll, Reason: reason})
	}
	if p.expires = (time.Time{}); len(c.Candidates) == 0 {
		c.Part = nil
		if p.Request != 0 {
			c.requeue(reason)
		}
	}
}

// expireSettlement frees what a settlement that has gone quiet still holds.
func (c *Channel) expireSettlement() (wake time.Time) {
	p := c.Part
	if p == nil {
		return wake
	}
	if !c.env.Coordinator {
		c.abortUnasked(func(k *candidate) bool { return !c.env.Now.Before(k.made.Add(askTimeout)) }, "the hub did not ask for signatures")
		for _, k := range c.Candidates {
			if !k.Signed {
				wake = group.Sooner(wake, k.made.Add(askTimeout))
			}
		}
	}
	if !c.env.Now.Before(p.expires) {
		c.setInRound(false)
	} else if c.session != nil && c.session.inRound {
		wake = group.Sooner(wake, p.expires)
	}
	switch {
	case len(c.Candidates) > 0 || c.running() != nil:
	case c.env.Now.Before(p.expires):
		wake = p.expires
	default:
		c.leave("its settlement went on without it", true)
	}
	return wake
}
