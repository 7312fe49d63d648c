package channels

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// peerStorage is the service for BOLT 1's peer storage, both ways: we leave a backup of our channels with each peer, and keep the peer's blob.
type peerStorage struct {
	*Host
	lost   *lostChannels
	untold *untoldPreimages
	// deferred and repeating hold the peers whose blobs need a look at each block.
	deferred, repeating []*Peer
	// withdrawn has the offers that each backup must name.
	withdrawn []op.OfferID
}

func (s *peerStorage) start(r *service.Registry) {
	service.OnMessage(r, func(from ln.NodeID, m *lnwire.PeerStorage) { s.keepBlob(s.Peer(from), m.Blob) })
	service.OnMessage(r, func(from ln.NodeID, m *lnwire.PeerStorageRetrieval) { s.retrieved(s.Peer(from), m.Blob) })
	r.OnBlock(s.reviewBlobs)
	service.OnEvent(r, s.backUpWithdrawn)
	s.loadWithdrawn()
}

const (
	// maxBackups is how many of a peer's newest channels fit in a blob.
	maxBackups = 420
	// maxUnfundedBlob is all that we keep for a peer whose channels have cost it nothing yet.
	maxUnfundedBlob = 1024
	// maxCopiedBlob is the largest record that is kept in memory too.
	maxCopiedBlob = 1024
	// blobBytesPerBlock bounds what a peer can make us write.
	blobBytesPerBlock = 256 << 10
)

// keptBlob outlasts the peer's channels if one was Funded: it may need the blob long after we have our share.
type keptBlob struct {
	Blob   []byte `cbor:"1,keyasint"`
	Funded bool   `cbor:"2,keyasint"`
}

// custody is what we know, on one connection, of the backup that the peer holds.
type custody struct {
	// known says that the peer has given it back, or has passed the point at which it would.
	known  bool
	held   []onchain.Backup
	points []*encoded[peerPoints]
	hints  []keyHint
	untold *encoded[[]untold]
	// changed says that the next write must bring a new blob, and due that this must not wait for other messages.
	changed, due bool
	// descent is that of the device which made the backup, if it was restored from a vault.
	descent   recovery.Descent
	withdrawn []op.OfferID
	// repeatAt, if set, is the height from which held is to be sent again.
	repeatAt int32
}

// blobCopy is a peer's record under keyspace.PeerBlobs, unless that is large. Every connection begins with the
// blob, so it is read only once while the peer is in memory.
type blobCopy struct {
	// known says that stored is the record, or nil if there is none.
	known  bool
	stored []byte
}

func copyOf(stored []byte) blobCopy {
	if len(stored) > maxCopiedBlob {
		return blobCopy{}
	}
	return blobCopy{known: true, stored: bytes.Clone(stored)}
}

// BlobQuota counts the bytes that a peer has had us store at one height.
type BlobQuota struct {
	Height int32
	Count  int
}

func blobKey(id ln.NodeID) []byte { return append([]byte(keyspace.PeerBlobs), id[:]...) }

func (s *peerStorage) keptBlob(r *Peer) *keptBlob {
	stored := r.blob.stored
	if !r.blob.known {
		stored = s.Env.Get(blobKey(r.id))
		r.blob = copyOf(stored)
	}
	if stored == nil {
		return nil
	}
	return codec.Stored[keptBlob](stored)
}

func (s *peerStorage) putBlob(r *Peer, kept *keptBlob) {
	stored := codec.Marshal(kept)
	s.Env.Put(blobKey(r.id), stored)
	r.blob = copyOf(stored)
}

// returnBlob starts a connection.
func (s *peerStorage) returnBlob(r *Peer) {
	r.custody = custody{}
	for _, e := range r.Channels() {
		e.isBackedUp = false
	}
	if kept := s.keptBlob(r); kept != nil {
		if r.deferredBlob != nil && (kept.Funded || len(r.deferredBlob) <= maxUnfundedBlob) { // It is the newer.
			kept.Blob = r.deferredBlob
		}
		r.Conn().Out = append(r.Conn().Out, &lnwire.PeerStorageRetrieval{Blob: kept.Blob})
		if len(r.Channels()) == 0 {
			s.Flush(r)
		}
	}
	// With no channel to re-establish, only the answer to a question shows that the peer has nothing to give back.
	if r.canWitness() && slices.ContainsFunc(r.Channels(), (*Channel).isReal) && !slices.ContainsFunc(r.Channels(), (*Channel).Reestablishes) {
		r.AskHeight()
	}
}

// noteCustody takes a message that a peer sends only after any blob of ours.
func (s *peerStorage) noteCustody(r *Peer) {
	if !r.custody.known {
		r.custody.known = true
		for _, e := range r.Channels() {
			s.Touch(e)
		}
		if !r.canWitness() {
			s.noteWitnessed(r)
		}
	}
}

