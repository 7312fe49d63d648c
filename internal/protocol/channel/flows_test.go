package channel_test

// The eleven flows of the specification's bolt02/splicing-test.md, in its order.
//
// They differ from its diagrams where BOLT 2 itself does. A node asks for the splice's
// commitment_signed with a flag, not with a lower next_commitment_number, and each payment gets its
// own signature because we sign at once.

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// What each end sends for Alice's splice-in, without her two inputs and two outputs.
const (
	aliceBuilds = "stfu splice_init tx_complete"
	bobBuilds   = "stfu splice_ack tx_complete tx_complete tx_complete tx_complete"
	signs       = "commitment_signed tx_signatures"
	batchOfTwo  = "start_batch commitment_signed commitment_signed"
	reestablish = "channel_reestablish"
)

// flow is a channel at commitment number 10.
type flow struct {
	*rig.World
	alice, bob *rig.End
	first      chainhash.Hash
}

func newFlow(t *testing.T) *flow {
	t.Parallel()
	w, alice, bob := standardPair(t)
	for range 5 {
		alice.Pay(bob, some).Succeeds()
	}
	alice.Wire.Sent = nil
	f := &flow{World: w, alice: alice, bob: bob, first: alice.View().Funding.Hash}
	f.active(10, f.first)
	return f
}

// splice runs Alice's splice as far as the holds allow, and returns its txid once either has signed it.
func (f *flow) splice() chainhash.Hash {
	f.alice.Request(500_000, op.SpliceNow)
	f.Run()
	return append(f.alice.View().Candidates, f.bob.View().Candidates...)[0].Funding.Hash
}

// add has Alice add an HTLC that Bob holds.
func (f *flow) add() {
	f.alice.Hold(f.bob, some)
	f.Run()
}

func (f *flow) active(number uint64, fundings ...chainhash.Hash) {
	f.T.Helper()
	f.alice.Agree(len(fundings) - 1)
	rig.Equal(f.World, "active commitments", f.alice.Active(), fundings)
	v := f.alice.View()
	rig.Equal(f.World, "commitment numbers", [2]uint64{v.LocalNumber, v.RemoteNumber}, [2]uint64{number, number})
}

func (f *flow) signedFor(e *rig.End, fundings ...chainhash.Hash) {
	f.T.Helper()
	var got []chainhash.Hash
	for _, m := range rig.Sent[*lnwire.CommitmentSigned](e.Out) {
		got = append(got, *m.FundingTxID)
	}
	rig.Equal(f.World, "the fundings that "+e.Name+" signed for", got, fundings)
	for _, m := range rig.Sent[*lnwire.StartBatch](e.Out) {
		rig.Equal(f.World, "batch size", int(m.Size), len(fundings))
	}
}

func (f *flow) reconnect() {
	f.alice.Wire.Reconnect()
	f.Run()
}

func (f *flow) reestablished(e *rig.End, next *lnwire.FundingRef, commitment, revocation uint64, locked chainhash.Hash) {
	f.T.Helper()
	m := rig.Last[*lnwire.ChannelReestablish](e.Out)
	rig.Equal(f.World, e.Name+"'s next_funding", m.NextFunding, next)
	rig.Equal(f.World, e.Name+"'s numbers", [2]uint64{m.NextCommitment, m.NextRevocation}, [2]uint64{commitment, revocation})
	rig.Equal(f.World, e.Name+"'s my_current_funding_locked", m.FundingLocked, &lnwire.FundingRef{TxID: locked})
}

func unsigned(id chainhash.Hash) *lnwire.FundingRef {
	return &lnwire.FundingRef{TxID: id, Retransmit: lnwire.RetransmitCommitment}
}

func TestFlowSuccessfulSingleSplice(t *testing.T) {
	f := newFlow(t)
	second := f.splice()
	f.alice.Out.Said(aliceBuilds, signs)
	f.bob.Out.Said(bobBuilds, signs)
	f.active(10, f.first, second)

	f.add()
	f.signedFor(f.alice, f.first, second)
	f.signedFor(f.bob, f.first, second)
	f.alice.Out.Said("update_add_htlc", batchOfTwo, "revoke_and_ack")
	f.bob.Out.Said("revoke_and_ack", batchOfTwo)
	f.active(11, f.first, second)

	f.Mine(2)
	f.active(11, f.first, second)
	f.Mine(1)
	f.alice.Out.Said("splice_locked")
	f.bob.Out.Said("splice_locked")
	f.active(11, second)

	f.add()
	f.alice.Out.Said("update_add_htlc commitment_signed revoke_and_ack")
	f.bob.Out.Said("revoke_and_ack commitment_signed")
	f.active(12, second)
}

