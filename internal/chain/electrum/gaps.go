package electrum

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/chain"
)

// An honest server has limits, and anybody can pay a script past them. The rest is still delivered, but nothing is concluded from
// what is missing: a gap in a channel's output makes the node blind, and one in the wallet makes its balance incomplete.

// findGaps says why the server may not have shown the spend of a channel's output, and why not some other transaction of our own.
func (s *session) findGaps(q *chain.Query, f *chain.Filter, outputs outputSet, spends spenders) (gap, omission error) {
	for at := range f.Outputs {
		spend, answered := spends[at]
		switch out := outputs[at].Out; {
		case answered && s.keepsFrom(q, spend) && !txscript.IsPayToWitnessScriptHash(out.PkScript):
			omission = errTooLarge(spend.ID.hash)
		case answered && s.keepsFrom(q, spend):
			gap = errTooLarge(spend.ID.hash)
		case answered:
		case out == nil && s.withholds(at.Hash):
			gap = errTooLarge(at.Hash)
		case out == nil:
		case txscript.IsPayToWitnessScriptHash(out.PkScript):
			gap = cmp.Or(gap, s.gapIn(q, out.PkScript, at.Hash))
		default:
			omission = cmp.Or(omission, s.gapIn(q, out.PkScript, at.Hash))
		}
	}
	for script := range f.Scripts {
		omission = cmp.Or(omission, s.gapIn(q, []byte(script), chainhash.Hash{}))
	}
	return gap, omission
}

// keepsFrom reports whether the server withholds a transaction that no other has given the reader.
func (s *session) keepsFrom(q *chain.Query, e entry) bool {
	return s.withholds(e.ID.hash) && !slices.Contains(q.Read.Txs, e.receipt())
}

func errTooLarge(id chainhash.Hash) error {
	return fmt.Errorf("it finds transaction %v too large to give", id)
}

// gapIn says what is missing from a script's history, apart from a transaction that is of no interest.
func (s *session) gapIn(q *chain.Query, script []byte, apart chainhash.Hash) error {
	hash := hashScript(script)
	if refusal := s.refusalOf(hash); refusal != nil && !tooLong(refusal) {
		return fmt.Errorf("it refuses the history of script %x: %w", script, refusal)
	}
	if s.lacksHistory(hash) {
		return fmt.Errorf("it finds the history of script %x too long to give", script)
	}
	for _, e := range s.histories[hash].entries {
		if e.ID.hash != apart && s.keepsFrom(q, e) {
			return errTooLarge(e.ID.hash)
		}
	}
	return nil
}

// omission says why the wallet may own more than it shows, unless one independent server has given all for each reader.
func (c *Client) omission() (why string) {
	for _, r := range c.readers {
		var reason string
		for _, one := range c.servers {
			found := c.resultFor(one, r)
			if !one.Independent || found == nil {
				continue
			}
			if found.omission == nil {
				reason = ""
				break
			}
			reason = fmt.Sprintf("the wallet may have more coins than the Electrum server %s shows: %v", one.Addr, found.omission)
		}
		why = max(why, reason)
	}
	return why
}
