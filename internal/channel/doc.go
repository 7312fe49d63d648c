// Package channel is the state machine of one Lightning channel: BOLT 2 from opening to closing, with
// standard splices and a channel's side of a settlement.
//
// A Channel has no sockets, disks, clocks or goroutines. Its shard gives it inputs (Receive, Offer,
// Block and so on), then calls Advance, which sends whatever has become possible, and then Save.
// Messages collect in the Conn and events in the Channel. The shard lets neither out before the
// saved records are durable, so code here never orders writes and sends by hand. Curve work waits on
// a shared batch, during which other channels run.
//
// # Updates
//
// Each side numbers its own updates. A commitment is therefore just two counts, of our updates and
// of the peer's, and an HTLC is stored once however many commitments hold it. An update that is in
// both sides' unrevoked commitments is irrevocable; a removal is then folded into the balances.
//
// # Fundings
//
// While a splice is open, every commitment exists once on the current funding and once on each
// candidate. The copies differ only in the output that they spend and in two balance deltas, so
// only signatures are kept per funding. We sign for a candidate from the moment that we first do, and
// require the peer's signature from the moment that it first does.
//
// # Errors
//
// A peer that breaks the protocol gets a warning and loses its connection, which takes back all that
// it has not signed. Only the peer's error, a disagreement about signed history, an expiring HTLC or
// the operator puts a channel on chain.
package channel
