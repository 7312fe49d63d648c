package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/forwards"
)

// Search sees all that was appended before it began. Searches take turns, so that they use at most one core.
func (a *Archive) Search(ctx context.Context, q *forwards.Query) (*forwards.Found, error) {
	select {
	case a.searching <- struct{}{}:
		defer func() { <-a.searching }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	segments, found, err := a.snapshot(ctx)
	if err != nil {
		return nil, err
	}
	best, window, coverage := &best{query: q}, q.Window(math.MaxInt64), forwards.Coverage{}
	for _, s := range segments {
		var err error
		if s.Last > window.After && s.First <= window.Through && s.Last >= best.floor {
			s, err = a.searchSegment(ctx, s, q, best.add)
			best.trim()
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == nil:
			coverage.Merge(s.Coverage)
		case !errors.Is(err, fs.ErrNotExist): // It may have expired meanwhile.
			a.cfg.Log.Warn("cannot read a part of this machine's history of forwards", "file", s.path(dataSuffix), "err", err)
		}
	}
	found.Entries, found.Coverage = best.entries, coverage
	return found, nil
}

// snapshot puts the newest first. It also begins the answer to a search.
func (a *Archive) snapshot(ctx context.Context) ([]*segment, *forwards.Found, error) {
	var segments []*segment
	found := new(forwards.Found)
	if err := a.withWriter(ctx, func(w *writer) error {
		segments, found.Unwanted, found.Cramped = w.snapshot(), w.unwanted(), w.cramped() && format.Has(format.CrampedArchives)
		return nil
	}); err != nil {
		return nil, nil, err
	}
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(b.Last, a.Last) })
	return segments, found, nil
}

// best keeps the newest matches in bounded memory.
type best struct {
	query   *forwards.Query
	entries []forwards.Entry
	// floor is the time before which nothing can be among them any more.
	floor forwards.Stamp
}

func (b *best) add(shard group.Index, batch *forwards.Batch) {
	if batch.At() < b.floor {
		return
	}
	for i, f := range batch.Forwards {
		e := forwards.Entry{Position: forwards.Position{At: batch.At(), Shard: shard, Ahead: batch.Ahead, Index: i}, Forward: f}
		if b.query.Matches(&e) {
			b.entries = append(b.entries, e)
		}
	}
	if len(b.entries) >= 2*b.query.Limit {
		b.trim()
	}
}

func (b *best) trim() {
	b.entries = forwards.Newest(b.entries, b.query.Limit)
	if n := len(b.entries); n > 0 && n == b.query.Limit {
		b.floor = b.entries[n-1].At
	}
}

// searchSegment shows visit the batches that may have a match, as eachBatch does. If the index fails, it makes a new one. It returns
// the segment as it has searched it.
func (a *Archive) searchSegment(ctx context.Context, s *segment, q *forwards.Query, visit func(group.Index, *forwards.Batch)) (*segment, error) {
	frames, err := s.candidates(q)
	if err != nil {
		if s, err = a.reindex(ctx, s, err); err == nil {
			frames, err = s.candidates(q)
		}
	}
	if err != nil || len(frames) == 0 {
		return s, err
	}
	return s, s.visitFrames(ctx, frames, visit)
}

func (a *Archive) reindex(ctx context.Context, old *segment, cause error) (*segment, error) {
	s := newSegment(old.fs, old.dir, old.number)
	whole, err := s.scan()
	if err != nil || !whole {
		return old, cmp.Or(err, cause)
	}
	a.cfg.Log.Warn("an index of this machine's history of forwards has failed, and is made again", "file", s.path(indexSuffix), "err", cause)
	stored := s.snapshot()
	return s, a.withWriter(ctx, func(w *writer) error {
		w.replace(old, stored)
		return nil
	})
}

func (s *segment) visitFrames(ctx context.Context, frames []uint32, visit func(group.Index, *forwards.Batch)) error {
	data, err := s.fs.Open(s.path(dataSuffix))
	if err != nil {
		return err
	}
	defer data.Close()
	for _, frame := range slices.Backward(frames) {
		body, err := readFrame(data, int64(frame))
		if err := cmp.Or(err, ctx.Err(), eachBatch(body, visit)); err != nil {
			return err
		}
	}
	return nil
}

// candidates returns, in order, the frames that may have a match.
func (s *segment) candidates(q *forwards.Query) ([]uint32, error) {
	terms := []term{anyForward}
	if q.Hash != (ln.Hash{}) {
		terms = []term{hashTerm(&q.Hash)}
	} else if len(q.Channels) > 0 {
		terms = nil
		for _, id := range q.Channels {
			terms = append(terms, channelTerm(id))
		}
	}
	frames, err := s.framesWithAny(terms...)
	if err != nil || !q.OnlyFailed || len(frames) == 0 {
		return frames, err
	}
	failures, err := s.framesWithAny(anyFailure)
	return slices.DeleteFunc(frames, func(frame uint32) bool {
		_, found := slices.BinarySearch(failures, frame)
		return !found
	}), err
}

func (s *segment) framesWithAny(terms ...term) (frames []uint32, _ error) {
	read := func(term) ([]posting, error) { return s.postings, nil }
	if s.sealed {
		index, err := s.fs.Open(s.path(indexSuffix))
		if err != nil {
			return nil, err
		}
		defer index.Close()
		read = func(t term) ([]posting, error) { return readBucket(index, t) }
	}
	for _, t := range terms {
		postings, err := read(t)
		if err != nil {
			return nil, err
		}
		frames = append(frames, framesWith(postings, t)...)
	}
	slices.Sort(frames)
	return slices.Compact(frames), nil
}
