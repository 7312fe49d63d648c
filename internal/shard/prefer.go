package shard

// noteSplicing tells the front door when a peer's first channel enters a splice or its last leaves one.
// It is a hint, so it does not wait at the gate.
func (s *shard) noteSplicing(e *entry, splicing bool) {
	if splicing == e.isSplicing || s.Prefer == nil {
		return
	}
	r := e.remote
	was := r.splicing > 0
	if e.isSplicing = splicing; splicing {
		r.splicing++
	} else {
		r.splicing--
	}
	if is := r.splicing > 0; is != was {
		s.Prefer(r.id, is)
	}
}