func TestFlowMultipleSplicesWithConcurrentSpliceLocked(t *testing.T) {
	f := newFlow(t)
	a := f.splice()
	f.alice.Wire.Sent = nil
	b := bumpNow(f.World, f.alice, 2*market)
	f.alice.Out.Said("stfu tx_init_rbf tx_complete", signs)
	f.bob.Out.Said("stfu tx_ack_rbf tx_complete tx_complete tx_complete tx_complete", signs)
	f.active(10, f.first, a, b)

	f.add()
	f.signedFor(f.alice, f.first, a, b)
	f.signedFor(f.bob, f.first, a, b)
	f.active(11, f.first, a, b)

	f.alice.Wire.Sent = nil
	f.bob.Unsync()
	confirm(f.World, a)
	f.alice.Out.Hold()
	f.add()
	f.alice.Out.Pass(3)
	f.bob.See() // in the middle of the batch
	f.Run()
	f.Heal()
	f.signedFor(f.bob, a)
	f.alice.Out.Said("splice_locked update_add_htlc", batchOfTwo, "commitment_signed revoke_and_ack")
	f.bob.Out.Said("splice_locked revoke_and_ack commitment_signed")
	f.active(12, a)
}

func TestFlowDisconnectionWithOneSideSendingCommitSig(t *testing.T) {
	f := newFlow(t)
	// Bob adds as much as Alice, so that the last tx_complete is his.
	f.bob.Request(rig.Coin+100_000, op.SpliceJoin)
	f.bob.Out.HoldAt(lnwire.TypeTxComplete)
	f.alice.Request(-500_000, op.SpliceNow)
	f.Run()
	f.alice.Out.Said(aliceBuilds)
	f.bob.Out.Said("stfu splice_ack tx_complete commitment_signed")
	second := f.bob.View().Candidates[0].Funding.Hash
	rig.Equal(f.World, "alice's candidates", len(f.alice.View().Candidates), 0)

	f.reconnect()
	f.reestablished(f.alice, nil, 11, 10, f.first)
	f.reestablished(f.bob, unsigned(second), 11, 10, f.first)
	f.alice.Out.Said(reestablish, "tx_abort")
	f.bob.Out.Said(reestablish, "tx_abort")
	f.active(10, f.first)
}

func TestFlowDisconnectionWithBothSidesSendingCommitSig(t *testing.T) {
	f := newFlow(t)
	f.alice.Out.HoldAt(lnwire.TypeCommitmentSigned)
	f.bob.Out.HoldAt(lnwire.TypeCommitmentSigned)
	second := f.splice()

	f.reconnect()
	f.reestablished(f.alice, unsigned(second), 11, 10, f.first)
	f.reestablished(f.bob, unsigned(second), 11, 10, f.first)
	f.alice.Out.Said(reestablish, signs)
	f.bob.Out.Said(reestablish, signs)
	f.active(10, f.first, second)
}

func TestFlowDisconnectionWithOneSideSendingTxSignatures(t *testing.T) {
	f := newFlow(t)
	f.bob.Out.HoldAt(lnwire.TypeTxSignatures)
	second := f.splice()
	f.alice.Out.Said(aliceBuilds, "commitment_signed")

	f.reconnect()
	f.reestablished(f.alice, &lnwire.FundingRef{TxID: second}, 11, 10, f.first)
	f.reestablished(f.bob, &lnwire.FundingRef{TxID: second}, 11, 10, f.first)
	f.alice.Out.Said(reestablish, "tx_signatures")
	f.bob.Out.Said(reestablish, "tx_signatures")
	f.active(10, f.first, second)
}

