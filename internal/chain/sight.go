package chain

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/consensus"
)

// UnsyncedCause names a reason why a Source's tip cannot be taken for the present.
type UnsyncedCause string

// The kinds of UnsyncedCause. The zero value means that there is none.
const (
	// Silent is a server that is down, hangs or refuses its calls.
	Silent UnsyncedCause = "silent"
	// Syncing is a server that says itself that it lacks blocks.
	Syncing UnsyncedCause = "syncing"
	// Starved is a server that does not give the blocks that a group needs, as when it has pruned them.
	Starved UnsyncedCause = "blocks_missing"
	// Behind is a server that lacks blocks which other servers, other machines or most peers have.
	Behind UnsyncedCause = "behind"
	// Stale is a server whose newest block is too old, or too new for our clock.
	Stale UnsyncedCause = "stale"
	// Unsearched is a server that cannot search its mempool, while the node downloads all of that after a start.
	Unsearched UnsyncedCause = "mempool"
)

// UnsyncedCauses lists every kind.
var UnsyncedCauses = []UnsyncedCause{Silent, Syncing, Starved, Behind, Stale, Unsearched}

// Sight says how current a Source's tip is.
type Sight struct {
	// Guessing says that the Source's fee rate rests on no server's estimate.
	Guessing bool
	// Unpriced says that it may be long out of date: no server has answered lately, or since a start or a suspension.
	Unpriced bool
	// Dearest, if set, is what the market may cost by the highest of several estimates.
	Dearest ln.FeeRate
	Caveats Caveats
	// ChainUnsynced, if set, says that blocks may exist which we do not have, and Reason says so in words.
	ChainUnsynced UnsyncedCause
	Reason        string
	// Omission, if set, says why the blocks may lack transactions of the wallet.
	Omission string
	// Waking says that the process has just been started or suspended, and the server is about to be heard again.
	Waking bool
	// Coming is the height that a syncing server is on its way to, and otherwise zero.
	Coming int32
	// Announced is the height of a header whose block the server is about to give, and otherwise zero.
	Announced int32
	// Missed is the best height that was reached while we were blind or suspended.
	Missed int32
	// Awake is when the process was last known to have been suspended, or the zero time.
	Awake time.Time
}

// Caveats say what may rest on a lying server's word, while the honest one has yet to contradict it.
type Caveats struct {
	// OldTip says that our clock does not show the best block to be new.
	OldTip bool
	// Unquoted says that a server has yet to give its fee estimate, and Unseconded that at most one of several has any.
	Unquoted, Unseconded bool
	// Unsearched says that one has yet to search the chain, so that a transaction may be mined unseen.
	Unsearched bool
}

// UnsecondedRate, 50 sat/vB, is the most that is believed on the word of one among several servers.
const UnsecondedRate ln.FeeRate = 12_500

// Report is what a chain server says of itself.
type Report struct {
	// Height and Stamp are those of its tip.
	Height int32
	Stamp  time.Time
	// ClockAhead is how fast our own clock is known to be.
	ClockAhead time.Duration
	// Checked, if set, has the headers up to there.
	Checked *consensus.Headers
	// Seal, if set, proves a signet's tip to a peer.
	Seal []byte
	// Pace, if set, is that of the blocks before it.
	Pace time.Duration
	// Headers is the best height that it has heard of.
	Headers int32
	// Claimed is the one that its own peers say they have. No header proves it, so it moves no deadline.
	Claimed int32
	// Initial is bitcoind's initialblockdownload.
	Initial bool
	// Unpriced says that its fee estimate has yet to come.
	Unpriced bool
	// Omission is as in Sight.
	Omission string
}

// Present returns the best height that a Source has, or is about to have. A wait that is counted from
// its Tip would be used up by a server that is still syncing.
func Present(s Source, now time.Time) int32 {
	return max(s.Lookout().Sight(now).Coming, s.Tip().Height)
}

// Doubt says why the server's word cannot be taken for the present, or is empty.
func (s Sight) Doubt() string {
	if s.ChainUnsynced == "" && s.Waking {
		return "the node has been started or suspended, and has yet to hear from its chain server"
	}
	return s.Reason
}
