package chain

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/sys/bell"
)

// Incoming is an output of an unconfirmed transaction. Its sender can still replace it, and a server can make it up,
// so it is only ever shown to the user.
type Incoming struct {
	OutPoint wire.OutPoint
	Script   []byte
	Amount   ln.Sat
}

// MempoolIndex is a Source that can find unconfirmed payments.
type MempoolIndex interface {
	// Incoming returns those to some P2WPKH scripts, in any order. It answers quickly, with what it knows by then.
	Incoming(ctx context.Context, scripts [][]byte) []Incoming
}

const (
	// scanPatience is how long after the start of a scan a caller still waits for it.
	scanPatience = 250 * time.Millisecond
	// After a scan the server is left alone for scanRest times as long as that took, and at most for longestScanRest.
	scanRest        = 10
	longestScanRest = 20 * time.Second
	// scanLife is how long a scan is shown.
	scanLife = time.Minute
	// maxScanned is more transactions than Bitcoin Core's default mempool holds.
	maxScanned = 400_000
)

// mempoolScan holds the mempool's P2WPKH outputs. Bitcoin Core cannot search its mempool by script, so each
// transaction is downloaded once. That happens only while somebody asks.
type mempoolScan struct {
	wanted bell.Bell

	mu sync.Mutex
	// outputs is replaced and never changed. It was listed at that time.
	outputs map[chainhash.Hash][]Incoming
	listed  time.Time
	// done is closed at the end of the scan that is due, which was asked for at that time. It is nil if none is due.
	done  chan struct{}
	asked time.Time
}

var _ MempoolIndex = (*Client)(nil)

// Incoming implements MempoolIndex.
func (c *Client) Incoming(ctx context.Context, scripts [][]byte) (found []Incoming) {
	done, asked := c.scan.ask()
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(scanPatience - time.Since(asked)):
	}
	ours := make(map[string]bool, len(scripts))
	for _, script := range scripts {
		ours[string(script)] = true
	}
	for _, outputs := range c.scan.current() {
		for _, out := range outputs {
			if ours[string(out.Script)] {
				found = append(found, out)
			}
		}
	}
	return found
}

func (s *mempoolScan) ask() (done <-chan struct{}, asked time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.done == nil {
		s.done, s.asked = make(chan struct{}), time.Now()
		s.wanted.Ring()
	}
	return s.done, s.asked
}

func (s *mempoolScan) current() map[chainhash.Hash][]Incoming {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.listed) > scanLife {
		return nil
	}
	return s.outputs
}

func (c *Client) serveScans(ctx context.Context) {
	s := &c.scan
	var known map[chainhash.Hash][]Incoming
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wanted:
		}
		began := time.Now()
		var err error
		known, err = scanMempool(ctx, c.rpc, known)
		s.mu.Lock()
		if err == nil {
			s.outputs, s.listed = known, began
		} else {
			c.log.Debug("cannot look for unconfirmed deposits", "error", err)
		}
		close(s.done)
		s.done = nil
		s.mu.Unlock()
		select {
		case <-ctx.Done():
		case <-time.After(min(scanRest*time.Since(began), longestScanRest)):
		}
	}
}

// scanMempool downloads the transactions that are not known. After an error it still returns what the next scan can build on.
func scanMempool(ctx context.Context, at batcher, known map[chainhash.Hash][]Incoming) (map[chainhash.Hash][]Incoming, error) {
	var listed, unseen []chainhash.Hash
	if err := callAt(ctx, at, &listed, "getrawmempool"); err != nil {
		return known, err
	}
	outputs := map[chainhash.Hash][]Incoming{}
	for _, id := range listed[:min(len(listed), maxScanned)] {
		if paid, seen := known[id]; seen {
			outputs[id] = paid
		} else {
			unseen = append(unseen, id)
		}
	}
	return outputs, readTxs(ctx, at, unseen, func(id chainhash.Hash, tx *wire.MsgTx) {
		var paid []Incoming
		for n, out := range tx.TxOut {
			if txscript.IsPayToWitnessPubKeyHash(out.PkScript) {
				// The script is copied, since it shares its memory with the rest of the transaction.
				paid = append(paid, Incoming{wire.OutPoint{Hash: id, Index: uint32(n)}, bytes.Clone(out.PkScript), ln.Sat(out.Value)})
			}
		}
		outputs[id] = paid
	})
}
