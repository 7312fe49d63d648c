package commitments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/crypto/curve"
)

func TestAnHTLCIsPassedOnOnlyWhenIrrevocable(t *testing.T) {
	a, b := newPair(t)
	hash := a.offer(some).Hash
	a.signAll()
	a.flush()
	b.signAll()
	b.flush()
	require.Empty(t, b.heard[hash], "a can still publish a commitment without it")
	a.flush()
	require.Equal(t, []string{"committed"}, b.heard[hash])

	b.save()
	h := b.load().HTLCs()[0]
	require.Nil(t, h.Onion)
	require.Equal(t, onion(hash), h.StoredOnion(func(key []byte) []byte { return b.store.records[string(key)] }, nil))
}

func TestEachStepWritesOnlyWhatIsNew(t *testing.T) {
	a, b := newPair(t)
	writes := func(n *node, kinds ...string) {
		t.Helper()
		require.Equal(t, kinds, n.save())
	}
	a.offer(some)
	writes(a, "i")
	require.Len(t, a.store.records["i\x00"], 2+4+32+2+len(a.HTLCs()[0].Origin), "amount, hash, expiry and whom to answer, and no onion")
	a.flush()
	writes(b)
	a.signAll()
	writes(a, "i", "g")
	a.flush()
	b.signAll()
	writes(b, "j", "s")
	b.flush()
	writes(a, "s", "v")
	a.flush()
	writes(b, "v")

	b.resolve(b.HTLCs()[0], true)
	b.LogRemovals(b.sendUpdate)
	writes(b, "l")
	b.flush()
	writes(a, "k")
	require.Less(t, len(a.store.records["k\x00"]), 48, "a preimage, and little else")
	a.settle()
	writes(a, "-i", "-k", "s", "v")
	writes(b, "-j", "-l", "s", "v")
}

func TestARestartKeepsAPreimageThatWasNeverSigned(t *testing.T) {
	a, b := newPair(t)
	h := a.offer(some)
	a.settle()
	b.resolve(b.HTLCs()[0], true)
	b.LogRemovals(b.sendUpdate)
	b.flush()
	a.disconnect(restart)
	h = a.Find(false, h.ID)
	require.Equal(t, h.Hash, h.Preimage.Hash())
	require.Nil(t, h.Outcome())
}

func TestAPreimageWinsOnlyOverAFailureThatIsNotSent(t *testing.T) {
	a, b := newPair(t)
	a.offer(some)
	a.offer(some)
	a.settle()
	sent, waiting := b.HTLCs()[0], b.HTLCs()[1]
	require.True(t, b.resolve(sent, false))
	b.LogRemovals(b.sendUpdate)
	require.True(t, b.resolve(waiting, false))
	require.False(t, b.resolve(sent, true))
	require.True(t, b.resolve(waiting, true))
	require.False(t, b.resolve(waiting, false))
	a.settle()
	require.Equal(t, capacity.Msat()/2+some, b.Folded().Ours)
}

func TestNothingIsRevokedWithoutEveryFunding(t *testing.T) {
	a, b := newPair(t)
	_, candidate := a.splice(1, 50_000)
	a.offer(some)
	a.flush()
	list := a.signed(a.SignNext)
	require.Len(t, list, 2)
	require.ErrorContains(t, b.checkAndAccept(list[:1]), "no commitment signature")
	list[1].Sigs.HTLCs[0][5]++
	require.ErrorContains(t, b.checkAndAccept(list), "invalid")
	require.Zero(t, b.LocalNumber())

	b.Waive(candidate)
	require.NoError(t, b.checkAndAccept(list))
	require.Nil(t, b.SigsOn(candidate))
}

func TestAPeerThatBreaksTheRulesIsRefused(t *testing.T) {
	signed := func(b *node) (curve.Scalar, curve.Point) {
		b.offer(some)
		b.signAll()
		b.flush()
		return b.far.Revocation()
	}
	for want, act := range map[string]func(b *node) error{
		"expected 0":        func(b *node) error { return b.ReceiveAdd(1, Add{Amount: some}) },
		"below our minimum": func(b *node) error { return b.ReceiveAdd(0, Add{}) },
		"cannot afford":     func(b *node) error { return b.ReceiveAdd(0, Add{Amount: (capacity/2 - 20_000).Msat()}) },
		"not committed":     func(b *node) error { return b.ReceiveRemoval(b.offer(some), htlc.Outcome{}) },
		"does not pay":      func(b *node) error { return b.far.ReceiveRate(1000) },
		"afford its update": func(b *node) error { return b.ReceiveRate(1_000_000) },
		"without a new":     func(b *node) error { return b.Revoke(b.far.Secret(0), curve.Point{}) },
		"than we accept": func(b *node) error {
			b.terms.Local.MaxInFlight = uint64(some) - 1
			return b.ReceiveAdd(0, Add{Amount: some})
		},
		"wrong secret": func(b *node) error {
			_, next := signed(b)
			return b.Revoke(b.far.Secret(1), next)
		},
		"not on the curve": func(b *node) error {
			secret, _ := signed(b)
			return b.Revoke(secret, curve.Point{2})
		},
	} {
		_, b := newPair(t)
		require.ErrorContains(t, act(b), want)
		b.Rewind()
		require.Equal(t, capacity.Msat()/2, b.Newest().Theirs, want)
	}
}

func TestCompareNoticesEachRecord(t *testing.T) {
	for want, change := range map[string]func(*State){
		`"s`:  func(s *State) { s.ours++ }, // the progress rides with the signatures
		`"v`:  func(s *State) { s.remote.next[1]++ },
		`"s"`: func(s *State) { s.sigs[0].Sigs.HTLCs[0][0]++ },
		`"o"`: func(s *State) { s.sigs[0].TxID[0]++ },
		`"i`:  func(s *State) { s.htlcs = s.htlcs[1:] },
		`"k`:  func(s *State) { s.htlcs[0].Preimage = &ln.Preimage{} },
	} {
		a, _ := newPair(t)
		for range 2 {
			a.offer(some)
			a.settle()
		}
		a.save()
		change(&a.State)
		require.ErrorContains(t, a.Compare(a.load()), want)
	}
}

func TestACommitmentIsTakenOnlyOnceTheCurveHasCheckedIt(t *testing.T) {
	a, b := newPair(t)
	a.offer(some)
	a.flush()
	list := a.signed(a.SignNext)
	require.NoError(t, b.Check(list))
	require.Panics(t, func() { b.Save(new(Writer), records{}, nil) })
	require.Panics(t, func() { _ = b.Accept() })
	require.Panics(t, func() { _ = b.Check(list) })
	require.True(t, b.Checking(), "the draft is kept")
	require.Zero(t, b.LocalNumber())

	b.host.Curve().Wait()
	require.NoError(t, b.Accept())
}
