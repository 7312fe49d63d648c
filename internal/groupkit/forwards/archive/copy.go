package archive

import (
	"context"
	"encoding/gob"
	"net"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// A replica that is new, or has caught up from a snapshot, was never shown its shard's older batches. It copies
// them from the other machines, so that they do not end up on one alone.

// Lacks returns the spans up to some shards' heads that the archive would keep, and does not have.
func (a *Archive) Lacks(ctx context.Context, heads map[group.Index]forwards.Stamp) (forwards.Coverage, error) {
	lacks := forwards.Coverage{}
	if err := a.withWriter(ctx, func(w *writer) error {
		has := w.unwanted()
		for _, s := range w.snapshot() {
			has.Merge(s.Coverage)
		}
		if !w.cramped() {
			lacks = has.MissingUpTo(heads)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return lacks, nil
}

// unwanted has what the limits have taken, and all before it.
func (w *writer) unwanted() forwards.Coverage {
	c := forwards.Coverage{}
	for shard, through := range w.dropped {
		c[shard] = forwards.Spans{{Through: through}}
	}
	return c
}

// Copy stores the newest of what it lacks from the archive at the other end of a connection, up to one segment's worth, and
// closes the connection. It reports whether there was any.
func (a *Archive) Copy(ctx context.Context, conn net.Conn, lacks forwards.Coverage) (copied bool, _ error) {
	var batches []byte
	if err := exchange(ctx, conn, lacks, &batches); err != nil || len(batches) == 0 {
		return false, err
	}
	fits := false
	if err := a.withWriter(ctx, func(w *writer) error {
		if fits = w.fits(batches); !fits {
			return nil
		}
		return w.writeApart(batches)
	}); err != nil {
		return false, err
	}
	return fits, nil
}

// Lend answers one Copy from another machine of the node, as Serve does an Ask.
func (a *Archive) Lend(ctx context.Context, conn net.Conn) {
	var lacks forwards.Coverage
	if gob.NewDecoder(conn).Decode(&lacks) != nil {
		return
	}
	segments, _, err := a.snapshot(ctx)
	if err != nil {
		return
	}
	var batches []byte
	for _, s := range segments {
		if len(batches) == 0 && s.Coverage.Overlaps(lacks) {
			_, _ = a.searchSegment(ctx, s, &forwards.Query{}, func(shard group.Index, b *forwards.Batch) { // What comes before any damage is sound.
				if lacks[shard].Overlap(b.Span) {
					batches = appendBatch(batches, shard, codec.Marshal(b))
				}
			})
		}
	}
	_ = gob.NewEncoder(conn).Encode(batches)
}
