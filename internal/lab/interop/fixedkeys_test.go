package interop

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func inEachScheme(t *testing.T, name string, test func(*testing.T, bolt3.Scheme)) {
	t.Run(name+" with derived keys", func(t *testing.T) { test(t, bolt3.DerivedKeys) })
	t.Run(name+" with fixed keys", func(t *testing.T) { test(t, bolt3.FixedKeys) })
	t.Run(name+" with tower keys", func(t *testing.T) { test(t, bolt3.TowerKeys) })
}

// spend takes an output with one signature. rest is what follows that in the witness.
func (c *bare) spend(from *wire.MsgTx, index uint32, key curve.Scalar, rest [][]byte) *wire.MsgTx {
	amount := from.TxOut[index].Value
	tx := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{{PreviousOutPoint: wire.OutPoint{Hash: from.TxHash(), Index: index}, Sequence: 1}}}
	tx.AddTxOut(wire.NewTxOut(amount-2000, chaintest.Anyone))
	sig := curvetest.Sign(key, bolt3.NewHasher(tx).SigHash(0, bolt3.WitnessScript(rest), ln.Sat(amount)))
	tx.TxIn[0].Witness = append(wire.TxWitness{bolt3.WitnessSignature(sig, txscript.SigHashAll)}, rest...)
	return tx
}

func TestBtcdTakesAPenaltyOnlyWithBothTheSecretAndTheRevocationKey(t *testing.T) {
	c := mineBare(t, bolt3.FixedKeys, 50, windowedOffer, windowedReceipt, windowedReceipt)
	second := c.prepaid(2, barePreimage[:], 1)
	c.mines(map[string]*wire.MsgTx{"an HTLC transaction": second})
	penalties := func(key, secret curve.Scalar) map[string]*wire.MsgTx {
		return map[string]*wire.MsgTx{
			"to_local":         c.spend(c.tx, uint32(len(c.tx.TxOut)-1), key, c.keys.DelayedPenalty(secret, bareDelay)),
			"an offered HTLC":  c.spend(c.tx, c.outputs[0].Output, key, c.keys.HTLCPenalty(secret, c.htlcs[0])),
			"a received HTLC":  c.spend(c.tx, c.outputs[1].Output, key, c.keys.HTLCPenalty(secret, c.htlcs[1])),
			"the second stage": c.spend(second, 0, key, c.keys.DelayedPenalty(secret, bareDelay)),
		}
	}
	const invalid = "failed to validate input"
	c.refuses(penalties(c.revocation, curve.Scalar{1}), invalid)
	c.refuses(penalties(c.ownerKey, c.secret), invalid)
	// The owner holds signatures by this key, on its HTLC transactions.
	c.refuses(penalties(c.otherKey, c.secret), invalid)
	c.mines(penalties(c.revocation, c.secret))
}

func TestBtcdLetsOnlyThePayeeClaimABondedHTLCAndOnlyThePayerTimeItOut(t *testing.T) {
	bonded := bolt3.HTLC{Windowed: true, Bonded: true}
	c := mineBare(t, bolt3.FixedKeys, 10, bonded, bonded, bonded, windowedReceipt)
	require.Len(t, c.sigs.HTLCs, 2, "only the last has a second stage, in two forms")
	const invalid = "failed to validate input"
	c.refuses(map[string]*wire.MsgTx{
		"a claim by the payer":          c.direct(0, c.otherKey, barePreimage[:], 1),
		"a claim with a wrong preimage": c.direct(0, c.ownerKey, c.secret[:], 1),
		"a claim with no confirmation":  c.direct(0, c.ownerKey, barePreimage[:], 0),
	}, invalid)
	c.mines(map[string]*wire.MsgTx{
		"the claim":                    c.direct(0, c.ownerKey, barePreimage[:], 1),
		"the penalty":                  c.spend(c.tx, c.outputs[1].Output, c.revocation, c.keys.HTLCPenalty(c.secret, c.htlcs[1])),
		"the HTLC-success beside them": c.prepaid(3, barePreimage[:], 1),
	})
	c.Mine(bolt3.ClaimWindow - 3)
	timeout := map[string]*wire.MsgTx{"the timeout": c.direct(2, c.otherKey, nil, bolt3.ClaimWindow)}
	c.refuses(timeout, "sequence locks")
	c.Mine(1)
	c.refuses(map[string]*wire.MsgTx{"a timeout by the payee": c.direct(2, c.ownerKey, nil, bolt3.ClaimWindow)}, invalid)
	c.mines(timeout)
}

