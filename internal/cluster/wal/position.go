package wal

// Position is how far a log has got.
type Position struct {
	Segment uint64
	Offset  int64
}

// Before reports whether p lacks some of what q has.
func (p Position) Before(q Position) bool {
	return p.Segment < q.Segment || p.Segment == q.Segment && p.Offset < q.Offset
}

func (l *Log) position() Position { return Position{l.current.Load(), l.offset} }

// Watch tells how far the log has got, at once and then at each flush, before those who wait for that are told. It must come before the first.
func (l *Log) Watch(reached func(Position)) {
	l.watchers = append(l.watchers, reached)
	reached(l.position())
}
