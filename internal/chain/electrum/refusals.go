package electrum

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// A close offers its transactions again in every block, and most cannot be valid: it has a commitment for each candidate of a splice.
// ElectrumX charges for each refusal, and bans a client in the end. So a transaction that such a server will probably refuse is sent
// only while an allowance lasts. Any other is sent at once, whatever has been spent. See journal/bugs/refused-broadcasts.md.

const (
	// A transaction whose parent the server seems to lack is sent while orphanReserve of the allowance is left, and one that spends
	// what a refused one did while retryReserve is. So the first kind cannot starve the second.
	orphanReserve, retryReserve = wholeAllowance - 4*refusalCost, wholeAllowance / 3
	// indexLag is how long a server may take to list a transaction that it has accepted.
	indexLag = silence
)

// missingInput has Bitcoin Core's words for an input that is spent, or whose transaction it lacks.
var missingInput = []string{"missingorspent", "Missing inputs", "missing-inputs"}

// verdictLog is what one server has lately said of our transactions.
type verdictLog struct {
	// accepted has when it took each transaction, or found it only too cheap, and zero for one that it did not.
	accepted map[chainhash.Hash]time.Time
	// refusals are by a transaction's first input, which its replacements share.
	refusals map[wire.OutPoint]error
}

// note takes the verdict on a transaction that has been sent or held back.
func (l *verdictLog) note(out *outgoing, verdict error) {
	if l.accepted == nil || len(l.accepted) > maxOutbox {
		*l = verdictLog{map[chainhash.Hash]time.Time{}, map[wire.OutPoint]error{}}
	}
	l.accepted[out.id] = time.Time{}
	if verdict == nil || chain.BelowFloor(verdict) {
		l.accepted[out.id] = time.Now()
	}
	if !isHeldBack(verdict) {
		l.refusals[out.tx.TxIn[0].PreviousOutPoint] = verdict
	}
}

// heldBack is the verdict on a transaction that was not sent. It wraps the refusal that was expected.
type heldBack struct{ expected error }

func (h heldBack) Error() string {
	return fmt.Sprintf("it is held back, since the Electrum server bans a client that it refuses too often: %v", h.expected)
}

func (h heldBack) Unwrap() error { return h.expected }

func isHeldBack(verdict error) bool {
	_, held := errors.AsType[heldBack](verdict)
	return held
}

var errOrphan = &chain.RPCError{Code: chain.CodeVerify, Message: "missing-inputs"}

// lacksParent reports whether the server seems to lack a transaction that another spends from.
func (c *Client) lacksParent(one *server, tx *wire.MsgTx) bool {
	return slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool {
		parent := in.PreviousOutPoint.Hash
		at, offered := one.sent.accepted[parent]
		suspect := offered && at.IsZero() || one.findings != nil && one.findings.absent[parent] ||
			chain.Says(one.sent.refusals[in.PreviousOutPoint], missingInput...)
		return suspect && !c.has(one, parent)
	})
}

// has reports whether a transaction is mined, or is in a server's mempool, as far as is known without asking.
func (c *Client) has(one *server, id chainhash.Hash) bool {
	if time.Since(one.sent.accepted[id]) < indexLag {
		return true
	}
	for _, r := range c.readers {
		if slices.ContainsFunc(r.Read.Txs, func(tx chain.Receipt) bool { return tx.ID == id }) {
			return true
		}
	}
	if one.findings == nil {
		return false
	}
	for _, ids := range one.findings.waiting {
		if slices.Contains(ids, id) {
			return true
		}
	}
	return false
}

// holdBack returns the verdict on a transaction that must not be sent now, or nil.
func (c *Client) holdBack(one *server, tx *wire.MsgTx) error {
	if !one.broadcasts.covers(orphanReserve) && c.lacksParent(one, tx) {
		return heldBack{errOrphan}
	}
	if refusal := one.sent.refusals[tx.TxIn[0].PreviousOutPoint]; refusal != nil && !one.broadcasts.covers(retryReserve) {
		return heldBack{refusal}
	}
	return nil
}

// release sends what was held back for want of a parent that the server now lists.
func (c *Client) release(one *server) {
	for _, ids := range one.findings.waiting { // From now on its lists say whether it still has these.
		for _, id := range ids {
			delete(one.sent.accepted, id)
		}
	}
	for _, out := range c.outbox {
		if errors.Is(out.verdicts[one], errOrphan) && !c.lacksParent(one, out.tx) {
			delete(out.verdicts, one)
			one.session.posted.Ring()
		}
	}
}
