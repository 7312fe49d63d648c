package onchain

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

// The snapshot gives the scheme of every commitment that it has. A lost state may have moved to fixed keys at any
// number, so a commitment of ours that the snapshot lacks must show its own: by its to_local output, or else by the
// script of one of its HTLCs.

func (c *Monitor) ourPoint(scheme bolt3.Scheme, number uint64) curve.Point {
	return scheme.Point(bolt3.CommitmentSecret(c.secrets.Seed, number))
}

func (c *Monitor) ourKeys(point curve.Point) bolt3.Keys {
	return bolt3.DeriveKeys(c.cfg.Curve, &c.snap.Us.Basepoints, &c.snap.Them.Basepoints, point)
}

// deriveOurs gives the close the keys that tx has if it is ours. Without a to_local output those are BOLT 3's for now.
func (c *Monitor) deriveOurs(tx *wire.MsgTx, number uint64) {
	closed := &c.state.Close
	closed.Point, closed.IfFixed = c.ourPoint(bolt3.DerivedKeys, number), c.ourPoint(bolt3.FixedKeys, number)
	closed.Number, closed.Keys = number, c.ourKeys(closed.Point)
	c.tryFixedKeys(func(k *bolt3.Keys) bool { return paying(tx, k.DelayedScript(c.snap.Us.Delay)) >= 0 })
}

// keyedAsOurs reports whether the close is of a commitment that the snapshot lacks, and still has deriveOurs' keys.
// One with neither balance does not show whose it is.
func (c *Monitor) keyedAsOurs() bool { return c.state.unread() && !c.state.Close.Named }

// tryFixedKeys gives our commitment fixed keys, with or without the tower's, if they fit one of its own outputs.
func (c *Monitor) tryFixedKeys(fit func(*bolt3.Keys) bool) {
	closed := &c.state.Close
	if closed.IfFixed == (curve.Point{}) {
		return
	}
	number := closed.Number
	if s := c.snap; s.Found != nil {
		number = s.Found.Number.Reveal(&s.Us, &s.Them, s.WeOpened)
	}
	for _, point := range []curve.Point{closed.IfFixed, c.ourPoint(bolt3.TowerKeys, number)} {
		if keys := c.ourKeys(point); fit(&keys) {
			closed.Point, closed.Keys, closed.IfFixed = point, keys, curve.Point{}
			return
		}
	}
}

// revokedPoint returns the point of a revoked commitment of the peer's, from the secret that revoked it.
func (s *Snapshot) revokedPoint(number uint64, revealed curve.Scalar) curve.Point {
	return bolt3.SchemeAt(number, s.TheirCutover, s.TheirTowerCutover).Point(revealed)
}