// bondedSum is just within half of a channel's reserve.
const bondedSum = capacity/200 - 100

// spliceIn gives the phone's channel that many candidates. The last is in the mempool, and its outpoint is returned.
func (b *btcd) spliceIn(id string, candidates int) (funding string) {
	phone := b.phones[0]
	funding = phone.Channel(id).FundingOutpoint
	for i := range candidates {
		if i == 0 {
			phone.Text("splice", "in", id, "200000sat", "--mode", "now", "--sat-per-vbyte", "10")
			phone.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING)
		} else {
			phone.Text("splice", "bump", id, "--sat-per-vbyte", fmt.Sprint(10+4*i))
		}
		funding = phone.Channel(id).Candidates[i].FundingOutpoint
		b.Broadcast(txidOf(funding))
	}
	return funding
}

// requireFixedSpends requires the blocks since a height to hold a commitment on a funding, and spends of those
// kinds, all in that scheme.
func (b *btcd) requireFixedSpends(height int32, funding string, scheme bolt3.Scheme, kinds ...string) {
	b.Helper()
	mined := b.minedSince(height)
	require.True(b, slices.ContainsFunc(mined, func(tx *wire.MsgTx) bool {
		_, isCommitment := bolt3.ObscuredNumber(tx)
		return isCommitment && tx.TxIn[0].PreviousOutPoint.String() == funding
	}), "a commitment spends %s", funding)
	require.Subset(b, spends(mined), kinds)
	for _, tx := range mined {
		script := bolt3.WitnessScript(tx.TxIn[0].Witness)
		if shown, isHTLC := bolt3.ReadHTLCScript(script); isHTLC {
			require.Equal(b, scheme, shown.Scheme)
		} else if len(script) > 1 && script[0] == txscript.OP_IF {
			require.Equal(b, map[bolt3.Scheme]byte{bolt3.FixedKeys: txscript.OP_HASH160, bolt3.TowerKeys: txscript.OP_RIPEMD160}[scheme], script[1])
		}
	}
}

func restart(machines ...*clitest.Machine) {
	for _, m := range machines {
		m.Kill()
	}
	clitest.Start(machines...)
}

func TestBtcdForceCloseOnEachCandidateAcrossARestart(t *testing.T) {
	t.Parallel()
	for candidates := range 3 {
		t.Run(fmt.Sprint(candidates), func(t *testing.T) {
			b := onBtcd(t, "estimatefee", 1)
			b.open(1)
			phone := b.phones[0]
			id := channelsOf(phone)[0].ChannelId
			toPhone, toHub := b.hold(b.hub, phone, 50_000), b.hold(phone, b.hub, 100_000)
			b.hold(b.hub, phone, 70_000)
			b.hold(phone, b.hub, 130_000)
			bonded := b.hold(phone, b.hub, bondedSum)
			funding := b.spliceIn(id, candidates)
			b.disconnect(phone, id)
			phone.Text("invoice", "settle", toPhone)
			b.hub.Text("invoice", "settle", toHub)
			b.hub.Text("invoice", "settle", bonded)
			height, pooled := b.Height(), len(b.Mempool())

			b.hub.Text("close", id, "--force")
			b.Until("the commitment is published", func() bool { return len(b.Mempool()) > pooled })
			b.Mine(1, b.hub, phone)
			restart(b.hub, phone)
			b.Until("the preimages are published", func() bool {
				kinds := spends(b.unmined())
				return slices.Contains(kinds, "HTLC-success") && slices.Contains(kinds, "HTLC by preimage") && slices.Contains(kinds, "bonded claim")
			})
			b.awaitClosed(id, phone, b.hub)
			b.requireFixedSpends(height, funding, bolt3.TowerKeys, "to_local", "to_remote", "HTLC-success", "HTLC-timeout", "HTLC by preimage", "HTLC by expiry", "bonded claim")
		})
	}
}

