// Package channel is the state machine of one Lightning channel: BOLT 2 from opening to closing, with
// standard splices and a channel's side of a settlement (docs/internals/protocol.md).
//
// # Driving a channel
//
// A Channel has no sockets, disks, clocks or goroutines. In each Step its shard does this, in order:
//
//  1. It sets the time, height and feerate in the [Env].
//  2. It gives the channel its inputs: [Channel.Receive], [Channel.AddHTLC], [Channel.Block] and so on.
//  3. It calls [Channel.Advance], which does whatever has become possible and says when to call it again.
//  4. It takes the events from [Channel.Drain], and calls [Channel.Save], which finds for itself what has changed.
//  5. Once the records are durable, it lets out the events' effects and the messages in the [Conn].
//
// Because of the last, code here never orders writes and sends by hand. Curve work waits on a shared
// batch, during which other channels run.
//
// # Phases
//
// A channel is in exactly one phase (phase.go). Receive, Block and Advance each switch on it.
//
//	handshake   from open_channel to funding_signed; nothing is stored
//	confirming  until both ends have sent channel_ready
//	open        payments, splices and the negotiation of a close
//	resolver    on chain, until its last output is swept; it drives an onchain.Monitor
//	ended       waiting to be archived
//
// # Parts
//
// Most of the work is done by parts in packages that cannot import this one. Each has its own state.
//
//	commitments.State    updates, signatures and balances, on every funding
//	quiesce.Quiescer     the quiescence in which a splice is signed
//	splicing.Splicer     our request to resize the channel, and the one splice that is open
//	closing.Cooperative  shutdown and closing_signed
//	fees.Rates           update_fee, and the fees of prepaid HTLC transactions
//	fees.Allowance       how many HTLC outputs each end may add
//	deadlines.Watch      when an HTLC must go on chain
//	pacing.Pacer         when to sign
//	recovery.Guard       what may be revoked or published while the disk may be stale
//
// A part works directly on the base.Parts that it is given. Anything else that it needs of the channel is
// named in its Host interface, and host.go implements all of those. Its stored fields are a struct within
// slowState, so it never has to say that they have changed.
//
// This package keeps what joins them: the opening, the session that speaks BOLT 2's updates on one
// connection, the admission of HTLCs, the books and the stored rows. Ending a session and restarting are
// one function, forgetSession, so what survives the one survives the other.
//
// # Errors
//
// A message that breaks the protocol gets a warning, and the channel is re-established, which takes back
// all that is unsigned. Only the peer's error, a disagreement about signed history, an expiring HTLC or
// the operator puts a channel on chain.
package channel
