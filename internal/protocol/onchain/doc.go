// Package onchain gets a closing channel's money out through the chain, as BOLT 5 describes.
//
// A [Monitor] is a deterministic state machine for one channel. It starts from a frozen [Snapshot],
// is told of blocks, preimages and wallet coins, and does nothing by itself:
//
//	c := onchain.New(cfg, snapshot, saved) // saved is nil the first time
//	c.Connect(block)                       // or Fulfil, Learn, Acknowledge, Overhear, Grant, MarkBehind, NameNewer, CollectYounger
//	result := c.Act(view)                  // once, after any number of those
//
// The caller stores Result.State in one record with the effects of the rest of the Result, and
// broadcasts only after that record is durable.
//
// The Monitor remembers facts, not plans: which transaction spent the funding, which of its outputs
// matter, and at what height each was spent. Every Act works out afresh what can be claimed. So a
// reorg only has to erase facts, and an evicted or refused transaction needs no handling, because
// it is offered again in the next block.
package onchain
