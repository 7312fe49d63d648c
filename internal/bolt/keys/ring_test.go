package keys

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
)

func TestWalletFollowsBIP84(t *testing.T) {
	for s := range byte(10) {
		seed := Seed{s}
		for branch, change := range []bool{false, true} {
			for _, index := range []uint32{0, 1, 70_000} {
				key, err := hdkeychain.NewMaster(seed[:], &chaincfg.MainNetParams)
				require.NoError(t, err)
				for _, step := range []uint32{hardened + 84, hardened, hardened, uint32(branch), index} {
					key, err = key.Derive(step)
					require.NoError(t, err)
				}
				want, err := key.ECPrivKey()
				require.NoError(t, err)
				require.Equal(t, curve.Scalar(want.Serialize()), NewRing(seed).Wallet(change, index))
			}
		}
	}
}

func TestKeysAreDistinctExceptThePaymentKey(t *testing.T) {
	r := NewRing(Seed{1})
	peer, otherPeer := NewRing(Seed{2}).NodeID(), NewRing(Seed{3}).NodeID()
	first, second, third := r.Channel(peer, [32]byte{1}, ByPeer), r.Channel(peer, [32]byte{2}, ByPeer), r.Channel(otherPeer, [32]byte{1}, ByPeer)
	require.Equal(t, first.Payment, second.Payment)
	require.Equal(t, curve.Public(r.NodeKey()), r.NodeID())

	seen := map[curve.Scalar]bool{}
	for i, key := range []curve.Scalar{
		r.NodeKey(), first.Payment, third.Payment, NewRing(Seed{4}).Channel(peer, [32]byte{1}, ByPeer).Payment,
		r.Payment(peer, 1), r.Payment(peer, PoolSize),
		first.Revocation, first.Delayed, first.HTLC, first.Seed,
		second.Revocation, second.Delayed, second.HTLC, second.Seed,
		third.Revocation, third.Delayed, third.HTLC, third.Seed,
		r.Funding([32]byte{1}, 0), r.Funding([32]byte{1}, 1), r.Funding([32]byte{2}, 0),
		r.Secret("ab"), r.Secret("a", []byte("b")), r.Secret("a", []byte("b"), nil), r.Secret("a", nil, []byte("b")),
	} {
		require.False(t, seen[key], "key %d repeats an earlier one", i)
		seen[key] = true
	}
}

// A change here would cut existing nodes off from their money. The values come from another HMAC program.
func TestDerivationsNeverChange(t *testing.T) {
	r := NewRing(Seed{1})
	c := r.Channel(curve.Point{2}, [32]byte{3}, ByPeer)
	for want, got := range map[string]curve.Scalar{
		"657b85cf9abce5c1e59626288f55d321d472333be9e73807cf22159deccb295a": r.NodeKey(),
		"123bb29aa9fd3b80049872108a43b97ef7f6bb775bbd0cb5f92f65347abba8f6": c.Payment,
		"35093ce99f320f3f8f5723cb33e677fdae3bf6b30ca0dd58b0fd4f0efd473074": r.Payment(curve.Point{}, 258),
		"f492c597f62851f474c97268c9f3c812036690fbd5b3096dde09c3d7af1179e1": c.Revocation,
		"279e5df7f5f8121f02a26acfe74e7961ec5efb17dd4e4a58ae133c62518625f1": c.Delayed,
		"3324b59324a98add9b132b7810f7654ce39e9953403b4f5cb2d2fa04a474150f": c.HTLC,
		"779cea58a88fc69a107f623aa1344c8683277961e8a01f1e593640589db1bb0f": c.Seed,
		"e3a3a1f54667454cad284e000f465ac0117a3819c2d8c12ee98409c5d0fa720c": r.Funding([32]byte{3}, 4),
	} {
		require.Equal(t, want, hex.EncodeToString(got[:]))
	}
}

func TestOnlyThisSeedUnsealsAndOnlyForThatPeer(t *testing.T) {
	r, peer, random := NewRing(Seed{1}), curve.Point{2}, rand.NewChaCha8([32]byte{})
	sealed := r.Seal(peer, []byte("salt"), random)
	require.NotEqual(t, sealed, r.Seal(peer, []byte("salt"), random))
	plain, ok := r.Unseal(peer, sealed)
	require.True(t, ok)
	require.Equal(t, "salt", string(plain))

	_, otherPeer := r.Unseal(curve.Point{3}, sealed)
	_, otherSeed := NewRing(Seed{2}).Unseal(peer, sealed)
	require.False(t, otherPeer || otherSeed)
	for i := range sealed {
		changed := bytes.Clone(sealed)
		changed[i] ^= 1
		_, cut := r.Unseal(peer, sealed[:i])
		_, flipped := r.Unseal(peer, changed)
		require.False(t, cut || flipped, "at byte %d", i)
	}
}