// backUp copies a machine's data across a restart, and returns what stops it and puts the copy back.
func (b *btcd) backUp(m *clitest.Machine) (restore func()) {
	m.Kill()
	data, backup := filepath.Join(m.Dir, "data"), filepath.Join(b.TempDir(), "data")
	require.NoError(b, os.CopyFS(backup, os.DirFS(data)))
	clitest.Start(m)
	return func() {
		m.Kill()
		require.NoError(b, os.RemoveAll(data))
		require.NoError(b, os.CopyFS(data, os.DirFS(backup)))
		clitest.Start(m)
	}
}

func TestBtcdPenaltyOnEachCandidateByARestoredHub(t *testing.T) {
	t.Parallel()
	for candidates := range 3 {
		t.Run(fmt.Sprint(candidates), func(t *testing.T) {
			b := onBtcd(t, "estimatefee", 1)
			b.open(1)
			phone := b.phones[0]
			id := channelsOf(phone)[0].ChannelId
			toPhone, toHub := b.hold(b.hub, phone, 50_000), b.hold(phone, b.hub, 100_000)
			bonded := b.hold(b.hub, phone, bondedSum)
			funding := b.spliceIn(id, candidates)
			restorePhone := b.backUp(phone)
			b.connect(phone)
			phone.Text("invoice", "settle", toPhone)
			b.hub.Text("invoice", "settle", toHub)
			phone.Text("invoice", "settle", bonded)
			b.Until("the payments have ended", func() bool { return b.hub.Channel(id).Htlcs == 0 && phone.Channel(id).Htlcs == 0 })
			restoreHub := b.backUp(b.hub)
			b.connect(phone)
			b.hold(phone, b.hub, 30_000) // which the hub's backup lacks
			b.disconnect(phone, id)
			b.hub.Freeze()
			height, pooled := b.Height(), len(b.Mempool())

			restorePhone()
			phone.Text("close", id, "--force", "--accept-risk")
			b.Until("the revoked commitment is published", func() bool { return len(b.Mempool()) > pooled })
			phone.Kill()
			b.Mine(1)
			restoreHub()
			b.awaitClosed(id, b.hub)
			b.requireFixedSpends(height, funding, bolt3.FixedKeys, "penalty of to_local", "penalty of an HTLC", "to_remote")
			require.Len(t, slices.DeleteFunc(b.minedSince(height), func(tx *wire.MsgTx) bool { return spendKind(tx.TxIn[0].Witness) != "penalty of an HTLC" }), 3)
		})
	}
}

func TestBtcdPhoneRestoredFromItsSeedSweepsItsOwnClose(t *testing.T) {
	b := onBtcd(t, "estimatefee", 1)
	b.open(1)
	lost := b.phones[0]
	id := channelsOf(lost)[0].ChannelId
	funding := b.spliceIn(id, 1)
	b.hub.Kill()
	height := b.Height()
	lost.Text("close", id, "--force")
	b.Until("the commitment is published", func() bool { return len(b.Mempool()) > 1 })
	b.Mine(3, lost)
	lost.Kill()

	found := b.InitNode("found", 1, "--restore", filepath.Join(lost.Dir, "seed"))[0]
	clitest.Start(found, b.hub)
	b.connect(found)
	b.Until("the channel is found", func() bool { return len(channelsOf(found)) > 0 })
	b.awaitClosed(channelsOf(found)[0].Alias, found)
	b.requireFixedSpends(height, funding, bolt3.FixedKeys, "to_local")
}
