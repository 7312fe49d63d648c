package interop

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
	"harborlane.example/spliced/internal/money/risk"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// bare is a commitment that a test signs for both ends, so that it can offer btcd spends which no node would make.
type bare struct {
	*btcd
	rpc     *chain.RPC
	htlcs   []bolt3.HTLC
	outputs []bolt3.HTLCOutput
	tx      *wire.MsgTx
	sigs    bolt3.Sigs
	keys    bolt3.Keys
	// coin can be added to an HTLC transaction as its fee.
	coin                           wire.OutPoint
	ownerKey, otherKey, revocation curve.Scalar
	// secret is the per-commitment secret.
	secret curve.Scalar
}

const bareDelay = 720

// mineBare puts a commitment in a block. Its HTLCs get their amounts and their hash here, and expire in that many blocks.
func mineBare(t *testing.T, scheme bolt3.Scheme, expiresIn int32, htlcs ...bolt3.HTLC) *bare {
	t.Parallel()
	server := chaintest.StartBtcd(t)
	c := &bare{btcd: &btcd{}, rpc: chain.NewRPC(server.URL, server.User, server.Password), htlcs: htlcs}
	c.World = clitest.NewWorldOn(t, server, btcdMiner{c.btcd})
	c.Mine(450) // blocks enforce BIP 68 and BIP 112 from 432 at the latest
	coinbase := c.block(1).Transactions[0]
	c.faucet, c.left = chaintest.Out(coinbase, 0), coinbase.TxOut[0].Value

	batch, source := curve.NewBatch(), rand.NewChaCha8([32]byte{})
	secret := func() curve.Scalar { return curve.NewSecret(source) }
	end := func() (bolt3.Secrets, *bolt3.Party, curve.Scalar) {
		s := bolt3.Secrets{Revocation: secret(), Payment: secret(), Delayed: secret(), HTLC: secret()}
		return s, &bolt3.Party{Basepoints: s.Basepoints(batch), DustLimit: 354, Delay: bareDelay}, secret()
	}
	ownerSecrets, owner, ownerFunding := end()
	otherSecrets, other, otherFunding := end()
	f := bolt3.Funding{Capacity: capacity, OwnerKey: curve.Public(ownerFunding), OtherKey: curve.Public(otherFunding), ToOwner: capacity * 1000}
	require.NoError(t, btcdMiner{c.btcd}.Fund(wire.NewTxOut(capacity, bolt3.FundingOutput(f.OwnerKey, f.OtherKey)), wire.NewTxOut(2500, chaintest.Anyone)))
	f.OutPoint, c.coin = wire.OutPoint{Hash: c.faucet[0].Hash, Index: 1}, wire.OutPoint{Hash: c.faucet[0].Hash, Index: 2}
	expiry := uint32(c.Height() + 1 + expiresIn)
	for i := range htlcs { // rising amounts keep the outputs in this order
		h := &htlcs[i]
		h.Amount, h.Hash, h.Expiry, h.Fee = ln.Sat(50_000+i).Msat(), barePreimage.Hash(), expiry, 2000
		f.ToOwner -= h.Amount
	}

	c.secret = secret()
	point := scheme.Point(c.secret)
	template := bolt3.NewTemplate(batch, bolt3.Spec{Owner: owner, Other: other, OwnerOpened: true, Point: point, FeeRate: 2500, HTLCs: htlcs})
	c.sigs = template.Sign(batch, []bolt3.Funding{f}, []curve.Scalar{otherFunding}, otherSecrets.HTLC)[0]
	c.tx, _ = template.Signed(batch, f, ownerFunding, c.sigs.Commit)
	_, c.outputs = template.Unsigned(f)
	c.keys = bolt3.DeriveKeys(batch, &owner.Basepoints, &other.Basepoints, point)
	c.ownerKey, c.otherKey = bolt3.DeriveSecret(ownerSecrets.HTLC, owner.HTLC, point), bolt3.DeriveSecret(otherSecrets.HTLC, other.HTLC, point)
	c.revocation = bolt3.RevocationSecret(otherSecrets.Revocation, other.Revocation, c.secret, point)
	c.mines(map[string]*wire.MsgTx{"the commitment": c.tx})
	return c
}

