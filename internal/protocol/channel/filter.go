package channel

import (
	"maps"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
)

// Watch adds to a filter all that the channel's Block looks for.
func Watch(c *Channel, f *chain.Filter) {
	if !c.Stored() || c.Gone() {
		return
	}
	if r := c.resolver(); r != nil {
		r.monitor.Watch(f)
	} else {
		c.Splicer.Watch(f)
	}
	maps.Copy(f.Rumours, c.tower.sighted)
	if c.Recovers() {
		return
	}
	for _, funding := range c.fundings() {
		out := funding.TxOut()
		f.AddScript(out.PkScript)
		// Until a block has shown it, the first outpoint is only the opener's word, and could be anybody's coin.
		if c.Opening.Height != 0 {
			f.AddOutput(funding.OutPoint, &out)
			// Every commitment pays at least one of these.
			f.AddMarks(funding.OutPoint,
				bolt3.ScriptOutput(bolt3.AnchorScript(funding.RemoteKey)), bolt3.ScriptOutput(bolt3.AnchorScript(funding.LocalKey)),
				bolt3.ScriptOutput(bolt3.RemoteScript(c.Local.Payment)))
		}
	}
}
