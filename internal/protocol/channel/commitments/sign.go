package commitments

import (
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/sys/prefetch"
)

// Signatures are one side's for the other's commitment on the funding that a transaction makes.
type Signatures struct {
	TxID chainhash.Hash
	Sigs bolt3.Sigs
}

func findSigs(list []Signatures, f *Funding) *bolt3.Sigs {
	for i := range list {
		if list[i].TxID == f.OutPoint.Hash {
			return &list[i].Sigs
		}
	}
	return nil
}

// CanSign reports whether updates are waiting, and no revocation is outstanding.
func (s *State) CanSign() bool { return !s.AwaitsRevocation() && s.nextSigned() != s.acked.cut }

// OnlyProofsWait reports whether all that our next signature would add is the removal of paid HTLCs:
// by us, or with peers also by the peer.
func (s *State) OnlyProofsWait(peers bool) bool {
	next, last := s.nextSigned(), s.acked.cut
	return (peers || next.peer == last.peer) && !s.RateMoving() && !slices.ContainsFunc(s.htlcs, func(h *HTLC) bool {
		return h.addedBy(next) && !h.addedBy(last) || h.removedBy(next) && !h.removedBy(last) && !h.fulfilled
	})
}

// Place is called for each of the n fundings that a commitment is signed on. It keeps the list that will hold our signatures
// on the HTLC transactions, and returns where that on the commitment is to go. All are valid after the curve's next Wait.
// No stored state depends on them, so the channel need not wait.
type Place func(i, n int, funding chainhash.Hash, htlcs []curve.Signature) (commit *curve.Signature)

// SignNext puts all waiting updates into the peer's next commitment, and signs that as SignLatest does. No revocation may be outstanding.
func (s *State) SignNext(place Place) {
	s.latest = commitment{number: s.acked.number + 1, cut: s.nextSigned()}
	s.signedIDs.own, s.revokedLast = s.nextIDs.own, false
	s.SignLatest(place)
}

// SignLatest queues our signatures for the peer's latest commitment, on the fundings that are open now.
func (s *State) SignLatest(place Place) {
	s.sign(func(f *Funding) bool { return f == s.funding || f.Sent }, place)
}

// Check begins to take our next commitment, which must be signed on every funding that could still confirm.
// Signatures for others crossed a lock, a death or an abort, and are ignored. Unless it returns an error, the curve's
// Wait and then Accept must follow, and nothing else may be done with the State in between.
func (s *State) Check(offered []Signatures) (err error) {
	if s.Checking() {
		panic(errors.New("a commitment is checked before the last one is taken"))
	}
	d := s.draft(func(f *Funding) bool { return f == s.funding || f.Got && !f.waived })
	if err = s.queueCheck(d, offered); err != nil {
		d.release()
	} else {
		s.checking = d
	}
	return err
}

func (s *State) queueCheck(d *draft, offered []Signatures) error {
	for _, f := range d.fundings {
		found := findSigs(offered, f)
		if found == nil {
			return fmt.Errorf("no commitment signature for funding %v", f.OutPoint)
		}
		d.sigs = append(d.sigs, *found)
	}
	d.next = commitment{number: s.held.number + 1, cut: s.nextHeld()}
	if err := s.checkRelays(s.view(d.next.cut), d.fundings); err != nil {
		return err
	}
	s.derivePoints()
	b := s.host.Curve()
	t := s.template(d, true, d.next, s.local.next)
	if err := t.QueueVerify(b, d.on, d.sigs); err != nil {
		return fmt.Errorf("commitment %d: %w", d.next.number, err)
	}
	s.terms.Format.Scheme().QueuePoint(b, s.Secret(d.next.number+1), &d.point)
	return nil
}

// Checking reports whether Accept is due.
func (s *State) Checking() bool { return s.checking != nil }

