package shipping

import (
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/vault"
)

// Only the end of a pass frees room in the vault, and a pass needs room for all the rows. So a wallet's rows must stay
// under half of its quota, and its passes stop keeping pace with its records as they near that.

// MaxState bounds a wallet's rows, which a restore holds in memory.
const MaxState = 1 << 30

// maxState is lowered by tests.
var maxState int64 = MaxState

// room is the vault's account of a head.
type room struct {
	bytes, quota int64
}

// roomOf counts no quota whose rows a restore could not hold.
func roomOf(h *vault.Head) room { return room{h.Bytes, min(h.Quota, 2*maxState)} }

// mostRows bounds the bytes of the rows, each of which is in the whole pass or in a record since.
func (h *head) mostRows() int64 { return h.bytes - h.Pass.Copied }

// restorable reports whether the entries are known to give every row, and a restore to take them, with any that are on their way.
func (h *head) restorable() bool { return h.Pass.sound() && h.mostRows() <= maxState/16*15 }

// nearQuota comes well before a wallet is full. It goes by the rows, since the entries' bytes rise and fall with each pass.
func (h *head) nearQuota() bool { return h.Pass.Size > h.quota/4 }

// full keeps an eighth of the quota, beside the room for a pass, for what is under way and for a pruning.
func (h *head) full() bool {
	if !h.Pass.sound() { // Nothing bounds the rows closely yet.
		return h.bytes > h.quota/8*7 || h.stalled()
	}
	return h.mostRows() > h.quota/16*7 || h.stalled()
}

// ErrFull refuses what would add to the history of a full wallet.
var ErrFull = op.Errorf(op.Unavailable, "the wallet is near its vault's quota, so it makes no invoice or payment; prune its history, or move to another vault")

// addsHistory reports whether a full wallet refuses a request. It can still close, splice and withdraw.
func addsHistory(request any) bool {
	switch r := op.Unscoped(request).(type) {
	case *op.Keyed:
		_, binds := r.Request.(*op.BindKey) // Only a payment's or an invoice's key is bound in this way.
		return binds || addsHistory(r.Request)
	case *op.Pay, *op.AddInvoice:
		return true
	}
	return false
}

// startAfresh gives up the entries of a wallet that has no room to finish its pass. That leaves it unprotected for a
// while, so it takes the user's pruning, or entries of format 9, which protect nothing for sure. It is stored before the vault is written to.
func (s *Shipper) startAfresh() {
	s.dropSlices()
	s.head.Pass, s.head.sent, s.head.fresh, s.mustWrite, s.acked = pass{}, 0, true, true, acknowledged{}
	s.gates[shard].storeFirst()
}

// hurried reports whether the slices go without waiting for records. A crowded vault gets such a pass only if that will free something.
func (h *head) hurried() bool {
	crowded := h.mostRows() > h.quota/8*3
	frees := h.mostRows()-h.Pass.Size > max(h.quota/32, maxSlice) && h.Pass.Size < h.quota/2
	pruned := h.Pass.Whole < h.Pass.Pruned
	return !h.Pass.sound() || crowded && frees || pruned && (crowded || h.nearQuota())
}

// sliceSize is zero unless a slice is due.
func (h *head) sliceSize() int {
	switch {
	case h.stalled():
		return 0
	case h.hurried():
		return maxSlice
	case h.Pass.Owed < minSlice:
		return 0
	}
	return min(h.Pass.Owed, maxSlice)
}

// cramped reports whether a slice would take some of the last sixteenth of the quota, which is for records.
func (r room) cramped() bool { return r.bytes+maxSlice > r.quota/16*15 }

// stalled reports whether the pass cannot go on. The wallet keeps its peers for as long as its records fit.
func (h *head) stalled() bool { return h.cramped() && h.Pass.Stale == nil }

// exceeded reports whether the quota has been lowered, so that the rows may not fit by themselves.
func (r room) exceeded() bool { return r.bytes > r.quota+maxEntry }
