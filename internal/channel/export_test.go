package channel

import "harborlane.example/spliced/internal/bolt3"

// PretendPeerCoinsAreScripts makes those of an open standard splice P2WSH, which no wallet of ours has.
func (c *Channel) PretendPeerCoinsAreScripts() {
	for k := range as[*standardSplice](c).unmined {
		for i, in := range k.Tx.Inputs {
			if isPeerCoin(in) {
				k.Tx.Inputs[i].Spends.PkScript = bolt3.ScriptOutput([]byte{1})
			}
		}
	}
}
