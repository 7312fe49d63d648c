// Package settlement puts the splices of hundreds of channels in one transaction.
//
// The Coordinator runs in the hub's control group. It never talks to a peer: it mails an Order to the
// shards, each channel takes that step with its member at its own pace (package channel), and a Report
// comes back. A settlement goes through these steps:
//
//	muster   which channels are waiting?
//	call     each answers with its Part, at a fee that stays fixed
//	draft    each checks the unsigned transaction against its own chain
//	commit   each pauses, and exchanges commitment signatures for the new funding
//	ask      each releases its input signatures
//
// The last three are a round. A round that loses a member starts again without it, under a new txid,
// and so does a fee bump. Only when a round has every signature does the transaction leave the hub.
// Every round spends the same hub coin, so at most one of them can confirm.
package settlement
