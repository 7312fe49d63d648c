package shard

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/onchain"
)

// peerStorage is the service for BOLT 1's peer storage, both ways: we leave a backup of our channels with each peer, and keep the peer's blob.
type peerStorage struct {
	*host
	// learnOfLost is shown the channels in each backup that a peer gives back.
	learnOfLost func(*remote, []onchain.Backup)
	// recallUntold follows it.
	recallUntold func(*remote)
	// deferred and repeating hold the peers whose blobs need a look at each block.
	deferred, repeating []*remote
}

func (s *peerStorage) start(r *service.Registry) {
	service.OnMessage(r, func(from ln.NodeID, m *lnwire.PeerStorage) { s.keepBlob(s.peers[from], m.Blob) })
	service.OnMessage(r, func(from ln.NodeID, m *lnwire.PeerStorageRetrieval) { s.retrieved(s.peers[from], m.Blob) })
	r.OnBlock(s.reviewBlobs)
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
	points []peerPoints
	hints  []keyHint
	untold []untold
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

// blobQuota counts the bytes that a peer has had us store at one height.
type blobQuota struct {
	height int32
	used   int
}

func blobKey(id ln.NodeID) []byte { return append([]byte(keyspace.PeerBlobs), id[:]...) }

func (s *peerStorage) keptBlob(r *remote) *keptBlob {
	stored := r.blob.stored
	if !r.blob.known {
		stored = s.env.Get(blobKey(r.id))
		r.blob = copyOf(stored)
	}
	if stored == nil {
		return nil
	}
	return codec.Stored[keptBlob](stored)
}

func (s *peerStorage) putBlob(r *remote, kept *keptBlob) {
	stored := codec.Marshal(kept)
	s.env.Put(blobKey(r.id), stored)
	r.blob = copyOf(stored)
}

// returnBlob starts a connection.
func (s *peerStorage) returnBlob(r *remote) {
	r.custody = custody{}
	for _, e := range r.channels {
		e.isBackedUp = false
	}
	if kept := s.keptBlob(r); kept != nil {
		r.conn.Out = append(r.conn.Out, &lnwire.PeerStorageRetrieval{Blob: kept.Blob})
		if len(r.channels) == 0 {
			s.flush(r)
		}
	}
	// With no channel to re-establish, only the answer to a question shows that the peer has nothing to give back.
	if init := r.conn.Init; init.Has(lnwire.ProvideStorage) && init.Has(lnwire.Settlements) &&
		slices.ContainsFunc(r.channels, (*entry).isReal) && !slices.ContainsFunc(r.channels, (*entry).Reestablishes) {
		r.conn.Out = append(r.conn.Out, &lnwire.AskHeight{})
	}
}

// noteCustody takes a message that a peer sends only after any blob of ours.
func (s *peerStorage) noteCustody(r *remote) {
	if !r.custody.known {
		r.custody.known = true
		s.table.UseAll(r)
	}
}

func (e *entry) isReal() bool { return e.Stored() && !e.Recovers() }

// isVouched says that a stranger cannot have made the channel for free.
func (e *entry) isVouched() bool {
	return e.isReal() && (e.Opener || !e.Opening.Unfunded() || len(e.remote.addrs) > 0)
}

func (s *peerStorage) keepBlob(r *remote, blob []byte) {
	if r.quota.height != s.shared.Height {
		r.quota = blobQuota{height: s.shared.Height}
	}
	r.quota.used += max(len(blob), maxUnfundedBlob)
	r.deferredBlob = nil
	if !slices.ContainsFunc(r.channels, (*entry).isReal) {
		return
	}
	funded := slices.ContainsFunc(r.channels, (*entry).isVouched)
	if r.quota.used > blobBytesPerBlock {
		s.deferBlob(r, blob, funded)
		return
	}
	old := s.keptBlob(r)
	if funded = funded || old != nil && old.Funded; funded || len(blob) <= maxUnfundedBlob {
		s.putBlob(r, &keptBlob{Blob: blob, Funded: funded})
	} else {
		s.deferBlob(r, blob, false)
	}
}

// reviewBlob follows the removal of a channel.
func (s *peerStorage) reviewBlob(e *entry) {
	if !e.isReal() {
		return
	}
	switch kept := s.keptBlob(e.remote); {
	case kept == nil || kept.Funded:
	case e.isVouched():
		s.putBlob(e.remote, &keptBlob{Blob: kept.Blob, Funded: true})
	case !slices.ContainsFunc(e.remote.channels, (*entry).isReal):
		s.env.Delete(blobKey(e.Peer))
		e.remote.blob = copyOf(nil)
	}
}

// retrieved reads our own blob. A peer can withhold it or give an old one, but cannot make one up.
func (s *peerStorage) retrieved(r *remote, blob []byte) {
	if r.custody.known {
		return
	}
	s.noteCustody(r)
	plain, ok := s.Ring.Unseal(r.id, blob)
	if !ok || !r.custody.decode(plain) {
		s.Log.Debug("the peer has returned a backup that is not ours", "peer", r.id)
	}
	s.learnOfLost(r, r.custody.held)
	s.recallPoints(r)
	s.recallUntold(r)
}

// backUp has the peer hold a channel's backup. It only ever adds to what the peer has given back, so a
// node with an old or empty disk does not wipe out the channels that it has forgotten.
func (s *peerStorage) backUp(e *entry) {
	r := e.remote
	if r.conn == nil || !r.custody.known && !e.Online() || !e.isVouched() || e.Gone() {
		return
	}
	held, added := r.custody.held, false
	salts := make(map[[32]byte]bool, len(held))
	for i := range held {
		salts[held[i].Salt] = true
	}
	for _, e := range r.channels {
		if e.isVouched() && !e.Gone() {
			e.isBackedUp = true
			if !salts[e.Salt] {
				held, added = append(held, e.Backup()), true
			}
		}
	}
	if added && r.conn.Init.Has(lnwire.ProvideStorage) {
		r.custody = custody{known: true, held: r.trimBackups(held), points: r.custody.points, hints: r.custody.hints, untold: r.custody.untold}
		if len(held) > maxBackups/2 {
			r.custody.points, r.custody.hints, r.custody.untold = nil, nil, nil
		}
		blob := s.sealBackups(r)
		r.conn.Out = append(r.conn.Out, &lnwire.PeerStorage{Blob: blob})
		s.noteSent(r, len(blob))
	}
}

func (s *peerStorage) sealBackups(r *remote) []byte {
	return s.Ring.Seal(r.id, r.custody.encode(), s.env.Rand())
}

// trimBackups drops the oldest of too many, and first those of channels that we no longer have.
func (r *remote) trimBackups(held []onchain.Backup) []onchain.Backup {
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

func (r *remote) has(k *onchain.Backup) bool {
	return slices.ContainsFunc(r.channels, func(e *entry) bool { return e.Salt == k.Salt })
}
