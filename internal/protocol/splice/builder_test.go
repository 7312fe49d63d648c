package splice_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/sharedtest"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

type vectorSide struct {
	Inputs []struct {
		Serial   uint64 `json:"serial_id"`
		PrevTx   hexBytes
		Index    uint32 `json:"prevtx_vout"`
		Sequence uint32
	}
	Outputs []struct {
		Serial uint64 `json:"serial_id"`
		Sats   ln.Sat
		Script hexBytes
	}
}

// Only the construction applies, since we open no channel by dual funding.
func TestDualFundingVector(t *testing.T) {
	var v struct {
		LockTime         uint32
		Opener, Accepter vectorSide
		Unsigned         hexBytes `json:"unsigned_tx"`
		TxID             string
	}
	if err := json.Unmarshal(sharedtest.Read(t, "vectors/bolt3-dual-funding.json"), &v); err != nil {
		t.Fatal(err)
	}
	// The accepter's Builder gives its own input serial 1 and its output 3. The vector's are 11 and
	// 33, around the opener's 20, 30 and 44, so one of those is lowered to keep the same order.
	serials := map[uint64]uint64{20: 20, 30: 2, 44: 44}
	b := splice.NewBuilder(ln.ChannelID{}, false, wire.OutPoint{}, wire.TxOut{})
	for _, in := range v.Accepter.Inputs {
		if err := b.AddInput(in.PrevTx, in.Index); err != nil {
			t.Fatal(err)
		}
	}
	for _, out := range v.Accepter.Outputs {
		b.AddOutput(wire.TxOut{Value: int64(out.Sats), PkScript: out.Script})
	}
	var turns []lnwire.Message
	for _, out := range v.Opener.Outputs {
		turns = append(turns, &lnwire.TxAddOutput{Serial: serials[out.Serial], Amount: out.Sats, Script: out.Script})
	}
	for _, in := range v.Opener.Inputs {
		turns = append(turns, &lnwire.TxAddInput{Serial: serials[in.Serial], PrevTx: in.PrevTx, PrevIndex: in.Index, Sequence: in.Sequence})
	}
	if err := play(b, append(turns, &lnwire.TxComplete{})...); err != nil || !b.Done() {
		t.Fatal(err, b.Done())
	}
	if tx := b.Tx(v.LockTime); !bytes.Equal(chain.EncodeTx(tx), v.Unsigned) || tx.TxHash().String() != v.TxID {
		t.Errorf("built %x, want %x", chain.EncodeTx(tx), []byte(v.Unsigned))
	}
}

// play gives an acceptor the initiator's turns.
func play(b *splice.Builder, turns ...lnwire.Message) error {
	for _, m := range turns {
		if err := b.Receive(m); err != nil {
			return err
		}
		b.Turn()
	}
	return nil
}

var (
	funding    = wire.OutPoint{Hash: [32]byte{1}, Index: 3}
	newFunding = wire.TxOut{Value: 1_000_000, PkScript: chaintest.Lock([]byte{2})}
	shared     = &lnwire.TxAddInput{PrevIndex: funding.Index, SharedTxID: &funding.Hash}
	address    = bolt3.KeyOutput(curve.Point{2})
)

func acceptor() *splice.Builder {
	return splice.NewBuilder(ln.ChannelID{}, false, funding, wire.TxOut{Value: 1_000_000, PkScript: chaintest.Anyone})
}

// coin is an input of 10,000 sat with a parent of its own.
func coin(serial uint64, script []byte) *lnwire.TxAddInput {
	parent := chaintest.Spend([]wire.OutPoint{{Index: uint32(serial)}}, 10_000)
	parent.TxOut[0].PkScript = script
	return &lnwire.TxAddInput{Serial: serial, PrevTx: chain.EncodeTx(parent)}
}

func output(serial uint64, amount ln.Sat, script []byte) *lnwire.TxAddOutput {
	return &lnwire.TxAddOutput{Serial: serial, Amount: amount, Script: script}
}

