package graph

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
)

const (
	writeEvery = time.Second
	writeRetry = time.Minute
	// The file is written anew when it is more than twice the size of the graph's messages, plus fileSlack.
	fileSlack = 1 << 20
)

var errOtherChain = errors.New("it is of another chain")

// chunk is one frame of the file.
type chunk struct {
	Chain   chainhash.Hash `cbor:"1,keyasint,omitzero"`
	Records []record       `cbor:"2,keyasint,omitzero"`
	// Synced says that the file, up to here, has a graph that was complete.
	Synced bool `cbor:"3,keyasint,omitzero"`
}

// file is a cache of the store. It is never flushed, so that it does not compete with the log for the disk, and
// whatever a crash damages is learned again.
type file struct {
	path   string
	chain  chainhash.Hash
	store  *store
	synced *atomic.Bool

	origin      origin // of the messages that were read from it
	written     cursor
	size        int64 // as far as it is known to be sound
	holdsSynced bool
}

// load reads up to the first damage.
func (f *file) load(ctx context.Context, log *slog.Logger) {
	if err := f.read(ctx); !errors.Is(err, io.EOF) && !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
		log.Warn("cannot read all of the gossip file; the rest will be learned again", "file", f.path, "error", err)
	}
}

func (f *file) read(ctx context.Context) error {
	in, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer in.Close()
	for frames := bufio.NewReader(in); ctx.Err() == nil; {
		var c chunk
		size, err := readFrame(frames, &c)
		if err != nil {
			return err
		}
		if c.Chain != f.chain {
			return errOtherChain
		}
		for i := range c.Records {
			c.Records[i].provenance = fromFile
		}
		f.store.PutAll(c.Records, f.origin)
		f.size += int64(size)
		if c.Synced {
			f.holdsSynced = true
			f.synced.Store(true)
		}
	}
	return ctx.Err()
}

func (f *file) keep(ctx context.Context, log *slog.Logger) {
	for pause := writeEvery; ctx.Err() == nil; {
		sleep(ctx, pause)
		pause = writeEvery
		if err := f.write(); err != nil {
			log.Warn("cannot write the gossip file", "file", f.path, "error", err)
			pause = writeRetry
		}
	}
}

// write appends what has changed. It starts over if the file is mostly outdated, or is not as it was left.
func (f *file) write() error {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer out.Close()
	info, err := out.Stat()
	if err != nil {
		return err
	}
	if info.Size() != f.size || f.size > 2*int64(f.store.Size().MessageBytes)+fileSlack {
		if err := out.Truncate(0); err != nil {
			return err
		}
		f.origin, f.written, f.size, f.holdsSynced = newOrigin(), 0, 0, false
	}
	synced := f.synced.Load()
	for {
		records, next, more := f.store.Records(f.written, f.origin)
		c := chunk{Chain: f.chain, Records: records, Synced: synced && !more}
		if len(c.Records) > 0 || c.Synced && !f.holdsSynced {
			size, err := writeFrame(out, &c)
			if err != nil {
				return err
			}
			f.size, f.holdsSynced = f.size+int64(size), f.holdsSynced || c.Synced
		}
		f.written = next
		if !more {
			return nil
		}
	}
}
