package electrum

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
)

// These methods download and check transactions. Any goroutine may call them.

type txSet map[chainhash.Hash]*wire.MsgTx

// fetch is download for those that are not in the server's cache.
func (s *session) fetch(ids ...chainhash.Hash) (txSet, error) {
	found := txSet{}
	cached := func(id chainhash.Hash) bool {
		found[id] = s.server.txs.get(id)
		return found[id] != nil
	}
	rest, err := s.download(nil, slices.DeleteFunc(slices.Clone(ids), cached)...)
	maps.Copy(found, rest)
	return found, err
}

// download leaves out the transactions that the server says it does not have, or finds too large. spent is as for decodeTx.
func (s *session) download(spent func(wire.OutPoint) *wire.TxOut, ids ...chainhash.Hash) (txSet, error) {
	ids = slices.DeleteFunc(slices.Clone(ids), s.withholds)
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), func(a, b chainhash.Hash) int { return slices.Compare(a[:], b[:]) }))
	raws, requests := make([]chain.Hex, len(ids)), make([]*request, len(ids))
	for i, id := range ids {
		requests[i] = newRequest(&raws[i], "blockchain.transaction.get", id)
	}
	if err := s.batch(requests...); err != nil {
		return nil, err
	}
	txs := txSet{}
	for i, r := range requests {
		if chain.Says(r.refusal, "No such", "no such", "not found", "missing transaction") {
			continue
		} else if chain.Says(r.refusal, "too large") {
			s.tooLarge.Store(ids[i], true)
			continue
		} else if r.refusal != nil {
			return nil, r.refusal
		}
		tx, err := decodeTx(ids[i], raws[i], spent)
		if err != nil {
			return nil, s.fail(err)
		}
		txs[ids[i]] = tx
		s.server.txs.add(ids[i], tx)
	}
	return txs, nil
}

// withholds reports whether the server has found a transaction too large to give.
func (c *conn) withholds(id chainhash.Hash) bool {
	_, refused := c.tooLarge.Load(id)
	return refused
}

// withTrueWitnesses returns tx if it passes checkWitnesses. If not, it is downloaded again, since decodeTx may have left one out.
func (s *session) withTrueWitnesses(id chainhash.Hash, tx *wire.MsgTx, spent func(wire.OutPoint) *wire.TxOut) (*wire.MsgTx, error) {
	forgery := checkWitnesses(tx, spent)
	if forgery == nil {
		return tx, nil
	}
	own, err := s.download(spent, id)
	if err != nil {
		return nil, err
	}
	if own[id] == nil {
		return nil, forgery
	}
	return own[id], checkWitnesses(own[id], spent)
}

// locate proves that transactions are in their blocks, and returns their positions there.
func (s *session) locate(in *headers, txs ...chain.Receipt) ([]int, error) {
	var requests []*request
	proofs, coinbases := make([]proof, len(txs)), map[int32]*coinbaseProof{}
	for i, tx := range txs {
		if !in.spans(tx.Height) {
			return nil, fmt.Errorf("it puts %v in block %d, of which there is no header", tx.ID, tx.Height)
		}
		requests = append(requests, newRequest(&proofs[i], "blockchain.transaction.get_merkle", tx.ID, tx.Height))
		if coinbases[tx.Height] == nil {
			coinbases[tx.Height] = new(coinbaseProof)
			requests = append(requests, newRequest(coinbases[tx.Height], "blockchain.transaction.id_from_pos", tx.Height, 0, true))
		}
	}
	if err := s.demand(requests...); err != nil {
		return nil, err
	}
	positions := make([]int, len(txs))
	for i, tx := range txs {
		root := in.at(tx.Height).MerkleRoot
		if err := cmp.Or(proofs[i].check(tx.ID, root), coinbases[tx.Height].checkDepth(proofs[i], root)); err != nil {
			return nil, err
		}
		positions[i] = int(proofs[i].Position)
	}
	return positions, nil
}

// minedTx is a transaction that has been proved to be in a block.
type minedTx struct {
	*chain.Tx
	block chain.Cursor
	// size is the footprint of its first download, whose witnesses may since have been replaced.
	size int
	// witnessed holds the outputs whose spends in it have passed checkWitnesses. It is replaced, and never changed.
	witnessed spentOutputs
}

type spentOutputs map[wire.OutPoint]*wire.TxOut

