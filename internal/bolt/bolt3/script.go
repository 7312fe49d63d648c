package bolt3

import (
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// script is a script being written. txscript's builder would allocate 500 bytes for each.
type script []byte

func newScript(size int) script { return make(script, 0, size) }

func (s script) op(codes ...byte) script { return append(s, codes...) }

// push takes 2 to 75 bytes.
func (s script) push(data []byte) script { return append(append(s, byte(len(data))), data...) }

func (s script) number(n uint32) script {
	switch {
	case n == 0:
		return s.op(txscript.OP_0)
	case n <= 16:
		return s.op(txscript.OP_1 + byte(n-1))
	}
	start := len(s)
	s = append(s, 0)
	for ; n > 0; n >>= 8 {
		s = append(s, byte(n))
	}
	if s[len(s)-1]&0x80 != 0 { // it would read as negative
		s = append(s, 0)
	}
	s[start] = byte(len(s) - start - 1)
	return s
}

const (
	// secretCheckSize is what FixedKeys adds to an HTLC's script.
	secretCheckSize = 24
	// MaxScript has room for the longest witness script, that of a received HTLC with a window and FixedKeys.
	MaxScript = 150 + secretCheckSize
)

// scriptRoom keeps a script on the stack, when only its hash is wanted.
type scriptRoom [MaxScript]byte

func (r *scriptRoom) start() script { return r[:0] }

func (s script) pushHash(hash [20]byte) script { return s.push(hash[:]) }

func keyHash(p curve.Point) [20]byte { return hashes.Hash160(p[:]) }

// scriptOutput is a P2WSH output script.
type scriptOutput [34]byte

func payTo(witnessScript []byte) scriptOutput {
	out := scriptOutput{txscript.OP_0, txscript.OP_DATA_32}
	*(*[32]byte)(out[2:]) = hashes.SHA256(witnessScript)
	return out
}

// queuePayTo is payTo for a script that was appended to the queue's text.
func queuePayTo(q *hashes.Queue, out *scriptOutput, text []byte) {
	out[0], out[1] = txscript.OP_0, txscript.OP_DATA_32
	q.SHA256((*[32]byte)(out[2:]), text)
}

// ScriptOutput returns the P2WSH output script for a witness script.
func ScriptOutput(witnessScript []byte) []byte {
	out := payTo(witnessScript)
	return out[:]
}

// WitnessSignature returns a signature as a witness carries it.
func WitnessSignature(sig curve.Signature, covers txscript.SigHashType) []byte {
	return append(sig.DER(), byte(covers))
}

// FundingScript returns the two-of-two witness script. The order of the keys does not matter.
func FundingScript(a, b curve.Point) []byte { return newScript(71).funding(a, b) }

func (s script) funding(a, b curve.Point) script {
	if !sorted(&a, &b) {
		a, b = b, a
	}
	return s.op(txscript.OP_2).push(a[:]).push(b[:]).op(txscript.OP_2, txscript.OP_CHECKMULTISIG)
}

// FundingOutput returns the output script of a funding output.
func FundingOutput(a, b curve.Point) []byte { return ScriptOutput(FundingScript(a, b)) }

// FundingWitness spends a funding output.
func FundingWitness(a, b curve.Point, sigA, sigB curve.Signature) wire.TxWitness {
	if !sorted(&a, &b) {
		sigA, sigB = sigB, sigA
	}
	return wire.TxWitness{nil, WitnessSignature(sigA, txscript.SigHashAll), WitnessSignature(sigB, txscript.SigHashAll), FundingScript(a, b)}
}

// KeyOutput returns the P2WPKH output script for a key.
func KeyOutput(p curve.Point) []byte { return newScript(22).op(txscript.OP_0).pushHash(keyHash(p)) }

// KeyScriptCode returns the script that a signature for a P2WPKH output covers.
func KeyScriptCode(p curve.Point) []byte {
	return newScript(25).op(txscript.OP_DUP, txscript.OP_HASH160).pushHash(keyHash(p)).op(txscript.OP_EQUALVERIFY, txscript.OP_CHECKSIG)
}

// KeyWitness spends a P2WPKH output.
func KeyWitness(p curve.Point, sig curve.Signature) wire.TxWitness {
	return wire.TxWitness{WitnessSignature(sig, txscript.SigHashAll), p[:]}
}

// AnchorScript returns the witness script of the anchor of the side with that funding key.
func AnchorScript(fundingKey curve.Point) []byte { return newScript(40).anchor(fundingKey) }

func (s script) anchor(fundingKey curve.Point) script {
	return s.push(fundingKey[:]).op(txscript.OP_CHECKSIG, txscript.OP_IFDUP,
		txscript.OP_NOTIF, txscript.OP_16, txscript.OP_CHECKSEQUENCEVERIFY, txscript.OP_ENDIF)
}

// RemoteScript returns the witness script of to_remote, which pays the side that did not publish.
func RemoteScript(payment curve.Point) []byte { return newScript(37).remote(payment) }

func (s script) remote(payment curve.Point) script {
	return s.push(payment[:]).op(txscript.OP_CHECKSIGVERIFY, txscript.OP_1, txscript.OP_CHECKSEQUENCEVERIFY)
}

// DelayedScript returns the witness script of to_local, and of the output of each HTLC transaction.
func (k *Keys) DelayedScript(delay uint16) []byte { return newScript(MaxScript).delayed(k, delay) }

func (s script) delayed(k *Keys, delay uint16) script {
	s = s.op(txscript.OP_IF)
	if k.Scheme.Fixed() {
		s = s.revealSecret(k)
	}
	if k.Scheme == TowerKeys {
		s = s.op(txscript.OP_IF).push(k.Revocation[:]).elseAfter(TowerDelay(delay), k.Tower)
	} else {
		s = s.push(k.Revocation[:])
	}
	return s.elseAfter(delay, k.Delayed).op(txscript.OP_CHECKSIG)
}

// elseAfter ends an OP_IF with a branch that waits for delay blocks, and then leaves key on the stack.
func (s script) elseAfter(delay uint16, key curve.Point) script {
	return s.op(txscript.OP_ELSE).number(uint32(delay)).op(txscript.OP_CHECKSEQUENCEVERIFY, txscript.OP_DROP).push(key[:]).op(txscript.OP_ENDIF)
}

// revealSecret requires the per-commitment secret.
func (s script) revealSecret(k *Keys) script {
	if k.Scheme == TowerKeys {
		return s.op(txscript.OP_RIPEMD160).pushHash(k.RevocationHash).op(txscript.OP_EQUALVERIFY)
	}
	return s.reveal(k.RevocationHash)
}

// HTLCScript returns the witness script of an HTLC output. The amount plays no part.
func (k *Keys) HTLCScript(h HTLC) []byte {
	return newScript(MaxScript).htlc(k, keyHash(k.Revocation), &h)
}

func (s script) htlc(k *Keys, revocationKeyHash [20]byte, h *HTLC) script {
	s = s.op(txscript.OP_DUP, txscript.OP_HASH160).pushHash(revocationKeyHash).
		op(txscript.OP_EQUAL, txscript.OP_IF)
	if k.Scheme.Fixed() { // The owner chooses this hash, so it must not choose the branch.
		s = s.op(txscript.OP_SWAP).revealSecret(k)
	}
	s = s.op(txscript.OP_CHECKSIG, txscript.OP_ELSE).
		push(k.OtherHTLC[:]).op(txscript.OP_SWAP, txscript.OP_SIZE).number(32).op(txscript.OP_EQUAL)
	if h.Offered {
		s = s.op(txscript.OP_NOTIF)
		if h.HasSecondStage() {
			s = s.op(txscript.OP_DROP).bothSign(k.OwnerHTLC)
		} else {
			s = s.op(txscript.OP_2DROP).number(uint32(h.RefundDelay)).op(txscript.OP_CHECKSEQUENCEVERIFY, txscript.OP_DROP).
				push(k.OwnerHTLC[:]).op(txscript.OP_CHECKSIG)
		}
		s = s.op(txscript.OP_ELSE).reveal(h.ScriptHash())
	} else {
		s = s.op(txscript.OP_IF).reveal(h.ScriptHash())
		if h.HasSecondStage() {
			s = s.bothSign(k.OwnerHTLC)
		} else {
			s = s.op(txscript.OP_DROP).push(k.OwnerHTLC[:]).op(txscript.OP_CHECKSIG)
		}
		s = s.op(txscript.OP_ELSE, txscript.OP_DROP).number(h.Expiry).op(txscript.OP_CHECKLOCKTIMEVERIFY)
		if h.Windowed { // one OP_2DROP keeps the claim within BOLT 3's SuccessWeight
			s = s.number(ClaimWindow).op(txscript.OP_CHECKSEQUENCEVERIFY, txscript.OP_2DROP)
		} else {
			s = s.op(txscript.OP_DROP)
		}
	}
	return s.op(txscript.OP_CHECKSIG, txscript.OP_ENDIF,
		txscript.OP_1, txscript.OP_CHECKSEQUENCEVERIFY, txscript.OP_DROP, txscript.OP_ENDIF)
}

// bothSign requires signatures for the key on top of the stack and for owner.
func (s script) bothSign(owner curve.Point) script {
	return s.op(txscript.OP_2, txscript.OP_SWAP).push(owner[:]).op(txscript.OP_2, txscript.OP_CHECKMULTISIG)
}

// reveal requires the preimage of a HASH160.
func (s script) reveal(hash [20]byte) script {
	return s.op(txscript.OP_HASH160).pushHash(hash).op(txscript.OP_EQUALVERIFY)
}

// ScriptHash returns the RIPEMD-160 of the payment hash.
func (h *HTLC) ScriptHash() [20]byte {
	if h.ShortHash != nil {
		return *h.ShortHash
	}
	return hashes.RIPEMD160(h.Hash)
}
