package migrate

import "harborlane.example/spliced/internal/contract/group"

// listAsLoaded has the first leader load every channel, as earlier releases did. It then evicts the idle ones in the
// usual way, so no summary is ever computed from an old format.
func listAsLoaded(s group.Store, key, _ []byte) error {
	const aliasEnd, slowKind = 9, 'b'
	if key[aliasEnd] == slowKind {
		s.Put(append([]byte("a"), key[1:aliasEnd]...), []byte{1})
	}
	return nil
}