func (s spentOutputs) at(o wire.OutPoint) *wire.TxOut { return s[o] }

func (m minedTx) receipt() chain.Receipt { return chain.Receipt{Height: m.block.Height, ID: m.ID} }

// prove downloads mined transactions with their proofs. It leaves out those that the server withholds.
func (s *session) prove(wanted ...chain.Receipt) ([]minedTx, error) {
	lowest, ids := s.client.Tip().Height, make([]chainhash.Hash, len(wanted))
	for i, tx := range wanted {
		lowest, ids[i] = min(lowest, tx.Height), tx.ID
	}
	best, err := s.reach(lowest)
	if err != nil {
		return nil, err
	}
	positions, err := s.locate(best, wanted...)
	if err != nil {
		return nil, err
	}
	txs, err := s.fetch(ids...)
	if err != nil {
		return nil, err
	}
	var mined []minedTx
	for i, tx := range wanted {
		if body := txs[tx.ID]; body != nil {
			mined = append(mined, minedTx{Tx: &chain.Tx{MsgTx: body, ID: tx.ID, Index: positions[i]}, block: best.cursor(tx.Height), size: footprint(body)})
		} else if !s.withholds(tx.ID) {
			return nil, fmt.Errorf("it lists transaction %v, but does not give it", tx.ID)
		}
	}
	return mined, nil
}

type outputSet map[wire.OutPoint]knownOutput

// certain returns nil for an output that is unknown, or only a server's word.
func (set outputSet) certain(at wire.OutPoint) *wire.TxOut {
	if o := set[at]; o.Certain {
		return o.Out
	}
	return nil
}

// resolve finds what outpoints stand for, from the cache or else from their transactions. It leaves out those that do not exist.
// hearsay says for which of them the servers' word will do. A peer can have any output cached so, by naming it in a draft.
func (s *session) resolve(outpoints []wire.OutPoint, hearsay func(wire.OutPoint) bool) (outputSet, error) {
	set := outputSet{}
	var ids []chainhash.Hash
	for _, at := range outpoints {
		if o := s.client.cache.output(at); o.Certain || o.Out != nil && hearsay(at) {
			set[at] = o
		} else {
			ids = append(ids, at.Hash)
		}
	}
	parents, err := s.fetch(ids...)
	for _, at := range outpoints {
		if out := parents.output(at); out != nil {
			set[at] = knownOutput{At: at, Out: out, Certain: true}
			s.client.cache.addOutput(set[at])
		}
	}
	return set, err
}

func anyOutput(wire.OutPoint) bool { return true }

func (txs txSet) output(at wire.OutPoint) *wire.TxOut {
	if tx := txs[at.Hash]; tx != nil && at.Index < uint32(len(tx.TxOut)) {
		return tx.TxOut[at.Index]
	}
	return nil
}

// askLists calls get_history or listunspent for each script. A list is nil if the server has not given it, and refusals then says why.
func (c *conn) askLists(method string, scripts []scriptHash) (lists map[scriptHash]*list[entry], refusals map[scriptHash]error, err error) {
	lists, refusals = map[scriptHash]*list[entry]{}, map[scriptHash]error{}
	var requests []*request
	for _, script := range scripts {
		if lists[script] == nil {
			lists[script] = new(list[entry])
			requests = append(requests, newRequest(lists[script], "blockchain.scripthash."+method, script))
		}
	}
	err = c.batch(requests...)
	for _, r := range requests {
		if script := r.Params[0].(scriptHash); *lists[script] == nil {
			refusals[script] = cmp.Or(r.refusal, errNoList)
		}
	}
	return lists, refusals, err
}

var errNoList = errors.New("it answers with no list")

// readLists is askLists for a look-up. It fails at a refusal that another try may not meet.
func (c *conn) readLists(method string, scripts []scriptHash) (map[scriptHash]*list[entry], error) {
	lists, refusals, err := c.askLists(method, scripts)
	for script, refusal := range refusals {
		if _, known := c.refused.Load(script); !known && !tooLong(refusal) {
			err = cmp.Or(err, refusal)
		}
	}
	return lists, err
}

// tooLong reports whether a server has refused a list for its length, which asking again would not change.
func tooLong(err error) bool {
	return chain.Says(err, "too large", "too many", "Too many", "index entries, query may take too long")
}

func spends(tx *wire.MsgTx, at wire.OutPoint) bool {
	return tx != nil && slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == at })
}