// Accept takes the commitment that Check was given, if all its signatures are valid. The peer is then owed our Revocation.
func (s *State) Accept() error {
	d := s.checking
	verdict := d.template.Verdict(d.on) // If this panics, the curve still points into d, which must not be released.
	s.checking = nil
	defer d.release()
	next := d.next
	if next != (commitment{number: s.held.number + 1, cut: s.nextHeld()}) {
		panic(errors.New("a channel has moved on while its signatures were checked"))
	}
	if verdict != nil {
		return fmt.Errorf("commitment %d: %w", next.number, verdict)
	}
	s.held, s.local = next, points{current: s.local.next, next: d.point}
	s.terms.announce(next.number + 1)
	s.signedIDs.peer, s.revokedLast = s.nextIDs.peer, true
	s.raiseBonds(true, next.cut, d.fundings)
	s.dropSigs(func(old Signatures) bool {
		return !slices.ContainsFunc(d.fundings, func(f *Funding) bool { return f.OutPoint.Hash == old.TxID })
	})
	for i, f := range d.fundings {
		if kept := findSigs(s.sigs, f); kept != nil {
			*kept = d.sigs[i]
		} else {
			s.addSigs(Signatures{TxID: f.OutPoint.Hash, Sigs: d.sigs[i]})
		}
	}
	s.fold(d)
	return nil
}

// Revocation returns the secret of the last commitment that we gave up, and the point of our next.
func (s *State) Revocation() (secret curve.Scalar, next curve.Point) {
	_, next = s.LocalPoints()
	return s.Secret(s.held.number - 1), next
}

// Revoke takes the peer's Revocation.
func (s *State) Revoke(secret curve.Scalar, next curve.Point) error {
	if !s.AwaitsRevocation() {
		return errors.New("revoke_and_ack without a new commitment")
	}
	d, b := newDraft(), s.host.Curve()
	defer d.release()
	scheme := bolt3.SchemeOf(s.remote.current)
	bolt3.QueueValidPoint(b, next, &d.valid)
	scheme.QueuePoint(b, secret, &d.point)
	if scheme == bolt3.DerivedKeys || bolt3.SchemeOf(next) == bolt3.DerivedKeys {
		b.Wait()
		prefetch.Value(d)
	}
	if err := s.terms.checkAnnounced(s.latest.number+1, next, d.valid); err != nil {
		return err
	}
	if d.point != s.remote.current {
		return fmt.Errorf("wrong secret for commitment %d", s.acked.number)
	}
	if _, err := s.revocations.Add(s.acked.number, secret); err != nil {
		return err
	}
	s.terms.takeAnnounced(s.latest.number+1, next)
	before := s.acked.cut
	s.acked, s.remote = s.latest, points{current: s.remote.next, next: next}
	s.fold(d)
	s.passOn(d, before)
	return nil
}

// Revocations returns the secrets that the peer has revealed.
func (s *State) Revocations() *bolt3.Revocations { return &s.revocations }

// secrets derives our per-commitment secrets. Each is needed for three commitments in a row: for its
// point, to check its commitment, and to revoke that.
type secrets struct {
	chain  bolt3.Generator
	recent [3]struct {
		end    uint64 // one more than its number
		secret curve.Scalar
	}
}

// Secret returns the per-commitment secret of one of our commitments.
func (s *State) Secret(number uint64) curve.Scalar {
	kept := &s.secrets.recent[number%uint64(len(s.secrets.recent))]
	if kept.end != number+1 {
		kept.end, kept.secret = number+1, s.secrets.chain.Secret(s.host.Secrets().Seed, number)
	}
	return kept.secret
}

// LocalPoints returns the per-commitment points of our commitment and of the next.
func (s *State) LocalPoints() (current, next curve.Point) {
	s.derivePoints()
	return s.local.current, s.local.next
}

func (s *State) derivePoints() {
	if s.local.current == (curve.Point{}) {
		b, number := s.host.Curve(), s.held.number
		s.terms.LocalScheme(number).QueuePoint(b, s.Secret(number), &s.local.current)
		s.terms.LocalScheme(number+1).QueuePoint(b, s.Secret(number+1), &s.local.next)
		if s.terms.LocalScheme(number) == bolt3.DerivedKeys {
			b.Wait()
		}
	}
}
