package channel

import "harborlane.example/spliced/internal/bolt3"

// PretendPeerCoinsAreScripts makes those of an open standard splice P2WSH, which no wallet of ours has.
func (c *Channel) PretendPeerCoinsAreScripts() {
	for _, k := range c.Splicer.Record().Candidates {
		for i, in := range k.Standard.Inputs {
			if !in.Ours && !in.Shared {
				k.Standard.Inputs[i].Spends.PkScript = bolt3.ScriptOutput([]byte{1})
			}
		}
	}
}
