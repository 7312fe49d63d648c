package commitments

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/crypto/curve"
)

const (
	capacity ln.Sat  = 2_000_000
	some     ln.Msat = 10_000_000
)

// message is one in transit. Calling it delivers it.
type message func(to *node) error

// node is one end, with the least that a caller must do around a State.
type node struct {
	State
	t     testing.TB
	name  string
	far   *node
	terms Terms
	keys  bolt3.Secrets
	batch *curve.Batch
	// open lists the current funding, then the candidates.
	open   []*Funding
	store  strictStore
	writer Writer
	out    []message

	// heard counts what the Host was told of each payment, as "committed", "paid", "failed" or "withdrawn".
	heard map[ln.Hash][]string
	// removedAt is the AckedNumber of the last removals in each direction.
	removedAt [2]uint64
	// preimages are those of the payments that this end has offered.
	preimages map[ln.Hash]ln.Preimage
}

func scalar(words ...any) curve.Scalar { return sha256.Sum256(fmt.Append(nil, words...)) }

func (n *node) Curve() *curve.Batch                  { return n.batch }
func (n *node) Secrets() *bolt3.Secrets              { return &n.keys }
func (n *node) FundingKey(index uint64) curve.Scalar { return scalar(n.name, index) }
func (n *node) Withdrawn(h *HTLC)                    { n.hear(&HTLC{Add: Add{Hash: ln.Hash(h.Origin[1:])}}, "withdrawn") }

func (n *node) Committed(list []*HTLC) {
	for _, h := range list {
		require.Equal(n.t, onion(h.Hash), h.Onion)
		n.hear(h, "committed")
	}
}

func (n *node) Removed(list []*HTLC) {
	last := &n.removedAt[bit(list[0].Incoming)]
	require.Greater(n.t, n.AckedNumber(), *last, "a second list would overwrite the penalty history of the first")
	*last = n.AckedNumber()
	for _, h := range list {
		require.Equal(n.t, list[0].Incoming, h.Incoming)
		if h.Outcome().Preimage != nil {
			n.hear(h, "paid")
		} else {
			n.hear(h, "failed")
		}
	}
}

func (n *node) hear(h *HTLC, what string) { n.heard[h.Hash] = append(n.heard[h.Hash], what) }

func onion(hash ln.Hash) []byte { return bytes.Repeat(hash[:], 8) }

// strictStore refuses to create a key twice or to delete an absent one, and lists what is written.
type strictStore struct {
	records
	t       testing.TB
	written []string
}

func (s *strictStore) Put(key, value []byte) {
	s.written = append(s.written, string(key[:1]))
	s.records.Put(key, value)
}

func (s *strictStore) Create(key, value []byte) {
	require.Nil(s.t, s.records[string(key)], "creating %q", key)
	s.Put(key, value)
}

func (s *strictStore) Delete(key []byte) {
	require.NotNil(s.t, s.records[string(key)], "deleting %q", key)
	s.written = append(s.written, "-"+string(key[:1]))
	s.records.Delete(key)
}

// newPair opens a channel in which each end has half.
func newPair(t testing.TB) (opener, other *node) {
	t.Helper()
	for _, name := range []string{"other", "opener"} {
		n := &node{t: t, name: name, batch: curve.NewBatch(), store: strictStore{records: records{}, t: t}, heard: map[ln.Hash][]string{}, preimages: map[ln.Hash]ln.Preimage{}}
		n.keys = bolt3.Secrets{Revocation: scalar(name, "r"), Payment: scalar(name, "p"), Delayed: scalar(name, "d"), HTLC: scalar(name, "h"), Seed: scalar(name)}
		n.terms.Local = Side{Party: bolt3.Party{Basepoints: n.keys.Basepoints(n.batch), DustLimit: 354, Delay: 144}, MaxInFlight: 1 << 60, MaxHTLCs: 483}
		other, opener = opener, n
	}
	opener.far, other.far, opener.terms.Opener, other.terms.Local.DustLimit = other, opener, true, 546
	both := []*node{opener, other}
	for _, n := range both {
		n.terms.Remote, n.terms.SharesFee = n.far.terms.Local, true
		n.open = []*Funding{n.newFunding(0, capacity, 0, 0)}
		n.Open(&n.terms, n, n.open[0], capacity.Msat()/2, 1250)
	}
	for _, n := range both {
		first, second := n.far.LocalPoints()
		require.NoError(t, n.SetFirstPoint(first))
		require.NoError(t, n.SetSecondPoint(second))
	}
	for _, n := range both {
		require.NoError(t, n.far.AcceptFirst(n.far.open[0], n.SignFirst(n.open[0])))
	}
	opener.save()
	other.save()
	return opener, other
}

func (n *node) newFunding(index uint64, from, ours, theirs ln.Sat) *Funding {
	f := &Funding{
		OutPoint: wire.OutPoint{Hash: [32]byte(scalar(index))}, Capacity: from + ours + theirs, KeyIndex: index,
		Stake: Stake{LocalDelta: ours, RemoteDelta: theirs, LocalReserve: 20_000, RemoteReserve: 20_000},
	}
	n.batch.Public(n.FundingKey(index), &f.LocalKey)
	n.batch.Public(n.far.FundingKey(index), &f.RemoteKey)
	n.batch.Wait()
	return f
}

