package tower

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/token"
)

// Config is all that a Tower can reach.
type Config struct {
	Rows   Rows
	Tokens token.Issuer
	Now    func() time.Time
	// Raise is given a *Breach or a *Sponsorship. The operator may be told only once the call's writes are durable.
	Raise func(event any)
}

// Tower has the tower's rules. It is not safe for concurrent use.
type Tower struct {
	Config
	progress progress
	// suspects is in order of number, and then of txid.
	suspects []*suspect
	// climbs has the claims that the last Act offered. After a restart each begins again at the market.
	climbs map[claimID]climb
	curve  *curve.Batch
}

type progress struct {
	// At is the last block that has been read.
	At chain.Cursor `cbor:"1,keyasint"`
	// Before has the hashes of the blocks before it, the newest last.
	Before []chainhash.Hash `cbor:"3,keyasint"`
	// PruneFrom is the key from which to look for channels to drop.
	PruneFrom []byte `cbor:"2,keyasint"`
	// Since is the height from which every commitment has been kept, whoever's it is. It is zero in a store of 0.6.0, which kept no strays.
	Since int32 `cbor:"4,keyasint,omitzero"`
	// HasPast is set by Adopt.
	HasPast bool `cbor:"5,keyasint,omitzero"`
}

// keptHashes is deeper than any reorg that Bitcoin has had.
const keptHashes = 100

// moveTo takes a block in place of any that it displaces. If the block does not follow the one that we have read below
// it, the Source has guessed the fork too high. The progress then goes back by one more, and moveTo reports false.
func (p *progress) moveTo(b *chain.Block) (follows bool) {
	read := append(p.Before, p.At.Hash)
	read = read[:max(0, len(read)-max(0, int(p.At.Height-b.Height+1)))]
	if n := len(read); b.Height <= p.At.Height && n >= 2 && read[n-1] != b.Prev {
		p.At, p.Before = chain.Cursor{Height: b.Height - 2, Hash: read[n-2]}, read[:n-2]
		return false
	}
	p.At, p.Before = b.Cursor, read[max(0, len(read)-keptHashes):]
	return true
}

// Open returns the Tower that the rows hold. A new one reads the blocks after tip.
func Open(cfg Config, tip chain.Cursor) *Tower {
	t := &Tower{Config: cfg, progress: progress{At: tip}, curve: curve.NewBatch()}
	if t.load([]byte{progressRow}, &t.progress); t.progress.Since == 0 {
		t.progress.Since = t.height() + 1
		t.saveProgress()
	}
	t.Rows.Scan([]byte{suspectRow}, nil, func(key, value []byte) bool {
		s := new(suspect)
		decode(key, value, s)
		t.suspects = append(t.suspects, s)
		return true
	})
	slices.SortFunc(t.suspects, (*suspect).compare)
	return t
}

func (t *Tower) saveProgress() { t.Rows.Put([]byte{progressRow}, encode(&t.progress)) }

// At is the block after which the Tower needs the next.
func (t *Tower) At() chain.Cursor { return t.progress.At }

func (t *Tower) height() int32 { return t.progress.At.Height }

// Enrolled reports whether a caller has registered its channel.
func (t *Tower) Enrolled(caller curve.Point) bool { return t.Rows.Get(channelKey(caller)) != nil }