func TestBadTurns(t *testing.T) {
	edited := func(edit func(*lnwire.TxAddInput)) []lnwire.Message {
		m := coin(2, address)
		edit(m)
		return []lnwire.Message{m}
	}
	var endless []lnwire.Message
	for range 4096 {
		endless = append(endless, output(2, 1000, address), &lnwire.TxRemoveOutput{Serial: 2})
	}
	for name, turns := range map[string][]lnwire.Message{
		"our parity on an input":  {coin(5, address)},
		"our parity on an output": {output(5, 1000, address)},
		"an input's serial twice": {shared, coin(0, address)},
		"an output's twice":       {output(2, 1000, address), output(2, 2000, address)},
		"a coin twice":            {coin(2, address), &lnwire.TxAddInput{Serial: 4, PrevTx: coin(2, address).PrevTx}},
		"not segwit":              {coin(2, []byte{0x51})},
		"no such output":          edited(func(m *lnwire.TxAddInput) { m.PrevIndex = 1 }),
		"prevtx cut short":        edited(func(m *lnwire.TxAddInput) { m.PrevTx = m.PrevTx[:30] }),
		"prevtx runs on":          edited(func(m *lnwire.TxAddInput) { m.PrevTx = append(m.PrevTx, 0) }),
		"not replaceable":         edited(func(m *lnwire.TxAddInput) { m.Sequence = 0xfffffffe }),
		"another funding":         {&lnwire.TxAddInput{PrevIndex: funding.Index + 1, SharedTxID: &funding.Hash}},
		"dust":                    {output(2, 293, address)},
		"removing ours":           {&lnwire.TxRemoveOutput{Serial: 1}},
		"removing nothing":        {&lnwire.TxRemoveInput{Serial: 2}},
		"4096 additions":          endless,
	} {
		b := acceptor()
		b.AddOutput(wire.TxOut{Value: 1000, PkScript: address})
		if err := play(b, turns[:len(turns)-1]...); err != nil && name != "4096 additions" {
			t.Errorf("%s: refused too early: %v", name, err)
		} else if err == nil && play(b, turns[len(turns)-1]) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestTurnsAlternateUntilTwoCompletesInARow(t *testing.T) {
	b := acceptor()
	b.AddOutput(wire.TxOut{Value: 1000, PkScript: address})
	if b.Turn() != nil {
		t.Error("the acceptor spoke first")
	}
	if err := play(b, &lnwire.TxComplete{}, shared); err != nil || b.Done() {
		t.Fatalf("done after completes that were not consecutive: %v", err)
	}
	if err := play(b, &lnwire.TxComplete{}); err != nil || !b.Done() || b.Receive(shared) == nil {
		t.Errorf("not done after two in a row: %v", err)
	}
}

func finish(terms splice.Terms, turns ...lnwire.Message) error {
	b := acceptor()
	if err := play(b, append(turns, &lnwire.TxComplete{})...); err != nil {
		return err
	}
	terms.Funding = newFunding
	_, _, err := b.Finish(terms)
	return err
}

func TestHazard01AtMost252InputsAndOutputs(t *testing.T) {
	for _, c := range [][2]uint64{{252, 252}, {253, 252}, {252, 253}} {
		turns := []lnwire.Message{shared, output(0, 1_000_000, newFunding.PkScript)}
		for i := range c[0] - 1 {
			turns = append(turns, coin(2*i+2, address))
		}
		for i := range c[1] - 1 {
			turns = append(turns, output(2*i+2, 5000, address))
		}
		if err := finish(splice.Terms{FeeRate: 1000}, turns...); (err == nil) != (c[0]+c[1] == 504) {
			t.Errorf("%d inputs and %d outputs: %v", c[0], c[1], err)
		}
	}
}

func TestHazard02AParentThatDoesNotFitIsRefusedUpFront(t *testing.T) {
	for _, size := range []int{splice.MaxPrevTx, splice.MaxPrevTx + 1} {
		parent := chaintest.Spend([]wire.OutPoint{{}}, 10_000, 0)
		parent.TxIn[0].Witness, parent.TxOut[1].PkScript = nil, make([]byte, 1000)
		parent.TxOut[1].PkScript = make([]byte, 1000+size-parent.SerializeSize())
		b := splice.NewBuilder(ln.ChannelID{}, true, funding, newFunding)
		err := b.AddInput(chain.EncodeTx(parent), 0)
		if (err == nil) != (size == splice.MaxPrevTx) || err == nil && len(lnwire.Encode(nil, b.Turn())) > lnwire.MaxSize {
			t.Errorf("a parent of %d bytes: %v", size, err)
		}
	}
}

func TestChecksOnTheWholeTransaction(t *testing.T) {
	channel, pays := output(0, 1_000_000, newFunding.PkScript), coin(2, address)
	for want, c := range map[string]struct {
		terms splice.Terms
		turns []lnwire.Message
	}{
		"":                 {splice.Terms{FeeRate: 5000, MinFee: 10_000}, []lnwire.Message{shared, channel, pays}},
		"does not spend":   {splice.Terms{}, []lnwire.Message{channel, pays}},
		"0 funding":        {splice.Terms{}, []lnwire.Message{shared, pays}},
		"2 funding":        {splice.Terms{}, []lnwire.Message{shared, channel, output(2, 1_000_000, newFunding.PkScript)}},
		"owes":             {splice.Terms{FeeRate: 13_000}, []lnwire.Message{shared, channel, pays}},
		"pays -1 sat":      {splice.Terms{}, []lnwire.Message{shared, channel, pays, output(2, 10_001, address)}},
		"last transaction": {splice.Terms{MinFee: 10_001}, []lnwire.Message{shared, channel, pays}},
		"too little":       {splice.Terms{}, []lnwire.Message{shared, channel, pays, output(2, 9900, address)}},
	} {
		if err := finish(c.terms, c.turns...); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAShareAddsUp(t *testing.T) {
	const rate, common = 1000, 700
	for amount := ln.Sat(-3000); amount < 12_000; amount += 37 {
		coins := []wallet.Coin{{Amount: 10_000}}
		s, short := splice.Plan(amount, address, coins, rate, common)
		if short > 0 {
			coins[0].Amount += short
			if s, short = splice.Plan(amount, address, coins, rate, common); short != 0 {
				t.Fatalf("%d sat: still short by %d", amount, short)
			}
		}
		left, weight := wallet.Sum(s.Coins)-s.Delta, common+ln.Weight(len(s.Coins))*bolt3.KeyInputWeight
		for _, out := range s.Outputs {
			left, weight = left-ln.Sat(out.Value), weight+bolt3.OutputWeight(out.PkScript)
		}
		if owed := ln.FeeRate(rate).Fee(weight); left != s.Fee || s.Fee < owed || s.Fee > owed+2*splice.MinOutput {
			t.Fatalf("%d sat: %+v leaves %d for a fee of %d", amount, s, left, owed)
		}
	}
}

func TestThePeersWitnessesMustSignEverything(t *testing.T) {
	key, _ := btcec.PrivKeyFromBytes([]byte{7})
	keyScript := bolt3.KeyOutput(curve.Point(key.PubKey().SerializeCompressed()))
	taproot, _ := txscript.PayToTaprootScript(txscript.ComputeTaprootKeyNoScript(key.PubKey()))
	for _, script := range [][]byte{keyScript, taproot} {
		for _, kind := range []txscript.SigHashType{txscript.SigHashAll, txscript.SigHashNone, txscript.SigHashAll | txscript.SigHashAnyOneCanPay} {
			b := acceptor()
			_ = play(b, shared, output(0, 1_000_000, newFunding.PkScript), coin(2, script), &lnwire.TxComplete{})
			tx, result, err := b.Finish(splice.Terms{Funding: newFunding})
			if err != nil {
				t.Fatal(err)
			}
			spent := txscript.NewMultiPrevOutFetcher(nil)
			for _, in := range result.Inputs {
				spent.AddPrevOut(in.OutPoint, &in.Spends)
			}
			hashes := txscript.NewTxSigHashes(tx, spent)
			witness, _ := txscript.WitnessSignature(tx, hashes, 1, 10_000, script, kind, key, true)
			if txscript.IsPayToTaproot(script) {
				witness, _ = txscript.TaprootWitnessSignature(tx, hashes, 1, 10_000, script, kind, key)
			}
			if err := result.AttachPeer(tx, []wire.TxWitness{witness}); (err == nil) != (kind == txscript.SigHashAll) {
				t.Errorf("script %x, signature hash type %v: %v", script[:2], kind, err)
			}
		}
	}
}

// A peer with two channels could have both sign one transaction, in which one output serves as the splice-out of each.
func TestWeAddNoOutputBesideWhatMayBeAnotherChannel(t *testing.T) {
	other := bolt3.FundingOutput(curve.Point{2}, curve.Point{3})
	for _, paysOut := range []bool{false, true} {
		b := acceptor()
		if paysOut {
			b.AddOutput(wire.TxOut{Value: 2000, PkScript: address})
		}
		_ = play(b, shared, output(0, 1_000_000, newFunding.PkScript), coin(2, other), &lnwire.TxComplete{})
		if _, _, err := b.Finish(splice.Terms{Funding: newFunding}); (err != nil) != paysOut {
			t.Errorf("with an output of ours: %v. Got %v", paysOut, err)
		}
	}
}

func TestThePeersWitnessesMustRelay(t *testing.T) {
	dropAll := func(items, size int) (script []byte, witness wire.TxWitness) {
		for range items {
			script, witness = append(script, txscript.OP_DROP), append(witness, make([]byte, size))
		}
		return append(script, txscript.OP_TRUE), witness
	}
	for _, c := range []struct {
		items, size, padding int
		taproot, annex       bool
		relays               bool
	}{
		{items: 100, size: 80, relays: true},
		{items: 101, size: 1},
		{items: 1, size: 81},
		{padding: 47, relays: true},
		{padding: 48},
		{taproot: true, items: 101, size: 80, padding: 48, relays: true},
		{taproot: true, items: 1, size: 81},
		{taproot: true, annex: true},
	} {
		script, witness := dropAll(c.items, c.size)
		for range c.padding {
			script = append(append(append(script, 74), make([]byte, 74)...), txscript.OP_DROP)
		}
		lock := bolt3.ScriptOutput(script)
		witness = append(witness, script)
		if c.taproot {
			key, _ := btcec.PrivKeyFromBytes([]byte{7})
			tree := txscript.AssembleTaprootScriptTree(txscript.NewBaseTapLeaf(script))
			root, block := tree.RootNode.TapHash(), tree.LeafMerkleProofs[0].ToControlBlock(key.PubKey())
			control, _ := block.ToBytes()
			lock, _ = txscript.PayToTaprootScript(txscript.ComputeTaprootOutputKey(key.PubKey(), root[:]))
			witness = append(witness, control)
		}
		if c.annex {
			witness = append(witness, []byte{txscript.TaprootAnnexTag})
		}
		b := acceptor()
		_ = play(b, shared, output(0, 1_000_000, newFunding.PkScript), coin(2, lock), &lnwire.TxComplete{})
		tx, result, err := b.Finish(splice.Terms{Funding: newFunding})
		if err != nil {
			t.Fatal(err)
		}
		if err := result.AttachPeer(tx, []wire.TxWitness{witness}); (err == nil) != c.relays {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
