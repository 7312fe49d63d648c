package curve

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/stretchr/testify/require"
)

// btcec is the oracle here. It sees only keys drawn from this fixed seed.
func throwaway() func() Scalar {
	random := rand.NewChaCha8([32]byte{1})
	return func() Scalar { return NewSecret(random) }
}

func modN(s Scalar) *btcec.ModNScalar {
	var n btcec.ModNScalar
	n.SetByteSlice(s[:])
	return &n
}

// oracleSum returns the sum of the products of the given pairs, where a zero point stands for G.
func oracleSum(t *testing.T, points []Point, factors []Scalar) Point {
	var total btcec.JacobianPoint
	for i, p := range points {
		var term btcec.JacobianPoint
		if p == (Point{}) {
			btcec.ScalarBaseMultNonConst(modN(factors[i]), &term)
		} else {
			key, err := btcec.ParsePubKey(p[:])
			require.NoError(t, err)
			var base btcec.JacobianPoint
			key.AsJacobian(&base)
			btcec.ScalarMultNonConst(modN(factors[i]), &base, &term)
		}
		before := total
		btcec.AddNonConst(&before, &term, &total)
	}
	total.ToAffine()
	return Point(btcec.NewPublicKey(&total.X, &total.Y).SerializeCompressed())
}

func negate(s Scalar) Scalar { return modN(s).Negate().Bytes() }

var (
	one      = Scalar{31: 1}
	order    = Scalar(btcec.S256().N.Bytes())
	offCurve = Point{0: 2, 32: 5}
)

func TestAgreesWithBtcec(t *testing.T) {
	draw, b := throwaway(), NewBatchFrom(bytes.NewReader(make([]byte, 200*32)))
	edges := []Scalar{one, {31: 2}, negate(one), {0: 0x80}, {15: 1}}
	for i := range 200 {
		x, y, hash := draw(), draw(), draw()
		if i < len(edges) {
			x = edges[i]
		}
		g, p, q := Point{}, Public(draw()), Public(draw())
		var public, tweaked, combined, mulAdded, product Point
		var shared [32]byte
		var sig Signature
		var good, wrongKey bool
		b.Public(x, &public)
		b.TweakAdd(p, x, &tweaked)
		b.Combine(p, x, q, y, &combined)
		b.MulAdd(p, x, y, &mulAdded)
		b.Mul(q, x, &product)
		b.ECDH(q, x, &shared)
		b.Sign(x, hash, &sig)
		b.Wait()
		b.Verify(public, hash, sig, &good)
		b.Verify(p, hash, sig, &wrongKey)
		b.Wait()

		require.Equal(t, oracleSum(t, []Point{g}, []Scalar{x}), public)
		require.Equal(t, oracleSum(t, []Point{p, g}, []Scalar{one, x}), tweaked)
		require.Equal(t, oracleSum(t, []Point{p, q}, []Scalar{x, y}), combined)
		require.Equal(t, oracleSum(t, []Point{p, g}, []Scalar{x, y}), mulAdded)
		require.Equal(t, oracleSum(t, []Point{q}, []Scalar{x}), product)
		require.Equal(t, sha256.Sum256(product[:]), shared)
		key, _ := btcec.PrivKeyFromBytes(x[:])
		require.Equal(t, ecdsa.Sign(key, hash[:]).Serialize(), sig.DER())
		require.True(t, good)
		require.False(t, wrongKey)

		require.Equal(t, public, Public(x))
		require.Equal(t, sig, signAlone(x, hash))
		require.True(t, Verify(public, hash, sig))
		require.False(t, Verify(public, y, sig))
		require.Equal(t, Scalar(modN(x).Add(modN(y)).Bytes()), AddScalars(x, y))
		require.Equal(t, Scalar(modN(x).Mul(modN(y)).Bytes()), MulScalars(x, y))

		recoverable, id := SignRecoverable(x, hash, Scalar{})
		require.Equal(t, append([]byte{31 + id}, recoverable[:]...), ecdsa.SignCompact(key, hash[:], true))
		recovered, err := Recover(hash, recoverable, id)
		require.NoError(t, err)
		require.Equal(t, public, recovered)
		recoverable, id = SignRecoverable(x, hash, y)
		theirs, _, err := ecdsa.RecoverCompact(append([]byte{31 + id}, recoverable[:]...), hash[:])
		require.NoError(t, err)
		require.Equal(t, public[:], theirs.SerializeCompressed())
		parsed, err := ParseDER(sig.DER())
		require.NoError(t, err)
		require.Equal(t, sig, parsed)
	}
}

func TestHazard42HighSIsRefused(t *testing.T) {
	draw := throwaway()
	secret, hash := draw(), draw()
	sig, id := SignRecoverable(secret, hash, Scalar{})
	highS := negate(Scalar(sig[32:]))
	copy(sig[32:], highS[:])
	key, _ := btcec.PrivKeyFromBytes(secret[:])
	require.True(t, ecdsa.NewSignature(modN(Scalar(sig[:32])), modN(highS)).Verify(hash[:], key.PubKey()))

	ok, b := true, NewBatch()
	b.Verify(Public(secret), hash, sig, &ok)
	b.Wait()
	require.False(t, ok)
	require.False(t, Verify(Public(secret), hash, sig))

	recovered, err := Recover(hash, sig, id^1) // invoices may carry one
	require.NoError(t, err)
	require.Equal(t, Public(secret), recovered)
}

