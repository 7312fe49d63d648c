// Package splicing resizes one channel, by a standard splice of BOLT 2 or as either end of a settlement, which
// batches many splices in one transaction (docs/internals/protocol.md). Package splice builds the transactions.
//
// A [Splicer] holds three things with different lifetimes:
//
//	request      our wish to resize the channel, which may outlast several splices that come to nothing
//	spliceState  the one splice that is open, if any
//	session      what lasts for one connection: the negotiator of stfu, proposals and tx_abort, and our role in settlements
//
// # The splice
//
// A [Candidate] is a funding that may replace the current one. While there are any, every commitment is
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
// To add a phase, add it to the variant's own type, and to both directions in record.go.
package splicing
