package blockcursor

import "harborlane.example/spliced/internal/chain"

// Watch adds to a filter all that its group would look for in a block. b is nil, or what has been found in that block so far.
type Watch func(f *chain.Filter, b *chain.Block)

// Scanner asks any kind of Source for blocks. To a LightSource it also says what its group watches.
type Scanner struct {
	Source chain.Source
	// Name differs between the Scanners of one Source.
	Name  string
	Watch Watch

	query   chain.Query
	deliver func(*chain.Block)
}

// Ask is the Source's Next. The block must then pass Complete.
func (s *Scanner) Ask(after chain.Cursor, read chain.Receipts, deliver func(*chain.Block)) {
	light, ok := s.Source.(chain.LightSource)
	if !ok {
		s.Source.Next(after, deliver)
		return
	}
	s.query, s.deliver = chain.Query{Reader: s.Name, After: after, Filter: chain.NewFilter(), Read: read}, deliver
	s.Watch(s.query.Filter, nil)
	light.NextMatching(s.query, deliver)
}

// Complete reports whether b was searched for all that the group watches now. That may have grown since the Ask, by a new
// address or channel, or by what b itself shows. If so, the block is asked for again.
func (s *Scanner) Complete(b *chain.Block) bool {
	return b.Filter == nil || b.Filter == s.query.Filter && !s.widen(b)
}

// covers reports whether the last Query's filter has all that the group watches now.
func (s *Scanner) covers(b *chain.Block) bool {
	wanted := chain.NewFilter()
	s.Watch(wanted, b)
	return s.query.Filter.Covers(wanted)
}

// widen reports whether it has replaced the Query by one with a larger filter. The old one's answer is then ignored.
func (s *Scanner) widen(b *chain.Block) bool {
	wanted := s.query.Filter.Clone()
	s.Watch(wanted, b)
	if s.query.Filter.Covers(wanted) {
		return false
	}
	s.query.Filter = wanted
	s.Source.(chain.LightSource).NextMatching(s.query, s.deliver)
	return true
}
