package commitments

import (
	"iter"
	"sync"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/sys/prefetch"
)

// draft is the working memory for one commitment. Other channels run while curve work is waited for, so
// each call takes its own from a pool.
type draft struct {
	// on, keys and sigs follow fundings.
	fundings []*Funding
	on       []bolt3.Funding
	keys     []curve.Scalar
	sigs     []bolt3.Sigs
	htlcs    []bolt3.HTLC
	secret   curve.Scalar
	// next is the commitment that is being checked.
	next     commitment
	template bolt3.Template
	// removed lends room to the lists that a Host is given.
	removed []*HTLC
	// point and valid receive curve results.
	point curve.Point
	valid bool
	// room keeps the lists of a usual commitment in one piece of memory.
	room struct {
		fundings [4]*Funding
		removed  [8]*HTLC
		on       [1]bolt3.Funding
		keys     [1]curve.Scalar
		sigs     [1]bolt3.Sigs
	}
}

var drafts = sync.Pool{New: func() any { return new(draft) }}

func newDraft() *draft {
	d := drafts.Get().(*draft)
	prefetch.Value(d)
	r := &d.room
	if d.on == nil {
		d.fundings, d.removed, d.on, d.keys, d.sigs = r.fundings[:0], r.removed[:0], r.on[:0], r.keys[:0], r.sigs[:0]
	}
	prefetch.Room(d.htlcs)
	return d
}

func (d *draft) release() {
	d.fundings, d.on, d.keys, d.sigs, d.htlcs = d.fundings[:0], d.on[:0], d.keys[:0], d.sigs[:0], d.htlcs[:0]
	drafts.Put(d)
}

// draft starts a commitment on the fundings that match.
func (s *State) draft(match func(*Funding) bool) *draft {
	d := newDraft()
	for f := range s.fundings {
		if match(f) {
			d.fundings = append(d.fundings, f)
		}
	}
	if s.spare != nil && match(s.spare) {
		d.fundings = append(d.fundings, s.spare)
	}
	return d
}

// template prepares our commitment or the peer's, and fills in d.on.
func (s *State) template(d *draft, local bool, at commitment, point curve.Point) *bolt3.Template {
	v := s.view(at.cut)
	owner, other := &s.terms.Remote.Party, &s.terms.Local.Party
	if local {
		owner, other = other, owner
	}
	if bolt3.SchemeOf(point) == bolt3.TowerKeys {
		other.Tower = other.TowerKey(s.host.Curve())
	}
	for _, h := range s.htlcs {
		if s.hasOutputIn(h, local, at) {
			d.htlcs = append(d.htlcs, bolt3.HTLC{
				Offered: h.Incoming != local, Amount: h.Amount, ShortHash: h.ShortHash(), Expiry: h.Expiry,
				Windowed: h.Windowed, Bonded: h.Bonded, Fee: h.FeeOn(local), RefundDelay: s.terms.RefundDelayOn(h, local),
			})
		}
	}
	for _, f := range d.fundings {
		o := bolt3.Funding{
			OutPoint: f.OutPoint, Capacity: f.Capacity, OwnerKey: f.LocalKey, OtherKey: f.RemoteKey,
			ToOwner: v.Ours + f.Stake.LocalDelta.Msat(), ToOther: v.Theirs + f.Stake.RemoteDelta.Msat(), Memo: &f.memo,
		}
		if !local {
			o.OwnerKey, o.OtherKey, o.ToOwner, o.ToOther = o.OtherKey, o.OwnerKey, o.ToOther, o.ToOwner
		}
		d.on = append(d.on, o)
	}
	spec := bolt3.Spec{
		Owner: owner, Other: other, OwnerOpened: s.terms.Opener == local,
		Number: at.number, Point: point, FeeRate: v.Rate, HTLCs: d.htlcs, Memo: &s.memo, Once: true,
	}
	if local {
		d.secret = s.Secret(at.number)
		spec.PointSecret = &d.secret
	} else {
		spec.RevocationSecret = &s.host.Secrets().Revocation
	}
	d.template.Derive(s.host.Curve(), spec)
	prefetch.Slice(d.on)
	prefetch.Value(s.funding)
	return &d.template
}

func (s *State) hasOutputIn(h *HTLC, local bool, at commitment) bool {
	owner := &s.terms.Remote
	if local {
		owner = &s.terms.Local
	}
	return h.within(at.cut) && !owner.Trims(h.Amount)
}

func (s *State) latestPoint() curve.Point {
	if s.AwaitsRevocation() {
		return s.remote.next
	}
	return s.remote.current
}

// sign queues our signatures for the peer's latest commitment on the fundings that match.
func (s *State) sign(match func(*Funding) bool, place Place) {
	d := s.draft(match)
	defer d.release()
	for _, f := range d.fundings {
		d.keys = append(d.keys, s.FundingKey(f))
	}
	s.raiseBonds(false, s.latest.cut, d.fundings)
	t := s.template(d, false, s.latest, s.latestPoint())
	t.QueueSign(s.host.Curve(), d.on, d.keys, s.host.Secrets().HTLC, func(i int, htlcs []curve.Signature) *curve.Signature {
		return place(i, len(d.fundings), d.fundings[i].OutPoint.Hash, htlcs)
	})
}

// Signed returns our commitment on a funding, ready to publish, and the value of its to_local output.
// It returns nil if the peer has not signed on that funding.
func (s *State) Signed(f *Funding) (tx *wire.MsgTx, toLocal ln.Sat) {
	sigs := findSigs(s.sigs, f)
	if sigs == nil {
		return nil, 0
	}
	s.derivePoints()
	d := newDraft()
	defer d.release()
	d.fundings = append(d.fundings, f)
	t := s.template(d, true, s.held, s.local.current)
	return t.Signed(s.host.Curve(), d.on[0], s.FundingKey(f), sigs.Commit)
}

// Commitment describes one that is unrevoked.
type Commitment struct {
	Number uint64
	Point  curve.Point
	View
	// HTLCs are positions in State.HTLCs.
	HTLCs []int
}

// Unrevoked returns our commitment, and the one or two that the peer could publish.
func (s *State) Unrevoked() (ours Commitment, theirs []Commitment) {
	s.derivePoints()
	theirs = []Commitment{s.describe(s.acked, s.remote.current)}
	if s.AwaitsRevocation() {
		theirs = append(theirs, s.describe(s.latest, s.remote.next))
	}
	return s.describe(s.held, s.local.current), theirs
}

// Held lists the HTLCs of our own commitment, with or without an output.
func (s *State) Held() iter.Seq[*HTLC] {
	return func(yield func(*HTLC) bool) {
		for _, h := range s.htlcs {
			if h.within(s.held.cut) && !yield(h) {
				return
			}
		}
	}
}

// RemotePoint returns the per-commitment point of the peer's oldest unrevoked commitment.
func (s *State) RemotePoint() curve.Point { return s.remote.current }

// NextRemotePoint returns the last per-commitment point that the peer has given.
func (s *State) NextRemotePoint() curve.Point { return s.remote.next }

func (s *State) describe(at commitment, point curve.Point) Commitment {
	c := Commitment{Number: at.number, Point: point, View: s.view(at.cut)}
	for i, h := range s.htlcs {
		if h.within(at.cut) {
			c.HTLCs = append(c.HTLCs, i)
		}
	}
	return c
}
