package splicing

import (
	"errors"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// maxGiven is far more than honest ends need, since a repeat of the same terms takes no place.
const maxGiven = 4 * maxCandidates

// givenCommitments lists the transactions of a standard splice on which we have signed the peer's commitment.
//
// The peer keeps that signature after an abort. A transaction does not say whose its coins are, and replacements share
// their funding keys, so the same txid can come again with our money counted as the peer's, or the other way round.
// Other splices, and each roll call of a settlement, have a fresh key of ours, and so txids of their own.
type givenCommitments struct {
	List []givenCommitment `cbor:"1,keyasint"`
	// Whole is false for a splice that began under format 4 or 5, which kept no list.
	Whole bool `cbor:"2,keyasint"`
}

type givenCommitment struct {
	TxID chainhash.Hash `cbor:"1,keyasint"`
	// Delta is what it adds to our balance.
	Delta ln.Sat `cbor:"2,keyasint"`
}

// admit enters a commitment that we are about to sign, unless the peer may hold another with other balances.
func (g *givenCommitments) admit(id chainhash.Hash, delta ln.Sat) error {
	switch i := slices.IndexFunc(g.List, func(given givenCommitment) bool { return given.TxID == id }); {
	case i >= 0 && g.List[i].Delta != delta:
		return errors.New("we have signed other balances on that transaction")
	case i >= 0:
	case len(g.List) >= maxGiven:
		return errors.New("too many replacements have been aborted")
	default:
		g.List = append(g.List, givenCommitment{id, delta})
	}
	return nil
}

// mayJoin reports whether a request can be put in. With part of the list missing, the peer may hold a commitment
// that counts it as its own, so it waits for the next splice.
func (s *standardSplice) mayJoin(r *request) bool { return s == nil || s.Given.Whole || r.carried() }
