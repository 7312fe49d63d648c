package splicing

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/quiesce"
	"harborlane.example/spliced/internal/protocol/splice"
)

// Host is all that splicing can ask of its channel, besides the base.Parts.
type Host interface {
	base.Host
	Condition() Condition
	// Position describes what is at stake, which decides whether a splice may make a close more expensive.
	Position() *risk.Position
	// LacksCommitment reports whether we have no commitment to publish on the funding that is in the chain.
	LacksCommitment() bool
	// Hurry asks for the signature that the peer may be holding back, so that the channel can become quiescent.
	Hurry()
	// Reconnect re-establishes the channel, which is BOLT 2's last way out of quiescence.
	Reconnect(reason string)
	// Adopt makes a locked splice the funding, and AnswerTo lets payments use its short channel id.
	Adopt(f *base.FundingOutput)
	AnswerTo(id ln.ShortID)
}

// Condition is where the channel is in its life, as far as that decides whether it may be spliced.
type Condition struct {
	Status op.ChannelStatus
	// Active says that both ends have sent channel_ready, and it is not on chain. Gone says that it has ended.
	Active, Gone bool
	// Closing says that either end has asked to close, and PeerShutDown that the peer has sent shutdown on this connection.
	Closing, PeerShutDown bool
	// A ZeroConf channel may still be Unconfirmed, or Unpaid by the peer that ordered it.
	ZeroConf, Unconfirmed, Unpaid bool
	// Freshness says whether its state may come from a stale backup.
	Freshness recovery.Freshness
}

// State is what outlasts a single splice. The channel stores it with its own state.
type State struct {
	// Settles says that the peer could take part in settlements when it last connected.
	Settles bool `cbor:"11,keyasint"`
	// Withdraws says that it had Withdrawals then.
	Withdraws bool     `cbor:"12,keyasint,omitzero"`
	Request   *request `cbor:"22,keyasint,omitzero"`
	// Payouts are a member's further splice-outs. There are none without a Request.
	Payouts []*request `cbor:"36,keyasint,omitzero"`
	// Pushes are those of a hub's that wait for its Request to end, and any request that has yielded to them. There are none without a Request.
	Pushes []*request `cbor:"60,keyasint,omitzero"`
	// Displaced is a signed request that only Clears, while the user's has its place.
	Displaced *request `cbor:"45,keyasint,omitzero"`
	// PeerRequest and Missed are a hub's notes on the member.
	PeerRequest *peerRequest `cbor:"26,keyasint,omitzero"`
	Missed      missed       `cbor:"27,keyasint,omitzero"`
	// SoldAt is the height of the last splice by which a hub added capacity that the member paid for.
	SoldAt int32 `cbor:"37,keyasint,omitzero"`
	// LastPush is the id of the newest request with a push.
	LastPush uint64 `cbor:"39,keyasint,omitzero"`
	// Forgotten has the pushes that a lost state came to owe, as far as the member has proved them.
	Forgotten []*forgottenPush `cbor:"38,keyasint,omitzero"`
	// Undecided has the ids of the pushes that a lost splice may have delivered. A note can show that none has.
	Undecided []uint64 `cbor:"61,keyasint,omitzero"`
	// Buried has the last dead candidates that a member has dropped from this funding.
	Buried []chainhash.Hash `cbor:"40,keyasint,omitzero"`
	// Schedule is the hub's, as last told. The hub repeats it until the member holds commitment NoticeUntil.
	Schedule    splice.Schedule `cbor:"28,keyasint,omitzero"`
	NoticeUntil uint64          `cbor:"29,keyasint,omitzero"`
}

// Splicer runs the splices of one channel. It must not be copied after Attach.
type Splicer struct {
	*State
	splice  spliceState
	session session
	// checking says that a CheckInputs is unanswered.
	checking bool
	reminder *Reminder

	host    Host
	node    *base.Node
	terms   *commitments.Terms
	commits *commitments.State
	pause   *quiesce.Quiescer
	purse   *base.Purse
}

// Attach gives a new Splicer its channel.
func (sp *Splicer) Attach(host Host, p base.Parts, state *State) {
	*sp = Splicer{State: state, splice: noSplice{}, host: host, node: p.Node, terms: p.Terms, commits: p.Commits, pause: p.Pause, purse: p.Purse}
	for r := range sp.unfinished {
		r.sp = sp
	}
}

func (sp *Splicer) send(messages ...lnwire.Message) { sp.host.Conn().Send(messages...) }

// Receive takes any message of an active channel that is not about its payments or its close.
func (sp *Splicer) Receive(m lnwire.Message) error {
	switch m := m.(type) {
	case *lnwire.SpliceLocked:
		sp.splice.receiveLock(m.TxID)
		sp.LockIfDue()
		return nil
	case *lnwire.TxSignatures:
		return sp.receiveTxSignatures(m)
	}
	switch {
	case m.Type() < lnwire.TypeRedirect:
		return sp.session.negotiator.receive(m)
	case sp.session.role != nil:
		return sp.receiveSettlement(m)
	}
	return fmt.Errorf("%v on a channel that has no settlements", m.Type())
}

// TakeCommitment takes a commitment_signed outside a batch if it is the first on a splice, and reports whether it is.
func (sp *Splicer) TakeCommitment(m *lnwire.CommitmentSigned, funding chainhash.Hash) bool {
	s := as[*standardSplice](sp)
	if k := s.unfinished(); k != nil && (m.FundingTxID == nil || funding == k.OutPoint.Hash) {
		s.receiveCommitment(k, m)
		return true
	}
	return sp.session.negotiator.abortSent && funding != sp.host.Funding().OutPoint.Hash // for the splice that we have just aborted
}

// BeforeCommitment checks that the peer may sign a new commitment now. What that leaves out, the peer does not have.
func (sp *Splicer) BeforeCommitment(offered []commitments.Signatures) error {
	s := as[*standardSplice](sp)
	if k := s.unfinished(); k != nil && !k.Got {
		return errors.New("a new commitment before the splice is signed")
	}
	s.dropForgotten(offered)
	s.decideSpare(offered)
	return nil
}

// Warned reports whether the peer's warning is its refusal of our proposal.
func (sp *Splicer) Warned(reason string) bool { return sp.session.negotiator.warned(reason) }

// Block notes the short channel id of a candidate that the block holds, unless the channel goes by its alias alone.
func (sp *Splicer) Block(b *chain.Block, aliased bool) {
	for k := range sp.Candidates {
		if tx := b.Tx(k.OutPoint.Hash); tx != nil && !aliased {
			k.ShortID = ln.NewShortID(uint32(b.Height), uint32(tx.Index), uint16(k.OutPoint.Index))
		}
	}
	if sp.Request != nil {
		sp.Request.Returns.connect(b)
	}
}

// FollowsBlocks reports whether the channel must be advanced after each block.
func (sp *Splicer) FollowsBlocks() bool {
	return sp.splice.candidateCount() > 0 || sp.Request.direct() != nil || sp.Request != nil && sp.Request.Reason == behindHub
}
