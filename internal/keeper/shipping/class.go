package shipping

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// class says how long an effect waits, after its record is on the device's own disk.
type class uint8

const (
	// binding waits until the vault has acknowledged its record. It is the class of all that this file does not name.
	binding class = iota
	// ahead may leave sooner while the head is open, within the window.
	ahead
	// read is ahead, once the vault has the binding changes that it could show. Without the vault it is free.
	read
	// claim is free. Only a superseded device drops one, if it would be the first word of a payment that its successor may lack.
	claim
	// free does not wait.
	free
)

// effect is one that the gate holds.
type effect struct {
	class class
	// One of run and call is set.
	run    func()
	call   *group.Call
	answer any
	// repeat marks the answer to a call that was passed on with a refusal, and so has begun nothing.
	repeat bool
	// toPeer keeps it behind the earlier ones of its kind.
	toPeer bool
	usage
	// txid is set for a broadcast, which waits only for the record behind that transaction's first.
	txid []byte
	// hashes has that of the payment which it reports as received, or those whose preimages a claim shows.
	hashes []ln.Hash
	// noted says that the journal has that payment as unreported.
	noted bool
	// seq is the record that it rests on, and shows the last with a binding effect before a read.
	seq, shows uint64
}

// promises reports whether a repeated call could tell of what the effect binds the node to.
func (e *effect) promises() bool {
	return e.class == binding && !e.repeat && (e.call != nil || e.toPeer || e.txid != nil)
}

// usage is what effects take of the window.
type usage struct{ signatures, revocations int }

func (u *usage) add(other usage) {
	u.signatures += other.signatures
	u.revocations += other.revocations
}

func (u usage) most() int { return max(u.signatures, u.revocations) }

// classify takes what group.Env.Emit is told.
func classify(about any) effect {
	switch a := about.(type) {
	case group.Free, *op.Pause:
		return effect{class: free}
	case *[]lnwire.Message:
		return classifyMessages(*a)
	case *wire.MsgTx:
		txid := a.TxHash()
		return effect{txid: txid[:]}
	case []*wire.TxIn:
		e := effect{class: claim}
		for _, in := range a {
			if preimage, shown := bolt3.PreimageIn(in.Witness); shown {
				e.hashes = append(e.hashes, preimage.Hash())
			}
		}
		return e
	case *op.Channel:
		return effect{class: ahead}
	case *op.Payment:
		return aheadIf(a.Status == op.PaymentPending || a.Status == op.PaymentSucceeded)
	case *op.Invoice:
		if a.Status == op.InvoicePaid {
			return effect{class: ahead, hashes: []ln.Hash{a.Hash}}
		}
	}
	return effect{}
}

func aheadIf(may bool) effect {
	if may {
		return effect{class: ahead}
	}
	return effect{}
}

func classifyAnswer(request, answer any) effect {
	if reads(request) {
		return effect{class: read}
	}
	switch a := answer.(type) {
	case *op.Payment:
		return aheadIf(a.Status == op.PaymentSucceeded)
	case *op.Bound: // It stays inside the node, and a payment follows it.
		return effect{class: read}
	}
	return effect{}
}

// reads reports whether a request needs nothing of the vault.
func reads(request any) bool { return !op.EffectOf(request).Serves() }

// classifyMessages takes one write to a peer.
func classifyMessages(messages []lnwire.Message) effect {
	e := effect{class: ahead, toPeer: true}
	for _, m := range messages {
		if !runsAhead[m.Type()] {
			return effect{toPeer: true}
		}
		switch m := m.(type) {
		case *lnwire.StartBatch: // Its signatures are all for one commitment number.
			e.signatures -= int(m.Size) - 1
		case *lnwire.CommitmentSigned:
			e.signatures++
		case *lnwire.RevokeAndAck:
			e.revocations++
		}
	}
	return e
}

var runsAhead = map[lnwire.Type]bool{
	// A payment, and the upkeep of commitments that travels with one.
	lnwire.TypeUpdateAddHTLC: true, lnwire.TypeUpdateAddShort: true, lnwire.TypeUpdateFulfillHTLC: true, lnwire.TypeUpdateFailHTLC: true,
	lnwire.TypeUpdateFailMalformedHTLC: true, lnwire.TypeUpdateFee: true, lnwire.TypeStartBatch: true, lnwire.TypeCommitmentSigned: true,
	lnwire.TypeRevokeAndAck: true, lnwire.TypeAdmissionRequest: true, lnwire.TypeHurry: true, lnwire.TypeAllowance: true,
	lnwire.TypeAllowanceAck: true, lnwire.TypeFeeEstimate: true, lnwire.TypeAskHeight: true, lnwire.TypeHeight: true, lnwire.TypePeerStorage: true,

	// A splice, before its input signatures.
	lnwire.TypeStfu: true, lnwire.TypeSpliceInit: true, lnwire.TypeSpliceAck: true, lnwire.TypeTxInitRBF: true, lnwire.TypeTxAckRBF: true,
	lnwire.TypeTxAddInput: true, lnwire.TypeTxAddOutput: true, lnwire.TypeTxRemoveInput: true, lnwire.TypeTxRemoveOutput: true,
	lnwire.TypeTxComplete: true, lnwire.TypeRollAnswer: true, lnwire.TypeAskDraftScripts: true, lnwire.TypeDraftAck: true,
	lnwire.TypeAttemptQuiet: true, lnwire.TypeAttemptSigned: true,
}

// opens reports whether a payment is likely to follow a request.
func opens(request any) bool {
	switch r := op.Unscoped(request).(type) {
	case *op.Keyed:
		return opens(r.Request)
	case *op.Pay, *op.BindKey, *op.AddInvoice, *op.QuotePay, *op.QuoteSplice:
		return true
	}
	return false
}
