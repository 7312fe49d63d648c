package wallet

import (
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/chain"
)

// absence is the height since which every look-up has lacked an output, or zero. One answer proves nothing:
// a reorg can undo its block, and a chain server can answer from a block that it loses before the wallet reads it.
type absence int32

// note takes an answer as of a height, and reports whether the absence must be stored again.
func (a *absence) note(gone bool, height int32) (changed bool) {
	was := *a
	switch {
	case !gone:
		*a = 0
	case was == 0 && format.Has(format.LastingAbsences):
		*a = absence(height)
	}
	return *a != was
}

// final reports whether it has lasted as long as a spend needs to be final.
func (a absence) final(height int32) bool { return chain.Depth(int32(a), height) >= chain.FinalDepth }
