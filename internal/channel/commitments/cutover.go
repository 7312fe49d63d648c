package commitments

import (
	"errors"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/lnwire"
)

// A side moves to fixed keys by announcing a revocation hash in place of a per-commitment point. What it has announced
// for a number never changes, so a retransmission is identical, and a commitment has one scheme on every funding.

// Scheme returns the heaviest that a commitment can have in this format.
func (f Format) Scheme() bolt3.Scheme {
	if f >= Fixed {
		return bolt3.FixedKeys
	}
	return bolt3.DerivedKeys
}

// CheckPeer refuses a peer that can no longer read the channel's commitments.
func (t *Terms) CheckPeer(peer *lnwire.Init) error {
	if (t.LocalCutover != 0 || t.RemoteCutover != 0) && !peer.Has(lnwire.FixedKeys) {
		return errors.New("this channel uses fixed keys, which the peer no longer offers")
	}
	return nil
}

// announce records that we have chosen the point of our commitment with that number, in the Format's scheme.
func (t *Terms) announce(number uint64) {
	if t.Format.Scheme() == bolt3.FixedKeys {
		t.LocalCutover.Begin(number)
	}
}

// checkAnnounced checks the point of the peer's commitment with that number. valid is its bolt3.ValidPoint.
func (t *Terms) checkAnnounced(number uint64, point curve.Point, valid bool) error {
	switch scheme := bolt3.SchemeOf(point); {
	case !valid || scheme > t.Format.Scheme():
		return errors.New("the per-commitment point is not on the curve")
	case scheme < t.RemoteCutover.Scheme(number):
		return errors.New("a per-commitment point after a revocation hash")
	}
	return nil
}

// takeAnnounced follows checkAnnounced.
func (t *Terms) takeAnnounced(number uint64, point curve.Point) {
	if bolt3.SchemeOf(point) == bolt3.FixedKeys {
		t.RemoteCutover.Begin(number)
	}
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
