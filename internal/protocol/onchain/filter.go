package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Watch adds to a filter all that Connect looks for, except the fundings, which the channel knows.
func (c *Monitor) Watch(f *chain.Filter) {
	s := &c.state
	var secondStage [][]byte
	if s.Close.Kind == Revoked {
		secondStage = [][]byte{c.peersBalance()}
	}
	for i := range s.Outputs {
		if o := &s.Outputs[i]; o.Role == roleOther {
			f.AddWitnessed(o.OutPoint)
		} else {
			f.AddOutput(o.OutPoint, nil)
			f.AddMarks(o.OutPoint, secondStage...)
		}
	}
	for i := range s.Coins {
		f.AddOutput(s.Coins[i].Coin.OutPoint, nil)
	}
	if c.snap.Found != nil {
		script, _ := c.foundScript()
		f.AddScript(bolt3.ScriptOutput(script))
	} else if c.lostSplice() {
		f.AddScript(bolt3.ScriptOutput(c.toRemote))
		for _, id := range c.LostSplices() {
			f.AddParent(id)
		}
		for _, ours := range s.Forgotten {
			f.AddScript(bolt3.ScriptOutput(ours.Script))
		}
	}
}

// Marks covers markedKeys funding keys for all of a peer's lost channels together, and leastMarked for each. A splice uses about three.
const markedKeys, leastMarked = 1024, 64

// KeyHint says from which indexes to look for our key in a channel's funding, and in its newest candidate.
type KeyHint struct {
	Locked uint64 `cbor:"1,keyasint"`
	Newest uint64 `cbor:"2,keyasint"`
}

// HintAt rounds the indexes down, so that few splices change it.
func HintAt(locked, newest uint64) KeyHint {
	const step = leastMarked / 2
	return KeyHint{locked / step * step, newest / step * step}
}

// Marks returns scripts of which a commitment of ours in the channel pays at least one, whatever its number: the peer's
// balance, or our anchor. A node that cannot read whole blocks finds the commitment by them. among counts the peer's lost channels.
func (k *Backup) Marks(cfg Config, hint KeyHint, among int) [][]byte {
	var indexes []uint64
	for i := range uint64(max(leastMarked, markedKeys/among)) {
		indexes = append(indexes, hint.Locked+i)
	}
	for i := max(hint.Newest, slices.Max(indexes)+1); i < hint.Newest+leastMarked; i++ {
		indexes = append(indexes, i)
	}
	keys := make([]curve.Point, len(indexes))
	for i, index := range indexes {
		cfg.Curve.Public(cfg.Ring.Funding(k.Salt, index), &keys[i])
	}
	cfg.Curve.Wait()
	scripts := [][]byte{bolt3.ScriptOutput(bolt3.RemoteScript(k.Payment))}
	for _, key := range keys {
		scripts = append(scripts, bolt3.ScriptOutput(bolt3.AnchorScript(key)))
	}
	return scripts
}
