package channels

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
)

// Peer storage has no receipt, and a keeper drops a large blob that is past its quota, or comes before any channel
// is funded. So the keeper puts such a blob by, and the sender repeats it once neither reason can hold.

// maxDeferred is how many blobs a shard puts by. Peers with no funded channel get half of the places.
const maxDeferred = 64

func (s *peerStorage) deferBlob(r *Peer, blob []byte, funded bool) {
	list := &s.deferred
	switch {
	case slices.Contains(*list, r):
	case len(*list) < maxDeferred/2 || funded && len(*list) < maxDeferred:
		*list = append(*list, r)
	default:
		return
	}
	r.deferredBlob = bytes.Clone(blob)
}

// noteSent follows the sending of a blob. The peer's view of the chain may trail ours by a few blocks.
func (s *peerStorage) noteSent(r *Peer, size int) {
	if s.Shared.Height >= r.sent.Height+chain.FinalDepth {
		r.sent.Count = 0
	}
	r.sent = BlobQuota{Height: s.Shared.Height, Count: r.sent.Count + max(size, maxUnfundedBlob)}
	// A peer vouches for its own channels, and for those of a node that it has dialled.
	vouched := !r.Dialled() || slices.ContainsFunc(r.Channels(), func(e *Channel) bool { return e.isReal() && !e.Opener || s.isMined(e) })
	if r.sent.Count <= blobBytesPerBlock && (vouched || size <= maxUnfundedBlob) {
		return
	}
	r.custody.repeatAt = s.Shared.Height + chain.FinalDepth
	if !slices.Contains(s.repeating, r) {
		s.repeating = append(s.repeating, r)
	}
}

// reviewBlobs follows each block.
func (s *peerStorage) reviewBlobs(*chain.Block) (changed bool) {
	deferred := s.deferred
	s.deferred = nil
	for _, r := range deferred {
		if blob := r.deferredBlob; blob != nil {
			s.keepBlob(r, blob)
		}
	}
	s.repeating = slices.DeleteFunc(s.repeating, func(r *Peer) bool {
		switch at := r.custody.repeatAt; {
		case r.Conn() == nil || at == 0 || len(r.Channels()) == 0: // the next connection shows what it holds
			return true
		case s.Shared.Height < at:
			return false
		case !slices.ContainsFunc(r.Channels(), s.isMined):
			return false
		}
		r.Conn().Out = append(r.Conn().Out, &lnwire.PeerStorage{Blob: s.sealBackups(r)})
		s.Flush(r)
		return true
	})
	return false
}

func (s *peerStorage) isMined(e *Channel) bool {
	return e.Opening.Height != 0 && chain.Depth(e.Opening.Height, s.Shared.Height) >= chain.FinalDepth
}
