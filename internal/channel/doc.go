// Package channel is the state machine of one Lightning channel: BOLT 2 from opening to closing, with
// standard splices and a channel's side of a settlement (docs/protocol.md).
//
// # Driving a channel
//
// A Channel has no sockets, disks, clocks or goroutines. In each Step its shard does this, in order:
//
//  1. It sets the time, height and fee rate in the [Env].
//  2. It gives the channel its inputs: [Channel.Receive], [Channel.Offer], [Channel.Block] and so on.
//  3. It calls [Channel.Advance], which does whatever has become possible and says when to call it again.
//  4. It calls [Channel.Save], which finds for itself what has changed, and takes [Channel.Events].
//  5. Once the records are durable, it lets out the events and the messages in the [Conn].
//
// Because of the last, code here never orders writes and sends by hand. Curve work waits on a shared
// batch, during which other channels run.
//
// # What a channel is made of
//
// Channel passes each input to the value that owns it.
//
//	opening            from open_channel to channel_ready
//	commitments.State  updates, signatures and balances, on every funding
//	quiesce.Quiescer   the pause in which a splice is signed
//	request            our wish to resize the channel, which may outlast several splices that come to nothing
//	spliceState        the one splice that is open, if any
//	resolver           the channel on chain, until its last output is swept
//
// A session holds what lasts only as long as a connection. Ending it and restarting are one function,
// forgetSession, so what survives the one survives the other.
//
//	negotiator   stfu, proposals and tx_abort
//	role         a hubSession or a memberSession, if the two ends have settlements
//	mutualClose  shutdown and closing_signed
//
// # The splice
//
// A candidate is a funding that may replace the current one. While there are any, every commitment is
// signed on each. The first that both ends see three blocks deep locks, and that ends the splice.
//
//	type            begins with  its phases                 a candidate's phases
//	noSplice
//	standardSplice  splice_init  negotiating or not         inputsUnsigned, inputsSigned, inputsComplete
//	memberSplice    roll_call    answering, answered        unasked, memberSigned
//	hubSplice       an order     planning, called, agreed   unasked, asked, memberSigned
//
// The last two share a part: the channel's place in a settlement, and the attempts that make its
// candidates. Those can also die, when an input is spent elsewhere.
//
// Two rules keep the money safe in all three. No input is signed unless we hold the peer's signature on
// our current commitment for that candidate. And from then on only the chain removes the candidate,
// whatever the peer says.
//
// To add a phase, add it to the variant's own type, and to both directions in splicerecord.go.
//
// # Errors
//
// A message that breaks the protocol gets a warning, and the channel is re-established, which takes back
// all that is unsigned. Only the peer's error, a disagreement about signed history, an expiring HTLC or
// the operator puts a channel on chain.
package channel
