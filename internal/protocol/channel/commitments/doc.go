// Package commitments is one end of the exchange by which two nodes agree on what a channel holds: BOLT 2's
// updates, signatures and revocations, on one funding or on several at once. It sends nothing, and knows
// no connection, splice protocol or wallet. Its caller carries each result to the other end.
//
// # Updates
//
// An update adds an HTLC, removes one, or sets the fee rate. Each end numbers its own, so there are two
// logs. A commitment holds a first part of each, and is therefore just two counts: a cut. An HTLC is
// kept once, with the places of its addition and removal, however many commitments hold it.
//
// An update of A's becomes irrevocable in five steps, and B's travel the other way meanwhile:
//
//	A                               B
//	Offer         -- update -->     ReceiveAdd
//	SignNext      -- signatures --> Check, Accept   B's new commitment holds it
//	Revoke        <-- secret --     Revocation      B has given up the old one
//	Check, Accept <-- signatures -- SignNext        A's new commitment holds it
//	Revocation    -- secret -->     Revoke          A has given up the old one
//
// So a signature covers all the signer's updates, and those of the peer that the signer has
// acknowledged. An end signs again only after the peer's revocation. That leaves at most three
// commitments alive: ours ("held"), the peer's oldest ("acked"), and the one after it ("signed").
//
// Only after the last step does B hear of an addition, by Host.Committed, and may forward it. A removal
// that has come so far is folded into the balances, and told by Host.Removed. A preimage does not wait,
// since knowing it cannot be undone.
//
// When a connection ends, both ends Rewind, which takes back every update that no signature covers. On
// the next one, an end whose last signatures were lost sends Unacknowledged and Signatures again.
//
// # Fundings
//
// While a splice is open, every commitment exists once on the current funding and once on each
// candidate. The copies differ only in the output that they spend and in a Stake, so only signatures
// are kept for each. After AddCandidate, payments must fit the candidate. After SignFirst we sign for
// it, and after AcceptFirst we revoke nothing unless the peer has. It ends with Drop or Lock.
//
// # Storage
//
// Save compares the State with what it last wrote, and writes the difference. Nothing that a method
// returned may reach the peer before the next Save is durable. A restart is Read, Restore and Rewind, and
// leaves the same State as Rewind alone, but for what htlc.ToStore and htlc.Rebuildable leave out. The caller stores the Terms
// and the Fundings.
package commitments
