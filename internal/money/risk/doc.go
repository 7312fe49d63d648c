// Package risk says what a force-close would cost, what is at stake in it, and by when it must be mined. It takes
// values and returns decisions, and knows nothing of channels, peers or storage.
//
// A Close prices one commitment, and a Position describes a whole channel. Assess sums a Position up. A Policy holds
// the limits: it admits HTLCs, sets how many outputs the peer may add, and reviews a channel after a rise in fees.
// A Timelock gives an HTLC's deadlines. Strangers, with its Pool and Lease, bounds many channels together.
//
// docs/internals/exposure.md explains the limits.
package risk