func (e *Channel) isReal() bool { return e.Stored() && !e.Recovers() }

// isVouched says that a stranger cannot have made the channel for free.
func (e *Channel) isVouched() bool {
	return e.isReal() && (e.Opener || !e.Opening.Unfunded() || e.peer.Dialled())
}

func (s *peerStorage) keepBlob(r *Peer, blob []byte) {
	if r.quota.Height != s.Shared.Height {
		r.quota = BlobQuota{Height: s.Shared.Height}
	}
	r.quota.Count += max(len(blob), maxUnfundedBlob)
	r.deferredBlob = nil
	if !slices.ContainsFunc(r.Channels(), (*Channel).isReal) {
		return
	}
	funded := slices.ContainsFunc(r.Channels(), (*Channel).isVouched)
	if r.quota.Count > blobBytesPerBlock {
		s.deferBlob(r, blob, funded)
		return
	}
	if !funded {
		old := s.keptBlob(r)
		funded = old != nil && old.Funded
	}
	if funded || len(blob) <= maxUnfundedBlob {
		s.putBlob(r, &keptBlob{Blob: blob, Funded: funded})
	} else {
		s.deferBlob(r, blob, false)
	}
}

// reviewBlob follows the removal of a channel.
func (s *peerStorage) reviewBlob(e *Channel) {
	if !e.isReal() {
		return
	}
	switch kept := s.keptBlob(e.peer); {
	case kept == nil || kept.Funded:
	case e.isVouched():
		s.putBlob(e.peer, &keptBlob{Blob: kept.Blob, Funded: true})
	case !slices.ContainsFunc(e.peer.Channels(), (*Channel).isReal):
		s.Env.Delete(blobKey(e.Peer))
		e.peer.blob = copyOf(nil)
	}
}

// retrieved reads our own blob. A peer can withhold it or give an old one, but cannot make one up.
func (s *peerStorage) retrieved(r *Peer, blob []byte) {
	if r.custody.known {
		return
	}
	s.noteCustody(r)
	plain, ok := s.Ring.Unseal(r.id, blob)
	if !ok || !r.custody.decode(plain) {
		s.Log.Debug("the peer has returned a backup that is not ours", "peer", r.id)
	}
	s.yieldToBranch(r)
	s.lost.learnOfLost(r, r.custody.held)
	s.recallPoints(r)
	s.untold.recall(r)
	s.recallWithdrawn(r)
}

// backUp has the peer hold a channel's backup. It only ever adds to what the peer has given back, so a
// node with an old or empty disk does not wipe out the channels that it has forgotten.
func (s *peerStorage) backUp(e *Channel) {
	r := e.peer
	if r.Conn() == nil || !r.custody.known && !e.Online() || !e.isVouched() || e.Gone() {
		return
	}
	held, added := r.custody.held, false
	salts := make(map[[32]byte]bool, len(held))
	for i := range held {
		salts[held[i].Salt] = true
	}
	for _, e := range r.Channels() {
		if e.isVouched() && !e.Gone() {
			e.isBackedUp = true
			if !salts[e.Salt] {
				held, added = append(held, e.Backup()), true
			}
		}
	}
	if (added || s.owesDescent(r) || s.owesWithdrawn(r)) && r.Conn().Init.Has(lnwire.ProvideStorage) {
		r.custody = custody{known: true, held: r.trimBackups(held), points: r.custody.points, hints: r.custody.hints, untold: r.custody.untold}
		if len(held) > maxBackups/2 {
			r.custody.points, r.custody.hints, r.custody.untold = nil, nil, nil
		}
		blob := s.sealBackups(r)
		r.Conn().Out = append(r.Conn().Out, &lnwire.PeerStorage{Blob: blob})
		s.noteSent(r, len(blob))
	}
}

func (s *peerStorage) sealBackups(r *Peer) []byte {
	r.custody.descent, r.custody.withdrawn, r.custody.changed, r.custody.due = nil, s.withdrawn, false, false
	if s.Descent.Inherited() && len(r.custody.held) <= maxBackups/2 {
		r.custody.descent = s.Descent
	}
	return s.Ring.Seal(r.id, r.custody.encode(), s.Env.Rand())
}

// trimBackups drops the oldest of too many, and first those of channels that we no longer have.
func (r *Peer) trimBackups(held []onchain.Backup) []onchain.Backup {
	over := len(held) - maxBackups
	held = slices.DeleteFunc(held, func(k onchain.Backup) bool {
		drop := over > 0 && !r.has(&k)
		if drop {
			over--
		}
		return drop
	})
	return held[max(0, over):]
}

func (r *Peer) has(k *onchain.Backup) bool {
	return slices.ContainsFunc(r.Channels(), func(e *Channel) bool { return e.Salt == k.Salt })
}