var barePreimage = ln.Preimage{7}

func (c *bare) send(tx *wire.MsgTx) error {
	return c.rpc.Call(c.Context(), new(string), "sendrawtransaction", chain.Hex(chain.EncodeTx(tx)))
}

// mines requires the next block to hold some transactions.
func (c *bare) mines(txs map[string]*wire.MsgTx) {
	c.Helper()
	for name, tx := range txs {
		require.NoError(c, c.send(tx), name)
	}
	c.Mine(1)
	for _, tx := range txs {
		c.requireMined(tx.TxHash().String())
	}
}

func (c *bare) refuses(txs map[string]*wire.MsgTx, reason string) {
	c.Helper()
	for name, tx := range txs {
		require.Regexp(c, reason, fmt.Sprint(c.send(tx)), name)
	}
}

func (c *bare) outPoint(htlc int) wire.OutPoint {
	return wire.OutPoint{Hash: c.tx.TxHash(), Index: c.outputs[htlc].Output}
}

func (c *bare) sign(key curve.Scalar, tx *wire.MsgTx, htlc int) (sig curve.Signature, script []byte) {
	script = c.keys.HTLCScript(c.htlcs[htlc])
	return curvetest.Sign(key, bolt3.NewHasher(tx).SigHash(0, script, c.htlcs[htlc].Amount.Sat())), script
}

// direct is a spend by the end that did not publish the commitment. branch is the item that selects its path.
func (c *bare) direct(htlc int, key curve.Scalar, branch []byte, sequence uint32) *wire.MsgTx {
	tx := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{{PreviousOutPoint: c.outPoint(htlc), Sequence: sequence}}}
	tx.AddTxOut(wire.NewTxOut(48_000, chaintest.Anyone))
	if branch == nil {
		tx.LockTime = c.htlcs[htlc].Expiry
	}
	sig, script := c.sign(key, tx, htlc)
	tx.TxIn[0].Witness = wire.TxWitness{bolt3.WitnessSignature(sig, txscript.SigHashAll), branch, script}
	return tx
}

func (c *bare) prepaid(htlc int, preimage []byte, sequence uint32) *wire.MsgTx {
	tx := c.keys.PrepaidTx(c.htlcs[htlc], c.outPoint(htlc), bareDelay)
	tx.TxIn[0].Sequence = sequence
	sig, script := c.sign(c.ownerKey, tx, htlc)
	tx.TxIn[0].Witness = bolt3.PrepaidWitness(script, c.sigs.HTLCs[c.outputs[htlc].PrepaidSig], sig, preimage)
	return tx
}

func (c *bare) withCoin(htlc int, sequence uint32) *wire.MsgTx {
	tx := c.keys.HTLCTx(c.htlcs[htlc], c.outPoint(htlc), bareDelay)
	tx.TxIn[0].Sequence = sequence
	tx.AddTxIn(chaintest.Spend([]wire.OutPoint{c.coin}, 1).TxIn[0])
	sig, script := c.sign(c.ownerKey, tx, htlc)
	tx.TxIn[0].Witness = bolt3.HTLCWitness(script, c.sigs.HTLCs[htlc], sig, nil)
	return tx
}

var (
	windowedOffer   = bolt3.HTLC{Offered: true, Windowed: true}
	windowedReceipt = bolt3.HTLC{Windowed: true}
)

func TestBtcdRefusesEachTimeoutUntilBothTheWindowAndTheExpiryHavePassed(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]struct {
		expiresIn int32
		refusal   string
	}{"the window ends last": {-10, "sequence locks"}, "the expiry comes last": {200, "not finalized"}} {
		inEachScheme(t, name, func(t *testing.T, scheme bolt3.Scheme) {
			c := mineBare(t, scheme, last.expiresIn, windowedOffer, windowedOffer, windowedReceipt)
			timeouts := func(sequence uint32) map[string]*wire.MsgTx {
				return map[string]*wire.MsgTx{
					"the HTLC-timeout with a coin":          c.withCoin(0, sequence),
					"the prepaid HTLC-timeout":              c.prepaid(1, nil, sequence),
					"the timeout on the payee's commitment": c.direct(2, c.otherKey, nil, sequence),
				}
			}
			mined := c.Height()
			lastSafe := risk.Timelock{Expiry: c.htlcs[0].Expiry, Windowed: true}.LastSafeBlock(mined)
			c.Mine(int(lastSafe - 1 - mined))
			c.refuses(timeouts(bolt3.ClaimWindow), last.refusal)
			c.Mine(1)
			for _, sequence := range []uint32{1, bolt3.ClaimWindow - 1, bolt3.ClaimWindow | wire.SequenceLockTimeDisabled} {
				c.refuses(timeouts(sequence), "failed to validate input")
			}
			c.mines(timeouts(bolt3.ClaimWindow))
		})
	}
}

