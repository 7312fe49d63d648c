package commitments

import (
	"errors"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// A side moves to fixed keys by announcing a revocation hash in place of a per-commitment point. What it has announced
// for a number never changes, so a retransmission is identical, and a commitment has one scheme on every funding.

// Scheme returns the one to which our commitments move in this format. No commitment has heavier HTLC transactions.
func (f Format) Scheme() bolt3.Scheme {
	switch {
	case f >= Towered:
		return bolt3.TowerKeys
	case f >= Fixed:
		return bolt3.FixedKeys
	}
	return bolt3.DerivedKeys
}

// takes reports whether the peer may move to a scheme. Either end of a channel with fixed keys may add the tower's branch.
func (f Format) takes(scheme bolt3.Scheme) bool {
	return !scheme.Fixed() || f >= Fixed
}

// LocalScheme returns that of our commitment with a number.
func (t *Terms) LocalScheme(number uint64) bolt3.Scheme {
	return bolt3.SchemeAt(number, t.LocalCutover, t.LocalTowerCutover)
}

// RemoteScheme returns that of the peer's commitment with a number.
func (t *Terms) RemoteScheme(number uint64) bolt3.Scheme {
	return bolt3.SchemeAt(number, t.RemoteCutover, t.RemoteTowerCutover)
}

// CheckPeer refuses a peer that can no longer read the channel's commitments.
func (t *Terms) CheckPeer(peer *lnwire.Init) error {
	if (t.LocalCutover != 0 || t.RemoteCutover != 0) && !peer.Has(lnwire.FixedKeys) {
		return errors.New("this channel uses fixed keys, which the peer no longer offers")
	}
	if t.LocalTowerCutover != 0 && !peer.Has(lnwire.TowerKeys) {
		return errors.New("this channel uses a tower's key, which the peer no longer offers")
	}
	return nil
}

// announce records that we have chosen the point of our commitment with that number, in the Format's scheme.
func (t *Terms) announce(number uint64) {
	begin(t.Format.Scheme(), number, &t.LocalCutover, &t.LocalTowerCutover)
}

func begin(scheme bolt3.Scheme, number uint64, fixed, tower *bolt3.Cutover) {
	if scheme.Fixed() {
		fixed.Begin(number)
	}
	if scheme == bolt3.TowerKeys {
		tower.Begin(number)
	}
}

// checkAnnounced checks the point of the peer's commitment with that number. valid is its bolt3.ValidPoint.
func (t *Terms) checkAnnounced(number uint64, point curve.Point, valid bool) error {
	switch scheme := bolt3.SchemeOf(point); {
	case !valid || !t.Format.takes(scheme):
		return errors.New("the per-commitment point is not on the curve")
	case scheme < t.RemoteScheme(number):
		return errors.New("a commitment goes back to an earlier scheme of keys")
	}
	return nil
}

// takeAnnounced follows checkAnnounced.
func (t *Terms) takeAnnounced(number uint64, point curve.Point) {
	begin(bolt3.SchemeOf(point), number, &t.RemoteCutover, &t.RemoteTowerCutover)
}

// SetFirstPoint takes the point of the peer's commitment 0. Later ones come with its revocations.
func (s *State) SetFirstPoint(p curve.Point) error { return s.setEarlyPoint(0, p, &s.remote.current) }

// SetSecondPoint takes the point of the peer's commitment 1.
func (s *State) SetSecondPoint(p curve.Point) error { return s.setEarlyPoint(1, p, &s.remote.next) }

func (s *State) setEarlyPoint(number uint64, p curve.Point, kept *curve.Point) error {
	if err := s.terms.checkAnnounced(number, p, bolt3.ValidPoint(p)); err != nil {
		return err
	}
	s.terms.takeAnnounced(number, p)
	*kept = p
	return nil
}
