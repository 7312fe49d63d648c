package bolt3

import (
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// With TowerKeys, the other side's watchtower can punish a revoked commitment, but only late. The cheat knows its own
// secrets, so a tower that could punish at once could rob even a running node with the cheat's help.
//
// The tower's key is a sum of multiples of two basepoints. So the commitment's owner derives it from any backup that can
// rebuild its to_local, and its secret reveals neither of theirs. See docs/internals/protocol.md.

// TowerDelay is how many blocks a tower must wait, on an output whose owner must wait delay.
func TowerDelay(delay uint16) uint16 { return uint16(uint32(delay) * 3 / 4) }

// towerFactors are tagged, or the key would be BOLT 3's revocation key for a per-commitment point that copies Payment.
func towerFactors(p *Basepoints) (ofRevocation, ofPayment curve.Scalar) {
	const tag = "spliced tower key"
	return hashes.HMAC([]byte(tag), p.Revocation[:], p.Payment[:]), hashes.HMAC([]byte(tag), p.Payment[:], p.Revocation[:])
}

// TowerKey returns the public key of this side's tower. It waits on b, unless the key is in the Tower field.
func (p *Basepoints) TowerKey(b *curve.Batch) curve.Point {
	if p.Tower != (curve.Point{}) {
		return p.Tower
	}
	var key curve.Point
	ofRevocation, ofPayment := towerFactors(p)
	b.Combine(p.Revocation, ofRevocation, p.Payment, ofPayment, &key)
	b.Wait()
	return key
}

// Tower returns the secret of p.TowerKey. p must be the Basepoints of s.
func (s *Secrets) Tower(p *Basepoints) curve.Scalar {
	ofRevocation, ofPayment := towerFactors(p)
	return curve.AddScalars(curve.MulScalars(s.Revocation, ofRevocation), curve.MulScalars(s.Payment, ofPayment))
}

// RevokedKeys returns those of a DelayedScript with TowerKeys, from the secret that revoked its commitment.
func RevokedKeys(revocation, delayed, tower curve.Point, revealed curve.Scalar) Keys {
	return Keys{
		Revocation: revocation, Delayed: delayed, Tower: tower,
		Scheme: TowerKeys, RevocationHash: revocationHashIn(TowerKeys.Point(revealed)),
	}
}

// TowerPenalty is DelayedPenalty for the tower's key. The input's sequence must be at least TowerDelay.
func (k *Keys) TowerPenalty(revealed curve.Scalar, delay uint16) [][]byte {
	return append([][]byte{nil}, k.penalty(revealed, []byte{1}, k.DelayedScript(delay))...)
}
