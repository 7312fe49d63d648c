package wallet

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
)

// LightGap is the Gap of a light phone. Each address that it has given out costs it a request at every start.
const LightGap = 100

// searchEvery is how often, in blocks, a restored light wallet looks at all that a full phone may have given out. A deposit that it
// finds there causes a replay. Watching those addresses always would cost each start a thousand requests.
const searchEvery = 144

// Watch adds to a filter all that Connect looks for. Past the addresses that it has given out, a light wallet watches
// only gapLimit more. But after a restore it reads the chain once with PhoneGap, since its seed may have been a full phone's.
func (w *Wallet) Watch(f *chain.Filter, b *chain.Block) {
	for _, change := range []bool{false, true} {
		branch, gap := w.branch(change), uint32(gapLimit)
		issued, skipsTo := branch.Issued, uint32(0)
		switch lost := w.state.LostUpTo; {
		case change:
		case w.state.Searching:
			issued, gap = max(issued, lost), PhoneGap
		case lost > 0 && w.state.Height%searchEvery == 0:
			issued = max(issued, lost-LightGap+PhoneGap)
		default:
			issued, skipsTo = max(issued, lost), w.state.SkippedTo
		}
		for index, end := uint32(0), max(branch.Seen+gap, issued); index < end; index++ {
			w.derive(change, end)
			if index >= w.state.LostUpTo && index < skipsTo {
				continue
			}
			script := branch.derived[index].script
			f.AddScript(script)
			if b != nil && len(b.Paying(script)) > 0 {
				end = max(end, index+1+gap)
			}
		}
	}
	for at, c := range w.coins {
		f.AddOutput(at, wire.NewTxOut(int64(c.Amount), bolt3.KeyOutput(c.Key)))
	}
	for _, p := range w.published {
		for _, funding := range p.Signed {
			f.AddOutput(funding, nil)
		}
		// No channel follows a splice that a reorg has undone after its lock. A replay undoes many, but only until the tip.
		if p.Undone && p.Fate.ConfirmedAt == 0 && (p.Fate.ConflictAt != 0 || w.state.Height >= w.source.Tip().Height) {
			for _, input := range w.foreignInputs(p) {
				f.AddForeign(input)
			}
		}
	}
}

// endSearch reports whether b has ended the search that follows a restore: it is the tip, and the servers can be believed.
func (w *Wallet) endSearch(b *chain.Block) bool {
	if !w.state.Searching || b.Height < w.source.Tip().Height {
		return false
	}
	sight := w.source.Lookout().Sight(w.env.Now())
	if b.Provisional || sight.ChainUnsynced != "" || sight.Waking {
		return false
	}
	w.state.Searching, w.state.LostUpTo = false, max(w.state.Receive.Seen, w.state.Receive.Issued)+LightGap
	return true
}

// keepSpent is how long a spent coin stays on record. A replay must not find it a second time, and take it for a new deposit.
func (w *Wallet) keepSpent() int32 {
	if chain.IsLight(w.source) {
		return chain.RecheckDepth
	}
	return keepDepth
}