func TestBtcdMinesClaimsAndPenaltiesOfBothKindsOfHTLCAtOnce(t *testing.T) {
	t.Parallel()
	inEachScheme(t, "all", func(t *testing.T, scheme bolt3.Scheme) {
		c := mineBare(t, scheme, 50, windowedOffer, windowedReceipt, windowedOffer, windowedReceipt, bolt3.HTLC{Offered: true}, bolt3.HTLC{})
		txs := map[string]*wire.MsgTx{
			"the claim on the payer's commitment": c.direct(0, c.otherKey, barePreimage[:], 1),
			"the claim on the payee's":            c.prepaid(1, barePreimage[:], 1),
		}
		for i := 2; i < len(c.htlcs); i++ {
			txs[fmt.Sprint("the penalty of HTLC ", i)] = c.spend(c.tx, c.outputs[i].Output, c.revocation, c.keys.HTLCPenalty(c.secret, c.htlcs[i]))
		}
		c.mines(txs)
	})
}

// The phone gets a plain HTLC each way while both ends run 0.3.0, and a windowed one once they are upgraded.
func TestBtcdPenaltyOfACommitmentWithBothKindsOfHTLC(t *testing.T) {
	releases := os.Getenv("SPLICED_RELEASES")
	if releases == "" {
		t.Skip("set SPLICED_RELEASES to a folder that has 3576d47a/spliced")
	}
	b := onBtcd(t, "estimatefee", 0)
	b.Release = filepath.Join(releases, "3576d47a", "spliced")
	b.hub = b.InitNode("old hub", 1, "--hub", "--listen", clitest.FreeAddrs(1), "--settle-every", "never")[0]
	clitest.Start(b.hub)
	b.hub.Fund(5e7, 5e6, 5e6, 5e6, 5e6, 5e6)
	b.confirm()
	phone := b.InitNode("phone", 1)[0]
	b.phones = append(b.phones, phone)
	clitest.Start(phone)
	b.connect(phone)
	b.Broadcast(clitest.Answer[pb.OpenChannelsResponse](b.hub, "open", "--push", sat(capacity/2), phone.ID, sat(capacity)).Txid)
	b.confirm()
	b.rest()
	asksFor := func(delta uint32) {
		b.Until("the hub has named its delta", func() bool { return channelsOf(phone)[0].GetHint().GetPolicy().GetExpiryDeltaBlocks() == delta })
	}
	asksFor(80) // the default of 0.3.0
	plainIn, plainOut := b.hold(b.hub, phone, 50_000), b.hold(phone, b.hub, 60_000)
	for _, m := range []*clitest.Machine{phone, b.hub} {
		m.Kill()
		m.Program = ""
	}
	clitest.Start(phone, b.hub)
	asksFor(risk.DefaultExpiryDelta + bolt3.ClaimWindow)
	windowedIn := b.hold(b.hub, phone, 70_000)

	punishOpen(b, usualRate, func() {
		phone.Text("invoice", "settle", plainIn)
		phone.Text("invoice", "settle", windowedIn)
		b.hub.Text("invoice", "settle", plainOut)
	})
	var penalties, windows int
	for _, tx := range b.minedSince(0) {
		if w := tx.TxIn[0].Witness; spendKind(w) == "penalty of an HTLC" {
			script, _ := txscript.DisasmString(bolt3.WitnessScript(w))
			penalties, windows = penalties+1, windows+strings.Count(script, "OP_2DROP")
		}
	}
	require.Equal(t, []int{4, 1}, []int{penalties, windows}, "only the payee's script shows a window")
}
