// Package recovery decides how far a node may trust its disk.
//
// A channel's old commitments are revoked, and publishing one forfeits the channel. So a node that runs on a
// restored backup must not act on what it reads there. This package takes the evidence and returns the decisions.
// It has no I/O, and knows nothing of channels but the values that it is given. docs/internals/recovery.md has the rules.
package recovery

import (
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// Freshness is how far some stored state can be trusted. A greater value is worse.
type Freshness uint8

const (
	// Current state is vouched for, by other replicas or by what has been signed since the start.
	Current Freshness = iota
	// Unverified state shows no sign of a restore, but a snapshot of the whole host would show none.
	Unverified
	// Suspect state shows a sign of a restore, which may also be that of a harmless move.
	Suspect
	// Stale state is proved to lack records that the node had acted on.
	Stale
)

func (f Freshness) String() string {
	return [...]string{Current: "current", Unverified: "unverified", Suspect: "suspect", Stale: "stale"}[f]
}

// Disk is what a machine finds out about its data directory when it starts. The groups compare its numbers with
// those that they last stored, so a crash between the finding and their first record loses nothing.
type Disk struct {
	// Alone says that the node has one machine, so that no other replica vouches for the disk.
	Alone bool
	// Imprint changes with each sign of a restore: files that were copied, or a freshness mark that is missing.
	Imprint uint64
	// Rollback takes a new, random value at each start that finds the freshness mark ahead of the log, and keeps
	// it at later starts. It is zero if none has.
	Rollback uint64
	// Vaulted says that the node has a vault, so that a lost state is at most a Window ahead of any that the vault accepts.
	Vaulted bool
	// InApp says that the node runs inside a wallet's app, which is its only caller.
	InApp bool
	// Process is random for each start of a hub that is Alone, and otherwise zero. A move of slots starts a shard
	// within one process, and what that process has stored cannot have been restored since.
	Process uint64
	// Began is when that process did.
	Began time.Time
	// Watched, which that process's shards share, counts the blocks that have been found since.
	Watched *atomic.Int32
}

// VaultNews is what a phone's shard is told about its vault, at each Step.
type VaultNews struct {
	// Detached says that the vault keeps the node from its peers.
	Detached bool
	// Full says that the wallet is so near its quota that it makes no invoice or payment.
	Full bool
	// Restored says that the rows have come from the vault. Forgetful says that it has lost entries, and with them perhaps
	// the claim of another device. Each is said once.
	Restored, Forgetful bool
	// Copied goes with Forgetful, if the vault has gone back to before this directory was copied. Its original may have gone on since.
	Copied bool
	// Acknowledged does too. It has the commitments whose broadcast the vault had acknowledged before its loss.
	Acknowledged []chainhash.Hash
}

// Unacknowledged is the event that tells a phone's wallet of a vault that has lost entries. Another device may have
// had the wallet meanwhile, and have been asked again for what was waiting here.
type Unacknowledged struct {
	// Waiting has the transactions that have long waited for the vault. The wallet puts in Withheld those that must not leave.
	Waiting, Withheld []chainhash.Hash
}
