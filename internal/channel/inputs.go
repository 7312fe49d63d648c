package channel

import (
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/letters"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/wallet"
)

// signable reports whether input signatures for k may be made or accepted: only while we hold the
// peer's signature on our current commitment for it.
func (c *Channel) signable(k *candidate) bool {
	return k != nil && k.Sent && k.Got && !k.DeadSent && c.commits.SigsOn(&k.Funding) != nil
}

// signInputs signs the channel's funding, at input shared of k's transaction, and our coins.
func (c *Channel) signInputs(k *candidate, shared int, inputs []int, coins []wallet.Coin) *lnwire.TxSignatures {
	id := k.OutPoint.Hash
	hasher := c.env.Ledger.Hasher(id)
	sig := c.sign(c.fundingKey(c.Funding), c.Funding.spendHash(hasher, shared))
	m := &lnwire.TxSignatures{On: c.on(), TxID: id, SharedSignature: &sig}
	for i, coin := range coins {
		m.Witnesses = append(m.Witnesses, wallet.Sign(c.env.Curve, c.env.Ring, hasher, inputs[i], coin))
	}
	if !k.Signed {
		k.Signed = true
		c.changed()
	}
	return m
}

// verifyShared checks the peer's signature for spending the channel's funding.
func (c *Channel) verifyShared(m *lnwire.TxSignatures, input int) error {
	if m.SharedSignature == nil || !c.verify(c.Funding.RemoteKey, c.Funding.spendHash(c.env.Ledger.Hasher(m.TxID), input), *m.SharedSignature) {
		return errors.New("tx_signatures has no valid signature for the channel's funding")
	}
	return nil
}

func (c *Channel) receiveAsk(m *lnwire.AskSignatures) {
	if k := c.candidate(m.TxID); c.signable(k) && k.Standard == nil && !c.beaten(k) {
		at, _ := c.layout().Locate(c.env.Ledger.Tx(m.TxID))
		c.send(c.signInputs(k, at.Input, at.Coins, c.Part.Member.Coins))
	}
}

// receiveMemberSignatures records that the candidate can now confirm, and passes the channel's
// witnesses to the coordinator. They leave the hub only inside a complete transaction.
func (c *Channel) receiveMemberSignatures(k *candidate, m *lnwire.TxSignatures) error {
	if !c.signable(k) || !k.Asked || k.Signed {
		return nil
	}
	c.memberHeard()
	p := c.Part
	at, _ := c.layout().Locate(c.env.Ledger.Tx(m.TxID))
	if err := c.verifyShared(m, at.Input); err != nil {
		return err
	}
	if len(m.Witnesses) != len(p.Member.Coins) {
		return fmt.Errorf("%d witnesses for %d inputs", len(m.Witnesses), len(p.Member.Coins))
	}
	for i, coin := range p.Member.Coins {
		hash := c.env.Ledger.Hasher(m.TxID).SigHash(at.Coins[i], commit.KeyScriptCode(coin.Key), coin.Amount)
		sig, ok := keySignature(m.Witnesses[i])
		if !ok || !c.verify(coin.Key, hash, sig) {
			return fmt.Errorf("witness %d does not spend its coin with SIGHASH_ALL", i)
		}
		m.Witnesses[i] = commit.KeyWitness(coin.Key, sig)
	}
	ours := c.signInputs(k, at.Input, at.Coins[len(p.Member.Coins):], p.Hub.Coins)
	if p.Step == letters.Ask && p.Draft == m.TxID {
		shared := commit.FundingWitness(c.Funding.LocalKey, c.Funding.RemoteKey, *ours.SharedSignature, *m.SharedSignature)
		c.report(&letters.Report{Witnesses: slices.Concat([]wire.TxWitness{shared}, m.Witnesses, ours.Witnesses)})
	}
	return nil
}

// keySignature takes the SIGHASH_ALL signature out of a P2WPKH witness.
func keySignature(w wire.TxWitness) (curve.Signature, bool) {
	if len(w) != 2 || len(w[0]) == 0 || w[0][len(w[0])-1] != byte(txscript.SigHashAll) {
		return curve.Signature{}, false
	}
	sig, err := curve.ParseDER(w[0][:len(w[0])-1])
	return sig, err == nil
}