func TestFailuresGiveZero(t *testing.T) {
	draw, b := throwaway(), NewBatch()
	x := draw()
	p := Public(x)
	for name, queue := range map[string]func(*Point){
		"zero secret":         func(out *Point) { b.Public(Scalar{}, out) },
		"secret out of range": func(out *Point) { b.Public(order, out) },
		"tweak off the curve": func(out *Point) { b.TweakAdd(offCurve, x, out) },
		"tweak of zero point": func(out *Point) { b.TweakAdd(Point{}, x, out) },
		"tweak out of range":  func(out *Point) { b.TweakAdd(p, order, out) },
		"tweak to infinity":   func(out *Point) { b.TweakAdd(p, negate(x), out) },
		"combine to infinity": func(out *Point) { b.Combine(p, x, p, negate(x), out) },
		"combine bad point":   func(out *Point) { b.Combine(p, x, offCurve, x, out) },
		"muladd to infinity":  func(out *Point) { b.MulAdd(p, one, negate(x), out) },
		"mul by zero":         func(out *Point) { b.Mul(p, Scalar{}, out) },
		"mul bad point":       func(out *Point) { b.Mul(offCurve, x, out) },
	} {
		failed, before, after := p, Point{}, Point{}
		b.TweakAdd(p, Scalar{}, &before)
		queue(&failed)
		b.TweakAdd(p, x, &after)
		b.Wait()
		require.Zero(t, failed, name)
		require.Equal(t, p, before, name)
		require.Equal(t, Public(AddScalars(x, x)), after, name)
	}

	shared, sig := [32]byte{1}, Signature{1}
	b.ECDH(offCurve, x, &shared)
	b.Sign(order, x, &sig)
	b.Wait()
	require.Zero(t, shared)
	require.Zero(t, sig)
	onCurve, notOnCurve := false, true
	b.Valid(p, &onCurve)
	b.Valid(offCurve, &notOnCurve)
	b.Wait()
	require.True(t, onCurve)
	require.False(t, notOnCurve)
	require.True(t, Valid(p))
	require.False(t, Valid(offCurve))
	require.False(t, Verify(p, x, Signature{}))
	require.False(t, Verify(p, x, Signature(bytes.Repeat([]byte{0xff}, 64))))
	require.Zero(t, AddScalars(x, order))
	require.Zero(t, AddScalars(order, x))
	require.Zero(t, AddScalars(Scalar{}, x))
	require.Zero(t, AddScalars(x, negate(x)))
	require.Equal(t, x, AddScalars(x, Scalar{}))
	require.Zero(t, MulScalars(x, order))
	require.Zero(t, MulScalars(order, x))
	_, err := Recover(x, signAlone(x, x), 4)
	require.Error(t, err)
	_, err = Recover(x, Signature{}, 0)
	require.Error(t, err)
}

func TestNewSecretSkipsValuesOutOfRange(t *testing.T) {
	require.Equal(t, one, NewSecret(bytes.NewReader(bytes.Join([][]byte{make([]byte, 32), order[:], one[:]}, nil))))
	require.Panics(t, func() { NewSecret(bytes.NewReader(nil)) })
}

func TestBatchesRunSideBySide(t *testing.T) {
	var all sync.WaitGroup
	for g := range 8 {
		all.Go(func() {
			b := NewBatch()
			for range 5 {
				b.Each(10, func(i int) {
					secret := Scalar{0: byte(g), 31: byte(i + 1)}
					var p Point
					b.Public(secret, &p)
					b.Wait()
					if p != Public(secret) {
						t.Errorf("goroutine %d, task %d got another's result", g, i)
					}
				})
			}
		})
	}
	all.Wait()
}

func FuzzParseDER(f *testing.F) {
	f.Add(signAlone(one, one).DER())
	f.Add(Signature{}.DER())
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, der []byte) {
		sig, err := ParseDER(der)
		if err == nil {
			require.Equal(t, der, sig.DER())
		}
		if theirs, bad := ecdsa.ParseDERSignature(der); bad == nil && bytes.Equal(theirs.Serialize(), der) {
			require.NoError(t, err)
		}
	})
}

// Two signatures with one nonce have the same r. If a fault spoiled one of them, they would give away the key.
func TestSigningAHashAgainTakesAnotherNonce(t *testing.T) {
	draw := throwaway()
	secret, hash := draw(), draw()
	for _, backend := range append([]candidate{{backend: libsecp{}}}, vectors...) {
		sigs := make([]Signature, 24)
		for some := range slices.Chunk(sigs, 10) {
			b := NewBatch()
			b.engine = backend
			for i := range some {
				b.Sign(secret, hash, &some[i])
			}
			b.Wait()
		}
		seen := map[Scalar]bool{}
		for _, sig := range append(sigs, signAlone(secret, hash)) {
			require.True(t, Verify(Public(secret), hash, sig))
			seen[Scalar(sig[:32])] = true
		}
		require.Len(t, seen, len(sigs)+1, backend.name())
	}
}

func signAlone(secret Scalar, hash [32]byte) Signature {
	sig, _ := SignRecoverable(secret, hash, Scalar{})
	return sig
}

// A restored machine draws the same entropy again. One nonce for two messages would give the key away.
func TestRepeatedEntropyGivesEachKeyAndMessageItsOwnNonce(t *testing.T) {
	draw := throwaway()
	key, other, hash, entropy := draw(), draw(), draw(), draw()
	seen := map[Scalar]bool{}
	for _, pair := range [][2]Scalar{{key, hash}, {key, other}, {other, hash}, {hash, key}} {
		var sig Signature
		b := NewBatchFrom(bytes.NewReader(entropy[:]))
		b.Sign(pair[0], pair[1], &sig)
		b.Wait()
		require.True(t, Verify(Public(pair[0]), pair[1], sig))
		seen[*sig.r()] = true
	}
	require.Len(t, seen, 4)
	require.NotContains(t, seen, Scalar(new(Public(entropy))[1:]))
}