func TestFlowDisconnectionWithBothSidesSendingTxSignatures(t *testing.T) {
	f := newFlow(t)
	f.alice.Out.HoldAt(lnwire.TypeTxSignatures)
	second := f.splice()

	f.reconnect()
	f.reestablished(f.alice, nil, 11, 10, f.first)
	f.reestablished(f.bob, &lnwire.FundingRef{TxID: second}, 11, 10, f.first)
	f.alice.Out.Said(reestablish, "tx_signatures")
	f.bob.Out.Said(reestablish)
	f.active(10, f.first, second)
}

func TestFlowDisconnectionWithBothSidesSendingTxSignaturesAndChannelUpdates(t *testing.T) {
	f := newFlow(t)
	f.alice.Out.HoldAt(lnwire.TypeTxSignatures)
	second := f.splice()
	f.add()

	f.reconnect()
	f.reestablished(f.alice, nil, 11, 10, f.first)
	f.reestablished(f.bob, &lnwire.FundingRef{TxID: second}, 11, 10, f.first)
	f.signedFor(f.alice, f.first, second)
	f.alice.Out.Said(reestablish, "tx_signatures update_add_htlc", batchOfTwo, "revoke_and_ack")
	f.bob.Out.Said(reestablish, "revoke_and_ack", batchOfTwo)
	f.active(11, f.first, second)
}

func TestFlowDisconnectionWithConcurrentSpliceLocked(t *testing.T) {
	f := newFlow(t)
	second := f.splice()
	f.alice.Out.Hold()
	f.bob.Unsync()
	f.Mine(3)

	f.reconnect()
	f.reestablished(f.alice, nil, 11, 10, second)
	f.reestablished(f.bob, nil, 11, 10, f.first)
	f.bob.Out.Hold()
	f.bob.See()
	f.Run()
	f.alice.Out.Said(reestablish)
	f.bob.Out.Said(reestablish, "splice_locked")
	rig.Equal(f.World, "alice's commitments", f.alice.Active(), []chainhash.Hash{f.first, second})

	f.reconnect()
	f.reestablished(f.alice, nil, 11, 10, second)
	f.reestablished(f.bob, nil, 11, 10, second)
	f.active(10, second)
	f.add()
	f.alice.Out.Said(reestablish, "update_add_htlc commitment_signed revoke_and_ack")
	f.bob.Out.Said(reestablish, "revoke_and_ack commitment_signed")
	f.active(11, second)
}

func TestFlowDisconnectionAfterTxSignaturesWithOneSideSendingCommitSig(t *testing.T) {
	f := newFlow(t)
	second := f.splice()
	f.alice.Out.HoldAt(lnwire.TypeStartBatch)
	f.add()

	f.reconnect()
	f.reestablished(f.alice, nil, 11, 10, f.first)
	f.reestablished(f.bob, nil, 11, 10, f.first)
	f.alice.Out.Said(reestablish, "update_add_htlc", batchOfTwo, "revoke_and_ack")
	f.bob.Out.Said(reestablish, "revoke_and_ack", batchOfTwo)
	f.active(11, f.first, second)
}

func TestFlowDisconnectionAfterTxSignaturesWithRevokeAndAckNotReceived(t *testing.T) {
	f := newFlow(t)
	second := f.splice()
	f.bob.Out.Hold()
	f.add()

	f.reconnect()
	f.reestablished(f.alice, nil, 11, 10, f.first)
	f.reestablished(f.bob, nil, 12, 10, f.first) // the diagram has 11, though Bob holds commitment 11
	f.alice.Out.Said(reestablish, "revoke_and_ack")
	f.bob.Out.Said(reestablish, "revoke_and_ack", batchOfTwo)
	f.active(11, f.first, second)
}

func TestFlowDisconnectionAfterTxSignaturesWithBothSidesSendingCommitSig(t *testing.T) {
	f := newFlow(t)
	second := f.splice()
	f.bob.Out.HoldAt(lnwire.TypeStartBatch)
	f.add()

	f.reconnect()
	f.reestablished(f.alice, nil, 11, 11, f.first)
	f.reestablished(f.bob, nil, 12, 10, f.first) // as above
	f.signedFor(f.bob, f.first, second)
	f.alice.Out.Said(reestablish, "revoke_and_ack")
	f.bob.Out.Said(reestablish, batchOfTwo)
	f.active(11, f.first, second)
}
