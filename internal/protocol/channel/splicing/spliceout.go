package splicing

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/protocol/channel/events"
)

// A splice-out may pay the node's own wallet, which must count that coin as pending until the lock. See wallet.SpliceOut.

const (
	// holdBlocks is how long the wallet keeps such a coin pending on one word from the channel, and renewHoldBlocks how often it gets one.
	holdBlocks      = 2016
	renewHoldBlocks = 144
)

// hold is what the wallet was last told of a request. It is not stored, so a new leader tells it again.
type hold struct {
	txIDs  []chainhash.Hash
	height int32
}

func (r *request) splicesOut() bool {
	return r.Amount < 0 && r.Inbound == 0
}

// holdOutput tells the wallet which candidates carry the request. It goes in the record that stores each of them, and so
// before any signature that lets one confirm.
func (r *request) holdOutput() {
	if !r.splicesOut() {
		return
	}
	sp, now := r.sp, hold{height: r.sp.node.Height}
	for k := range sp.Candidates {
		if k.Request == r.ID {
			now.txIDs = append(now.txIDs, k.OutPoint.Hash)
		}
	}
	if len(now.txIDs) == 0 || slices.Equal(now.txIDs, r.held.txIDs) && now.height < r.held.height+renewHoldBlocks {
		return
	}
	script := r.Script
	if len(script) == 0 {
		script = sp.purse.Script
	}
	r.held = now
	sp.host.Raise(&events.SpliceOut{Channel: sp.host.Alias(), Key: r.Key, Script: script, TxIDs: now.txIDs, Until: now.height + holdBlocks})
}

// releaseOutput follows the request's end.
func (r *request) releaseOutput() {
	if r.splicesOut() {
		r.sp.host.Raise(&events.SpliceOut{Channel: r.sp.host.Alias(), Key: r.Key})
	}
}