// splice gives both ends a candidate that each has signed for. Nothing may be in transit.
func (n *node) splice(index uint64, delta ln.Sat) (ours, theirs *Funding) {
	ours, theirs = n.newFunding(index, n.open[0].Capacity, delta, 0), n.far.newFunding(index, n.open[0].Capacity, 0, delta)
	n.open, n.far.open = append(n.open, ours), append(n.far.open, theirs)
	n.AddCandidate(ours)
	n.far.AddCandidate(theirs)
	require.NoError(n.t, n.far.AcceptFirst(theirs, n.SignFirst(ours)))
	require.NoError(n.t, n.AcceptFirst(ours, n.far.SignFirst(theirs)))
	return ours, theirs
}

// save returns the kinds of record that it wrote, with "-" before those that it deleted.
func (n *node) save() []string {
	n.store.written = nil
	n.Save(&n.writer, &n.store, nil)
	require.NoError(n.t, n.Compare(n.load()), n.name)
	require.False(n.t, n.Changed())
	return n.store.written
}

func (n *node) load() *State {
	var s State
	for _, key := range slices.Sorted(maps.Keys(n.store.records)) {
		s.Read([]byte(key), n.store.records[key])
	}
	s.Restore(&n.terms, n, n.open[0], func(key []byte) []byte { return n.store.records[string(key)] }, nil)
	for _, f := range n.open[1:] {
		s.AddCandidate(f)
	}
	return &s
}

func (n *node) offer(amount ln.Msat) *HTLC {
	preimage := ln.Preimage(scalar(n.name, "preimage", len(n.preimages)))
	n.preimages[preimage.Hash()] = preimage
	hash := preimage.Hash()
	// Only this kind of origin has its onion stored, and nobody here could recall one.
	h := n.AddHTLC(Add{Amount: amount, Hash: hash, Expiry: 500, Onion: onion(hash)}, append([]byte{htlc.OriginForward4}, hash[:]...))
	n.sendUpdate(h)
	return h
}

// resolve decides an incoming HTLC, without sending that.
func (n *node) resolve(h *HTLC, pay bool) bool {
	if pay {
		return n.Resolve(h, htlc.Outcome{Preimage: new(n.far.preimages[h.Hash])})
	}
	return n.Resolve(h, htlc.Outcome{Reason: []byte("no")})
}

func (n *node) sendUpdate(h *HTLC) {
	id, add := h.ID, h.Add
	if !h.Incoming {
		n.out = append(n.out, func(to *node) error { return to.ReceiveAdd(id, add) })
		return
	}
	o := *h.Outcome()
	n.out = append(n.out, func(to *node) error {
		theirs := to.Find(false, id)
		if o.Preimage != nil {
			theirs.Preimage = o.Preimage
		}
		return to.ReceiveRemoval(theirs, o)
	})
}

func (n *node) sendRate(rate ln.FeeRate) {
	n.out = append(n.out, func(to *node) error { return to.ReceiveRate(rate) })
}

// signed returns what SignNext or SignLatest makes.
func (n *node) signed(sign func(Place)) (list []Signatures) {
	sign(func(i, count int, funding chainhash.Hash, htlcs []curve.Signature) *curve.Signature {
		if i == 0 {
			list = make([]Signatures, count)
		}
		list[i] = Signatures{TxID: funding, Sigs: bolt3.Sigs{HTLCs: htlcs}}
		return &list[i].Sigs.Commit
	})
	n.batch.Wait()
	return list
}

func (n *node) sendSignatures(list []Signatures) {
	n.out = append(n.out, func(to *node) error {
		err := to.checkAndAccept(list)
		if err == nil {
			to.sendRevocation()
		}
		return err
	})
}

func (n *node) sendRevocation() {
	secret, next := n.Revocation()
	n.out = append(n.out, func(to *node) error { return to.Revoke(secret, next) })
}

// signAll sends the removals that wait, and signs if it can.
func (n *node) signAll() {
	n.LogRemovals(n.sendUpdate)
	if n.CanSign() {
		n.sendSignatures(n.signed(n.SignNext))
	}
}

// deliver hands the far end this end's oldest message.
func (n *node) deliver() error {
	m := n.out[0]
	n.out = n.out[1:]
	return m(n.far)
}

// flush delivers all that this end has sent.
func (n *node) flush() {
	for len(n.out) > 0 {
		require.NoError(n.t, n.deliver())
	}
}

// settle makes every update irrevocable.
func (n *node) settle() {
	for {
		n.signAll()
		n.far.signAll()
		if len(n.out)+len(n.far.out) == 0 {
			return
		}
		n.flush()
		n.far.flush()
	}
}

// outage is a way for a connection to end.
type outage int

const (
	hangUp outage = iota
	restart
	upgrade
	outages
)

// disconnect loses what this end has sent.
func (n *node) disconnect(how outage) {
	n.out = nil
	switch how {
	case restart:
		n.save()
		n.State = *n.load()
	case upgrade:
		n.downgrade()
		n.migrate()
		n.State = *n.load()
	default:
	}
	n.Rewind()
}

// reestablish sends again what the far end's numbers show that it lacks.
func (n *node) reestablish() {
	revoke := n.far.AckedNumber() < n.LocalNumber()
	if revoke && !n.RevokedLast() {
		n.sendRevocation()
	}
	if n.far.LocalNumber() < n.RemoteNumber() {
		for _, u := range n.Unacknowledged() {
			if u.HTLC != nil {
				n.sendUpdate(u.HTLC)
			} else {
				n.sendRate(u.Rate)
			}
		}
		n.sendSignatures(n.signed(n.SignLatest))
	}
	if revoke && n.RevokedLast() {
		n.sendRevocation()
	}
}

func (s *State) checkAndAccept(offered []Signatures) error {
	if err := s.Check(offered); err != nil {
		return err
	}
	s.host.Curve().Wait()
	return s.Accept()
}
