package electrum

import (
	"maps"
	"slices"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// scans has what the reading of whole blocks has proved. It holds for every server, and is kept in a file so that an app's short runs add up.
// It is safe for concurrent use.
type scans struct {
	mu sync.Mutex
	// of is by the outpoint's text.
	of      map[string]trail
	unsaved bool
}

// trail is about one output. Each block counts only while it is in the best chain.
type trail struct {
	// Clear has the blocks that do not spend it.
	Clear       map[int32]blockTag
	Born, Spent chain.Cursor
	Spender     chainhash.Hash
}

// blockTag is enough of a block's hash to tell it from the others at its height.
type blockTag [8]byte

func tagOf(hash chainhash.Hash) blockTag { return blockTag(hash[:]) }

func (t *scans) spend(at wire.OutPoint, best *headers) (_ entry, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	one := t.of[at.String()]
	return entry{ID: txID{one.Spender}, Height: one.Spent.Height}, best.has(one.Spent)
}

// sought returns the outputs for which a block has yet to be read.
func (t *scans) sought(outputs []wire.OutPoint, best *headers, height int32) map[wire.OutPoint]chainhash.Hash {
	t.mu.Lock()
	defer t.mu.Unlock()
	open := map[wire.OutPoint]chainhash.Hash{}
	for _, at := range outputs {
		one := t.of[at.String()]
		unborn := best.has(one.Born) && height < one.Born.Height
		if !unborn && !best.has(one.Spent) && one.Clear[height] != tagOf(best.Hash(height)) {
			open[at] = chainhash.Hash{}
		}
	}
	return open
}

// add takes a scan that has ended, and reports whether it has found a spend.
func (t *scans) add(b *blockScan) (found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for at, spender := range b.sought {
		one := t.of[at.String()]
		if one.Clear == nil {
			one.Clear = map[int32]blockTag{}
		}
		if slices.Contains(b.ids, at.Hash) {
			one.Born = b.block
		}
		if spender != (chainhash.Hash{}) {
			one.Spent, one.Spender, found = b.block, spender, true
		} else if !b.partial {
			one.Clear[b.block.Height] = tagOf(b.block.Hash)
		}
		t.of[at.String()], t.unsaved = one, true
	}
	t.forgetBelow(b.block.Height - chain.RecheckDepth)
	return found
}

func (t *scans) forgetBelow(oldest int32) {
	maps.DeleteFunc(t.of, func(_ string, one trail) bool {
		maps.DeleteFunc(one.Clear, func(height int32, _ blockTag) bool { return height < oldest })
		return len(one.Clear) == 0 && max(one.Born.Height, one.Spent.Height) < oldest
	})
}

func (t *scans) load(path string) {
	var saved map[string]trail
	if readChecked(path, &saved) {
		maps.Copy(t.of, saved)
	}
}

func (t *scans) save(path string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.unsaved {
		return nil
	}
	t.unsaved = false
	return writeChecked(path, t.of)
}
